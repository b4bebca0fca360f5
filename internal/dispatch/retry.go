package dispatch

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// A retry waits for 1/backoffDivisor of the time for which its failures have lasted, within these bounds.
	// So retries thin out exponentially, and never prolong an outage by much.
	backoffDivisor = 4
	minBackoff     = 4 * time.Millisecond
	maxBackoff     = 500 * time.Millisecond

	// A retry budget earns a token in each retryTokenInterval, and tokensPerAcceptedRetry for each retry
	// that is not refused again. Thousands of waiting calls thus cost a node that refuses them a few
	// frames a second, and once it serves, their rate doubles in each round trip.
	retryTokenInterval     = 25 * time.Millisecond
	tokensPerAcceptedRetry = 2
	maxRetryTokenCount     = 100
)

// drawBackoff returns the delay before the next attempt of a call, a dial or a request for routes.
func (d *Dispatcher) drawBackoff(failingSince, retryAfter time.Duration) time.Duration {
	delay := max(min((d.now-failingSince)/backoffDivisor, maxBackoff), minBackoff, retryAfter)
	return delay + d.config.DrawDuration(delay/backoffDivisor)
}

// retryBudget paces the retries that one node has refused for one cause. Each cause has its own, so that
// calls that wait for the bucket or a shard delay no others.
type retryBudget struct {
	cause record.Cause
	// emptyAt is when the budget had, or will have, exactly no token.
	emptyAt time.Duration
	// The current series of refusals lasts from refusingSince to refusedAt.
	refusingSince, refusedAt time.Duration
	// calls are those whose backoff has ended.
	calls fairQueue
}

func (l *Link) findOrAddBudget(cause record.Cause) *retryBudget {
	index := slices.IndexFunc(l.budgets, func(b *retryBudget) bool { return b.cause == cause })
	if index < 0 {
		index = len(l.budgets)
		l.budgets = append(l.budgets, &retryBudget{cause: cause, emptyAt: -Never, refusedAt: -Never})
	}
	return l.budgets[index]
}

// IsTransient reports whether the same request may succeed later or on another node.
func IsTransient(failure *record.Error) bool {
	switch failure.Code {
	case record.CodeNotOwner, record.CodeUnavailable, record.CodeBufferFull, record.CodeOutcomeUnknown:
		return true
	default:
		return false
	}
}

// handleRefusal decides what follows an error reply to a call that is no longer in flight.
func (l *Link) handleRefusal(call *Call, failure *record.Error) {
	d := l.dispatcher
	call.isAmbiguous = call.isAmbiguous || call.IsMutation && failure.Code == record.CodeOutcomeUnknown
	call.lastFailure = failure
	isRenewed := failure.Code == record.CodeRequestExpired && d.maybeRenewRequestID(call, failure.RetryAfter)
	switch {
	case call.Node != nil:
		d.fail(call, l, nil)
	case failure.Code == record.CodeConditionFailed:
		// The owner has logged the rejection under the request ID, which settles all earlier attempts.
		call.Failure = failure
		d.finish(call)
	case isRenewed:
		call.lastFailure = record.Errorf(record.CodeUnavailable,
			"%s delayed the request until its ID expired", l.Endpoint)
		l.enqueue(call)
	case failure.Cause == record.CauseNotPrimary:
		l.handleNotPrimary(call, failure)
	case !IsTransient(failure):
		d.fail(call, l, nil)
	default:
		if failure.Cause == record.CauseAccount {
			l.pauseAccount(call, failure)
		}
		if failure.Code != record.CodeBufferFull &&
			(failure.Cause == record.CauseNone || failure.Cause == record.CauseShard) {
			d.revalidateRoutes(l)
		}
		l.retryOrFail(call, failure)
	}
}

func (l *Link) retryOrFail(call *Call, refusal *record.Error) {
	d := l.dispatcher
	call.lastFailure = refusal
	budget := l.findOrAddBudget(refusal.Cause)
	if d.now-budget.refusedAt > maxBackoff {
		budget.refusingSince = d.now
	}
	budget.refusedAt = d.now
	if isOverloadCause(refusal.Cause) {
		l.recordOverloadRefusal()
	}
	switch limit := d.config.MaxPendingBytes; {
	case l.shouldFailFast(call, refusal, budget), l.isBacklogClosed(call, budget):
		l.failAsFull(call)
	case call.IsBounded && l.getRefusedCost() >= limit:
		call.lastFailure = record.Errorf(record.CodeBufferFull,
			"the calls that wait for a retry exceed MaxPendingBytes (%d): %s", limit, refusal.Message)
		d.fail(call, l, nil)
	default:
		if call.budget == nil {
			call.refusedSince = d.now
		}
		l.updateOverloadDeadline(call, refusal.Cause)
		if refusal.Cause == record.CauseShard || refusal.Cause == record.CauseNotPrimary {
			l.addToBacklog(call, true)
		}
		call.budget = budget
		if call.budget.calls.getLaneCost(l.getRetryKey(call)) > 0 {
			// The budget paces this lane already. A backoff would only let its newer calls pass this one.
			l.endBackoff(call)
			return
		}
		l.setState(call, backingOff)
		l.setDueTime(call, min(d.now+d.drawBackoff(call.refusedSince, refusal.RetryAfter), call.getRetryDeadline()))
	}
}

func (l *Link) failAsFull(call *Call) {
	call.lastFailure = new(*call.lastFailure)
	call.lastFailure.Code = record.CodeBufferFull
	l.dispatcher.fail(call, l, nil)
}

// getRetryDeadline returns until when a refused call waits for its budget.
func (call *Call) getRetryDeadline() time.Duration {
	if call.canFailFast() && call.overloadDeadline != 0 && isOverloadCause(call.budget.cause) {
		return min(call.overloadDeadline, call.Deadline)
	}
	return call.Deadline
}

func (l *Link) addToBacklog(call *Call, isFailover bool) {
	call.hasAwaitedFailover = call.hasAwaitedFailover || isFailover
	if !call.isBacklog {
		call.isBacklog = true
		l.backlogCost += call.cost
	}
}

// isBacklogClosed reports whether a new fail-fast call may no longer wait for a recovering shard.
func (l *Link) isBacklogClosed(call *Call, budget *retryBudget) bool {
	return call.canFailFast() && !call.isBacklog && budget.cause == record.CauseShard &&
		l.isNodeOverloaded && l.dispatcher.now-budget.refusingSince > maxBacklogAge
}

// drainBacklog lowers what may wait, after the success of call. A backlog that has delayed it for long leaves no
// capacity to new calls. They would keep it standing on a node without spare capacity, and a busy account would get one
// turn for each time that the whole queue is served. See journal/decisions/saturated-failovers.md.
func (l *Link) drainBacklog(call *Call) {
	drainedCost := call.cost / backlogDrainDivisor
	if l.isNodeOverloaded && l.dispatcher.now-call.submittedAt > maxBacklogAge {
		drainedCost = backlogDrainDivisor * call.cost
	}
	l.backlogCost = max(l.backlogCost-drainedCost, 0)
}

func (l *Link) getRetryKey(call *Call) uint64 {
	if call.budget.cause == record.CauseShard {
		return uint64(l.dispatcher.selectShard(call))
	}
	return call.getLaneKey()
}

func (l *Link) endBackoff(call *Call) {
	l.setState(call, due)
	l.setDueTime(call, call.getRetryDeadline())
	call.budget.calls.push(call, l.getRetryKey(call), l.dispatcher.now)
}

// releaseRetries queues the calls whose backoff has ended, as far as their budgets have tokens.
func (l *Link) releaseRetries() {
	d := l.dispatcher
	for _, budget := range l.budgets {
		budget.emptyAt = max(budget.emptyAt, d.now-maxRetryTokenCount*retryTokenInterval)
		for !budget.calls.isEmpty() && d.isDue(budget.emptyAt+retryTokenInterval) {
			call := budget.calls.takeTurn(d.now)
			if call.isExpiring(d.now) && !call.lane.getLateCall().isExpiring(d.now) {
				// It would not live to refill the budget, and by the next token neither would the next call.
				l.setState(call, backingOff)
				continue
			}
			budget.emptyAt += retryTokenInterval
			l.setDueTime(call, call.Deadline)
			l.enqueue(call)
		}
	}
}

// isExpiring reports whether a call has waited for most of its time, and has less left than a node may queue it.
func (call *Call) isExpiring(now time.Duration) bool {
	return call.Deadline-now < min((now-call.submittedAt)/backoffDivisor, wire.MaxAdmissionDelay)
}

// refillAfterRetry takes the reply to a call that has been refused before.
func (l *Link) refillAfterRetry(call *Call, failure *record.Error) {
	budget := call.budget
	isRefused := failure != nil && (IsTransient(failure) || failure.Cause == record.CauseNotPrimary)
	if isRefused && failure.Cause == budget.cause {
		return
	}
	if !isRefused && budget.cause == record.CauseShard {
		// The shard serves again, so its other calls need no further trial.
		for retries := budget.calls.lanes[l.getRetryKey(call)]; retries != nil && len(retries.calls) > 0; {
			l.enqueue(retries.getFirstCall())
		}
	}
	budget.emptyAt -= tokensPerAcceptedRetry * retryTokenInterval
	l.releaseRetries()
}
