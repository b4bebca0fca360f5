package dispatch

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// A queue that has not been empty for burstDuration is no longer a burst.
	burstDuration = 100 * time.Millisecond
	// A backlog is no overload while it shrinks by at least 1/backlogDrainDivisor of what the node serves.
	backlogDrainDivisor = 8
	// Refusals, a slow network and the backlog of a failover to an overloaded node count as overload after
	// maxBacklogAge.
	maxBacklogAge = 2 * time.Second
	// Calls that the bucket has no capacity for wait for seconds, and each may hold an HTTP connection.
	maxBucketBacklogCost = 32 << 10
	// maxLightAccountCost is about four calls. That many of an account are retried during the flood of others,
	// unless maxRetryingAccountCount accounts wait.
	maxLightAccountCost, maxRetryingAccountCount = 4 << 10, 32
)

var (
	errOverloaded = record.NewRefusal(record.CodeBufferFull, record.CauseNode, burstDuration,
		"calls arrive faster than the account's node accepts them")
	errBacklogged = record.NewRefusal(record.CodeBufferFull, record.CauseAccount, maxBackoff,
		"the account's earlier calls still wait for a retry")
)

// overload is what a link needs to decide whether a new call may wait.
type overload struct {
	// queuedSince is when the queue was last empty, and shedAt when it last refused a call.
	queuedSince, shedAt time.Duration
	// The current series of refusals for overload, by the node or by the queue, lasts from refusingSince to refusedAt.
	refusingSince, refusedAt time.Duration
	// excessAt is when the load last exceeded the node, or one whose calls have since moved here.
	excessAt time.Duration
	// backlogCost is how much may wait because of a burst, a silent node or a failover.
	backlogCost int64
	// pauses repeats the node's refusals of accounts that exceed their share, so that they cost it nothing.
	// A collision only makes the node refuse a call itself.
	pauses *[64]pause
	// refusedCosts divides getRefusedCost by lane key.
	refusedCosts map[uint64]int64
}

type pause struct {
	key     uint64
	endsAt  time.Duration
	refusal *record.Error
}

// getLaneKey tells accounts apart, and each one's reads from its writes. The low bits of a hash select
// the shard, and so vary little on one link.
func (call *Call) getLaneKey() uint64 {
	if call.IsMutation {
		return ^call.ShardHash >> 16
	}
	return call.ShardHash >> 16
}

func (l *Link) pauseAccount(call *Call, refusal *record.Error) {
	if l.pauses == nil {
		l.pauses = new([len(l.pauses)]pause)
	}
	key := call.getLaneKey()
	l.pauses[key%uint64(len(l.pauses))] = pause{key, l.dispatcher.now + min(refusal.RetryAfter, maxBackoff), refusal}
}

// findPause returns the refusal that still applies to the call's account, or nil.
func (l *Link) findPause(call *Call) *record.Error {
	// New calls would otherwise take all the capacity that the account's retries wait for.
	if retries := l.findRetries(call); retries != nil {
		return retries.getFirstCall().lastFailure
	}
	if l.pauses == nil {
		return nil
	}
	key := call.getLaneKey()
	if p := &l.pauses[key%uint64(len(l.pauses))]; p.key == key && l.dispatcher.now < p.endsAt {
		return p.refusal
	}
	return nil
}

// findRetries returns the calls of an account that wait for a retry budget, or nil. A refusal because of
// the bucket says nothing about other calls, and those because of a shard have the shard's lane.
func (l *Link) findRetries(call *Call) *lane {
	for _, budget := range l.budgets {
		retries := budget.calls.lanes[call.getLaneKey()]
		if retries != nil && budget.cause != record.CauseShard && !retries.getFirstCall().mayNeedBucket() {
			return retries
		}
	}
	return nil
}

// mayNeedBucket reports whether the bucket can explain the last refusal of a call. A failed GET gives no cause.
func (call *Call) mayNeedBucket() bool {
	return call.budget.cause == record.CauseBucket ||
		call.budget.cause == record.CauseNone && !call.IsMutation && call.lastFailure.Code == record.CodeUnavailable
}

// admit takes over a new call, or fails it.
func (l *Link) admit(call *Call) {
	d := l.dispatcher
	var refusal *record.Error
	if call.isRouted() {
		refusal, call.lastFailure = l.findPause(call), l.checkCapacity(call)
	}
	switch {
	case call.lastFailure != nil:
		d.fail(call, l, nil)
	case refusal != nil:
		l.attach(call)
		l.retryOrFail(call, refusal)
	default:
		l.attach(call)
		l.enqueue(call)
	}
}

// checkCapacity returns why a new call may not wait on the link, or nil.
func (l *Link) checkCapacity(call *Call) *record.Error {
	d, pendingCost := l.dispatcher, l.costs[queued]+l.costs[sent]-l.heldCost
	// The backlog of some accounts leaves capacity for the first call of any other.
	if limit := d.config.MaxPendingBytes; call.IsBounded && pendingCost >= limit {
		isFirstOfAccount := !l.queue.isEmpty() && l.queue.getLaneCost(call.getLaneKey()) == 0
		if !isFirstOfAccount || l.estimateCostAhead(call)+l.costs[sent]-l.heldCost >= limit {
			return record.Errorf(record.CodeBufferFull, "the calls that wait for one node exceed MaxPendingBytes (%d)",
				limit)
		}
	}
	// Refusals at random would leave the unluckiest of thousands of shards without a write for long.
	isOnlyWrite := call.IsFailFast && call.IsMutation && d.countPendingWrite(call) == 1
	switch {
	case call.IsFailFast && l.hasOldRetries(call):
		l.pauseAccount(call, errBacklogged)
		l.recordOverloadRefusal()
		return errBacklogged
	case call.IsFailFast && !isOnlyWrite && (l.maybeShed(call) || l.maybeRefuseBacklog()):
		l.recordOverloadRefusal()
		return errOverloaded
	default:
		return nil
	}
}

// countPendingWrite adds a write to the count of its shard until it finishes, and returns that count.
func (d *Dispatcher) countPendingWrite(call *Call) int {
	if !d.hasRoutes() {
		return 0
	}
	call.pendingWriteCount = &d.pendingWriteCounts[d.selectShard(call)]
	*call.pendingWriteCount++
	return *call.pendingWriteCount
}

func (l *Link) hasOldRetries(call *Call) bool {
	retries := l.findRetries(call)
	return retries != nil && retries.cost > wire.FullWindowBytes &&
		l.dispatcher.now-retries.getFirstCall().submittedAt > maxBacklogAge
}

// maybeRefuseBacklog reports whether calls pile up for shards whose load already exceeded their node before.
// Their next owner would have no capacity to spare for a backlog either.
func (l *Link) maybeRefuseBacklog() bool {
	now := l.dispatcher.now
	if now-l.excessAt >= maxBacklogAge || l.getWaitingCost() <= wire.FullWindowBytes {
		return false
	}
	// Only a node that answers can show that the excess has ended.
	if l.IsSuspect() {
		l.excessAt = now
	}
	l.backlogCost = 0
	return true
}

// maybeShed reports whether the queue refuses a fail-fast call.
func (l *Link) maybeShed(call *Call) bool {
	if l.queue.isEmpty() {
		return false
	}
	// Calls beyond a withdrawn grant wait in the socket. As they drain, that part of a backlog moves to the queue.
	uncreditedCost := max(l.last.totalCost-l.creditLimit, 0)
	if !l.hasStandingQueue() {
		l.backlogCost = max(l.backlogCost, l.getWaitingCost()+uncreditedCost)
		return false
	}
	// Half of a window is half of the time that the node lets requests wait in its socket.
	tolerance := (l.creditLimit - l.answered.totalCost) / 2
	if !l.isShedding() {
		// A backlog grows for a while without any overload if the node drains those of other clients first.
		tolerance *= 4
	}
	if l.costs[queued]+uncreditedCost <= l.backlogCost+tolerance || l.estimateCostAhead(call) <= tolerance {
		return false
	}
	if l.isNodeOverloaded && l.queue.getLaneCost(call.getLaneKey()) == 0 {
		l.excessAt = l.dispatcher.now
	}
	// The larger the excess, the sooner a backlog stops delaying the calls that are accepted.
	l.shedAt, l.backlogCost = l.dispatcher.now, max(l.backlogCost-call.cost/2, 0)
	return true
}

// estimateCostAhead returns what the queue sends before a new call, if all lanes are as long as the call's. The queue
// must not be empty.
func (l *Link) estimateCostAhead(call *Call) int64 {
	// The other lanes' turns have calls of the mean cost. By its own cost, a read would pass where a write is refused.
	// The upper bound keeps a flood of large values from counting against small calls.
	const maxCostFactor = 4
	turnCost := min(max(l.costs[queued]/l.queue.callCount, call.cost), maxCostFactor*call.cost)
	return (l.queue.getLaneCost(call.getLaneKey()) + turnCost) * int64(len(l.queue.lanes))
}

// isShedding reports whether the overload that last made the queue refuse a call goes on. It gets no
// second burst, although the queue runs empty whenever the node catches up for a moment.
func (l *Link) isShedding() bool {
	elapsed := l.dispatcher.now - l.shedAt
	return elapsed < burstDuration || l.isNodeOverloaded && elapsed < maxBacklogAge
}

// hasStandingQueue reports whether the queue outlasts a burst although the node answers. The calls of a
// silent node wait for the next owner.
func (l *Link) hasStandingQueue() bool {
	now, silence := l.dispatcher.now, l.getSilence()
	// A saturated node can be silent for burstDuration in each iteration of its loop.
	if l.isShedding() || l.isNodeOverloaded && now-l.queuedSince > pingDelay {
		return l.phase == connected && silence < pingDelay
	}
	// Unless the node says that it is overloaded, the network is slow, which is usually over soon.
	isLasting := l.isNodeOverloaded && now-max(l.queuedSince, l.overloadedSince) > burstDuration ||
		now-l.queuedSince > maxBacklogAge
	return l.phase == connected && silence < burstDuration && isLasting
}

// getWaitingCost sums the calls that are not with the node.
func (l *Link) getWaitingCost() int64 { return l.costs[queued] + l.getRefusedCost() }

func (l *Link) getRefusedCost() int64 { return l.costs[backingOff] + l.costs[due] }

// addRefusedCost keeps refusedCosts, if call waits for a retry.
func (l *Link) addRefusedCost(call *Call, cost int64) {
	if call.state != backingOff && call.state != due {
		return
	}
	if l.refusedCosts == nil {
		l.refusedCosts = map[uint64]int64{}
	}
	key := call.getLaneKey()
	l.refusedCosts[key] += cost
	if l.refusedCosts[key] == 0 {
		delete(l.refusedCosts, key)
	}
}

// hasLightAccount reports whether the call's account has only a few retries waiting, and few other accounts have any.
func (l *Link) hasLightAccount(call *Call) bool {
	return l.refusedCosts[call.getLaneKey()] <= maxLightAccountCost && len(l.refusedCosts) < maxRetryingAccountCount
}

// shouldFailFast reports whether a call that refusal has answered is not to be retried.
func (l *Link) shouldFailFast(call *Call, refusal *record.Error, budget *retryBudget) bool {
	switch {
	case !call.canFailFast():
		return false
	case refusal.Code == record.CodeBufferFull:
		return true
	case refusal.Cause == record.CauseNone || refusal.Cause == record.CauseShard ||
		refusal.Cause == record.CauseNotPrimary || call.isBacklog || call.budget != nil:
		return false
	case refusal.Cause == record.CauseBucket && l.hasLightAccount(call):
		return false
	}
	// A stall of the network or of a follower also gets calls refused, for a moment.
	toleratedCost := l.backlogCost
	switch {
	case l.dispatcher.now-budget.refusingSince >= maxBacklogAge:
	case refusal.Cause == record.CauseBucket:
		toleratedCost += maxBucketBacklogCost
	default:
		toleratedCost += wire.FullWindowBytes
	}
	return l.getWaitingCost() >= toleratedCost
}
