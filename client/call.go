package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	cpucache "github.com/wuhollow/qshard/internal/prefetch"
)

const (
	// maxPooledFrameBytes keeps rare large frames out of the pool.
	maxPooledFrameBytes = 64 << 10
	// maxPrefetchedBytes fit a first-level cache.
	maxPrefetchedBytes = 32 << 10
)

// noDeadline is later than any real deadline.
var noDeadline = time.Now().AddDate(100, 0, 0)

func getDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return cmp.Or(deadline, noDeadline)
}

// call is a dispatch.Call with the means to deliver its result.
type call struct {
	dispatch.Call
	// next links the Client's submitted calls, and later its finished ones.
	next *call
	// isStep marks a part of a long operation, which must not fail fast.
	isStep bool
	// hasResults says that the reply to a write may continue after its revision.
	hasResults bool

	// An asynchronous call has exactly one callback, and a synchronous call has none.
	onRevision      func(Revision, error)
	onReply         func(nodeReply, error)
	onRecord        func(Record, error)
	onPage          func(Page, error)
	collection, key string
	isKeysOnly      bool

	// A synchronous call receives Body and err through finished.
	finished chan struct{}
	err      error
	// reserve, unless nil, decides whether Body is kept.
	reserve       func(sizeBytes int) bool
	reservedBytes int
	recorder      *TimingRecorder
	// admitLargeReply is the result of change.GetReplyGate.
	admitLargeReply func() bool
}

// nodeReply is the body of a successful reply, with the timelines of its positions.
type nodeReply struct {
	body      []byte
	timelines record.Timelines
}

func (k *call) getReply() nodeReply { return nodeReply{k.Body, k.Timelines} }

var callPool = sync.Pool{New: func() any { return new(call) }}

// newCall begins a request. The caller appends the body to Frame and ends the frame.
func newCall(frameType wire.FrameType) *call {
	k := callPool.Get().(*call)
	k.Frame = wire.BeginRequest(k.Frame[:0], frameType, 0)
	return k
}

func (k *call) release() {
	if frame := k.Frame; cap(frame) <= maxPooledFrameBytes {
		*k = call{finished: k.finished}
		k.Frame = frame
		callPool.Put(k)
	}
}

// deliverResult must not run under the mutex. Body may alias a connection's buffer until it returns.
func (c *Client) deliverResult(k *call) {
	if k.IsShared && k.IsBounded {
		// A callback may modify its slices.
		k.Body = bytes.Clone(k.Body)
	}
	if errors.Is(k.Cause, ErrNotReserved) {
		k.err = newDroppedReplyError()
	} else if k.Failure != nil {
		k.err = attachCause(k.Failure, k.Cause)
		if k.Node == nil && k.Frame != nil && !k.IsLongPoll {
			c.failures.countFailure(k.IsMutation, k.Failure.Code, k.Cause)
		}
	}
	switch {
	case k.onRevision != nil:
		k.onRevision(decodeRevision(k.getReply(), k.err, k.hasResults))
	case k.onReply != nil:
		k.onReply(k.getReply(), k.err)
	case k.onRecord != nil:
		k.onRecord(decodeRecord(k.collection, k.key, k.getReply(), k.err))
	case k.onPage != nil:
		k.onPage(decodePage(k.collection, k.isKeysOnly, k.getReply(), k.err))
	default:
		if k.err == nil && k.reserve != nil && !k.reserveReply(len(k.Body)) {
			k.Body, k.err = nil, newDroppedReplyError()
		}
		// A longer body has its buffer to itself; see keepPartialFrame.
		if !k.IsShared && len(k.Body) <= maxBufferBytes {
			k.Body = bytes.Clone(k.Body)
		}
		k.finished <- struct{}{}
		return
	}
	k.release()
}

// execute runs a synchronous call on the owner of its shard or, for one attempt, on node if that is not nil.
func (c *Client) execute(ctx context.Context, k *call, node *link) ([]byte, error) {
	reply, err := c.fetchReply(ctx, k, node)
	return reply.body, err
}

// fetchReply is execute for a reply that has revisions.
func (c *Client) fetchReply(ctx context.Context, k *call, node *link) (nodeReply, error) {
	if node != nil {
		k.Node = node.Link
	}
	c.submit(ctx, k)
	return c.waitForResult(ctx, k)
}

// submit is the first half of execute.
func (c *Client) submit(ctx context.Context, k *call) {
	if k.finished == nil {
		k.finished = make(chan struct{}, 1)
	}
	k.recorder, _ = ctx.Value(timingKey{}).(*TimingRecorder)
	k.IsTimed, k.ClusterID = k.recorder != nil, getBoundCluster(ctx)
	c.prepare(k, getDeadline(ctx))
	if err := ctx.Err(); err != nil {
		c.cancelCall(k, err)
		return
	}
	// The caller is about to wait anyway, so it leaves the call to the holder of the mutex, if there is one.
	for isPushed := false; !isPushed; {
		k.next = c.submitted.Load()
		isPushed = c.submitted.CompareAndSwap(k.next, k)
	}
	c.serveSubmitted()
}

func (c *Client) cancelCall(k *call, cause error) {
	c.lock()
	defer c.unlock()
	c.dispatcher.Cancel(&k.Call, cause)
}

func (c *Client) prepare(k *call, deadline time.Time) {
	k.DriverState, k.IsFailFast = k, c.options.FailFastWhenFull && !k.isStep
	k.Deadline = min(deadline.Sub(c.origin), dispatch.Never)
}

// waitUntil reports whether a synchronous call finishes by endTime. It leaves the result to waitForResult.
func (k *call) waitUntil(endTime time.Time) (isFinished bool) {
	if len(k.finished) > 0 {
		return true
	}
	select {
	case <-k.finished:
		k.finished <- struct{}{}
		return true
	case <-time.After(time.Until(endTime)):
		return false
	}
}

// waitForResult is the second half of execute.
func (c *Client) waitForResult(ctx context.Context, k *call) (nodeReply, error) {
	defer k.release()
	select {
	case <-k.finished:
	case <-ctx.Done():
		c.cancelCall(k, ctx.Err())
		<-k.finished
	}
	if k.recorder != nil {
		k.recorder.record(k.Timing)
	}
	if k.IsShared {
		// The goroutine that receives could not make the copies of all callers.
		k.Body = bytes.Clone(k.Body)
	}
	// Another processor has written the body. Parsing it would wait for one cache line after the other.
	cpucache.LoadBytes(k.Body, maxPrefetchedBytes)
	return k.getReply(), k.err
}

// start runs an asynchronous call.
func (c *Client) start(k *call, now, deadline time.Time) {
	k.IsBounded = true
	c.prepare(k, cmp.Or(deadline, noDeadline))
	c.lockAt(now.Sub(c.origin))
	c.dispatcher.Submit(&k.Call)
	if c.firstFlushed != nil && c.firstFlushed.nextFlushed != nil {
		// Unlike a synchronous caller, this one has more to do than to wait for several system calls.
		flushed := c.takeFlushed()
		c.goroutines.Go(func() { writeFlushed(flushed) })
	}
	c.unlock()
}
