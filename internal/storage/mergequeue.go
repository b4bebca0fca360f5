package storage

import (
	"time"

	"github.com/wuhollow/qshard/internal/limiter"
)

// mergeQueue orders the shards that wait for one of the node's limits on merges. In the order of a sweep, the same
// shards would always come last.
type mergeQueue struct {
	hasRoom func() bool
	waiters limiter.FIFO[*mergeWaiter]
	// current is the waiter that scheduleWaiters has just removed.
	current *mergeWaiter
}

type mergeWaiter struct {
	shard    *Shard
	isQueued bool
}

// admitWaiter reports whether the shard of waiter may start merges now, and otherwise queues it.
func (q *mergeQueue) admitWaiter(waiter *mergeWaiter) bool {
	if q.hasRoom() && (q.waiters.Len() == 0 || q.current == waiter) {
		return true
	}
	if !waiter.isQueued {
		waiter.isQueued = true
		q.waiters.Push(waiter)
	}
	return false
}

func (q *mergeQueue) scheduleWaiters(now time.Duration) {
	for q.waiters.Len() > 0 && q.hasRoom() {
		q.current = *q.waiters.Peek()
		q.waiters.Pop()
		q.current.isQueued = false
		q.current.shard.schedule(now)
	}
	q.current = nil
}
