package replica

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// Lookups in cached tables are most of a request's processor time, so a busy loop passes them to tasks in batches.
// The loop fixes what each one sees, and releases its result under the same rules as one of its own.
//
// While all batches are in use, requests wait in the admission queue, where accounts take turns. If the loop did their
// lookups itself, its iterations would grow until the tasks were mostly idle. See journal/batched-lookups.md.
const (
	maxBatchLookupCount = 16
	// A batch's pages share up to maxBatchPageBytes, and its requests and views end it at a quarter of that. The least
	// memory has room for minBatchCount batches.
	maxBatchPageBytes = 256 << 10
	minBatchCount     = 4
	// A processor may have batchesPerProcessor batches waiting, so that it outlasts an iteration of the loop.
	batchesPerProcessor = 6
	// maxBatchedWriteBytes keeps the copy of a write cheaper than its lookup.
	maxBatchedWriteBytes = 16 << 10
)

// batchedLookup is a read, or the conditions of a write.
type batchedLookup struct {
	owner   *owner
	call    Call
	payload []byte
	read    reads.DetachedRead
	// hasPage is false for a read that found no room in the batch.
	hasPage    bool
	conditions evaluation.DetachedLookup
}

// lookupBatch belongs to its task from start until finish.
type lookupBatch struct {
	lookups         []batchedLookup
	payloads, pages []byte
	views           reads.Arena
	beganAt         time.Duration
	// referenceCount counts the replies that wait with a part of pages, and 1 for finish.
	referenceCount int
}

// lookupBatcher reuses its batches. One is in use until its last reply, so their count bounds their memory.
type lookupBatcher struct {
	host                    *Host
	open                    *lookupBatch
	idle                    []*lookupBatch
	runningCount, usedCount int
	pageBytes, maxUsedCount int
	// inlineCount counts the lookups that this iteration has done on the loop.
	inlineCount int
	// hasWaitingRequests keeps new requests from passing those that wait for a batch.
	hasWaitingRequests bool
}

// newLookupBatcher takes the half of Limits.RequestBytes that admission leaves to the results which it cannot foresee.
// A batch counts half as much again as its pages.
func newLookupBatcher(h *Host) lookupBatcher {
	limitBytes := int(h.Limits.RequestBytes / 2)
	pageBytes := max(min(limitBytes*2/3/minBatchCount, maxBatchPageBytes), 1)
	return lookupBatcher{host: h, pageBytes: pageBytes, maxUsedCount: limitBytes * 2 / 3 / pageBytes}
}

func (b *lookupBatcher) canOpenBatch() bool {
	return b.runningCount < batchesPerProcessor*b.host.Limits.LookupProcessorCount && b.usedCount < b.maxUsedCount
}

// canStartLookup is also true if no batch runs, since replies that wait for followers can hold all for seconds.
func (b *lookupBatcher) canStartLookup() bool {
	return b.open != nil || b.runningCount == 0 || b.canOpenBatch()
}

// admitLookup reports whether a request that has just arrived may start its lookup.
func (b *lookupBatcher) admitLookup() bool {
	b.hasWaitingRequests = b.hasWaitingRequests || !b.canStartLookup()
	return !b.hasWaitingRequests
}

// shouldBatch decides about the next lookup, and opens a batch for it. A hand-off takes longer than a few lookups do.
func (b *lookupBatcher) shouldBatch(call *Call) bool {
	switch {
	case call.hasLeftBatch:
		return false
	case b.open != nil:
		return true
	case b.runningCount == 0 && b.inlineCount < b.host.Limits.InlineLookupCount:
		b.inlineCount++
		return false
	case !b.canOpenBatch():
		return false
	}
	if last := len(b.idle) - 1; last >= 0 {
		b.open, b.idle = b.idle[last], b.idle[:last]
	} else {
		b.open = &lookupBatch{
			lookups: make([]batchedLookup, 0, maxBatchLookupCount), pages: make([]byte, 0, b.pageBytes),
		}
	}
	b.usedCount, b.open.beganAt = b.usedCount+1, b.host.Executor.Now()
	return true
}

// addLookup returns the next lookup of the open batch, with its own copy of payload.
func (b *lookupBatcher) addLookup(o *owner, call Call, payload []byte) *batchedLookup {
	batch := b.open
	start := len(batch.payloads)
	batch.lookups, batch.payloads = batch.lookups[:len(batch.lookups)+1], append(batch.payloads, payload...)
	l := &batch.lookups[len(batch.lookups)-1]
	l.owner, l.call, l.payload = o, call, batch.payloads[start:len(batch.payloads):len(batch.payloads)]
	return l
}

// maybeAddRead reports whether a batch has taken the admitted query, whose encoding is payload.
func (b *lookupBatcher) maybeAddRead(o *owner, call Call, query *record.Query, payload []byte) bool {
	if !reads.CanDetach(query) || !o.store.IsOpen() || !b.shouldBatch(&call) {
		return false
	}
	// The confirmation only has to follow the request's arrival, so it overlaps the lookup.
	call.arrivalRound = o.requestConfirmation()
	l := b.addLookup(o, call, payload)
	l.read.Query, _ = record.ParseQuery(l.payload) // It has been parsed before.
	o.store.DetachRead(&l.read, &b.open.views)
	b.startIfFull()
	return true
}

func (o *owner) canBatchConditions(write *record.Write) bool {
	return len(write.Encoded) <= maxBatchedWriteBytes && o.store.NeedsTables(write)
}

// maybeAddWrite reports whether a batch has taken an admitted write that passes canBatchConditions.
// Other writes go on meanwhile.
func (b *lookupBatcher) maybeAddWrite(o *owner, call Call, write *record.Write) bool {
	if !b.shouldBatch(&call) {
		return false
	}
	l := b.addLookup(o, call, write.Encoded)
	l.conditions.Write = record.ViewWrite(l.payload)
	o.store.DetachLookup(&l.conditions)
	b.startIfFull()
	return true
}

func (b *lookupBatcher) startIfFull() {
	if len(b.open.lookups) == maxBatchLookupCount || len(b.open.payloads)+b.open.views.SizeBytes() > b.pageBytes/4 {
		b.start()
	}
}

// endIteration follows the turns of the waiting requests.
func (b *lookupBatcher) endIteration() {
	b.inlineCount, b.hasWaitingRequests = 0, b.hasWaitingRequests && !b.canStartLookup()
	if b.open != nil {
		b.start()
	}
}

func (b *lookupBatcher) start() {
	batch, engine := b.open, b.host.Engine
	b.open, b.runningCount = nil, b.runningCount+1
	b.host.Executor.Spawn(func(context.Context) func() {
		engine.RunWithSource(batch.run)
		return func() { b.finish(batch) }
	})
}

// run skips the reads after one whose page has not fitted, since those may be as large.
func (batch *lookupBatch) run(source *reader.Source) {
	isFull := false
	for index := range batch.lookups {
		switch l := &batch.lookups[index]; {
		case l.call.IsWrite:
			l.conditions.Run(source)
		case !isFull:
			batch.pages, l.hasPage = l.read.Run(source, batch.pages)
			isFull = !l.hasPage
		}
	}
}

func (b *lookupBatcher) finish(batch *lookupBatch) {
	h := b.host
	b.runningCount, batch.referenceCount = b.runningCount-1, 1
	elapsed := h.Executor.Now() - batch.beganAt
	for index := range batch.lookups {
		l := &batch.lookups[index]
		call := l.call.addWait(elapsed, 0)
		call.hasLeftBatch = true
		switch {
		case call.IsWrite:
			h.handleWrite(call, &l.conditions.Write, l.conditions.GetResult())
			l.conditions.Release()
		case l.hasPage && !l.owner.isEnded:
			call.hasReadDisk = l.read.HasUsedDisk()
			page, failure, pending := l.owner.store.FinishRead(&l.read)
			if page != nil {
				call.batch = batch
			}
			h.finishRead(l.owner, call, &l.read.Query, page, failure, pending)
		default:
			// Large pages need the room that admission waits for.
			call.isAdmitted, call.arrivalRound = false, 0
			h.HandleRequest(call, l.payload)
		}
		l.owner, l.call, l.read, l.hasPage = nil, Call{}, reads.DetachedRead{}, false
	}
	batch.views.Reset()
	b.release(batch)
}

func (b *lookupBatcher) release(batch *lookupBatch) {
	batch.referenceCount--
	if batch.referenceCount == 0 {
		batch.lookups, batch.payloads, batch.pages = batch.lookups[:0], batch.payloads[:0], batch.pages[:0]
		b.idle, b.usedCount = append(b.idle, batch), b.usedCount-1
	}
}
