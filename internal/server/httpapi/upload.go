package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// progressBytes of a body restart its timeout. TLS delivers nothing until it has a record of up to this size.
	progressBytes = 16 << 10
	// maxDiscardedBytes bounds what is read of a refused request.
	maxDiscardedBytes = 4 * maxBatchBodyBytes
)

var closeConnection = []string{"close"}

// upload reads the body of a request. The reply has "Connection: close" until the body has been read to its end,
// because net/http would parse the rest, which is a user's data, as the next request.
type upload struct {
	writer http.ResponseWriter
	body   io.Reader
	// timeout limits blockedTime, the time spent in Read since the last multiple of progressBytes. The node's own
	// waits between two reads therefore do not count.
	timeout, blockedTime time.Duration
	readBytes            int
	// heldBudget, unless nil, is the budget of which the body has a share. After shareDeadline, the upload fails
	// if another request waits for that budget.
	heldBudget    *bodyBudget
	shareDeadline time.Time
	// err ends all reading. It is io.EOF after a complete body.
	err error
}

func newUpload(w http.ResponseWriter, r *http.Request, timeout time.Duration) upload {
	if r.ContentLength != 0 || mayHaveIgnoredBody(r) {
		w.Header()["Connection"] = closeConnection
	}
	if r.ContentLength == 0 {
		return upload{err: io.EOF}
	}
	return upload{writer: w, body: r.Body, timeout: timeout}
}

// mayHaveIgnoredBody covers chunks in HTTP/1.0, where net/http drops Transfer-Encoding and reports an empty body.
func mayHaveIgnoredBody(r *http.Request) bool {
	return !r.ProtoAtLeast(1, 1) && r.Method != http.MethodGet && r.Header["Content-Length"] == nil
}

func (u *upload) Read(buffer []byte) (count int, _ error) {
	if u.err != nil {
		return 0, u.err
	}
	startTime := time.Now()
	if u.heldBudget != nil && startTime.After(u.shareDeadline) && u.heldBudget.hasWaiters() {
		// u.err stays nil, so that discardRest can read the rest, which needs no share.
		u.heldBudget = nil
		return 0, fmt.Errorf("incomplete after %v, and other requests wait for its memory: %w",
			u.timeout, os.ErrDeadlineExceeded)
	}
	// This fails only on a connection that is lost already. net/http clears the deadline at the body's end.
	_ = http.NewResponseController(u.writer).SetReadDeadline(startTime.Add(u.timeout - u.blockedTime))
	count, u.err = u.body.Read(buffer)
	switch {
	case errors.Is(u.err, io.EOF):
		delete(u.writer.Header(), "Connection")
	case u.readBytes%progressBytes+count >= progressBytes:
		u.blockedTime = 0
	default:
		u.blockedTime += time.Since(startTime)
	}
	u.readBytes += count
	return count, u.err
}

// discardRest follows a refusal. Many clients read the reply only after their upload, and closing the socket
// would give them a reset instead.
func (u *upload) discardRest() {
	if u.err == nil && http.NewResponseController(u.writer).Flush() == nil {
		_, _ = io.CopyN(io.Discard, u, maxDiscardedBytes)
	}
}

// newBodyError makes a stall a transient error, since the request itself may be valid.
func newBodyError(cause error) error {
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		return record.Errorf(record.CodeUnavailable, "read the body: %v", cause)
	}
	return newInvalidArgumentError("read the body: %v", cause)
}
