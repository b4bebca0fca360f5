package bucketserver

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wuhollow/qshard/internal/task"
)

const (
	maxKeyBytes = 1024
	// maxDocumentBytes bounds an XML or JSON request body. It admits 1,000 fully escaped keys.
	maxDocumentBytes  = 8 << 20
	timestampLayout   = "2006-01-02T15:04:05.000Z"
	signingTimeLayout = "20060102T150405Z"
)

// requestKind selects the counter, the rate limit and the latency of a request.
type requestKind uint8

const (
	kindGet requestKind = iota
	kindHead
	kindPut
	kindList
	kindDelete
	kindCount
)

func (k requestKind) isRead() bool { return k == kindGet || k == kindHead }

// request is an S3 request in path style.
type request struct {
	*http.Request
	bucket, key string
	query       url.Values
	plan        plan
	arrivalTime time.Time
	// upload has counted the bytes of the body that were read.
	upload pacer
	// serverContext ends the injected delay. The client's context does not, because S3 may commit a
	// complete upload whose client has disconnected.
	serverContext context.Context
}

func newRequest(serverContext context.Context, r *http.Request) *request {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	return &request{
		// The copy's body may be replaced. net/http inspects the original's, or else awaits it before an early reply.
		Request: new(*r), bucket: bucket, key: key, query: r.URL.Query(), arrivalTime: time.Now(),
		serverContext: serverContext,
	}
}

// getName returns the name of key in the index.
func (r *request) getName(key string) string { return r.bucket + "/" + key }

// waitForDelay returns when the injected delay, counted from the request's arrival, is over. The time that the
// bandwidth gives the request's body adds to it.
func (r *request) waitForDelay() {
	if remaining := r.plan.delay + r.upload.getDuration() - time.Since(r.arrivalTime); remaining > 0 {
		_ = task.Goroutines{}.Sleep(r.serverContext, remaining)
	}
}

// isExpired reports whether a presigned request has arrived too late. As in S3, one that began in time continues.
func (r *request) isExpired() bool {
	if !r.query.Has("X-Amz-Expires") {
		return false
	}
	date, dateErr := time.Parse(signingTimeLayout, r.query.Get("X-Amz-Date"))
	lifetime, lifetimeErr := time.ParseDuration(r.query.Get("X-Amz-Expires") + "s")
	return dateErr != nil || lifetimeErr != nil || r.arrivalTime.After(date.Add(lifetime))
}

// idleLimitedBody ends an upload that sends nothing for uploadIdleTimeout, as S3 does.
type idleLimitedBody struct {
	io.ReadCloser
	controller *http.ResponseController
}

const uploadIdleTimeout = 20 * time.Second

func (b idleLimitedBody) Read(buffer []byte) (int, error) {
	// Setting a deadline fails only on a closed connection, and the read then fails too.
	_ = b.controller.SetReadDeadline(time.Now().Add(uploadIdleTimeout))
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		_ = b.controller.SetReadDeadline(time.Now().Add(requestTimeout))
	}
	return count, err
}

func (r *request) isExpectingContinue() bool {
	return strings.EqualFold(r.Header.Get("Expect"), "100-continue")
}

// discardBody reads the rest of the body. A client that is still sending when the connection closes
// would see a reset instead of the response.
func (r *request) discardBody() {
	_, _ = io.CopyN(io.Discard, r.Body, maxObjectBytes)
}

func (r *request) decodeXML(target any) error {
	document, err := io.ReadAll(
		newBodyReader(http.MaxBytesReader(nil, r.Body, maxDocumentBytes), r.ContentLength, r.Header))
	if err != nil {
		return err
	}
	if err := xml.Unmarshal(document, target); err != nil {
		return newError(http.StatusBadRequest, "MalformedXML", "decode the request body: %v", err)
	}
	return nil
}

func (r *request) parseCondition() (condition, error) {
	ifNoneMatch := r.Header.Get("If-None-Match")
	if ifNoneMatch != "" && ifNoneMatch != "*" {
		return condition{}, newNotImplemented("If-None-Match with a value other than * on a write")
	}
	return condition{etag: r.Header.Get("If-Match"), isCreate: ifNoneMatch == "*"}, nil
}

func validateKey(key string) error {
	switch {
	case len(key) > maxKeyBytes:
		return newError(http.StatusBadRequest, "KeyTooLongError", "the key has %d bytes, expected at most %d",
			len(key), maxKeyBytes)
	case !utf8.ValidString(key):
		return newInvalidArgument("key %q is not valid UTF-8", key)
	}
	return nil
}

// response is the result of an operation. The zero value is 200 with no body.
type response struct {
	status  int
	headers map[string]string
	// document is sent as XML.
	document any
	// content is sent from offset for length bytes, and then closed.
	content        blobReader
	offset, length int64
}

func newErrorResponse(err error) response {
	failure := toS3Error(err)
	return response{status: failure.status, document: failure}
}

// write returns an error if the response is incomplete.
func (r response) write(w http.ResponseWriter) error {
	for name, value := range r.headers {
		w.Header().Set(name, value)
	}
	if r.document != nil {
		w.Header().Set("Content-Type", "application/xml")
	}
	w.WriteHeader(cmp.Or(r.status, http.StatusOK))
	switch {
	case r.content != nil:
		return r.content.writeRange(w, r.offset, r.length)
	case r.document != nil:
		if _, err := io.WriteString(w, xml.Header); err != nil {
			return err
		}
		return xml.NewEncoder(w).Encode(r.document)
	}
	return nil
}
