package dispatch

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// maxOverloadWait bounds the age of a fail-fast call in a lasting overload, whether it waits for credit or for a retry
// budget, and whatever the order of its refusals. That leaves a last attempt wire.MaxAdmissionDelay, and as much in
// the node's socket, within 5 s. A burst, a silent node and a failover cause no refusals, so their calls go on waiting.
// See journal/bugs/overload-never-refuses-retries.md.
const maxOverloadWait = 5*time.Second - 2*wire.MaxAdmissionDelay

// maxFailoverRetryTime is for a failover's backlog, and counts from a call's first refusal for overload.
const maxFailoverRetryTime = 2 * maxBacklogAge

func isOverloadCause(cause record.Cause) bool {
	return cause == record.CauseNode || cause == record.CauseAccount
}

// canFailFast is false after an ambiguous attempt. Failing could then only report an unknown outcome, which a retry
// can settle.
func (call *Call) canFailFast() bool { return call.IsFailFast && !call.isAmbiguous }

func (l *Link) isRefusing() bool { return l.dispatcher.now-l.refusedAt <= maxBacklogAge }

func (l *Link) recordOverloadRefusal() {
	if !l.isRefusing() {
		l.refusingSince = l.dispatcher.now
	}
	l.refusedAt = l.dispatcher.now
}

// getOverloadDeadline requires isRefusing. A node refuses nothing until its first calls have waited.
func (l *Link) getOverloadDeadline(call *Call) time.Duration {
	return max(call.submittedAt, l.refusingSince-wire.MaxAdmissionDelay) + maxOverloadWait
}

// updateOverloadDeadline takes the cause of a refusal after which call waits. The time of a failover does not count.
func (l *Link) updateOverloadDeadline(call *Call, cause record.Cause) {
	switch {
	case cause == record.CauseShard || cause == record.CauseNotPrimary:
		call.overloadDeadline = 0
	case call.overloadDeadline != 0 || !isOverloadCause(cause):
	case call.hasAwaitedFailover:
		call.overloadDeadline = l.dispatcher.now + maxFailoverRetryTime
	default:
		call.overloadDeadline = l.getOverloadDeadline(call)
	}
}

// hasQueueLimit exempts the backlog of a failover, which is finite and drains first.
func (call *Call) hasQueueLimit() bool {
	return call.state == queued && call.canFailFast() && !call.hasAwaitedFailover
}

// getQueueCheckTime returns when limitQueueWait is due for a call that is queued or sent.
func (l *Link) getQueueCheckTime(call *Call) time.Duration {
	if !call.hasQueueLimit() {
		return call.Deadline
	}
	checkAt := max(call.submittedAt+maxOverloadWait, l.dispatcher.now+suspicionDelay)
	return min(checkAt, call.Deadline)
}

// limitQueueWait fails a call that has waited too long for credit while the link refuses others.
func (l *Link) limitQueueWait(call *Call) {
	if call.hasQueueLimit() && l.isRefusing() && !l.IsSilent() && l.getOverloadDeadline(call) <= l.dispatcher.now {
		call.lastFailure = errOverloaded
		l.dispatcher.fail(call, l, nil)
		return
	}
	l.setDueTime(call, l.getQueueCheckTime(call))
}
