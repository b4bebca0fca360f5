package replica

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
)

const (
	// waiterTimeout is how long a reply waits for followers before the client is told to retry.
	waiterTimeout = 3 * time.Second
	// maxReusedPageBytes keeps one large page from pinning its buffer.
	maxReusedPageBytes = 256 << 10
	// A page over largePageBytes is refused to a client that is behind, whose connection would
	// otherwise exceed its memory and be closed with all its calls.
	largePageBytes = 64 << 10
	// heldRequestOverheadBytes is charged for each request that is held, besides its payload.
	heldRequestOverheadBytes = 128
)

// Call identifies a client's request.
type Call struct {
	Client wire.Sender
	ID     uint64
	// IsWrite distinguishes a FrameWrite from a FrameQuery.
	IsWrite bool
}

// waiter is a reply that may be sent once the log is committed through index and the followers
// have confirmed round. The confirmation proves that no later epoch had started when the request
// arrived; a write's own commit proves the same, so its round is 0.
type waiter struct {
	Call
	index, round uint64
	createdAt    time.Duration

	revision record.Position
	page     []byte
	failure  *record.Error
}

// HandleRequest executes a write or a query, and replies to it now or later. payload is valid
// only during the call.
func (h *Host) HandleRequest(call Call, payload []byte) {
	if call.IsWrite {
		write, err := record.ParseWrite(payload)
		if err != nil {
			h.fail(call, toFailure(err))
			return
		}
		h.handleWrite(call, &write, nil)
		return
	}
	query, err := record.ParseQuery(payload)
	if query.Kind != record.QueryAccounts {
		query.Shard = record.SelectShard(record.HashAccount(query.Account), len(h.shards))
	} else if err == nil && int(query.Shard) >= len(h.shards) {
		err = record.Errorf(record.CodeInvalidArgument, "shard is %d, expected less than %d", query.Shard, len(h.shards))
	}
	if err != nil {
		h.fail(call, toFailure(err))
	} else if o := h.findOwner(call, query.Shard, payload); o != nil {
		h.handleQuery(o, call, &query)
	}
}

func toFailure(err error) *record.Error {
	if failure, ok := errors.AsType[*record.Error](err); ok {
		return failure
	}
	return record.Errorf(record.CodeUnavailable, "%v", err)
}

// findOwner returns the shard if it can serve. Otherwise it parks or refuses the request.
func (h *Host) findOwner(call Call, id record.ShardID, payload []byte) *owner {
	s := h.shards[id]
	switch {
	case s == nil || s.owner == nil && s.recovery == nil:
		h.fail(call, record.Errorf(record.CodeNotOwner, "this node does not own shard %d", id))
	case s.recovery != nil && s.recovery.failure != nil:
		h.fail(call, s.recovery.failure)
	case s.recovery != nil && len(s.recovery.waitingFor) > 0:
		h.fail(call, record.Errorf(record.CodeUnavailable, "shard %d waits for %s to return or be declared dead",
			id, strings.Join(h.current.GetNodeIDs(s.recovery.waitingFor...), ", ")))
	case s.recovery != nil || !s.owner.isIndexed():
		h.park(s, call, payload)
	case !s.owner.hasReachableFollower():
		h.fail(call, record.Errorf(record.CodeUnavailable, "shard %d has fewer than two reachable replicas", id))
	default:
		return s.owner
	}
	return nil
}

func (h *Host) handleWrite(call Call, write *record.Write, lookup *storage.Lookup) {
	accountHash := record.HashAccount(write.Account)
	o := h.findOwner(call, record.SelectShard(accountHash, len(h.shards)), write.Encoded)
	if o == nil {
		return
	}
	o.requestCount++
	if failure := h.admission.checkRequestID(write.ID); failure != nil {
		h.fail(call, failure)
		return
	}
	switch verdict := o.store.Evaluate(write, lookup); verdict.Kind {
	case storage.VerdictRefused:
		h.fail(call, verdict.Failure)
	case storage.VerdictPending:
		h.prefetch(o, call, write)
	case storage.VerdictDuplicate:
		reply := waiter{Call: call, index: o.log.end.Index, round: h.beginRound(o), createdAt: h.Executor.Now(), revision: verdict.Position}
		if verdict.IsRejection {
			reply.failure = record.NewConditionError(verdict.OperationIndex)
		}
		o.waiters.push(reply)
	case storage.VerdictAccept, storage.VerdictConditionFailed:
		if failure := h.admit(o, accountHash, len(write.Encoded)); failure != nil {
			h.fail(call, failure)
			return
		}
		reply := waiter{Call: call, createdAt: h.Executor.Now()}
		if verdict.Kind == storage.VerdictAccept {
			reply.revision = h.appendWrite(o, write)
		} else {
			h.appendEntry(o, record.EntryRejection, record.EncodeRejection(write, verdict.OperationIndex))
			reply.failure = record.NewConditionError(verdict.OperationIndex)
		}
		reply.index = o.log.end.Index
		o.waiters.push(reply)
	}
}

// prefetch loads what the write's conditions need and then handles the write again. Other writes
// go on meanwhile.
func (h *Host) prefetch(o *owner, call Call, write *record.Write) {
	if !h.reserveHeldBytes(call, len(write.Encoded)) {
		return
	}
	retained := record.ViewWrite(bytes.Clone(write.Encoded))
	o.store.Prefetch(&retained, func(lookup *storage.Lookup, failure *record.Error) {
		h.releaseHeldBytes(len(retained.Encoded))
		switch {
		case o.isEnded:
			h.handleWrite(call, &retained, nil)
		case failure != nil:
			h.fail(call, failure)
		default:
			h.handleWrite(call, &retained, lookup)
		}
	})
}

func (h *Host) handleQuery(o *owner, call Call, query *record.Query) {
	o.requestCount++
	// Refusing only after the read would copy a page for each of thousands of pipelined queries.
	if !h.checkHeldBytes(call) {
		return
	}
	page, failure, pending := o.store.Read(query, h.pageBuffer[:0])
	if pending != nil {
		pending.Start(func(page []byte, failure *record.Error) { h.confirmRead(o, call, page, failure) })
		return
	}
	if cap(page) > cap(h.pageBuffer) && cap(page) <= maxReusedPageBytes {
		h.pageBuffer = page
	}
	h.confirmRead(o, call, bytes.Clone(page), failure)
}

// confirmRead holds a result that was read from the uncommitted end of the log.
func (h *Host) confirmRead(o *owner, call Call, page []byte, failure *record.Error) {
	reply := waiter{Call: call, page: page, failure: failure, createdAt: h.Executor.Now()}
	switch {
	case o.isEnded:
		h.fail(call, record.Errorf(record.CodeNotOwner, "shard %d has moved", o.id))
	case failure != nil && failure.Code != record.CodeNotFound:
		h.fail(call, failure)
	case h.reserveHeldBytes(call, len(page)):
		reply.index, reply.round = o.log.end.Index, h.beginRound(o)
		o.waiters.push(reply)
	}
}

func (h *Host) complete(w *waiter) {
	if w.IsWrite {
		h.Stats.CommitLatency.Observe(h.Executor.Now() - w.createdAt)
	} else {
		h.releaseHeldBytes(len(w.page))
	}
	if w.failure != nil {
		h.fail(w.Call, w.failure)
		return
	}
	if len(w.page) > largePageBytes && int64(w.Client.Backlog()) > h.Limits.BufferBytes/2 {
		h.fail(w.Call, record.Errorf(record.CodeUnavailable, "the connection has %d bytes of unread replies", w.Client.Backlog()))
		return
	}
	var buffer [record.PositionBytes]byte
	body := w.page
	if w.IsWrite {
		body = record.AppendPosition(buffer[:0], w.revision)
	}
	h.countResult(w.Call, record.CodeOK)
	w.Client.Commit(wire.AppendReply(w.Client.Buffer(), w.ID, body))
}

// abandon answers a request that this owner will not complete. An appended write may still commit.
func (h *Host) abandon(o *owner, w *waiter) {
	if w.IsWrite {
		h.fail(w.Call, record.Errorf(record.CodeOutcomeUnknown, "shard %d moved or lost its followers before the write committed", o.id))
		return
	}
	h.releaseHeldBytes(len(w.page))
	code := record.CodeUnavailable
	if o.isEnded {
		code = record.CodeNotOwner
	}
	h.fail(w.Call, record.Errorf(code, "shard %d moved or lost its followers before the read was confirmed", o.id))
}

func (h *Host) expireWaiters(o *owner) {
	for w := o.waiters.peek(); w != nil && h.Executor.Now()-w.createdAt > waiterTimeout; w = o.waiters.peek() {
		h.abandon(o, w)
		o.waiters.pop()
	}
}

func (h *Host) fail(call Call, failure *record.Error) {
	h.countResult(call, failure.Code)
	call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, failure))
}

func (h *Host) countResult(call Call, code record.Code) {
	if call.IsWrite {
		h.Stats.WriteResults[code]++
	} else {
		h.Stats.ReadResults[code]++
	}
}

// checkHeldBytes reports whether another request may be held, and refuses it if not.
func (h *Host) checkHeldBytes(call Call) bool {
	if h.heldBytes > h.Limits.BufferBytes {
		h.fail(call, record.Errorf(record.CodeUnavailable, "the node holds %d bytes of waiting requests, the limit is %d", h.heldBytes, h.Limits.BufferBytes))
		return false
	}
	return true
}

// reserveHeldBytes accounts for a request or a result that outlives the loop iteration, or refuses it.
func (h *Host) reserveHeldBytes(call Call, sizeBytes int) bool {
	if !h.checkHeldBytes(call) {
		return false
	}
	h.heldBytes += int64(sizeBytes) + heldRequestOverheadBytes
	return true
}

func (h *Host) releaseHeldBytes(sizeBytes int) {
	h.heldBytes -= int64(sizeBytes) + heldRequestOverheadBytes
}
