package replica

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/worker"
)

// lookupBatch is a worker.Job. Run may use only the batch, its lookups and the worker's workspace.
type lookupBatch struct {
	batcher        *lookupBatcher
	group          int
	reads          []*batchedRead
	writes         []*batchedWrite
	estimatedBytes int
	// replyBytes is what Run keeps of lookupBatcher.freeReplyBytes. Without enough, it only sets isPostponed.
	replyBytes  int
	isPostponed bool
	// results are in the order of reads. They are all that the loop gets back of those.
	results [maxBatchLookupCount]readResult
}

// readResult is what became of a read on a worker.
type readResult struct {
	// Unless isReplied, err is that of reads.DetachedQuery.Run, or reader.ErrBufferTooSmall if the reply had no
	// capacity.
	err                    error
	pageBytes              int32
	isReplied, hasUsedDisk bool
	code                   record.Code
}

// workspace is the memory that a worker reuses for each batch, and so finds in its processor's cache.
type workspace struct {
	source   *reader.Source
	searches reader.Batch
	queries  [reader.BatchReadCount]reads.DetachedQuery
	// pages are in the order of lookupBatch.reads, and take buffer up to unused.
	pages          [maxBatchLookupCount]batchPage
	buffer, unused []byte
}

// batchPage is right until firstExpiryMs, unless that is 0.
type batchPage struct {
	data          []byte
	firstExpiryMs int64
}

func (batch *lookupBatch) countLookups() int { return len(batch.reads) + len(batch.writes) }

func (batch *lookupBatch) start() {
	h := batch.batcher.host
	for _, r := range batch.reads {
		// The other half leaves capacity for the replies of all running batches.
		r.isClientBehind = int64(r.call.Client.Backlog()) > h.responder.getMaxBacklogBytes()/2
	}
	h.Workers.Start(batch, batch.group, batch.countLookups())
}

// Run implements worker.Job.
func (batch *lookupBatch) Run(workerIndex int, replies worker.Replies) {
	freeBytes, pageBytes := batch.batcher.freeReplyBytes, int64(batch.batcher.pageBytes)
	if batch.isPostponed = freeBytes.Add(-pageBytes) < 0; !batch.isPostponed {
		batch.runLookups(batch.batcher.getWorkspace(workerIndex), replies)
	}
	freeBytes.Add(pageBytes - int64(batch.replyBytes))
}

func (batch *lookupBatch) runLookups(w *workspace, replies worker.Replies) {
	// These overlap the transfers from the loop's cache.
	for _, r := range batch.reads {
		prefetch.Load(r)
	}
	for _, write := range batch.writes {
		prefetch.LoadForWrite(write)
	}
	prefetch.LoadForWrite(&batch.results)
	for _, write := range batch.writes {
		prefetch.LoadBytes(write.payload, maxPrefetchedWriteBytes)
	}
	for writes := range slices.Chunk(batch.writes, reader.BatchReadCount) {
		for _, write := range writes {
			write.conditions.AddToBatch(&w.searches)
		}
		w.searches.Prefetch(w.source)
		for _, write := range writes {
			write.conditions.Run(w.source)
		}
		w.searches.Reset()
	}
	w.unused = w.buffer
	for start := 0; start < len(batch.reads); start += reader.BatchReadCount {
		batch.runReads(start, min(start+reader.BatchReadCount, len(batch.reads)), w, replies)
	}
}

// runReads takes those from start to end. It skips all after one whose page has not fitted, which may be as large.
func (batch *lookupBatch) runReads(start, end int, w *workspace, replies worker.Replies) {
	queries := w.queries[:end-start]
	for offset, r := range batch.reads[start:end] {
		result := &batch.results[start+offset]
		if *result = (readResult{}); r.isClientBehind {
			result.err = reader.ErrBufferTooSmall
		} else if result.err = queries[offset].Open(&r.view, r.payload); result.err == nil {
			queries[offset].AddToBatch(&w.searches)
		}
	}
	w.searches.Prefetch(w.source)
	for offset, r := range batch.reads[start:end] {
		index := start + offset
		result := &batch.results[index]
		if result.err != nil {
			continue
		}
		if *result = batch.readPage(index, w, &queries[offset]); errors.Is(result.err, reader.ErrBufferTooSmall) {
			w.unused = nil
		} else {
			page := w.pages[index].data
			w.unused, result.pageBytes = w.unused[len(page):], int32(len(page))
			batch.replyBytes += len(page)
			r.maybeReply(result, page, replies)
		}
	}
	w.searches.Reset()
	for index := range queries {
		queries[index].Close()
	}
}

// readPage sets w.pages[index], within w.unused. An equal query of the same state gets the earlier one's page, and
// takes as much capacity.
func (batch *lookupBatch) readPage(index int, w *workspace, query *reads.DetachedQuery) (result readResult) {
	r, page, buffer := batch.reads[index], &w.pages[index], w.unused[:0]
	for earlierIndex, earlier := range batch.reads[:index] {
		if earlier.accountHash == r.accountHash && earlier.owner == r.owner && earlier.index == r.index &&
			batch.results[earlierIndex].isReplied && bytes.Equal(earlier.payload, r.payload) {
			if *page = w.pages[earlierIndex]; len(page.data) <= cap(buffer) && !r.view.HasReached(page.firstExpiryMs) {
				return readResult{err: batch.results[earlierIndex].err}
			}
		}
	}
	if cap(buffer) == 0 {
		return readResult{err: reader.ErrBufferTooSmall}
	}
	page.data, result.err = query.Run(w.source, buffer)
	result.hasUsedDisk, page.firstExpiryMs = w.source.HasUsedDisk(), w.source.GetFirstExpiryMs()
	return result
}

// maybeReply leaves all failures but the absence of a record to the loop.
func (r *batchedRead) maybeReply(result *readResult, page []byte, replies worker.Replies) {
	failure, _ := errors.AsType[*record.Error](result.err)
	if result.err != nil && (failure == nil || failure.Code != record.CodeNotFound) {
		return
	}
	client := replies.GetSender(r.call.Client)
	buffer := client.Buffer()
	if r.call.ID&wire.TimedCallFlag != 0 {
		buffer = wire.AppendTiming(buffer, r.call.ID, r.call.addWait(replies.ReadClock()-r.queuedAt, 0).timing)
	}
	if result.isReplied = true; failure != nil {
		result.code = failure.Code
		client.Commit(wire.AppendErrorReply(buffer, r.call.ID, failure))
	} else {
		client.Commit(wire.AppendReply(buffer, r.call.ID, page))
	}
}

// Finish implements worker.Job. The reads' accounting runs between the steps of the writes' loads.
func (batch *lookupBatch) Finish() {
	b, h := batch.batcher, batch.batcher.host
	if b.endRun(batch); batch.isPostponed {
		b.unstarted = slices.Insert(b.unstarted, 0, batch)
		return
	}
	prefetch.LoadSlice(batch.results[:len(batch.reads)], maxPrefetchedResultBytes)
	for _, r := range batch.reads {
		prefetch.LoadForWrite(r)
	}
	for _, write := range batch.writes {
		prefetch.LoadForWrite(write)
	}
	batch.prefetchWrites(memtable.StepSlot)
	for _, r := range batch.reads {
		h.admission.PrefetchAccount(r.accountHash)
	}
	batch.prefetchWrites(memtable.StepState)
	for index, r := range batch.reads {
		h.finishBatchedRead(r, &batch.results[index])
		b.recycleRead(r)
	}
	batch.prefetchWrites(memtable.StepOrder)
	batch.prefetchWrites(memtable.StepRows)
	for _, write := range batch.writes {
		h.handleWrite(write.leaveBatch(h.Executor.Now()), &write.conditions.Write, write.conditions.GetResult())
		b.recycleWrite(write)
	}
	b.recycleBatch(batch)
}

func (batch *lookupBatch) prefetchWrites(step memtable.PrefetchStep) {
	for _, write := range batch.writes {
		store := write.owner.store
		store.PrefetchAccount(write.id, step)
		switch step {
		case memtable.StepSlot:
			batch.batcher.host.admission.PrefetchAccount(write.accountHash)
			prefetch.LoadBytes(write.payload, len(write.payload))
		case memtable.StepState:
			store.PrefetchWrite(write.conditions.Write.ID, write.accountHash)
			write.conditions.PrefetchResult()
		default:
		}
	}
}

// leaveBatch returns the call, with its time in the batch.
func (l *lookup) leaveBatch(now time.Duration) Call {
	elapsed := now - l.queuedAt
	call := l.call.addWait(elapsed, 0)
	call.hasLeftBatch, call.batchTime = true, elapsed
	return call
}

// finishBatchedRead counts a reply, or repeats the read on the loop, where it is confirmed again.
func (h *Host) finishBatchedRead(r *batchedRead, result *readResult) {
	o, call := r.owner, r.leaveBatch(h.Executor.Now())
	call.hasReadDisk = result.hasUsedDisk
	switch {
	case result.isReplied:
		h.Stats.ReadResults[result.code]++
		h.batcher.meanPageBytes += (int(result.pageBytes) - h.batcher.meanPageBytes) / maxBatchLookupCount
		h.responder.recordReadLatency(&call)
		o.beginRequest(record.ViewQueryAccount(r.payload), r.accountHash).ChargeReply(int(result.pageBytes))
	case o.isEnded || errors.Is(result.err, reader.ErrBufferTooSmall):
		// Large pages need the capacity that admission waits for.
		call.isAdmitted = false
		h.HandleRequest(call, r.payload)
	default:
		if err := h.query.Parse(r.payload); err != nil {
			h.responder.fail(call, record.ConvertError(err))
			return
		}
		failure, pending := o.store.FinishRead(&h.query, result.err)
		h.finishRead(o, call, &h.query, nil, failure, pending)
	}
}
