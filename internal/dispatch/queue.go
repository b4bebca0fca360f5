package dispatch

import (
	"container/heap"
	"container/list"
	"time"
)

// One in overtakenInterval turns goes to an overtaken lane, so that none starves.
const overtakenInterval = 8

// fairQueue serves lanes in turn, and the oldest call of each first. A lane is usually an account, so
// the backlog of one delays no other.
//
// A lane that has waited burstDuration for its turn is overtaken by newer ones. Otherwise a backlog of
// many accounts would delay every new call until long after the overload that built it.
//
// Reads and writes share the turns by their numbers of lanes, which count up to overtakenInterval. So many accounts'
// writes get half of them, and an overload delays the more frequent reads first.
type fairQueue struct {
	lanes         map[uint64]*lane
	callCount     int64
	reads, writes rotation
	// writeBalance is positive if writes are due a turn.
	writeBalance int
}

// rotation is the order of some lanes' turns.
type rotation struct {
	// Each lane is in one of these.
	turns, overtaken list.List
	popCount         int
}

// lane is never empty.
type lane struct {
	queue    *fairQueue
	rotation *rotation
	key      uint64
	calls    callHeap
	cost     int64
	// element is in list since queuedAt.
	list     *list.List
	element  *list.Element
	queuedAt time.Duration
	// promotionSequence, in sharedReads, is the Dispatcher's lastSequence when a call of the lane last became a leader.
	promotionSequence uint64
}

func (q *fairQueue) isEmpty() bool { return len(q.lanes) == 0 }

func (q *fairQueue) getLaneCost(key uint64) int64 {
	if l := q.lanes[key]; l != nil {
		return l.cost
	}
	return 0
}

func (q *fairQueue) push(call *Call, key uint64, now time.Duration) {
	if q.lanes == nil {
		q.lanes = map[uint64]*lane{}
	}
	l := q.lanes[key]
	if l == nil {
		l = &lane{queue: q, rotation: &q.reads, key: key}
		if call.IsMutation {
			l.rotation = &q.writes
		}
		q.lanes[key] = l
		l.moveTo(&l.rotation.turns, now)
	}
	l.cost += call.cost
	q.callCount++
	call.lane = l
	heap.Push(&l.calls, call)
}

// takeTurn returns the next call, which stays in the queue until it is removed. The queue must not be empty.
func (q *fairQueue) takeTurn(now time.Duration) *Call {
	readWeight, writeWeight := q.reads.getWeight(), q.writes.getWeight()
	if readWeight == 0 || writeWeight > 0 && q.writeBalance > 0 {
		q.writeBalance -= readWeight
		return q.writes.takeTurn(now)
	}
	q.writeBalance += writeWeight
	return q.reads.takeTurn(now)
}

func (r *rotation) getWeight() int { return min(r.turns.Len()+r.overtaken.Len(), overtakenInterval) }

func (r *rotation) takeTurn(now time.Duration) *Call {
	for r.turns.Len() > 0 && getFirstLane(&r.turns).isOvertaken(now) {
		getFirstLane(&r.turns).moveTo(&r.overtaken, now)
	}
	r.popCount++
	source := &r.turns
	if r.turns.Len() == 0 || r.overtaken.Len() > 0 && r.popCount%overtakenInterval == 0 {
		source = &r.overtaken
	}
	l := getFirstLane(source)
	call := l.getFirstCall()
	switch {
	case call.isOvertaken(now - call.submittedAt):
		// Among the new lanes, one account's backlog would take all the turns that they leave.
		l.moveTo(&r.overtaken, now)
	case !l.keepsTurn(now):
		l.moveTo(&r.turns, now)
	}
	return call
}

func getFirstLane(lanes *list.List) *lane { return lanes.Front().Value.(*lane) }

func (l *lane) getFirstCall() *Call { return l.calls[0] }

// getLateCall returns a leaf of the heap, which is usually among the newest calls.
func (l *lane) getLateCall() *Call { return l.calls[len(l.calls)-1] }

// keepsTurn lets a lane send all its overdue fail-fast calls. In the long queue of a failover, a busy account
// would otherwise get one turn in seconds. Refusals bound the number of such calls.
func (l *lane) keepsTurn(now time.Duration) bool {
	call := l.getFirstCall()
	return call.IsFailFast && call.state == queued && now-call.submittedAt > maxBacklogAge
}

func (l *lane) isOvertaken(now time.Duration) bool {
	return l.getFirstCall().isOvertaken(now - l.queuedAt)
}

// isOvertaken exempts the calls whose queue is bounded in another way.
func (call *Call) isOvertaken(waitTime time.Duration) bool {
	return waitTime > burstDuration && !call.IsFailFast && !call.isBacklog
}

func (l *lane) moveTo(target *list.List, now time.Duration) {
	l.queuedAt = now
	if l.list == target {
		target.MoveToBack(l.element)
		return
	}
	if l.list != nil {
		l.list.Remove(l.element)
	}
	l.list, l.element = target, target.PushBack(l)
}

func (l *lane) remove(call *Call) {
	heap.Remove(&l.calls, call.laneIndex)
	l.cost -= call.cost
	l.queue.callCount--
	call.lane = nil
	if l.calls.Len() == 0 {
		l.list.Remove(l.element)
		delete(l.queue.lanes, l.key)
	}
}

// callHeap implements heap.Interface, in the order of submission.
type callHeap []*Call

func (h *callHeap) Len() int { return len(*h) }

func (h *callHeap) Less(a, b int) bool { return (*h)[a].sequence < (*h)[b].sequence }

func (h *callHeap) Swap(a, b int) {
	calls := *h
	calls[a], calls[b] = calls[b], calls[a]
	calls[a].laneIndex, calls[b].laneIndex = a, b
}

func (h *callHeap) Push(element any) {
	call := element.(*Call)
	call.laneIndex, *h = len(*h), append(*h, call)
}

func (h *callHeap) Pop() any {
	lastIndex := len(*h) - 1
	call := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return call
}
