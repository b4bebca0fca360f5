package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/limiter"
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

// Many nodes that share a low limit get a fifth of 503s even while each limits its rate, so a higher maxRatio would
// give the bucket to the nodes in a trial. Background work tolerates less, so that other nodes' reads end its trials.
var (
	foregroundTolerance = errorTolerance{maxRatio: 0.2, minErrorCount: 5}
	backgroundTolerance = errorTolerance{maxRatio: 0.15, minErrorCount: 24}
)

var (
	errQueueFull = errors.New("too many bucket requests are queued")
	errNoSlot    = fmt.Errorf("%w: all connections that the memory limit permits are in use", bucket.ErrOverloaded)
	errRateLimit = fmt.Errorf("%w: its request rate is exhausted", bucket.ErrOverloaded)
)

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
	// hasLeft says that the caller no longer waits.
	hasLeft bool
	// isOwn says that ownRequester waits.
	isOwn bool
}

// lane admits the requests of one class in strict order of priority, and within a priority the accounts
// in turn. It has no goroutine, and a timer only while requests wait for the rate limit.
type lane struct {
	latency         latencyTracker
	deferrableLimit int
	// breaker is nil in the read lane, whose callers bound their own attempts.
	breaker *breaker
	// ownRequester stands for the node's own work, which is never refused.
	ownRequester bucket.Requester
	// probeEnd is nil, or when the last attempt of hedger.maybeProbe has had its time.
	probeEnd atomic.Pointer[time.Time]

	mutex sync.Mutex
	// queues are keyed by account, and count time from createdAt. Each waiter has a size of 1.
	queues    [bucket.PriorityCount]limiter.FairQueue[uint64, *waiter]
	createdAt time.Time
	// backgroundInFlight is part of deferrableInFlight.
	urgentInFlight, deferrableInFlight, backgroundInFlight int
	tiers                                                  []tier
	timer                                                  *time.Timer
}

func newWriteLane(deferrableLimit int) *lane {
	l := newLane(writeFairnessGain, deferrableLimit)
	l.breaker = new(breaker)
	return l
}

func newLane(fairnessGain float64, deferrableLimit int) *lane {
	foreground := rateLimit{
		meanDoublingTime: foregroundDoublingTime, fairnessGain: fairnessGain,
		tolerance: foregroundTolerance,
	}
	recovery := foreground
	// A floor raises the ratio of 503s under a real limit, which holds the slowest nodes back most.
	recovery.hasFloor, recovery.fairnessGain = true, 1.5*fairnessGain
	l := &lane{deferrableLimit: deferrableLimit, tiers: []tier{
		{bucket.PriorityRecovery, recovery},
		{bucket.PriorityRead, foreground},
		{bucket.PriorityCompaction, rateLimit{
			meanDoublingTime: backgroundDoublingTime, tolerance: backgroundTolerance,
		}},
	}}
	l.createdAt = time.Now()
	l.ownRequester.IsAccepted.Store(true)
	for priority := range l.queues {
		l.queues[priority] = limiter.FairQueue[uint64, *waiter]{
			// admitWaiter divides the quantum by the number of flows.
			Quantum:     maxWaitersPerPriority,
			TargetDelay: bucket.RequesterTimeout / 2, BurstDuration: bucket.RequesterTimeout / 2,
		}
	}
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
	w := &waiter{demand: needed}
	requester := cmp.Or(bucket.GetRequester(ctx), &l.ownRequester)
	if l.admitFirst(needed) {
		requester.IsAccepted.Store(true)
		return nil
	}
	if err := l.enqueue(w, requester); err != nil {
		return err
	}
	l.dispatch()

	l.mutex.Unlock()
	select {
	case <-w.admitted:
	case <-ctx.Done():
	}
	l.mutex.Lock()

	select {
	case <-w.admitted:
		return nil
	default:
		w.hasLeft = true
		return context.Cause(ctx)
	}
}

func (l *lane) enqueue(w *waiter, requester *bucket.Requester) error {
	queue, now := &l.queues[w.priority], time.Since(l.createdAt)
	switch {
	case queue.GetSize() >= maxWaitersPerPriority:
		return errQueueFull
	case requester.IsAccepted.Load() || queue.Check(requester.AccountHash, now) == limiter.NoExcess:
		requester.IsAccepted.Store(true)
		w.admitted, w.isOwn = make(chan struct{}), requester == &l.ownRequester
		queue.Push(requester.AccountHash, w, 1, now)
		return nil
	case l.deferrableInFlight == l.deferrableLimit:
		return errNoSlot
	}
	return errRateLimit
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
		if l.queues[priority].GetSize() > 0 {
			return false
		}
	}
	hasCapacity, _ := l.checkCapacity(needed.priority)
	if hasCapacity {
		l.admit(needed)
	}
	return hasCapacity
}

// checkCapacity reports whether a request may start. If the rate limit prevents that, it returns the time to wait.
func (l *lane) checkCapacity(priority bucket.Priority) (hasCapacity bool, wait time.Duration) {
	switch {
	case isUrgent(priority):
		return l.urgentInFlight < maxUrgentInFlight, 0
	case l.deferrableInFlight == l.deferrableLimit:
		return false, 0
	case priority >= bucket.PriorityCompaction && 2*l.backgroundInFlight >= l.deferrableLimit:
		return false, 0
	}
	now, tiers := time.Now(), l.getTiers(priority)
	for index := range tiers {
		if wait := tiers[index].getWait(now); wait > 0 {
			return false, wait
		}
	}
	return true, 0
}

// admit follows a checkCapacity that has found capacity.
func (l *lane) admit(needed demand) {
	tiers := l.getTiers(needed.priority)
	for index := range tiers {
		tiers[index].charge(float64(needed.requestCount))
	}
	l.addInFlight(needed.priority, 1)
}

func (l *lane) addInFlight(priority bucket.Priority, count int) {
	if isUrgent(priority) {
		l.urgentInFlight += count
		return
	}
	l.deferrableInFlight += count
	if priority >= bucket.PriorityCompaction {
		l.backgroundInFlight += count
	}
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
	for priority := range bucket.PriorityCount {
		for queue := &l.queues[priority]; queue.GetSize() > 0; {
			hasCapacity, wait := l.checkCapacity(priority)
			if wait > 0 {
				l.timer.Reset(min(wait, maxDispatchDelay))
			}
			if !hasCapacity {
				return
			}
			queue.Serve(time.Since(l.createdAt), 1, l.admitWaiter)
		}
	}
}

// admitWaiter gives each account one request in a round, and the node's own work as many as there are flows.
// Manifests and the cache's fill end the misses with which they compete.
func (l *lane) admitWaiter(w *waiter) (cost int, isTaken bool) {
	if w.hasLeft {
		return 0, true
	}
	l.admit(w.demand)
	close(w.admitted)
	queue := &l.queues[w.priority]
	if w.isOwn {
		return max(queue.Quantum/queue.CountFlows(), 1), true
	}
	return queue.Quantum, true
}

// release ends an attempt of which throttledCount requests got 503.
func (l *lane) release(held demand, sendTime time.Time, throttledCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addInFlight(held.priority, -1)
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
