package httpapi

import (
	"net/http"
	"strings"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// headerSet has the request headers that some routes honor. Every other route refuses them; see checkHeaders.
type headerSet uint8

const (
	ifMatchHeader headerSet = 1 << iota
	ifNoneMatchHeader
	idempotencyKeyHeader
	conditionHeaders = ifMatchHeader | ifNoneMatchHeader
)

// checkHeaders refuses each header whose sender expects an effect that the route does not have. Ignoring it would make
// a request unconditional, repeatable or permanent.
func (x *exchange) checkHeaders(r *route) error {
	for name := range x.request.Header {
		if x.acceptsHeader(r, name) {
			continue
		}
		if name == "Idempotency-Key" {
			return newInvalidArgumentError("this request takes no Idempotency-Key, because a repeat would apply again")
		}
		return newInvalidArgumentError("header %.64s is not supported on this route; "+
			"/openapi.yaml lists the headers, parameters and body that it takes", name)
	}
	return nil
}

// acceptsHeader reports whether the route's handler honors a header, or the header asks nothing of it.
func (x *exchange) acceptsHeader(r *route, canonicalName string) bool {
	// A complete reply is a valid answer to a request for a range, and to a cache's validation.
	isGet := r.method == http.MethodGet
	switch canonicalName {
	case PathHeader, "If-Modified-Since": // RFC 9110 requires that writes ignore the second.
		return true
	case "If-Match":
		return r.headers&ifMatchHeader != 0
	case "If-None-Match":
		return r.headers&ifNoneMatchHeader != 0 || isGet
	case "Idempotency-Key":
		isDryRun, _ := x.parseBoolean("dry_run")
		return r.headers&idempotencyKeyHeader != 0 || isGet || r.isReadOnly || isDryRun
	case "Range", "If-Range", "X-Idempotency-Key", "Idempotency_key":
		return isGet || r.isReadOnly
	case "Content-Range", "X-Update-Range", "X-Http-Method-Override", "X-Delete-At", "X-Delete-After":
		return false
	}
	firstWord := strings.TrimPrefix(canonicalName, "X-")
	if end := strings.IndexAny(firstWord, "-_"); end >= 0 {
		firstWord = firstWord[:end]
	}
	switch firstWord {
	case "If", "Qshard", "Expires", "Expire", "Expiry", "Ttl":
		return false
	}
	return true
}

// writeHeaders are the request headers that affect a write.
type writeHeaders struct {
	id         client.RequestID
	ifRevision client.Revision
	ifAbsent   bool
}

// parseIdempotencyKey returns the zero ID without the header. An empty or repeated header is malformed.
func parseIdempotencyKey(header http.Header) (client.RequestID, error) {
	values := header["Idempotency-Key"]
	if values == nil {
		return client.RequestID{}, nil
	}
	text := strings.Join(values, ", ")
	id, err := client.ParseRequestID(text)
	if err != nil {
		return id, newInvalidArgumentError("Idempotency-Key is %.64q, expected a UUIDv7", text)
	}
	return id, nil
}

// parseWriteHeaders refuses an empty or repeated header.
func parseWriteHeaders(header http.Header) (parsed writeHeaders, err error) {
	if parsed.id, err = parseIdempotencyKey(header); err != nil {
		return parsed, err
	}
	if values := header["If-Match"]; values != nil {
		text := strings.Join(values, ", ")
		revision := strings.TrimSuffix(strings.TrimPrefix(text, `"`), `"`)
		if _, err := record.ParseRevision(revision); err != nil {
			return parsed, newInvalidArgumentError("If-Match is %.64q, expected one revision in double quotes", text)
		}
		parsed.ifRevision = client.Revision(revision)
	}
	if values := header["If-None-Match"]; values != nil {
		if text := strings.Join(values, ", "); text != "*" {
			return parsed, newInvalidArgumentError("If-None-Match is %.64q, expected *", text)
		}
		parsed.ifAbsent = true
	}
	if parsed.ifAbsent && parsed.ifRevision != "" {
		return parsed, newInvalidArgumentError("If-Match and If-None-Match cannot both hold")
	}
	return parsed, nil
}
