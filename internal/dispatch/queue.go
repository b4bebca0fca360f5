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
type fairQueue struct {
	lanes map[uint64]*lane
	// Each lane is in one of these.
	turns, overtaken list.List
	popCount         int
}

// lane is never empty.
type lane struct {
	queue *fairQueue
	key   uint64
	calls callHeap
	cost  int64
	// element is in list since queuedAt.
	list     *list.List
	element  *list.Element
	queuedAt time.Duration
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
		l = &lane{queue: q, key: key}
		q.lanes[key] = l
		l.moveTo(&q.turns, now)
	}
	l.cost += call.cost
	call.lane = l
	heap.Push(&l.calls, call)
}

// takeTurn returns the next call, which stays in the queue until it is removed. The queue must not be empty.
func (q *fairQueue) takeTurn(now time.Duration) *Call {
	for q.turns.Len() > 0 && getFirstLane(&q.turns).isOvertaken(now) {
		getFirstLane(&q.turns).moveTo(&q.overtaken, now)
	}
	q.popCount++
	source := &q.turns
	if q.turns.Len() == 0 || q.overtaken.Len() > 0 && q.popCount%overtakenInterval == 0 {
		source = &q.overtaken
	}
	l := getFirstLane(source)
	call := l.getFirstCall()
	switch {
	case call.isOvertaken(now - call.submittedAt):
		// Among the new lanes, one account's backlog would take all the turns that they leave.
		l.moveTo(&q.overtaken, now)
	case !l.keepsTurn(now):
		l.moveTo(&q.turns, now)
	}
	return call
}

func getFirstLane(lanes *list.List) *lane { return lanes.Front().Value.(*lane) }

func (l *lane) getFirstCall() *Call { return l.calls[0] }

// keepsTurn lets a lane send all its overdue fail-fast calls. In the long queue of a failover, a busy account
// would otherwise get one turn in seconds. Refusals bound the number of such calls.
func (l *lane) keepsTurn(now time.Duration) bool {
	call := l.getFirstCall()
	return call.IsFailFast && call.state == queued && now-call.submittedAt > maxOverloadedWait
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
