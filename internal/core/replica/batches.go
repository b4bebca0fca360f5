package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// Lookups in cached tables are most of a request's processor time, so a busy loop passes them to workers in batches.
//
// For a read, the loop fixes a view and holds it as it would hold a result: until the log has committed that far, and a
// round that began after the read arrived is confirmed. Only then does a worker get it, which can therefore reply at
// once. The conditions of a write come back to the loop.
//
// While the workers have enough, requests wait in the admission queue, where accounts take turns. If the loop did their
// lookups itself, its iterations would grow until the workers were mostly idle. See journal/decisions/workers.md.
const (
	maxBatchLookupCount = 32
	// A batch's replies have up to maxBatchPageBytes. The least memory has capacity for minBatchCount batches.
	maxBatchPageBytes = 256 << 10
	minBatchCount     = 4
	// A worker may have batchesPerWorker batches waiting, so that it outlasts an iteration of the loop.
	batchesPerWorker = 6
	// While a group has eagerBatchCount batches running, its next one starts only when it is full. A worker that is
	// late would otherwise get a small batch in each iteration, until none were left for the others.
	eagerBatchCount = 2
	// A read that waits for followers counts as the workers' load for at most backlogInterval, which is about what they
	// need for a full backlog. So a shard with late followers delays no other.
	backlogInterval = 2 * time.Millisecond
	// With fewer than minBusyLookupCount lookups, workers are mostly idle, and each hand-off wakes one.
	minBusyLookupCount = 16
	// maxBatchedWriteBytes keeps the copy of a write cheaper than its lookup.
	maxBatchedWriteBytes = 16 << 10
	// maxIdlePayloadBytes bounds the buffer that an unused lookup keeps.
	maxIdlePayloadBytes = 2 << 10
)

// lookup is a read, or the conditions of a write.
type lookup struct {
	owner   *owner
	call    Call
	payload []byte
	// queuedAt is when the lookup entered its batch.
	queuedAt time.Duration

	read reads.DetachedRead
	// index is the end of the log in the view of read.
	index       uint64
	accountHash uint64
	// interval is lookupBatcher.interval at the read's arrival.
	interval time.Duration
	// estimatedBytes is the expected size of the page.
	estimatedBytes int
	result         readResult

	conditions evaluation.DetachedLookup
}

// lookupBatcher forms the batches, and bounds their count and so their memory.
type lookupBatcher struct {
	host *Host
	// unstarted has the batches in the order of their first lookups. open has those with capacity, by their group.
	unstarted, open []*lookupBatch
	// runningCount is the sum of runningByGroup.
	runningCount   int
	runningByGroup []int
	// batchedCount lookups are in a batch. heldCount reads have arrived in the backlogInterval that began at
	// interval, and wait for followers.
	batchedCount, heldCount int
	interval                time.Duration
	// inlineCount counts the lookups that this iteration has done on the loop.
	inlineCount int
	// hasWaitingRequests keeps new requests from passing those that wait for the workers.
	hasWaitingRequests bool

	pageBytes, maxRunningCount int
	idleBatches                []*lookupBatch
	idleLookups                []*lookup
	// Each worker uses the element with its index.
	workspaces []workspace
}

// newLookupBatcher takes the half of Limits.RequestBytes that admission leaves to the results which it cannot foresee.
// A batch counts half as much again as its pages.
func newLookupBatcher(h *Host) lookupBatcher {
	limitBytes, workerCount := int(h.Limits.RequestBytes/2), max(h.Limits.WorkerCount, 1)
	pageBytes := max(min(limitBytes*2/3/minBatchCount, maxBatchPageBytes), 1)
	return lookupBatcher{
		host: h, pageBytes: pageBytes, maxRunningCount: min(limitBytes*2/3/pageBytes, batchesPerWorker*workerCount),
		open: make([]*lookupBatch, workerCount+1), runningByGroup: make([]int, workerCount+1),
		workspaces: make([]workspace, workerCount),
	}
}

func (b *lookupBatcher) getMaxLookupCount() int { return b.maxRunningCount * maxBatchLookupCount }

func (b *lookupBatcher) advanceInterval() {
	if interval := b.host.Executor.Now().Truncate(backlogInterval); interval != b.interval {
		b.interval, b.heldCount = interval, 0
	}
}

func (b *lookupBatcher) canStartLookup() bool {
	b.advanceInterval()
	return b.batchedCount+b.heldCount < b.getMaxLookupCount()
}

// admitLookup reports whether a request that has just arrived may start its lookup.
func (b *lookupBatcher) admitLookup() bool {
	b.hasWaitingRequests = b.hasWaitingRequests || !b.canStartLookup()
	return !b.hasWaitingRequests
}

// shouldBatch decides about the next lookup. A hand-off takes longer than a few lookups do.
func (b *lookupBatcher) shouldBatch(call *Call) bool {
	limits := &b.host.Limits
	if call.hasLeftBatch || limits.WorkerCount == 0 {
		return false
	}
	if b.batchedCount+b.heldCount < minBusyLookupCount && b.inlineCount < limits.InlineLookupCount {
		b.inlineCount++
		return false
	}
	return true
}

// newLookup returns a lookup with its own copy of payload.
func (b *lookupBatcher) newLookup(o *owner, call *Call, payload []byte) (l *lookup) {
	if last := len(b.idleLookups) - 1; last >= 0 {
		l, b.idleLookups = b.idleLookups[last], b.idleLookups[:last]
	} else {
		l = new(lookup)
	}
	l.owner, l.call, l.payload = o, *call, append(l.payload[:0], payload...)
	return l
}

func (b *lookupBatcher) recycleLookup(l *lookup) {
	if l.call.IsWrite {
		l.conditions.Release()
	} else {
		b.host.responder.resultBytes -= countHeldBytes(l.payload)
		l.owner.store.ReleaseRead(&l.read)
	}
	l.owner, l.call.Client, l.result = nil, nil, readResult{}
	if len(b.idleLookups) < 2*b.getMaxLookupCount() && cap(l.payload) <= maxIdlePayloadBytes {
		b.idleLookups = append(b.idleLookups, l)
	}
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
	l := b.newLookup(o, &call, write.Encoded)
	l.conditions.Write, l.estimatedBytes = record.ViewWrite(l.payload), len(l.payload)
	o.store.DetachLookup(&l.conditions)
	b.addToBatch(l)
	return true
}

// newRead fixes the view of an admitted query, whose encoding is payload. It ends with releaseRead or abandonRead.
func (b *lookupBatcher) newRead(o *owner, call *Call, query *record.Query, payload []byte) *lookup {
	l := b.newLookup(o, call, payload)
	o.store.DetachRead(&l.read, query)
	b.advanceInterval()
	l.index, l.interval = o.log.End().Index, b.interval
	b.heldCount++
	b.host.responder.resultBytes += countHeldBytes(payload)
	return l
}

func (b *lookupBatcher) endHold(l *lookup) {
	if l.interval == b.interval {
		b.heldCount--
	}
}

// releaseRead takes a read whose view is committed and confirmed.
func (b *lookupBatcher) releaseRead(l *lookup) {
	b.endHold(l)
	b.addToBatch(l)
}

func (b *lookupBatcher) abandonRead(l *lookup) {
	b.endHold(l)
	b.recycleLookup(l)
}

func (b *lookupBatcher) addToBatch(l *lookup) {
	group := b.host.Workers.GetGroup(l.call.Client)
	batch := b.open[group]
	if batch == nil {
		if last := len(b.idleBatches) - 1; last >= 0 {
			batch, b.idleBatches = b.idleBatches[last], b.idleBatches[:last]
		} else {
			batch = &lookupBatch{batcher: b}
		}
		batch.group, b.open[group] = group, batch
		b.unstarted = append(b.unstarted, batch)
	}
	l.queuedAt = b.host.Executor.Now()
	batch.lookups, batch.estimatedBytes = append(batch.lookups, l), batch.estimatedBytes+l.estimatedBytes
	b.batchedCount++
	if len(batch.lookups) == maxBatchLookupCount || batch.estimatedBytes > b.pageBytes/2 {
		b.open[group] = nil
	}
}

// endIteration follows the turns of the waiting requests. It lowers limit to when those can next go on.
func (b *lookupBatcher) endIteration(limit time.Duration) time.Duration {
	b.unstarted = slices.DeleteFunc(b.unstarted, b.maybeStartBatch)
	isFull := !b.canStartLookup()
	b.inlineCount, b.hasWaitingRequests = 0, b.hasWaitingRequests && isFull
	if isFull && b.heldCount > 0 {
		return min(limit, b.interval+backlogInterval)
	}
	return limit
}

func (b *lookupBatcher) maybeStartBatch(batch *lookupBatch) (isStarted bool) {
	isOpen := b.open[batch.group] == batch
	if b.runningCount == b.maxRunningCount || isOpen && b.runningByGroup[batch.group] >= eagerBatchCount {
		return false
	}
	if isOpen {
		b.open[batch.group] = nil
	}
	b.runningCount++
	b.runningByGroup[batch.group]++
	batch.start()
	return true
}

func (b *lookupBatcher) recycleBatch(batch *lookupBatch) {
	b.runningByGroup[batch.group]--
	b.runningCount, b.batchedCount = b.runningCount-1, b.batchedCount-len(batch.lookups)
	clear(batch.lookups)
	batch.lookups, batch.estimatedBytes = batch.lookups[:0], 0
	b.idleBatches = append(b.idleBatches, batch)
}
