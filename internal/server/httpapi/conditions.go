package httpapi

import (
	"net/http"
	"strings"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// checkPreconditions sets the ETag of a read's result, and evaluates If-Match and If-None-Match as
// RFC 9110 does. An empty revision is an unknown one.
// If isAnswered, the handler returns err and sends nothing more.
func (x *exchange) checkPreconditions(revision client.Revision) (isAnswered bool, err error) {
	header := x.request.Header
	if tags := header["If-Match"]; tags != nil && !matchEntityTags(tags, revision, false) {
		return true, record.Errorf(record.CodeConditionFailed,
			"the revision is %s, which If-Match does not name", revision)
	}
	if revision == "" {
		return false, nil
	}
	// Header.Set would send the name as "Etag".
	x.writer.Header()["ETag"] = []string{`"` + string(revision) + `"`}
	if !matchEntityTags(header["If-None-Match"], revision, true) {
		return false, nil
	}
	x.writeHeader(http.StatusNotModified)
	_ = x.send(nil)
	return true, nil
}

// findKnownRevision returns the revision in If-None-Match if that has exactly one, and otherwise none.
func (x *exchange) findKnownRevision() client.Revision {
	if tags := x.request.Header["If-None-Match"]; len(tags) == 1 {
		tag := strings.Trim(tags[0], `"`)
		if _, isRevision := parseEntityTag(tag); isRevision {
			return client.Revision(tag)
		}
	}
	return ""
}

// parseEntityTag takes a tag without quotes. Tags are case-sensitive.
func parseEntityTag(tag string) (_ record.Revision, isRevision bool) {
	revision, err := record.ParseRevision(tag)
	return revision, err == nil && revision.String() == tag
}

// matchEntityTags accepts tags without their quotes too. A compressing proxy makes tags weak.
func matchEntityTags(headerValues []string, revision client.Revision, isWeakAccepted bool) bool {
	for _, value := range headerValues {
		for tag := range strings.SplitSeq(value, ",") {
			tag, isWeak := strings.CutPrefix(strings.TrimSpace(tag), "W/")
			given, isRevision := parseEntityTag(strings.Trim(tag, `"`))
			actual, isKnown := parseEntityTag(string(revision))
			if tag == "*" || isRevision && isKnown && given.Matches(actual) && (isWeakAccepted || !isWeak) {
				return true
			}
		}
	}
	return false
}
