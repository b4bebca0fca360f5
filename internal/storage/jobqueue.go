package storage

import (
	"time"

	"github.com/wuhollow/qshard/internal/limiter"
)

// jobQueue orders the shards that wait for one of the node's limits on jobs. In the order of a sweep, the same
// shards would always come last.
type jobQueue struct {
	hasCapacity func() bool
	waiters     limiter.FIFO[*jobWaiter]
	// current is the waiter that scheduleWaiters has just removed.
	current *jobWaiter
}

type jobWaiter struct {
	shard    *Shard
	isQueued bool
}

// admitWaiter reports whether the shard of waiter may start jobs now, and otherwise queues it.
func (q *jobQueue) admitWaiter(waiter *jobWaiter) bool {
	if q.hasCapacity() && (q.waiters.Len() == 0 || q.current == waiter) {
		return true
	}
	if !waiter.isQueued {
		waiter.isQueued = true
		q.waiters.Push(waiter)
	}
	return false
}

func (q *jobQueue) scheduleWaiters(now time.Duration) {
	for q.waiters.Len() > 0 && q.hasCapacity() {
		q.current = *q.waiters.Peek()
		q.waiters.Pop()
		q.current.isQueued = false
		q.current.shard.schedule(now)
	}
	q.current = nil
}
