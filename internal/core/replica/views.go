package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/memtable"
)

// A view takes three dependent loads from a memtable, which miss the processor's caches. So the loop collects the
// admitted reads, and takes each step for all of them before the next. Their views are fixed within the iteration in
// which they arrive. Any instant between a request and its reply is right for it.
const maxArrivedReadCount = 32

// arrivedRead is admitted, and has no view yet.
type arrivedRead struct {
	*batchedRead
	id    memtable.AccountID
	grant admission.Grant
}

type releasedRead struct {
	*batchedRead
	heldTime time.Duration
}

// addRead takes an admitted query of account, whose encoding is payload. It ends with releaseRead or abandonRead.
func (b *lookupBatcher) addRead(o *owner, call *Call, request admission.Request, account, payload []byte) {
	h, r := b.host, b.idleReads.take()
	r.setRequest(o, call, request.GetAccountHash(), payload, r.inlinePayload[:0])
	b.advanceInterval()
	// A batch whose pages exceed its buffer returns the rest to the loop. Most accounts have too few reads to tell.
	r.estimatedBytes = max(request.EstimateReplyBytes(), b.meanPageBytes)
	b.heldCount++
	h.responder.resultBytes += countHeldBytes(payload)
	id := memtable.NewAccountID(account, r.accountHash)
	o.store.PrefetchAccount(id, memtable.StepSlot)
	o.waiters.PrefetchNext()
	// The page is no work of this iteration.
	b.arrived = append(b.arrived, arrivedRead{r, id, request.Start(0, request.EstimateReplyBytes())})
	// What a standby's shard has passed at the arrival does not outlast its next copy from the source.
	if len(b.arrived) == maxArrivedReadCount || h.current.IsStandby() {
		b.fixViews()
	}
	if next := b.idleReads.peek(); next != nil {
		prefetch.LoadForWrite(next)
	}
}

// fixViews makes each arrived read wait until its view is committed and a later round is confirmed.
func (b *lookupBatcher) fixViews() {
	for step := memtable.StepState; step <= memtable.StepOrder && len(b.arrived) > 1; step++ {
		for index := range b.arrived {
			r := &b.arrived[index]
			r.owner.store.PrefetchAccount(r.id, step)
		}
	}
	for index := range b.arrived {
		r := &b.arrived[index]
		o, reply := r.owner, waiter{createdAt: r.queuedAt, grant: r.grant, read: r.batchedRead}
		if o.isEnded || !o.store.IsOpen() {
			o.load.Release(r.grant, 0)
			b.host.responder.abandon(o, &reply)
			continue
		}
		o.store.DetachRead(&r.view, r.id, r.payload)
		r.index = o.log.End().Index
		// A round is requested once for all reads of a shard, and is sent only after this call.
		if o.awaitedRound != b.host.transmitter.round {
			o.requestConfirmation()
		}
		reply.index, reply.round = r.index, o.awaitedRound
		o.waiters.Push(reply)
	}
	clear(b.arrived)
	b.arrived = b.arrived[:0]
}

func (b *lookupBatcher) endHold(w *waiter) {
	if w.createdAt >= b.interval {
		b.heldCount--
	}
}

// releaseRead takes the waiter of a read whose view is committed and confirmed.
func (b *lookupBatcher) releaseRead(w *waiter) {
	b.endHold(w)
	b.batchedCount++
	b.released = append(b.released, releasedRead{w.read, w.timing.Replicating})
}

// batchReleasedReads loads them ahead of their use, since their wait has taken them from the processor's cache.
func (b *lookupBatcher) batchReleasedReads() {
	const prefetchDistance = 8
	for index, r := range b.released {
		if index+prefetchDistance < len(b.released) {
			prefetch.LoadForWrite(&b.released[index+prefetchDistance].lookup)
		}
		r.call.timing.Replicating += r.heldTime
		batch := b.openBatch(&r.lookup)
		batch.reads = append(batch.reads, r.batchedRead)
		b.maybeCloseBatch(batch)
	}
	clear(b.released)
	b.released = b.released[:0]
}

// abandonRead gives w the read's call, which the caller must fail.
func (b *lookupBatcher) abandonRead(w *waiter) {
	heldTime := w.timing.Replicating
	w.Call = w.read.call
	w.timing.Replicating += heldTime
	b.endHold(w)
	b.recycleRead(w.read)
}

func (b *lookupBatcher) recycleRead(r *batchedRead) {
	b.host.responder.resultBytes -= countHeldBytes(r.payload)
	r.owner.store.ReleaseRead(&r.view)
	if r.release() {
		b.idleReads.put(r, b.getMaxIdleCount())
	}
}
