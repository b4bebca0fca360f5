package replica

import (
	"bytes"
	"errors"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/worker"
)

// lookupBatch is a worker.Job. Run may use only the batch, its lookups and the worker's workspace.
type lookupBatch struct {
	batcher        *lookupBatcher
	group          int
	lookups        []*lookup
	estimatedBytes int
}

// readResult is what became of a read on a worker.
type readResult struct {
	// Unless isReplied, err is that of reads.DetachedRead.Run, or reader.ErrBufferTooSmall if the reply had no
	// capacity.
	isReplied, hasUsedDisk bool
	err                    error
	code                   record.Code
	// page is valid only within Run.
	page []byte
	// firstExpiryMs, unless 0, ends the time for which page is right.
	firstExpiryMs int64
}

// workspace is the memory that a worker reuses for each batch, and so finds in its processor's cache.
type workspace struct {
	source *reader.Source
	pages  []byte
	query  record.Query
	// The padding keeps two workers from writing to one cache line.
	_ [64]byte
}

func (batch *lookupBatch) start() {
	h := batch.batcher.host
	for _, l := range batch.lookups {
		// The other half leaves capacity for the replies of all running batches.
		if !l.call.IsWrite && int64(l.call.Client.Backlog()) > h.responder.getMaxBacklogBytes()/2 {
			l.result.err = reader.ErrBufferTooSmall
		}
	}
	h.Workers.Start(batch, batch.group, len(batch.lookups))
}

// prefetchLookups overlaps their transfers from another processor's cache.
func (batch *lookupBatch) prefetchLookups() {
	for _, l := range batch.lookups {
		prefetch.Load(l)
	}
}

// Run implements worker.Job. It skips the reads after one whose page has not fitted, since those may be as large.
func (batch *lookupBatch) Run(workerIndex int, replies worker.Replies) {
	batch.prefetchLookups()
	b := batch.batcher
	w := &b.workspaces[workerIndex]
	if w.source == nil {
		w.source, w.pages = b.host.Engine.NewSource(), make([]byte, b.pageBytes)
	}
	unused := w.pages
	for index, l := range batch.lookups {
		if l.call.IsWrite {
			l.conditions.Run(w.source)
			continue
		}
		if l.result.err != nil {
			continue
		}
		l.result = batch.readPage(index, w, unused[:0])
		if errors.Is(l.result.err, reader.ErrBufferTooSmall) {
			unused = nil
		} else {
			unused = unused[len(l.result.page):]
			l.maybeReply(replies)
		}
	}
}

// readPage puts a page into buffer. An equal query of the same state gets the earlier one's, and takes as much
// capacity.
func (batch *lookupBatch) readPage(index int, w *workspace, buffer []byte) (result readResult) {
	l := batch.lookups[index]
	for _, earlier := range batch.lookups[:index] {
		if earlier.accountHash == l.accountHash && earlier.owner == l.owner && earlier.index == l.index &&
			earlier.result.isReplied && bytes.Equal(earlier.payload, l.payload) &&
			len(earlier.result.page) <= cap(buffer) && !l.read.HasReached(earlier.result.firstExpiryMs) {
			return readResult{
				page: earlier.result.page, err: earlier.result.err, firstExpiryMs: earlier.result.firstExpiryMs,
			}
		}
	}
	if cap(buffer) == 0 {
		return readResult{err: reader.ErrBufferTooSmall}
	}
	w.query, _ = record.ParseQuery(l.payload) // The loop has accepted it.
	result.page, result.err = l.read.Run(w.source, &w.query, buffer)
	result.hasUsedDisk, result.firstExpiryMs = w.source.HasUsedDisk(), w.source.GetFirstExpiryMs()
	return result
}

// maybeReply leaves all failures but the absence of a record to the loop.
func (l *lookup) maybeReply(replies worker.Replies) {
	r := &l.result
	failure, _ := errors.AsType[*record.Error](r.err)
	if r.err != nil && (failure == nil || failure.Code != record.CodeNotFound) {
		return
	}
	client := replies.GetSender(l.call.Client)
	buffer := client.Buffer()
	if l.call.ID&wire.TimedCallFlag != 0 {
		buffer = wire.AppendTiming(buffer, l.call.ID, l.call.addWait(replies.ReadClock()-l.queuedAt, 0).timing)
	}
	if r.isReplied = true; failure != nil {
		r.code = failure.Code
		client.Commit(wire.AppendErrorReply(buffer, l.call.ID, failure))
	} else {
		client.Commit(wire.AppendReply(buffer, l.call.ID, r.page))
	}
}

// Finish implements worker.Job.
func (batch *lookupBatch) Finish() {
	batch.prefetchLookups()
	b := batch.batcher
	for _, l := range batch.lookups {
		elapsed := b.host.Executor.Now() - l.queuedAt
		call := l.call.addWait(elapsed, 0)
		call.hasLeftBatch, call.batchTime = true, elapsed
		if call.IsWrite {
			b.host.handleWrite(call, &l.conditions.Write, l.conditions.GetResult())
		} else {
			b.host.finishBatchedRead(l, &call)
		}
		b.recycleLookup(l)
	}
	b.recycleBatch(batch)
}

// finishBatchedRead counts a reply, or repeats the read on the loop, where it is confirmed again.
func (h *Host) finishBatchedRead(l *lookup, call *Call) {
	o, result := l.owner, &l.result
	call.hasReadDisk = result.hasUsedDisk
	switch {
	case result.isReplied:
		h.Stats.ReadResults[result.code]++
		h.responder.recordReadLatency(call)
		o.beginRequest(l.read.GetAccount(), l.accountHash).ChargeReply(len(result.page))
	case o.isEnded || errors.Is(result.err, reader.ErrBufferTooSmall):
		// Large pages need the capacity that admission waits for.
		call.isAdmitted = false
		h.HandleRequest(*call, l.payload)
	default:
		h.query, _ = record.ParseQuery(l.payload)
		failure, pending := o.store.FinishRead(&h.query, result.err)
		h.finishRead(o, *call, &h.query, nil, failure, pending)
	}
}
