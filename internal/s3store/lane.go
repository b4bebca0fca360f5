package s3store

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

const (
	// maxUrgentInFlight is reserved for map and flush requests.
	maxUrgentInFlight = 128
	// maxDeferrableInFlight sustains 1,000 requests a second at a mean latency of 500 ms.
	maxDeferrableInFlight = 512
	maxWaitersPerPriority = 1 << 16
	// maxDispatchDelay makes waiters notice that the rate limit has grown.
	maxDispatchDelay = 100 * time.Millisecond
)

var errQueueFull = errors.New("too many bucket requests are queued")

// priorityWeights make a node that has only background work use a fraction of its share of a
// throttled bucket, which leaves the rest to the more urgent work of other nodes.
var priorityWeights = [bucket.PriorityCount]float64{
	bucket.PriorityRecovery:   1,
	bucket.PriorityRead:       1,
	bucket.PriorityCheckpoint: 1,
	bucket.PriorityCompaction: 2,
	bucket.PriorityBackground: 4,
}

// isUrgent reports whether priority is exempt from the rate limit. Such requests are few, and their
// number does not depend on the load.
func isUrgent(priority bucket.Priority) bool { return priority <= bucket.PriorityFlush }

// demand is what one attempt needs of a lane.
type demand struct {
	priority bucket.Priority
	// requestCount is 1, or the number of keys of a batch delete.
	requestCount int
}

type waiter struct {
	demand
	admitted chan struct{}
}

// lane admits the requests of one class in strict order of priority. It has no goroutine, and a
// timer only while requests wait for the rate limit.
type lane struct {
	latency latencyTracker

	mutex                              sync.Mutex
	queues                             [bucket.PriorityCount]list.List // Of *waiter.
	urgentInFlight, deferrableInFlight int
	rateLimit                          rateLimit
	timer                              *time.Timer
}

func newLane() *lane {
	l := &lane{}
	l.timer = time.AfterFunc(maxDispatchDelay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.dispatch()
	})
	l.timer.Stop()
	return l
}

// acquire waits for admission. After a nil result the caller must call release.
func (l *lane) acquire(ctx context.Context, needed demand) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admitFirst(needed) {
		return nil
	}
	queue := &l.queues[needed.priority]
	if queue.Len() >= maxWaitersPerPriority {
		return errQueueFull
	}
	admitted := make(chan struct{})
	element := queue.PushBack(&waiter{demand: needed, admitted: admitted})
	l.dispatch()

	l.mutex.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	l.mutex.Lock()

	select {
	case <-admitted:
		return nil
	default:
		queue.Remove(element)
		return context.Cause(ctx)
	}
}

// tryAcquire is acquire without waiting.
func (l *lane) tryAcquire(needed demand) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.admitFirst(needed)
}

// admitFirst admits needed if no waiter is ahead of it.
func (l *lane) admitFirst(needed demand) bool {
	for priority := range needed.priority + 1 {
		if l.queues[priority].Len() > 0 {
			return false
		}
	}
	isAdmitted, _ := l.admit(needed)
	return isAdmitted
}

// admit takes capacity for needed. If the rate limit prevents that, it returns the time to wait.
func (l *lane) admit(needed demand) (isAdmitted bool, wait time.Duration) {
	if isUrgent(needed.priority) {
		if l.urgentInFlight == maxUrgentInFlight {
			return false, 0
		}
		l.urgentInFlight++
		return true, 0
	}
	if l.deferrableInFlight == maxDeferrableInFlight {
		return false, 0
	}
	if wait = l.rateLimit.take(time.Now(), float64(needed.requestCount), priorityWeights[needed.priority]); wait > 0 {
		return false, wait
	}
	l.deferrableInFlight++
	return true, 0
}

// dispatch admits waiters until one does not fit.
func (l *lane) dispatch() {
	for priority := range l.queues {
		for queue := &l.queues[priority]; queue.Len() > 0; queue.Remove(queue.Front()) {
			first := queue.Front().Value.(*waiter)
			isAdmitted, wait := l.admit(first.demand)
			if wait > 0 {
				l.timer.Reset(min(wait, maxDispatchDelay))
			}
			if !isAdmitted {
				return
			}
			close(first.admitted)
		}
	}
}

// release ends an attempt of which throttledCount requests got 503.
func (l *lane) release(held demand, sendTime time.Time, throttledCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	chargedCount := throttledCount
	if isUrgent(held.priority) {
		l.urgentInFlight--
		chargedCount = 0
	} else {
		l.deferrableInFlight--
	}
	if throttledCount > 0 {
		l.rateLimit.recordThrottle(time.Now(), sendTime, float64(chargedCount))
	}
	l.dispatch()
}

// getRate returns the requests a second that priority may send, which may be infinite.
func (l *lane) getRate(priority bucket.Priority) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rateLimit.getRate(time.Now()) / priorityWeights[priority]
}
