package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/memtable"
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
	// overcommitFactor times as many batches may run as the memory has capacity for at their largest.
	overcommitFactor = 3
	// A batch runs from its start until the loop has its report. A worker may have batchesPerWorker, so that it
	// outlasts the iterations that this takes. The lookups of as many may also wait for followers or for their batch.
	batchesPerWorker = 12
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
	// A write counts as one more lookup for each bytesPerLookup, so that the limit on lookups bounds their memory.
	bytesPerLookup = 4 << 10
	// maxIdlePayloadBytes bounds the buffer that an unused lookup keeps. Most queries fit inlinePayloadBytes.
	maxIdlePayloadBytes, inlinePayloadBytes = 2 << 10, 112
	// maxPrefetchedWriteBytes covers the names of a write with one operation.
	maxPrefetchedWriteBytes, maxPrefetchedResultBytes = 128, 1 << 10
)

// lookup is what a read and the conditions of a write have in common.
type lookup struct {
	owner       *owner
	accountHash uint64
	call        Call
	payload     []byte
	// queuedAt is when the lookup was admitted, and then when it entered its batch.
	queuedAt time.Duration
	// estimatedBytes is the expected size of the page or the write.
	estimatedBytes int
}

// setRequest copies payload into buffer, unless l has one from its last use.
func (l *lookup) setRequest(o *owner, call *Call, accountHash uint64, payload, buffer []byte) {
	if l.payload != nil {
		buffer = l.payload[:0]
	}
	l.owner, l.accountHash, l.call, l.queuedAt = o, accountHash, *call, o.getNow()
	l.payload = append(buffer, payload...)
}

// release reports whether l is small enough to keep.
func (l *lookup) release() bool {
	l.owner, l.call.Client = nil, nil
	return cap(l.payload) <= maxIdlePayloadBytes
}

// batchedRead has all that a worker needs in adjacent cache lines, and no worker writes to it.
type batchedRead struct {
	lookup
	// index is the end of the log in view.
	index          uint64
	isClientBehind bool
	inlinePayload  [inlinePayloadBytes]byte
	view           reads.DetachedRead
}

type batchedWrite struct {
	lookup
	id         memtable.AccountID
	conditions evaluation.DetachedLookup
}

// freeList has unused objects. The last one is the likeliest to be in the processor's cache.
type freeList[T any] []*T

func (l freeList[T]) peek() *T {
	if len(l) == 0 {
		return nil
	}
	return l[len(l)-1]
}

func (l *freeList[T]) take() *T {
	last := l.peek()
	if last == nil {
		return new(T)
	}
	(*l)[len(*l)-1], *l = nil, (*l)[:len(*l)-1]
	return last
}

func (l *freeList[T]) put(unused *T, maxCount int) {
	if len(*l) < maxCount {
		*l = append(*l, unused)
	}
}

// lookupBatcher forms the batches, and bounds their count and so their memory.
type lookupBatcher struct {
	host    *Host
	arrived []arrivedRead
	// released reads enter their batches at the end of the iteration.
	released []releasedRead
	// meanPageBytes is a moving average over all reads.
	meanPageBytes int
	// unstarted has the batches in the order of their first lookups. open has those with capacity, by their group.
	unstarted, open []*lookupBatch
	// runningCount is the sum of runningByGroup.
	runningCount   int
	runningByGroup []int
	// batchedCount lookups are in a batch, and startedCount of those in a running one. heldCount reads have arrived in
	// the backlogInterval that began at interval, and wait for followers.
	batchedCount, startedCount, heldCount int
	interval                              time.Duration
	// inlineCount counts the lookups that this iteration has done on the loop.
	inlineCount int
	// hasWaitingRequests keeps new requests from passing those that wait for the workers.
	hasWaitingRequests bool

	// A group may run maxGroupCount batches, whose replies fit in the memory and in one connection at their largest.
	pageBytes, maxGroupCount, maxRunningCount int
	// freeReplyBytes is what the replies of the running batches leave of maxGroupCount times pageBytes. Most batches
	// have not begun or have small replies, so several times as many fit.
	freeReplyBytes *atomic.Int64

	idleBatches freeList[lookupBatch]
	idleReads   freeList[batchedRead]
	idleWrites  freeList[batchedWrite]
	// Each worker uses the element with its index.
	workspaces []*workspace
}

// newLookupBatcher takes the half of Limits.RequestBytes that admission leaves to the results which it cannot foresee.
// A batch counts half as much again as its pages.
func newLookupBatcher(h *Host) lookupBatcher {
	limitBytes, workerCount := int(h.Limits.RequestBytes/2), max(h.Limits.WorkerCount, 1)
	pageBytes := max(min(limitBytes*2/3/minBatchCount, maxBatchPageBytes), 1)
	maxGroupCount := min(limitBytes*2/3/pageBytes, batchesPerWorker*workerCount)
	b := lookupBatcher{
		host: h, pageBytes: pageBytes, maxGroupCount: maxGroupCount, freeReplyBytes: new(atomic.Int64),
		maxRunningCount: min(overcommitFactor*maxGroupCount, batchesPerWorker*workerCount),
		open:            make([]*lookupBatch, workerCount+1), runningByGroup: make([]int, workerCount+1),
		workspaces: make([]*workspace, workerCount),
	}
	b.freeReplyBytes.Store(int64(maxGroupCount * pageBytes))
	return b
}

func (b *lookupBatcher) getMaxLookupCount() int { return b.maxRunningCount * maxBatchLookupCount }

// getMaxUnstartedCount is what one group can run at once. More would gain nothing if all were of that group, and
// another account's lookup would wait behind them without its turn.
func (b *lookupBatcher) getMaxUnstartedCount() int { return b.maxGroupCount * maxBatchLookupCount }

func (b *lookupBatcher) getMaxIdleCount() int { return b.getMaxLookupCount() }

// getWorkspace runs on the worker.
func (b *lookupBatcher) getWorkspace(workerIndex int) *workspace {
	if b.workspaces[workerIndex] == nil {
		b.workspaces[workerIndex] = &workspace{source: b.host.Engine.NewSource(), buffer: make([]byte, b.pageBytes)}
	}
	return b.workspaces[workerIndex]
}

func (b *lookupBatcher) advanceInterval() {
	if interval := b.host.Executor.Now().Truncate(backlogInterval); interval != b.interval {
		b.interval, b.heldCount = interval, 0
	}
}

func (b *lookupBatcher) canStartLookup() bool {
	b.advanceInterval()
	count := b.batchedCount + b.heldCount
	return count < b.getMaxLookupCount() && count-b.startedCount < b.getMaxUnstartedCount()
}

// admitLookup reports whether a request that has just arrived may start its lookup.
func (b *lookupBatcher) admitLookup() bool {
	b.hasWaitingRequests = b.hasWaitingRequests || !b.canStartLookup()
	return !b.hasWaitingRequests
}

func (b *lookupBatcher) isBusy() bool { return b.batchedCount+b.heldCount >= minBusyLookupCount }

// shouldBatch decides about the next lookup. A hand-off takes longer than a few lookups do.
func (b *lookupBatcher) shouldBatch(call *Call) bool {
	limits := &b.host.Limits
	if call.hasLeftBatch || limits.WorkerCount == 0 {
		return false
	}
	if !b.isBusy() && b.inlineCount < limits.InlineLookupCount {
		b.inlineCount++
		return false
	}
	return true
}

func (o *owner) canBatchConditions(write *record.Write) bool {
	return len(write.Encoded) <= maxBatchedWriteBytes && o.store.NeedsTables(write)
}

// maybeAddWrite reports whether a batch has taken an admitted write that passes canBatchConditions.
// Other writes go on meanwhile.
func (b *lookupBatcher) maybeAddWrite(o *owner, call *Call, write *record.Write, accountHash uint64) bool {
	if !b.shouldBatch(call) {
		return false
	}
	w := b.idleWrites.take()
	w.setRequest(o, call, accountHash, write.Encoded, nil)
	w.id, w.estimatedBytes = memtable.NewAccountID(write.Account, accountHash), len(w.payload)
	w.conditions.Write = record.ViewWrite(w.payload)
	o.store.DetachLookup(&w.conditions)
	batch := b.openBatch(&w.lookup)
	batch.writes = append(batch.writes, w)
	b.maybeCloseBatch(batch)
	b.batchedCount += w.countLookups()
	if next := b.idleWrites.peek(); next != nil {
		prefetch.LoadForWrite(next)
	}
	return true
}

func (w *batchedWrite) countLookups() int { return 1 + len(w.payload)/bytesPerLookup }

func (b *lookupBatcher) recycleWrite(w *batchedWrite) {
	b.batchedCount -= w.countLookups()
	w.conditions.Release()
	if w.release() {
		b.idleWrites.put(w, b.getMaxIdleCount())
	}
}

// openBatch returns the batch to which the caller must add l. maybeCloseBatch follows.
func (b *lookupBatcher) openBatch(l *lookup) *lookupBatch {
	group := b.host.Workers.GetGroup(l.call.Client)
	batch := b.open[group]
	if batch == nil {
		batch = b.idleBatches.take()
		batch.batcher, batch.group, b.open[group] = b, group, batch
		b.unstarted = append(b.unstarted, batch)
	}
	l.queuedAt = b.host.Executor.Now()
	batch.estimatedBytes += l.estimatedBytes
	return batch
}

func (b *lookupBatcher) maybeCloseBatch(batch *lookupBatch) {
	if batch.countLookups() == maxBatchLookupCount || batch.estimatedBytes > b.pageBytes/2 {
		b.open[batch.group] = nil
	}
}

// endIteration follows the turns of the waiting requests. It lowers limit to when those can next go on.
func (b *lookupBatcher) endIteration(limit time.Duration) time.Duration {
	b.batchReleasedReads()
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
	if count := b.runningByGroup[batch.group]; b.runningCount == b.maxRunningCount || count == b.maxGroupCount ||
		isOpen && count >= eagerBatchCount {
		return false
	}
	if isOpen {
		b.open[batch.group] = nil
	}
	b.runningCount++
	b.runningByGroup[batch.group]++
	b.startedCount += batch.countLookups()
	batch.start()
	return true
}

// endRun follows the report of a batch, whose replies now count as their connections' memory.
func (b *lookupBatcher) endRun(batch *lookupBatch) {
	b.runningByGroup[batch.group]--
	b.runningCount--
	b.startedCount -= batch.countLookups()
	b.freeReplyBytes.Add(int64(batch.replyBytes))
	batch.replyBytes = 0
}

func (b *lookupBatcher) recycleBatch(batch *lookupBatch) {
	b.batchedCount -= len(batch.reads)
	clear(batch.results[:len(batch.reads)])
	clear(batch.reads)
	clear(batch.writes)
	batch.reads, batch.writes, batch.estimatedBytes = batch.reads[:0], batch.writes[:0], 0
	b.idleBatches.put(batch, b.getMaxIdleCount())
}
