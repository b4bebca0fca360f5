package client

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// requestHeaderBytes precede the body in a request frame: the frame header and the call ID.
	requestHeaderBytes = wire.HeaderBytes + 8
	// maxPooledFrameBytes keeps rare large frames out of the pool.
	maxPooledFrameBytes = 64 << 10
	// requestIDRenewalAge leaves most of an ID's lifetime for resolving an ambiguous attempt.
	requestIDRenewalAge = record.RequestIDLifetime / 6
)

// noDeadline is later than any real deadline.
var noDeadline = time.Now().AddDate(100, 0, 0)

func getDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return cmp.Or(deadline, noDeadline)
}

// request is the part of a call that is the same for all attempts.
type request struct {
	// shardHash selects the shard: an account's hash, or a shard's index.
	shardHash uint64
	deadline  time.Time
	// An asynchronous call has exactly one callback, and a synchronous call has none.
	onRevision      func(Revision, error)
	onRecord        func(Record, error)
	onPage          func(Page, error)
	collection, key string
	// failures is nil for a call that is not about data.
	failures *failureCounter
	// isPinned marks a call that makes one attempt on a chosen node, and has no shard.
	isPinned bool
	// isMutation marks a call whose unanswered attempt leaves the outcome unknown.
	isMutation     bool
	hasGeneratedID bool
	isKeysOnly     bool
	// isCancelable marks a call whose node is told when an attempt is given up. isOneWay marks the
	// message that tells it, which is finished when it is sent.
	isCancelable, isOneWay bool
	// isLongPoll marks a call that its node may hold, so that silence means nothing.
	isLongPoll bool
}

func (r *request) isAsynchronous() bool {
	return r.onRevision != nil || r.onRecord != nil || r.onPage != nil
}

// invokeCallback does nothing if there is none.
func (r *request) invokeCallback(body []byte, err error) {
	switch {
	case r.onRevision != nil:
		r.onRevision(decodeRevision(body, err))
	case r.onRecord != nil:
		r.onRecord(decodeRecord(r.collection, r.key, body, err))
	case r.onPage != nil:
		r.onPage(decodePage(r.collection, r.isKeysOnly, body, err))
	}
}

// call is one request with all its attempts.
type call struct {
	request
	// frame is the encoded request. Each attempt sets its own call ID.
	frame []byte

	// These belong to the current holder of the call. hasHistory is set once a link or a queue has held it.
	hasHistory bool
	// isBacklog is set once the call has waited for a new owner or connection.
	isBacklog  bool
	retryCount int
	retryTime  time.Time
	refusedBy  *link
	// waitSequence, unless 0, orders the calls by when they first waited on the client.
	waitSequence uint64

	// A synchronous call receives body and err through finished.
	finished chan struct{}
	body     []byte
	err      error
	// reserve, unless nil, decides whether body is kept. It is called under mutex.
	reserve func(sizeBytes int) bool
	// If recorder is not nil, it receives timing, which is that of the last attempt.
	recorder  *TimingRecorder
	timing    Timing
	startTime time.Time

	// mutex guards the history of attempts, which a synchronous caller reads when it gives up.
	mutex       sync.Mutex
	isAbandoned bool
	isInFlight  bool
	// isAmbiguous is set for good once an attempt of a mutation has ended with no definite reply.
	isAmbiguous bool
	lastFailure *Error
}

var callPool = sync.Pool{New: func() any { return &call{finished: make(chan struct{}, 1)} }}

// newCall begins a request. The caller appends the body to frame and ends the frame.
func newCall(frameType wire.FrameType) *call {
	k := callPool.Get().(*call)
	k.frame = wire.BeginRequest(k.frame[:0], frameType, 0)
	return k
}

func (k *call) release() {
	if cap(k.frame) <= maxPooledFrameBytes {
		*k = call{frame: k.frame, finished: k.finished}
		callPool.Put(k)
	}
}

func (k *call) getMemoryBytes() int { return cap(k.frame) + int(unsafe.Sizeof(*k)) }

var lastWaitSequence atomic.Uint64

func (k *call) beginWaiting() {
	if k.waitSequence == 0 {
		k.waitSequence, k.hasHistory = lastWaitSequence.Add(1), true
	}
}

// beginAttempt must precede sending. It returns false if the caller has given up, in which case it
// may have been told that the call was not applied.
func (k *call) beginAttempt() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isInFlight = !k.isAbandoned
	return k.isInFlight
}

// recordRefusal ends the current attempt with the node's reply, and reports whether any attempt so
// far may have been applied.
func (k *call) recordRefusal(failure *Error) (isAmbiguous bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isAmbiguous = k.isAmbiguous || k.isMutation && failure.Code == record.CodeOutcomeUnknown
	k.isInFlight, k.lastFailure = false, failure
	return k.isAmbiguous
}

// recordInterruption ends the current attempt, if there is one, without a reply. A nil reason keeps
// the last failure.
func (k *call) recordInterruption(reason *Error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isAmbiguous = k.isAmbiguous || k.isMutation && k.isInFlight
	k.isInFlight, k.lastFailure = false, cmp.Or(reason, k.lastFailure)
}

func (k *call) hasCallerLeft() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.isAbandoned
}

// maybeRenewRequestID replaces a generated ID that has grown old, if no attempt can have used it.
func (k *call) maybeRenewRequestID(now time.Time) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.hasGeneratedID || k.isAmbiguous || k.isInFlight {
		return false
	}
	id := (*record.RequestID)(k.frame[requestHeaderBytes:])
	if now.Sub(time.UnixMilli(id.TimeMs())) < requestIDRenewalAge {
		return false
	}
	*id = record.RequestID(generateRequestID(now))
	return true
}

// abandon forbids further attempts and returns the truthful error for the attempts made. The
// fallback, which may be nil, explains a call that has no failure of its own.
func (k *call) abandon(fallback *Error, cause error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	failure := cmp.Or(k.lastFailure, fallback)
	if failure == nil {
		failure = record.Errorf(record.CodeUnavailable, "no node has replied")
	}
	switch {
	case k.isAmbiguous || k.isMutation && k.isInFlight:
		failure = record.Errorf(record.CodeOutcomeUnknown, "the request may have been applied: %s", failure.Message)
	case failure.Code == record.CodeNotOwner || failure.Code == record.CodeOutcomeUnknown:
		failure = record.Errorf(record.CodeUnavailable, "%s", failure.Message)
	default:
		// One failure can end many calls, and each caller owns its error.
		failure = new(*failure)
	}
	if !k.isAbandoned {
		k.failures.countFailure(k.isMutation, failure.Code, cause)
	}
	k.isAbandoned = true
	return attachCause(failure, cause)
}

// fail finishes a call that has no result. A non-nil reason replaces its last failure.
func (k *call) fail(reason *Error, cause error) {
	k.recordInterruption(reason)
	k.finish(nil, k.abandon(nil, cause))
}

// finish delivers the result. It may alias a connection's buffer.
func (k *call) finish(body []byte, err error) {
	if k.isAsynchronous() {
		k.invokeCallback(body, err)
		k.release()
	} else {
		if err == nil && !k.reserveReply(len(body)) {
			body, err = nil, newDroppedReplyError()
		}
		k.body, k.err = bytes.Clone(body), err
		k.finished <- struct{}{}
	}
}

func (k *call) reserveReply(sizeBytes int) bool {
	if k.reserve == nil {
		return true
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return !k.isAbandoned && k.reserve(sizeBytes)
}

// execute runs a synchronous call on the owner of its shard, or on node if it is pinned.
func (c *Client) execute(ctx context.Context, k *call, node *link) ([]byte, error) {
	c.submit(ctx, k, node)
	return c.waitForResult(ctx, k, node)
}

// submit is the first half of execute.
func (c *Client) submit(ctx context.Context, k *call, node *link) {
	k.deadline = getDeadline(ctx)
	if k.recorder, _ = ctx.Value(timingKey{}).(*TimingRecorder); k.recorder != nil {
		k.startTime = time.Now()
	}
	switch {
	case ctx.Err() != nil:
		k.fail(nil, ctx.Err())
	case k.isPinned:
		node.enqueue(k, nil)
	default:
		k.failures = &c.failures
		c.dispatch(k)
	}
}

// waitForResult is the second half of execute.
func (c *Client) waitForResult(ctx context.Context, k *call, node *link) ([]byte, error) {
	select {
	case <-k.finished:
	case <-ctx.Done():
		if len(k.finished) == 0 {
			// The holder drops the call when it next looks at it, so it cannot return to the pool.
			err := k.abandon(c.explainDelay(k, node), ctx.Err())
			if node = cmp.Or(node, c.routes.Load().getOwner(k.shardHash)); node != nil && k.isCancelable {
				node.sweep(k.isLongPoll)
			}
			return nil, err
		}
		<-k.finished
	}
	defer k.release()
	if k.recorder != nil {
		if k.retryTime.After(k.startTime) {
			k.timing.Queued += min(k.retryTime.Sub(k.startTime), time.Since(k.startTime))
		}
		k.recorder.record(k.timing)
	}
	return k.body, k.err
}

// start runs an asynchronous call.
func (c *Client) start(k *call, now, deadline time.Time) {
	k.deadline = cmp.Or(deadline, noDeadline)
	if now.Before(k.deadline) {
		k.failures = &c.failures
		c.dispatch(k)
	} else {
		k.fail(nil, context.DeadlineExceeded)
	}
}

// expire finishes a call whose deadline has passed while node, or the retry queue for nil, held it.
func (c *Client) expire(k *call, node *link) {
	k.finish(nil, k.abandon(c.explainDelay(k, node), context.DeadlineExceeded))
}

// explainDelay says why a call that no node has refused is still pending.
func (c *Client) explainDelay(k *call, node *link) *Error {
	table := c.routes.Load()
	if node = cmp.Or(node, table.getOwner(k.shardHash)); node != nil {
		return node.explainDelay()
	}
	if len(table.owners) == 0 {
		return c.routeFailure.Load()
	}
	return record.Errorf(record.CodeUnavailable, "shard %d has no owner", table.selectShard(k.shardHash))
}
