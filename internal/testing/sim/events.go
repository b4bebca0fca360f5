package sim

import "time"

type event struct {
	at       time.Duration
	sequence uint64
	// process, unless nil, runs the action: not while it is paused, and never after its end.
	process *Process
	action  func()
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventQueue is a binary heap. It avoids container/heap, which allocates for every event.
type eventQueue struct {
	heap      []event
	pushCount uint64
}

func (q *eventQueue) push(at time.Duration, process *Process, action func()) {
	q.pushCount++
	pushed := event{at, q.pushCount, process, action}
	q.heap = append(q.heap, pushed)
	index := len(q.heap) - 1
	for ; index > 0 && pushed.isBefore(&q.heap[(index-1)/2]); index = (index - 1) / 2 {
		q.heap[index] = q.heap[(index-1)/2]
	}
	q.heap[index] = pushed
}

func (q *eventQueue) pop() event {
	count := len(q.heap) - 1
	first, last := q.heap[0], q.heap[count]
	index := 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(&last) {
			break
		}
		q.heap[index] = q.heap[child]
	}
	q.heap[index] = last
	q.heap = q.heap[:count]
	return first
}
