package httpapi

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// chunkBytes is the unit in which a long reply is sent. A result up to this size needs no share of
	// the budget, because the socket's buffer takes it at once.
	chunkBytes = 64 << 10
	// encodingBytes cover the names and the revision in the reply with one such value.
	encodingBytes = 2 << 10
)

// Values of Content-Type.
var (
	jsonType      = []string{"application/json"}
	jsonLinesType = []string{"application/x-ndjson"}
	binaryType    = []string{"application/octet-stream"}
	yamlType      = []string{"application/yaml"}
)

var errorStatuses = map[record.Code]int{
	record.CodeInvalidArgument:  http.StatusBadRequest,
	record.CodeTooLarge:         http.StatusRequestEntityTooLarge,
	record.CodeUnauthenticated:  http.StatusUnauthorized,
	record.CodePermissionDenied: http.StatusForbidden,
	record.CodeNotFound:         http.StatusNotFound,
	record.CodeConditionFailed:  http.StatusPreconditionFailed,
	record.CodeBufferFull:       http.StatusTooManyRequests,
	record.CodeUnavailable:      http.StatusServiceUnavailable,
	record.CodeOutcomeUnknown:   http.StatusGatewayTimeout,
	record.CodeRequestExpired:   http.StatusConflict,
	record.CodeCursorExpired:    http.StatusGone,
	record.CodeDataCorrupt:      http.StatusInternalServerError,
}

// reservingRead passes the size of its result to reserve, and fails with client.ErrNotReserved if that refuses. A read
// of the client does so before it copies the reply, which equal reads share, or waits for a processor with it.
type reservingRead[T any] func(ctx context.Context, reserve func(sizeBytes int) bool) (T, error)

// reserveAfter adapts a read that bounds its own memory until it returns.
func reserveAfter[T any](read func(context.Context) (_ T, sizeBytes int, _ error)) reservingRead[T] {
	return func(ctx context.Context, reserve func(int) bool) (T, error) {
		result, sizeBytes, err := read(ctx)
		if !reserve(sizeBytes) {
			return *new(T), client.ErrNotReserved
		}
		return result, err
	}
}

// readWithinBudget returns the result of read with its share of the budget, which the caller passes to
// releaseResult even after an error. The size is known only after the read. If the budget is exhausted
// then, the result is dropped and read again later, since waiting with it would bound nothing.
func readWithinBudget[T any](
	ctx context.Context, s *server, x *exchange, read reservingRead[T],
) (_ T, reservedBytes int64, _ error) {
	result, err := read(ctx, func(sizeBytes int) bool {
		if sizeBytes <= chunkBytes+encodingBytes {
			return true
		}
		// With its overhead, a full page exceeds the smallest budget.
		shareBytes := min(int64(sizeBytes), s.resultBudget.size)
		isAcquired := s.resultBudget.TryAcquire(shareBytes)
		if isAcquired {
			reservedBytes += shareBytes
		}
		return isAcquired
	})
	if errors.Is(err, client.ErrNotReserved) {
		s.releaseResult(reservedBytes)
		if err := s.waitForLargestResult(ctx, x); err != nil {
			return *new(T), 0, err
		}
		reservedBytes = record.MaxPageBytes
		result, err = read(ctx, func(int) bool { return true })
	}
	if reservedBytes > 0 {
		x.resultShare = s.newResultShare()
	}
	return result, reservedBytes, err
}

func (s *server) waitForLargestResult(ctx context.Context, x *exchange) error {
	// A callContext would not end this wait.
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if s.resultBudget.Acquire(ctx, record.MaxPageBytes) == nil {
		return nil
	}
	s.resultRefusalCount.Add(1)
	return x.newRefusal(record.CodeUnavailable,
		"slow clients hold this node's %d bytes for large replies", s.resultBudget.size)
}

// resultShare limits how long a slow client keeps a share of the result budget that other requests need.
type resultShare struct {
	server   *server
	deadline time.Time
	// refusalCount is the server's resultRefusalCount when the share was taken.
	refusalCount int64
}

func (s *server) newResultShare() *resultShare {
	return &resultShare{s, time.Now().Add(transferTimeout), s.resultRefusalCount.Load()}
}

// isOverdue also counts past refusals, since a whole wait can fall within the time of one chunk.
func (r *resultShare) isOverdue() bool {
	return r != nil && time.Now().After(r.deadline) &&
		(r.server.resultRefusalCount.Load() > r.refusalCount || !r.server.resultBudget.TryAcquire(0))
}

func (s *server) releaseResult(reservedBytes int64) {
	if reservedBytes > 0 {
		s.resultBudget.Release(reservedBytes)
	}
}

// reply sends a whole body. If that fails, net/http closes the connection short of Content-Length.
func (x *exchange) reply(status int, contentType []string, body []byte) {
	header := x.writer.Header()
	header["Content-Type"], header["Content-Length"] = contentType, []string{strconv.Itoa(len(body))}
	x.writeHeader(status)
	x.announceBody(len(body))
	_ = x.send(body)
}

// writeHeader adds Server-Timing to the reply of a data request.
func (x *exchange) writeHeader(status int) {
	if !x.startTime.IsZero() {
		timing, text := x.timing.GetLongest(), make([]byte, 0, 128)
		text = appendMilliseconds(append(text, "queue;dur="...), timing.Queued)
		text = appendMilliseconds(append(text, ", replication;dur="...), timing.Replicating)
		text = appendMilliseconds(append(text, ", bucket;dur="...), timing.Bucket)
		text = appendMilliseconds(append(text, ", total;dur="...), time.Since(x.startTime))
		x.writer.Header()["Server-Timing"] = []string{string(text)}
	}
	x.writer.WriteHeader(status)
}

// appendMilliseconds appends three decimals, at a fraction of the cost of formatting a float.
func appendMilliseconds(dst []byte, duration time.Duration) []byte {
	fraction := duration.Microseconds() % 1000
	return append(strconv.AppendInt(dst, duration.Milliseconds(), 10), '.',
		byte('0'+fraction/100), byte('0'+fraction/10%10), byte('0'+fraction%10))
}

// send gives the client transferTimeout to take each chunk of data, however long the request has run.
func (x *exchange) send(data []byte) error {
	for {
		if x.resultShare.isOverdue() {
			return os.ErrDeadlineExceeded
		}
		if err := http.NewResponseController(x.writer).SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
			return err
		}
		// A full buffer of a chunkedReply is slightly over chunkBytes, and still takes one write.
		if len(data) < 2*chunkBytes {
			_, err := x.writer.Write(data)
			return err
		}
		if _, err := x.writer.Write(data[:chunkBytes]); err != nil {
			return err
		}
		data = data[chunkBytes:]
	}
}

// replyWithJSON takes the results of a client call. Nil slices become empty arrays.
func (x *exchange) replyWithJSON(value any, err error) error {
	if err != nil {
		return err
	}
	return x.replyWithStatusAndJSON(http.StatusOK, value)
}

func (x *exchange) replyWithStatusAndJSON(status int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	x.reply(status, jsonType, append(body, '\n'))
	return nil
}

// replyWithRevision takes the results of a client call.
func (x *exchange) replyWithRevision(revision client.Revision, err error) error {
	if err == nil {
		x.reply(http.StatusOK, jsonType, []byte(`{"revision":"`+string(revision)+"\"}\n"))
	}
	return err
}

func (s *server) replyWithError(x *exchange, err error) {
	failure := s.classifyError(err)
	status := errorStatuses[failure.Code]
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		x.writer.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		x.writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	if x.errorStatus != 0 {
		status = x.errorStatus
	}
	delete(x.writer.Header(), "ETag")
	x.reply(status, jsonType, append(jsonl.AppendError(nil, failure), '\n'))
	x.upload.discardRest()
}

// classifyError logs the errors that need an operator. An error of no known kind promises nothing.
func (s *server) classifyError(err error) *record.Error {
	failure, ok := errors.AsType[*record.Error](err)
	if !ok || errorStatuses[failure.Code] == 0 {
		s.Logger.Error("HTTP request failed unexpectedly", "error", err)
		return record.Errorf(record.CodeOutcomeUnknown, "%v", err)
	}
	if failure.Code == record.CodeDataCorrupt {
		s.Logger.Error("HTTP request met corrupt data", "error", err)
	}
	return failure
}
