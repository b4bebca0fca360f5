package security

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
)

// AuthorizeRequest returns the grant of r if it has required. The caller still checks its scope. A required of 0 admits
// everyone, and is for replies that hold no data: health checks and the status page's static files.
func (g *Guard) AuthorizeRequest(r *http.Request, required Permission) (*Grant, *record.Error) {
	if required == 0 {
		return emptyGrant, nil
	}
	if g.directory == "" {
		return fullGrant, g.refuseForeignPage(r)
	}
	// A browser never attaches a bearer token by itself, so a foreign page has no authority here.
	grant, err := g.authenticateToken(getBearerToken(r))
	if err != nil {
		return nil, err
	}
	return grant, grant.Permission.Require(required)
}

// IsForDevelopment reports whether the node has no credentials and listens only on loopback.
func (g *Guard) IsForDevelopment() bool { return g.directory == "" && g.isLoopbackOnly }

func getBearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// refuseForeignPage refuses a request that a browser sends for another origin's page. Scripts can't
// set the headers that it reads. http.CrossOriginProtection is not enough: it admits every GET, and
// after DNS rebinding the browser considers the page same-origin, so that only Host reveals it.
func (g *Guard) refuseForeignPage(r *http.Request) *record.Error {
	if host := (&url.URL{Host: r.Host}).Hostname(); g.isLoopbackOnly && !isLoopback(host) {
		return record.Errorf(record.CodePermissionDenied,
			"the Host header must be localhost or a loopback address, because this node has no credentials")
	}
	// "same-site" is foreign too: it includes every other port of localhost.
	site := r.Header.Get("Sec-Fetch-Site")
	isOwnSite := site == "" || site == "none" || site == "same-origin"
	if !isOwnSite || !isSameOrigin(r.Header.Get("Origin"), r.Host) {
		return record.Errorf(record.CodePermissionDenied, "cross-origin requests from a browser are refused")
	}
	return nil
}

// isSameOrigin is true for an empty origin, which programs other than browsers send.
func isSameOrigin(origin, host string) bool {
	return origin == "" || strings.EqualFold(origin, "http://"+host) || strings.EqualFold(origin, "https://"+host)
}
