package replica

import (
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

// addRead takes an admitted query of account, whose encoding is payload. It ends with releaseRead or abandonRead.
func (b *lookupBatcher) addRead(o *owner, call *Call, request admission.Request, account, payload []byte) {
	h, r := b.host, b.idleReads.take()
	r.setRequest(o, call, request.GetAccountHash(), payload, r.inlinePayload[:0])
	b.advanceInterval()
	r.interval, r.estimatedBytes = b.interval, request.EstimateReplyBytes()
	b.heldCount++
	h.responder.resultBytes += countHeldBytes(payload)
	id := memtable.NewAccountID(account, r.accountHash)
	o.store.PrefetchAccount(id, memtable.StepSlot)
	// The page is no work of this iteration.
	b.arrived = append(b.arrived, arrivedRead{r, id, request.Start(0, r.estimatedBytes)})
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
		o, reply := r.owner, waiter{Call: r.call, createdAt: r.queuedAt, grant: r.grant, read: r.batchedRead}
		if o.isEnded || !o.store.IsOpen() {
			o.load.Release(r.grant, 0)
			b.host.responder.abandon(o, &reply)
			continue
		}
		o.store.DetachRead(&r.view, r.id, r.payload)
		r.index = o.log.End().Index
		reply.index, reply.round = r.index, o.requestConfirmation()
		o.waiters.Push(reply)
	}
	clear(b.arrived)
	b.arrived = b.arrived[:0]
}

func (b *lookupBatcher) endHold(r *batchedRead) {
	if r.interval == b.interval {
		b.heldCount--
	}
}

// releaseRead takes a read whose view is committed and confirmed.
func (b *lookupBatcher) releaseRead(r *batchedRead) {
	b.endHold(r)
	batch := b.openBatch(&r.lookup)
	batch.reads = append(batch.reads, r)
	b.maybeCloseBatch(batch)
}

func (b *lookupBatcher) abandonRead(r *batchedRead) {
	b.endHold(r)
	b.recycleRead(r)
}

func (b *lookupBatcher) recycleRead(r *batchedRead) {
	b.host.responder.resultBytes -= countHeldBytes(r.payload)
	r.owner.store.ReleaseRead(&r.view)
	if r.release() {
		b.idleReads.put(r, b.getMaxIdleCount())
	}
}
