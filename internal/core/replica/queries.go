package replica

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

var errResultsFull = record.Errorf(record.CodeUnavailable, "too many results of reads wait for followers")

func (h *Host) handleQuery(o *owner, call Call, query *record.Query, accountHash uint64, payload []byte) {
	if h.current.IsStandby() {
		if failure := o.checkStaleQuery(&call, query); failure != nil {
			h.responder.fail(call, failure)
			return
		}
	}
	o.countRequest(&call)
	request := o.beginRequest(query.Account, accountHash)
	if !h.queue.admit(o, &call, request, payload, 1, true) {
		return
	}
	if !call.hasLeftBatch {
		request.ChargeRead()
	}
	if query.Kind == record.QueryWait {
		h.handleWait(o, call, query, payload)
		return
	}
	if h.maybeReadPast(o, call, query) || h.maybeReadOnWorker(o, &call, request, query, payload) {
		return
	}
	buffer := h.responder.takePage()
	page, failure, pending := o.store.Read(query, buffer)
	if page == nil {
		h.responder.recyclePage(buffer)
	}
	call.hasReadDisk = h.Engine.HasLastReadUsedDisk()
	h.finishRead(o, call, query, page, failure, pending)
}

// maybeReadOnWorker reports whether the batcher has taken an admitted query, whose encoding is payload.
func (h *Host) maybeReadOnWorker(
	o *owner, call *Call, request admission.Request, query *record.Query, payload []byte,
) bool {
	b := &h.batcher
	if !reads.CanDetach(query) || !o.store.IsOpen() || request.EstimateReplyBytes() > b.pageBytes/2 ||
		h.responder.getResultBytes() > h.Limits.RequestBytes || !b.shouldBatch(call) {
		return false
	}
	b.addRead(o, call, request, query.Account, payload)
	return true
}

// finishRead takes the result of an attempt that could not block.
func (h *Host) finishRead(
	o *owner, call Call, query *record.Query, page []byte, failure *record.Error, pending *reads.PendingRead,
) {
	if pending != nil {
		h.startRead(o, call, pending, bytes.Clone(query.Account))
		return
	}
	h.confirmRead(o, call, o.beginRequest(query.Account, record.HashAccount(query.Account)), page, failure)
}

// startRead asks for the confirmation while the task runs. That only has to follow the request's arrival.
func (h *Host) startRead(o *owner, call Call, pending *reads.PendingRead, account []byte) {
	startedAt := h.Executor.Now()
	call.arrivalRound = o.requestConfirmation()
	pending.Caller = reads.Caller{Connection: call.Client, CallID: call.ID}
	pending.Start(func(page []byte, failure *record.Error) {
		request := o.beginRequest(account, record.HashAccount(account))
		call.hasReadDisk = pending.HasUsedDisk()
		h.confirmRead(o, call.addWait(h.Executor.Now()-startedAt, pending.GetBucketWait()), request, page, failure)
	})
}

// selectRound returns a confirmation round that began after call arrived.
func (o *owner) selectRound(call *Call) uint64 {
	if call.arrivalRound != 0 {
		return call.arrivalRound
	}
	return o.requestConfirmation()
}

// confirmRead holds a result that was read from the uncommitted end of the log. It takes over page.
func (h *Host) confirmRead(o *owner, call Call, request admission.Request, page []byte, failure *record.Error) {
	request.ChargeReply(len(page))
	reply := waiter{Call: call, failure: failure, createdAt: h.Executor.Now()}
	switch {
	case o.isEnded:
		h.responder.fail(call, record.Errorf(record.CodeNotOwner, "shard %d has moved", o.id))
	case failure != nil && failure.Code != record.CodeNotFound:
		h.responder.fail(call, failure)
	case h.responder.getResultBytes() > h.Limits.RequestBytes:
		// Admission keeps half of that free, but cannot know the results of the reads that run in tasks.
		h.responder.fail(call, errResultsFull)
	default:
		h.responder.resultBytes += countHeldBytes(page)
		reply.index, reply.round = o.log.End().Index, o.selectRound(&call)
		reply.page, reply.grant = page, h.queue.start(request, 0, len(page))
		o.waiters.Push(reply)
		if reply.round <= o.confirmedRound {
			o.releaseWaiters()
		}
	}
}
