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
	request, isAdmitted := h.admitQuery(o, &call, query.Account, accountHash, payload)
	if !isAdmitted {
		return
	}
	if query.Kind == record.QueryWait {
		h.handleWait(o, call, query, payload)
		return
	}
	if !h.maybeReadPast(o, call, query) &&
		(!reads.CanDetach(query) || !h.maybeReadOnWorker(o, &call, request, query.Account, payload)) {
		h.readOnLoop(o, call, query)
	}
}

// maybeHandlePlainQuery takes a get or a list on a busy node. The loop needs only its account, and leaves the rest of
// the parsing to the worker.
func (h *Host) maybeHandlePlainQuery(call *Call, payload []byte) (isHandled bool) {
	if len(payload) > maxIdlePayloadBytes || !h.batcher.isBusy() || h.current.IsStandby() {
		return false
	}
	account, isPlain := record.ViewPlainQuery(payload)
	if !isPlain {
		return false
	}
	accountHash := record.HashAccount(account)
	o := h.findOwner(call, record.SelectShard(accountHash, len(h.shards)), payload)
	if o == nil {
		return true
	}
	request, isAdmitted := h.admitQuery(o, call, account, accountHash, payload)
	if !isAdmitted || h.maybeReadOnWorker(o, call, request, account, payload) {
		return true
	}
	if err := h.query.Parse(payload); err != nil {
		h.responder.fail(*call, record.ConvertError(err))
	} else {
		h.readOnLoop(o, *call, &h.query)
	}
	return true
}

// admitQuery reports whether a query starts now. Otherwise it has queued or refused the query.
func (h *Host) admitQuery(
	o *owner, call *Call, account []byte, accountHash uint64, payload []byte,
) (request admission.Request, isAdmitted bool) {
	o.countRequest(call)
	request = o.beginRequest(account, accountHash)
	if isAdmitted = h.queue.admit(o, call, request, payload, 1, true); isAdmitted && !call.hasLeftBatch {
		request.ChargeRead()
	}
	return request, isAdmitted
}

func (h *Host) readOnLoop(o *owner, call Call, query *record.Query) {
	buffer := h.responder.takePage()
	page, failure, pending := o.store.Read(query, buffer)
	if page == nil {
		h.responder.recyclePage(buffer)
	}
	call.hasReadDisk = h.Engine.HasLastReadUsedDisk()
	h.finishRead(o, call, query, page, failure, pending)
}

// maybeReadOnWorker reports whether the batcher has taken an admitted query of account that satisfies reads.CanDetach.
func (h *Host) maybeReadOnWorker(o *owner, call *Call, request admission.Request, account, payload []byte) bool {
	b := &h.batcher
	if !o.store.IsOpen() || request.EstimateReplyBytes() > b.pageBytes/2 ||
		h.responder.getResultBytes() > h.Limits.RequestBytes || !b.shouldBatch(call) {
		return false
	}
	b.addRead(o, call, request, account, payload)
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
