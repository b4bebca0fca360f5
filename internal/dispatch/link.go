package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// maxIdleSlotCount bounds the slots that a link without calls keeps.
const maxIdleSlotCount = 4096

// Link holds the calls for one node, across any number of connections to it.
type Link struct {
	// Endpoint is an element of Config.Endpoints, or an address in the routes.
	Endpoint string
	// DriverState belongs to the Driver.
	DriverState any

	dispatcher *Dispatcher
	// slots has every call of the link, whatever its state. A call ID holds the index of its slot.
	slots       []slot
	freeIndexes []int
	// sweepAt is a lower bound of all slots' dueAt, except that sweeps are at least minBackoff apart.
	sweepAt time.Duration
	// costs sums the calls in each state.
	costs [finished]int64
	// outstandingCount counts the calls that the node should take or answer promptly.
	outstandingCount int
	// heldCost is the part of costs[sent] that belongs to routed long polls.
	heldCost int64

	// queue has the routed calls that wait for credit or a connection.
	queue   fairQueue
	budgets []*retryBudget
	overload
	connectionState
	stream

	// routeRequest is the pending request for routes, or nil. The last one began at askedAt.
	routeRequest *Call
	askedAt      time.Duration
	// announcedVersion is a map version that the node has announced since then, or 0.
	announcedVersion uint64
}

type slot struct {
	call *Call
	// dueAt is the call's deadline, or the end of its backoff, maxOverloadWait or maxSharingDelay if that is earlier.
	dueAt time.Duration
}

func (d *Dispatcher) newLink(endpoint string) *Link {
	l := &Link{Endpoint: endpoint, dispatcher: d, sweepAt: Never}
	l.silentSince, l.failingSince, l.failedAt, l.shedAt, l.preconnectAt = Never, Never, -Never, -Never, Never
	l.excessAt, l.refusedAt = -Never, -Never
	// Each client asks the nodes for routes in an order of its own.
	l.askedAt = -d.config.DrawDuration(Never)
	return l
}

func (d *Dispatcher) findOrAddLink(endpoint string) *Link {
	index := slices.IndexFunc(d.links, func(l *Link) bool { return l.Endpoint == endpoint })
	if index < 0 {
		index, d.links = len(d.links), append(d.links, d.newLink(endpoint))
	}
	return d.links[index]
}

// HasCalls reports whether the link holds any call.
func (l *Link) HasCalls() bool { return len(l.slots) > len(l.freeIndexes) }

// attach gives a detached call a slot. The caller then sets its state.
func (l *Link) attach(call *Call) {
	if len(l.freeIndexes) == 0 {
		l.freeIndexes, l.slots = append(l.freeIndexes, len(l.slots)), append(l.slots, slot{})
	}
	lastIndex := len(l.freeIndexes) - 1
	call.link, call.slotIndex, l.freeIndexes = l, l.freeIndexes[lastIndex], l.freeIndexes[:lastIndex]
	l.setDueTime(call, call.Deadline)
}

func (l *Link) detach(call *Call) {
	l.setState(call, detached)
	l.slots[call.slotIndex], call.link = slot{dueAt: Never}, nil
	l.freeIndexes = append(l.freeIndexes, call.slotIndex)
	if l.HasCalls() {
		return
	}
	l.backlogCost = 0
	if len(l.slots) > maxIdleSlotCount {
		l.slots, l.freeIndexes, l.queue = nil, nil, fairQueue{}
	}
}

func (l *Link) setDueTime(call *Call, at time.Duration) {
	l.slots[call.slotIndex] = slot{call, at}
	if at < l.sweepAt {
		l.sweepAt = at
		l.dispatcher.scheduleAdvance(at)
	}
}

// setState removes a call from the queue that it is in, and keeps the link's totals.
func (l *Link) setState(call *Call, state callState) {
	if call.lane != nil {
		call.lane.remove(call)
	}
	if call.isOutstanding() {
		l.outstandingCount--
	} else if call.isHeld() {
		l.heldCost -= call.cost
	}
	l.costs[call.state] -= call.cost
	l.addRefusedCost(call, -call.cost)
	call.state = state
	l.costs[state] += call.cost
	l.addRefusedCost(call, call.cost)
	if call.isOutstanding() {
		l.outstandingCount++
		l.expectReply()
	} else if call.isHeld() {
		l.heldCost += call.cost
		l.dispatcher.scheduleAdvance(l.dispatcher.now + pingDelay)
	}
}

func (call *Call) isHeld() bool { return call.IsLongPoll && call.state == sent && call.isRouted() }

func (call *Call) isOutstanding() bool {
	return (call.state == queued || call.state == sent) && !call.IsLongPoll
}

// listCalls returns the calls whose slots match, in the order of their submission.
func (l *Link) listCalls(matches func(slot) bool) []*Call {
	var calls []*Call
	for _, s := range l.slots {
		if s.call != nil && matches(s) {
			calls = append(calls, s.call)
		}
	}
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.sequence, b.sequence) })
	return calls
}

// failCalls fails all calls. A reason that is not nil replaces their last failure.
func (l *Link) failCalls(reason *record.Error, cause error) {
	for _, call := range l.listCalls(func(slot) bool { return true }) {
		// The failure of a request for routes can have failed other calls.
		if call.link == l {
			call.lastFailure = cmp.Or(reason, call.lastFailure)
			l.dispatcher.fail(call, l, cause)
		}
	}
}

func (l *Link) advance() {
	l.maybeSweep()
	l.releaseRetries()
	l.watchConnection()
}

// maybeSweep expires calls and ends backoffs. One pass over an array costs less than a timer for each call.
func (l *Link) maybeSweep() {
	d, nextAt := l.dispatcher, Never
	if !d.isDue(l.sweepAt) {
		return
	}
	dueCalls := l.listCalls(func(s slot) bool {
		if s.dueAt > d.now {
			nextAt = min(nextAt, s.dueAt)
		}
		return s.dueAt <= d.now
	})
	l.sweepAt = nextAt
	for _, call := range dueCalls {
		switch {
		case call == l.routeRequest && call.Deadline <= d.now && d.now < l.askedAt+d.getReplyTimeout():
			// The application has polled less often since the request began.
			call.Deadline = l.askedAt + d.getReplyTimeout()
			l.setDueTime(call, call.Deadline)
		case call.Deadline <= d.now:
			d.fail(call, l, errDeadline)
		case call.state == sharing:
			d.endSharingDelay(call)
		case call.state == queued || call.state == sent:
			l.limitQueueWait(call)
		case call.getRetryDeadline() <= d.now:
			l.failAsFull(call)
		default:
			l.endBackoff(call)
		}
	}
	l.sweepAt = max(l.sweepAt, d.now+minBackoff)
	d.scheduleAdvance(l.sweepAt)
}
