package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// A held reply is the waiter of a committed write, which waits for the bucket. It has left owner.waiters and released
// its grant, so it delays no other request.

// heldReplyOverheadBytes is the memory of a held reply besides its page.
const heldReplyOverheadBytes = 256

var errNotDurable = record.Errorf(record.CodeOutcomeUnknown, "the write is replicated, but not yet in the bucket")

func (w *waiter) countHeldBytes() int64 { return int64(len(w.page)) + heldReplyOverheadBytes }

// mustHold reports whether a committed reply must wait for a flush.
func (o *owner) mustHold(w *waiter) bool {
	if !w.IsWrite {
		return false
	}
	if w.failure != nil && o.isTakeover && o.durable.Index <= o.inheritedIndex {
		// An earlier owner may have flushed an uncommitted attempt of the rejected write. If this ownership
		// were lost before its start is durable, the next would continue that log.
		return true
	}
	storedIndex := o.durable.Index
	if o.flushedIndex > o.inheritedIndex {
		// When this owner continues in a new epoch, the durable point waits a further PUT for that epoch's start.
		storedIndex = max(storedIndex, o.flushedIndex)
	}
	return w.revision.Index <= o.heldIndex && w.revision.Index > storedIndex
}

func (o *owner) holdReply(w *waiter) {
	r, reply := &o.host.responder, *w
	reply.timing.Replicating, reply.createdAt = w.timing.Replicating+o.getNow()-w.createdAt, o.getNow()
	// Admission bounds the replies to new writes, but not those to retries.
	if r.heldReplyBytes > r.Limits.BufferBytes {
		r.fail(reply.Call, errNotDurable)
		return
	}
	r.heldReplyBytes += reply.countHeldBytes()
	o.heldReplies = append(o.heldReplies, reply)
}

// endHold accounts for the wait of a reply that leaves heldReplies.
func (o *owner) endHold(reply *waiter) {
	o.host.responder.heldReplyBytes -= reply.countHeldBytes()
	reply.timing.Bucket, reply.createdAt = reply.timing.Bucket+o.getNow()-reply.createdAt, o.getNow()
}

// releaseHeldReplies looks at all of them, since the retry of an earlier write can follow later ones.
func (o *owner) releaseHeldReplies() {
	o.heldReplies = slices.DeleteFunc(o.heldReplies, func(reply waiter) bool {
		isReleased := !o.mustHold(&reply)
		if isReleased {
			o.endHold(&reply)
			o.host.responder.complete(&reply)
		}
		return isReleased
	})
	if len(o.heldReplies) == 0 {
		o.heldReplies = nil
	}
}

// abandonHeldReplies answers those that were held before limit.
func (o *owner) abandonHeldReplies(limit time.Duration) {
	count := 0
	for ; count < len(o.heldReplies) && o.heldReplies[count].createdAt < limit; count++ {
		o.endHold(&o.heldReplies[count])
		o.host.responder.fail(o.heldReplies[count].Call, errNotDurable)
	}
	o.heldReplies = slices.Delete(o.heldReplies, 0, count)
}
