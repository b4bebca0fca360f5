package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

const (
	// waiterTimeout is how long a reply waits for followers before the client is told to retry.
	waiterTimeout = 3 * time.Second
	// maxPooledPageBytes bounds the unused capacity of a reused buffer, since only a page's length is charged.
	maxPooledPageBytes = 128 << 10
)

// Call identifies a client's request.
type Call struct {
	Client wire.Sender
	ID     uint64
	// arrivalRound is the confirmation round that a read in a task has requested, or 0.
	arrivalRound uint64
	// IsWrite distinguishes a FrameWrite from a FrameQuery.
	IsWrite bool

	// isAdmitted says that the request has had its turn.
	isAdmitted bool
	// hasLeftBatch keeps a request from entering a second lookupBatch.
	hasLeftBatch bool
	// hasReadDisk says that a query took bytes from the disk cache.
	hasReadDisk bool
	timing      wire.Timing
	// batchTime is the part of timing.Queued that a lookupBatch took.
	batchTime time.Duration
}

// addWait returns c after a wait of elapsed, of which bucketWait was for the bucket.
func (c Call) addWait(elapsed, bucketWait time.Duration) Call {
	c.timing.Bucket, c.timing.Queued = c.timing.Bucket+bucketWait, c.timing.Queued+elapsed-bucketWait
	return c
}

func (c *Call) getReadSource() status.ReadSource {
	switch {
	case c.timing.Bucket > 0:
		return status.SourceBucket
	case c.hasReadDisk:
		return status.SourceDisk
	}
	return status.SourceMemory
}

// waiter is a reply that may be sent once the log is committed through index and round is confirmed.
// The confirmation proves that no later epoch had started when the request arrived. A write's own
// commit proves the same, so its round is 0.
type waiter struct {
	Call
	index, round uint64
	createdAt    time.Duration
	grant        admission.Grant

	// revision is that of a write's entry, also if that is a rejection.
	revision record.Position
	// page is the result of a read, or the results that follow the revision of a write.
	page    []byte
	failure *record.Error
	// needsUpgrade says that failure is a refusal of checkOperationVersion.
	needsUpgrade bool
	// read, unless nil, has the call, and the view from which a worker will take the result.
	read *batchedRead
}

// responder sends and counts the replies to clients, and bounds the memory of those that wait.
type responder struct {
	*environment
	batcher *lookupBatcher
	// resultBytes of reads wait for followers, and lookupBytes of writes for tables.
	resultBytes, lookupBytes int64
	// heldReplyBytes of replies wait for the bucket, and are charged to Limits.BufferBytes.
	heldReplyBytes int64
	// These are parts of lookupBytes; see chargeLookup.
	lookupBytesByAccount   map[uint64]int64
	usedLookupReserveBytes int64
	// freePages have a capacity of freePageBytes in all. Without them, pages would be most of a node's garbage.
	freePages     [][]byte
	freePageBytes int
	// unsampledCount requests have ended since the last one that sampleStages has recorded.
	unsampledCount int
}

// takePage returns an empty buffer for a page, which may be nil.
func (r *responder) takePage() (buffer []byte) {
	if last := len(r.freePages) - 1; last >= 0 {
		buffer, r.freePages[last], r.freePages = r.freePages[last], nil, r.freePages[:last]
		r.freePageBytes -= cap(buffer)
	}
	return buffer[:0]
}

// recyclePage keeps page in the memory that the waiting results leave unused.
func (r *responder) recyclePage(page []byte) {
	hasCapacity := r.resultBytes+int64(r.freePageBytes+cap(page)) <= r.Limits.RequestBytes
	if page != nil && cap(page) <= maxPooledPageBytes && hasCapacity {
		r.freePages, r.freePageBytes = append(r.freePages, page), r.freePageBytes+cap(page)
	}
}

// releasePage ends the use of a read's result.
func (r *responder) releasePage(w *waiter) {
	if w.read != nil {
		r.batcher.abandonRead(w)
		return
	}
	r.resultBytes -= countHeldBytes(w.page)
	if w.arrivalRound == 0 {
		// A task allocates its own page. Keeping those would fill the pool with buffers that nothing takes.
		r.recyclePage(w.page)
	}
}

// getMaxBacklogBytes is below the clients' memory. A connection that exceeds that would be closed with all its calls.
func (r *responder) getMaxBacklogBytes() int64 {
	return max(r.Limits.RequestBytes, wire.MaxPayloadBytes)
}

// getResultBytes adds the views that reads share to resultBytes.
func (r *responder) getResultBytes() int64 { return r.resultBytes + r.Engine.GetDetachedBytes() }

func (r *responder) recordReadLatency(call *Call) {
	timing := &call.timing
	r.Stats.ReadLatencies[call.getReadSource()].Observe(timing.Queued + timing.Bucket + timing.Replicating)
	r.sampleStages(call)
}

func (r *responder) complete(w *waiter) {
	w.timing.Replicating += r.Executor.Now() - w.createdAt
	switch {
	case w.read != nil:
		r.batcher.releaseRead(w)
		return
	case w.IsWrite:
		r.Stats.CommitLatency.Observe(w.timing.Replicating)
		r.sampleStages(&w.Call)
	default:
		r.recordReadLatency(&w.Call)
		defer r.releasePage(w)
	}
	if w.failure != nil {
		r.maybeWithdrawRefusal(w)
		r.fail(w.Call, w.failure)
		return
	}
	if !w.IsWrite && int64(w.Client.Backlog()+len(w.page)) > r.getMaxBacklogBytes() {
		r.fail(w.Call, record.Errorf(record.CodeUnavailable, "the connection has %d bytes of unread replies",
			w.Client.Backlog()))
		return
	}
	var buffer [record.PositionBytes]byte
	body := w.page
	if w.IsWrite {
		body = append(record.AppendPosition(buffer[:0], w.revision), w.page...)
	}
	w.Client.Commit(wire.AppendReply(r.beginReply(&w.Call, record.CodeOK), w.ID, body))
}

// abandon answers a request that its owner will not complete. An appended write may still commit.
func (r *responder) abandon(o *owner, w *waiter) {
	w.timing.Replicating += r.Executor.Now() - w.createdAt
	if w.IsWrite {
		r.fail(w.Call, record.Errorf(record.CodeOutcomeUnknown,
			"shard %d moved or lost its followers before the write committed", o.id))
		return
	}
	r.releasePage(w)
	code := record.CodeUnavailable
	if o.isEnded {
		code = record.CodeNotOwner
	}
	r.fail(w.Call, record.Errorf(code, "shard %d moved or lost its followers before the read was confirmed", o.id))
}

func (r *responder) fail(call Call, failure *record.Error) {
	if failure == reads.ErrReadCancelled {
		call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, failure))
		return
	}
	call.Client.Commit(wire.AppendErrorReply(r.beginReply(&call, failure.Code), call.ID, failure))
}

// beginReply counts a result, and returns the buffer to which its frame must be appended.
func (r *responder) beginReply(call *Call, code record.Code) []byte {
	if call.IsWrite {
		r.Stats.WriteResults[code]++
	} else {
		r.Stats.ReadResults[code]++
	}
	return wire.AppendTiming(call.Client.Buffer(), call.ID, call.timing)
}

// countHeldBytes charges a held request or result as a client's credit does.
func countHeldBytes(payload []byte) int64 { return int64(len(payload)) + admission.RequestCost }
