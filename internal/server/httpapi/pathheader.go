package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// PathHeader repeats the path as its author wrote it. A proxy that decodes and normalizes paths turns the deletion of
// the key ../../../bob into that of the account bob, and only this header can show that.
// See journal/decisions/proxy-paths.md.
const PathHeader = "Qshard-Path"

// PathHeaderPolicy selects the requests for accounts' data, and of administrators, that must have a PathHeader.
type PathHeaderPolicy string

const (
	// PathHeaderAuto, like the zero value, requires it where a request shows a proxy. Outside development it also
	// requires it for the deletion of an account, which no rollback undoes, since a proxy need not show.
	PathHeaderAuto PathHeaderPolicy = "auto"
	// PathHeaderRequired always requires it.
	PathHeaderRequired PathHeaderPolicy = "required"
	// PathHeaderOptional is the operator's statement that paths arrive unchanged.
	PathHeaderOptional PathHeaderPolicy = "optional"
)

var proxyHeaders = []string{
	"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip",
}

// verifyPathHeader refuses a request whose escaped path has other segments than its PathHeader. A query in the
// header is ignored, so that a proxy can copy the whole request target.
func verifyPathHeader(r *http.Request, path string) error {
	for _, target := range r.Header[PathHeader] {
		original, _, _ := strings.Cut(target, "?")
		if original != path &&
			!slices.EqualFunc(strings.Split(original, "/"), strings.Split(path, "/"), areSegmentsEqual) {
			return newInvalidArgumentError("the path is %.200q, but %s is %.200q: a proxy must forward paths unchanged",
				path, PathHeader, original)
		}
	}
	return nil
}

func areSegmentsEqual(first, second string) bool {
	firstName, firstErr := url.PathUnescape(first)
	secondName, secondErr := url.PathUnescape(second)
	return firstErr == nil && secondErr == nil && firstName == secondName
}

// requirePathHeader applies Config.PathHeaderPolicy.
func (s *server) requirePathHeader(r *http.Request, route *route) error {
	if r.Header[PathHeader] != nil || s.PathHeaderPolicy == PathHeaderOptional || route.isForMonitoring() {
		return nil
	}
	var reason string
	switch {
	case s.PathHeaderPolicy == PathHeaderRequired:
		reason = "this node has --http-path-header=required"
	case !r.ProtoAtLeast(1, 1):
		reason = "HTTP/1.0 indicates a proxy"
	case slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header[name] != nil }):
		reason = "the request's headers indicate a proxy"
	case route.isAccountDeletion() && !s.Guard.IsForDevelopment():
		reason = "the deletion of an account cannot be undone"
	default:
		return nil
	}
	return newInvalidArgumentError("header %s is required, because %s. A proxy that normalizes paths can turn a "+
		"request into one for another account, so the client or its first proxy must repeat the escaped path there "+
		"(nginx: proxy_set_header %[1]s $request_uri)", PathHeader, reason)
}
