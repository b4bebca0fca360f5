package s3store

import (
	"container/list"
	"context"
	"errors"
	"math"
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

	foregroundDoublingTime = 900 * time.Millisecond
	// backgroundDoublingTime is longer, so that compaction and background work also yield to the more
	// urgent requests of other nodes.
	backgroundDoublingTime = 4 * foregroundDoublingTime
	readFairnessGain       = 6
	// writeFairnessGain is zero because every extra 503 in this class may delay a flush.
	writeFairnessGain = 0
)

var errQueueFull = errors.New("too many bucket requests are queued")

// tier is a rate limit on the requests of firstPriority and all less urgent ones.
type tier struct {
	firstPriority bucket.Priority
	rateLimit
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
	queuedAt time.Time
}

// lane admits the requests of one class in strict order of priority. It has no goroutine, and a
// timer only while requests wait for the rate limit.
type lane struct {
	latency         latencyTracker
	deferrableLimit int
	// breaker is nil in the read lane, whose callers bound their own attempts.
	breaker *breaker

	mutex                              sync.Mutex
	queues                             [bucket.PriorityCount]list.List // Of *waiter.
	urgentInFlight, deferrableInFlight int
	tiers                              []tier
	timer                              *time.Timer
}

func newWriteLane(deferrableLimit int) *lane {
	l := newLane(writeFairnessGain, deferrableLimit)
	l.breaker = new(breaker)
	return l
}

func newLane(fairnessGain float64, deferrableLimit int) *lane {
	l := &lane{deferrableLimit: deferrableLimit, tiers: []tier{
		{bucket.PriorityRecovery, rateLimit{meanDoublingTime: foregroundDoublingTime, fairnessGain: fairnessGain}},
		{bucket.PriorityCompaction, rateLimit{meanDoublingTime: backgroundDoublingTime}},
	}}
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
	if timeout := bucket.GetQueueTimeout(ctx); timeout > 0 && queue.Len() > 0 && time.Since(queue.Front().Value.(*waiter).queuedAt) > timeout/2 {
		return bucket.ErrOverloaded
	}
	admitted := make(chan struct{})
	element := queue.PushBack(&waiter{demand: needed, admitted: admitted, queuedAt: time.Now()})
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
	if l.deferrableInFlight == l.deferrableLimit {
		return false, 0
	}
	now, tiers := time.Now(), l.getTiers(needed.priority)
	for index := range tiers {
		if wait = tiers[index].getWait(now); wait > 0 {
			return false, wait
		}
	}
	for index := range tiers {
		tiers[index].charge(float64(needed.requestCount))
	}
	l.deferrableInFlight++
	return true, 0
}

// getTiers returns the tiers that limit priority.
func (l *lane) getTiers(priority bucket.Priority) []tier {
	count := 0
	for count < len(l.tiers) && l.tiers[count].firstPriority <= priority {
		count++
	}
	return l.tiers[:count]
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
	if isUrgent(held.priority) {
		l.urgentInFlight--
	} else {
		l.deferrableInFlight--
	}
	for index := 0; throttledCount > 0 && index < len(l.tiers); index++ {
		chargedCount := 0
		if l.tiers[index].firstPriority <= held.priority {
			chargedCount = throttledCount
		}
		l.tiers[index].recordThrottle(time.Now(), sendTime, float64(chargedCount))
	}
	l.dispatch()
}

// getRate returns the requests a second that priority may send, which may be infinite.
func (l *lane) getRate(priority bucket.Priority) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rate := math.Inf(1)
	for _, limit := range l.getTiers(priority) {
		rate = min(rate, limit.getRate(time.Now()))
	}
	return rate
}
