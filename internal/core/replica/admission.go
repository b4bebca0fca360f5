package replica

import (
	"bytes"
	"hash/maphash"
	"time"

	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/limiter"
)

const (
	// An iteration of the event loop starts new requests up to maxIterationCost, and as much again of
	// waiting ones. That bounds the delay of replication, heartbeats and other accounts.
	maxIterationCost = 1 << 20
	// operationCost stands for the processor time of each further operation of a write.
	operationCost = admission.RequestCost / 8
	// turnCost is what an account may start before the next one does.
	turnCost = 16 << 10
	// A connection that is maxUnsentReplyBytes behind gets no more reads of the accounts that have recently
	// read as much. With far more, it would no longer be read, for any account.
	maxUnsentReplyBytes = 1 << 20
	// For backlogDuration after a takeover, the waiting requests of the moved shards share one flow, and so start in
	// the order of their arrival. With turns, the busiest account's would wait until the whole backlog had drained.
	// See journal/decisions/failover-backlog.md.
	backlogDuration = admission.MaxDelay / 2
)

// admissionQueue holds the requests that cannot start on arrival: their shard is recovering, their account
// has its share in flight, their connection is behind, the workers have enough lookups, or the iteration has done
// enough. Flows take turns, and one that waits delays no other. A node that keeps up leaves it empty.
// See journal/decisions/flow-control.md.
type admissionQueue struct {
	host    *Host
	waiting limiter.FairQueue[uint64, waitingRequest]
	// iterationCost is that of the requests that have started since advance began or ended.
	iterationCost int
}

// flowKey identifies an account's writes, its reads, or a recovering shard's requests. So an account gets no more
// turns for having more connections. Only its reads from a slowReader, which would block the others, are a flow apart.
type flowKey struct {
	shard                *shard
	isRecovering, isRead bool
	accountHash          uint64
	slowReader           wire.Sender
}

// backlogFlowID is that of backlogDuration.
const backlogFlowID = 0

// flowSeed is random, which changes no order: the IDs of flows are only compared for equality.
var flowSeed = maphash.MakeSeed()

// getID returns the key of the queue. Hashing a flowKey for each access would be most of a waiting request's cost.
// Flows with equal IDs share their turns, like accounts with equal hashes.
func (f *flowKey) getID() uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	kind := 4*uint64(f.shard.id) + 1
	if f.isRead {
		kind++
	} else if f.isRecovering {
		kind += 2
	}
	if f.slowReader != nil {
		kind += maphash.Comparable(flowSeed, f.slowReader)
	}
	return f.accountHash + kind*oddMultiplier
}

func isBehind(client wire.Sender) bool { return client.Backlog() >= maxUnsentReplyBytes }

type waitingRequest struct {
	Call
	// flow is the request's own, also while it isInBacklog.
	flow        flowKey
	isInBacklog bool
	payload     []byte
	queuedAt    time.Duration
}

func newAdmissionQueue(h *Host) admissionQueue {
	return admissionQueue{host: h, waiting: limiter.FairQueue[uint64, waitingRequest]{
		Quantum: turnCost, TargetDelay: admission.TargetDelay, BurstDuration: admission.MaxDelay / 2,
		CanServe: h.batcher.canStartLookup,
	}}
}

// admit reports whether a request starts now. Otherwise it has queued or refused the request.
func (q *admissionQueue) admit(
	o *owner, call *Call, request admission.Request, payload []byte, operationCount int, needsLookup bool,
) bool {
	flow := flowKey{shard: o.shard, accountHash: request.GetAccountHash(), isRead: !call.IsWrite}
	if flow.isRead && isBehind(call.Client) {
		flow.slowReader = call.Client
	}
	batchCost := max(operationCount-1, 0) * operationCost
	// Copying a large write into the queue would take about as long as starting it, unless it has many operations.
	hasBudget := q.iterationCost < maxIterationCost || len(payload) > turnCost && batchCost <= turnCost
	isAccountReady := !call.isAdmitted && q.isAccountReady(flow)
	isInBacklog := isAccountReady && o.hasBacklog()
	isNext := isAccountReady && (!isInBacklog || !q.waiting.HasFlow(backlogFlowID))
	if call.isAdmitted || hasBudget && isNext && (!needsLookup || q.host.batcher.admitLookup()) {
		call.isAdmitted = true
		q.iterationCost += admission.RequestCost + batchCost
		return true
	}
	if isInBacklog &&
		q.enqueue(waitingRequest{Call: *call, flow: flow, isInBacklog: true}, payload) == limiter.NoExcess {
		return false
	}
	excess := q.waiting.Check(flow.getID(), o.getNow())
	if excess == limiter.NoExcess {
		excess = q.enqueue(waitingRequest{Call: *call, flow: flow}, payload)
	}
	if excess != limiter.NoExcess {
		q.host.responder.fail(*call, request.Refuse(describeExcess(flow, excess)))
	}
	return false
}

// isAccountReady reports whether a request of flow has only the node's processors to wait for.
func (q *admissionQueue) isAccountReady(flow flowKey) bool {
	return q.canStart(flow) && !q.waiting.HasFlow(flow.getID())
}

func (o *owner) hasBacklog() bool { return o.getNow() < o.backlogUntil }

// awaitRecovery queues or refuses a request whose shard does not serve yet.
func (q *admissionQueue) awaitRecovery(s *shard, call Call, payload []byte) {
	if q.enqueue(waitingRequest{Call: call, flow: flowKey{shard: s, isRecovering: true}}, payload) != limiter.NoExcess {
		q.host.responder.fail(call, admission.ErrRecovering)
	}
}

func (q *admissionQueue) enqueue(request waitingRequest, payload []byte) limiter.Excess {
	flow, limitBytes := request.flow.getID(), q.host.Limits.RequestBytes-q.host.responder.lookupBytes
	if request.isInBacklog {
		flow = backlogFlowID
	}
	if request.flow.isRecovering {
		// Hundreds of shards may recover at once, and together must leave capacity for those that serve.
		limitBytes /= 2
	}
	excess := q.waiting.CheckSize(flow, limitBytes)
	if excess == limiter.NoExcess {
		request.payload, request.queuedAt = bytes.Clone(payload), q.host.Executor.Now()
		q.waiting.Push(flow, request, countHeldBytes(payload), request.queuedAt)
	}
	return excess
}

// start charges an admitted request for its bytes, as it begins to wait for followers.
func (q *admissionQueue) start(request admission.Request, writeBytes, replyBytes int) admission.Grant {
	grant := request.Start(writeBytes, replyBytes)
	q.iterationCost += grant.Cost - admission.RequestCost
	return grant
}

// canStart is also true if the request would now be refused or redirected.
func (q *admissionQueue) canStart(flow flowKey) bool {
	switch s := flow.shard; {
	case s.recovery != nil:
		return s.recovery.IsBlocked()
	case s.owner == nil:
		return true
	case flow.isRecovering:
		return s.owner.isIndexed()
	case flow.isRead && !q.hasCapacityForReply(flow):
		return false
	default:
		return s.owner.load.HasCapacity(flow.accountHash)
	}
}

// hasCapacityForReply rates an account by what it has read recently, since a reply's size is not yet known.
func (q *admissionQueue) hasCapacityForReply(flow flowKey) bool {
	h := q.host
	resultBytes := h.responder.getResultBytes()
	freeBytes := h.Limits.RequestBytes/2 - resultBytes
	if freeBytes > resultBytes && (flow.slowReader == nil || !isBehind(flow.slowReader)) {
		return true
	}
	return freeBytes > 0 && h.admission.GetReadBytes(flow.accountHash, h.Executor.Now()) < maxUnsentReplyBytes
}

func describeExcess(flow flowKey, excess limiter.Excess) *record.Error {
	switch o := flow.shard.owner; {
	case o == nil || flow.isRecovering:
		return admission.ErrRecovering
	case excess == limiter.QueueExcess:
		return admission.ErrNodeBacklog
	case o.waiters.Len() > 0 && o.getNow()-o.waiters.Peek().createdAt > admission.MaxDelay/2:
		return admission.ErrFollowersLate
	}
	return admission.ErrAccountBacklog
}

// advance gives the flows their turns, and reports whether more requests could start at once.
func (q *admissionQueue) advance() (isBusy bool) {
	q.iterationCost = 0
	if q.waiting.IsEmpty() {
		return false
	}
	isBusy = q.waiting.Serve(q.host.Executor.Now(), maxIterationCost, q.maybeResume)
	q.iterationCost = 0
	return isBusy && q.host.batcher.canStartLookup()
}

// maybeResume starts or expires a request, unless it must go on waiting.
func (q *admissionQueue) maybeResume(request waitingRequest) (cost int, isTaken bool) {
	now := q.host.Executor.Now()
	call := request.addWait(now-request.queuedAt, 0)
	if call.timing.Queued > admission.MaxDelay {
		excess := limiter.FlowExcess
		if q.waiting.EstimateRoundDelay(now) > admission.TargetDelay {
			excess = limiter.QueueExcess
		}
		q.host.responder.fail(call, describeExcess(request.flow, excess))
		return 0, true
	}
	if !request.isInBacklog && !q.canStart(request.flow) {
		return 0, false
	}
	// The end of a recovery admits no account beyond its share, and a reader that has fallen behind changes its flow.
	isLagging := request.flow.isRead && request.flow.slowReader == nil && isBehind(call.Client)
	call.isAdmitted = !request.flow.isRecovering && !isLagging
	if o := request.flow.shard.owner; request.isInBacklog {
		// A request that cannot start moves to its own flow, so that it delays no other account.
		call.isAdmitted = call.isAdmitted && o != nil && o.hasBacklog() && q.isAccountReady(request.flow)
	}
	previousCost := q.iterationCost
	q.host.HandleRequest(call, request.payload)
	return max(q.iterationCost-previousCost, admission.RequestCost), true
}

// GetCreditFactor returns the part of their usual credit that clients should get, from 0 to 1. It falls
// when so many accounts wait that all are delayed. Their excess then stays with the clients, where it
// costs the node nothing.
func (h *Host) GetCreditFactor() float64 {
	roundDelay := h.queue.waiting.EstimateRoundDelay(h.Executor.Now())
	// A few flows that wait for their own share cause a short round, and must not throttle other clients.
	return min(max(2-float64(roundDelay)/float64(admission.TargetDelay/4), 0), 1)
}
