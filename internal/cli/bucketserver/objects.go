package bucketserver

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/task"
)

const maxDeleteKeys = 1000

// writeObject stores body as an uncommitted version of the request's key.
func (s *server) writeObject(r *request, body *bodyReader) (*object, error) {
	data, err := s.store.medium.writeBlob(body)
	if err != nil {
		return nil, err
	}
	return &object{
		blob: data, metadata: metadata{Name: r.getName(r.key), SizeBytes: body.sizeBytes, ETag: body.getETag()},
	}, nil
}

// receiveObject stores the request's body, and then waits for the injected delay.
func (s *server) receiveObject(r *request) (*object, error) {
	body := newBodyReader(r.Body, r.ContentLength, r.Header)
	received, err := s.writeObject(r, body)
	s.counters.bytesIn.Add(body.sizeBytes)
	r.waitForDelay()
	return received, err
}

// selectStoredHeaders returns the headers of a write that a GET repeats.
func selectStoredHeaders(header http.Header) map[string]string {
	stored := map[string]string{}
	for name := range header {
		if name == "Content-Type" || strings.HasPrefix(name, "X-Amz-Meta-") {
			stored[name] = header.Get(name)
		}
	}
	return stored
}

func (s *server) putObject(r *request) (response, error) {
	required, err := r.parseCondition()
	if err != nil {
		return response{}, err
	}
	received, err := s.receiveObject(r)
	if err != nil {
		return response{}, err
	}
	received.Headers = selectStoredHeaders(r.Header)
	return response{headers: map[string]string{"ETag": received.ETag}}, s.commitObject(r, received, required)
}

// commitObject commits next now or, if the plan says so, after the request has failed.
func (s *server) commitObject(r *request, next *object, required condition) error {
	if r.plan.fault != faultLateCommit {
		return s.store.commit(next, required)
	}
	s.activity.Go(func() {
		_ = task.Goroutines{}.Sleep(r.serverContext, r.plan.lateDelay)
		_ = s.store.commit(next, required) // No client is left to receive the result.
	})
	return errInjected
}

// getObject serves GET and HEAD.
func (s *server) getObject(r *request) (response, error) {
	r.waitForDelay()
	current, reader, err := s.store.open(r.getName(r.key))
	if err != nil {
		return response{}, err
	}
	result, err := describeObject(current, r.Header)
	if err != nil || r.Method == http.MethodHead || result.status == http.StatusNotModified {
		result.length = 0
		return result, errors.Join(err, reader.Close())
	}
	result.content = reader
	return result, nil
}

// describeObject returns the response to a GET with header, without its content.
func describeObject(current metadata, header http.Header) (response, error) {
	result := response{length: current.SizeBytes, headers: map[string]string{
		"ETag":          current.ETag,
		"Last-Modified": current.CommitTime.Format(http.TimeFormat),
		"Accept-Ranges": "bytes",
		"Content-Type":  "binary/octet-stream",
	}}
	for name, value := range current.Headers {
		result.headers[name] = value
	}
	if !matchETag(cmp.Or(header.Get("If-Match"), "*"), current.ETag) {
		return response{}, errPreconditionFailed
	}
	if matchETag(header.Get("If-None-Match"), current.ETag) {
		result.status = http.StatusNotModified
	} else if start, end, isRange := parseRange(header.Get("Range"), current.SizeBytes); isRange {
		if start >= end {
			return response{}, newError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange",
				"range %q is outside the object's %d bytes", header.Get("Range"), current.SizeBytes)
		}
		result.status, result.offset, result.length = http.StatusPartialContent, start, end-start
		result.headers["Content-Range"] = fmt.Sprintf("bytes %d-%d/%d", start, end-1, current.SizeBytes)
	}
	result.headers["Content-Length"] = strconv.FormatInt(result.length, 10)
	return result, nil
}

// parseRange returns the interval [start, end) that a Range header selects within sizeBytes. Like
// S3, it ignores a header that is malformed or has several ranges.
func parseRange(headerValue string, sizeBytes int64) (start, end int64, isRange bool) {
	bounds, hasUnit := strings.CutPrefix(headerValue, "bytes=")
	firstText, lastText, hasSeparator := strings.Cut(bounds, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	switch {
	case !hasUnit || !hasSeparator:
		return 0, 0, false
	case firstText == "" && lastErr == nil:
		return max(0, sizeBytes-int64(last)), sizeBytes, true
	case firstErr == nil && lastText == "":
		return int64(first), sizeBytes, true
	case firstErr == nil && lastErr == nil && first <= last:
		return int64(first), min(int64(last), sizeBytes-1) + 1, true
	}
	return 0, 0, false
}

func (s *server) deleteObject(r *request) (response, error) {
	r.waitForDelay()
	return response{status: http.StatusNoContent}, s.store.delete(r.getName(r.key),
		condition{etag: r.Header.Get("If-Match")})
}

type deletedKey struct {
	Key     string
	Code    string `xml:",omitempty"`
	Message string `xml:",omitempty"`
}

// deleteObjects charges every key to the rate limit. The keys over it fail within a 200 response.
func (s *server) deleteObjects(r *request) (response, error) {
	var input struct {
		Quiet   bool
		Objects []struct{ Key, ETag string } `xml:"Object"`
	}
	if err := r.decodeXML(&input); err != nil {
		return response{}, err
	}
	if len(input.Objects) == 0 || len(input.Objects) > maxDeleteKeys {
		return response{}, newError(http.StatusBadRequest, "MalformedXML",
			"the request has %d keys, expected 1 to %d", len(input.Objects), maxDeleteKeys)
	}
	var output struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
		Deleted []deletedKey
		Error   []deletedKey
	}
	var names []string
	current := s.policy.Load()
	isFaultClient := current.isFaultClient(r.Header)
	for index, target := range input.Objects {
		var failure *s3Error
		switch {
		case target.ETag != "":
			failure = newNotImplemented("a condition in a batch delete")
		case index > 0 && !current.putLimiter.Allow(): // The first key was charged as the request.
			failure = errSlowDown
		case isFaultClient && rand.Float64() < current.DeleteKeyErrorRatio:
			failure = errInjected
		}
		if failure != nil {
			output.Error = append(output.Error, deletedKey{target.Key, failure.Code, failure.Message})
			continue
		}
		names = append(names, r.getName(target.Key))
		if !input.Quiet {
			output.Deleted = append(output.Deleted, deletedKey{Key: target.Key})
		}
	}
	r.waitForDelay()
	return response{document: output}, s.catalog.deleteNames(r.serverContext, names)
}

// copyObject writes all of source to destination.
func copyObject(destination io.Writer, source *object) error {
	reader, err := source.blob.open()
	if err != nil {
		return err
	}
	return errors.Join(reader.writeRange(destination, 0, source.SizeBytes), reader.Close())
}
