package s3store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	latencySampleCount = 128
	// tailRank selects the third slowest sample: about the 98th percentile, and a figure that follows
	// a slowdown after three requests.
	tailRank = 3
	// initialTail stands in for the samples that have not been taken yet.
	initialTail = 750 * time.Millisecond
	// initialTailLifetime is the number of samples after which the initial ones are gone.
	initialTailLifetime = 16

	hedgesPerRequest = 0.03
	maxHedgeBudget   = 3
)

// latencyTracker holds a lane's recent latencies, and the budget for its hedges.
type latencyTracker struct {
	minTail time.Duration

	mutex       sync.Mutex
	samples     [latencySampleCount]time.Duration
	sampleTimes [latencySampleCount]time.Time
	sampleCount int
	tail        time.Duration
	// usedHedgeBudget is the part of maxHedgeBudget that is used.
	usedHedgeBudget float64
	// lossyUntilCount is the sampleCount at which the last lost attempt is forgotten.
	lossyUntilCount int
	// hasUnreportedLoss is set until a flush tells the other nodes of the loss.
	hasUnreportedLoss atomic.Bool
}

// record takes the latency of an attempt that was answered. An attempt that hangs leaves no sample,
// so that an outage does not delay the hedges after it.
func (t *latencyTracker) record(latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples[t.sampleCount%latencySampleCount] = latency
	t.sampleTimes[t.sampleCount%latencySampleCount] = time.Now()
	t.sampleCount++
	t.usedHedgeBudget = max(0, t.usedHedgeBudget-hedgesPerRequest)
	var slowest [tailRank]time.Duration // In ascending order.
	for _, sample := range t.samples {
		if sample > slowest[0] {
			slowest[0] = sample
			slices.Sort(slowest[:])
		}
	}
	t.tail = slowest[0]
}

func (t *latencyTracker) getTail() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sampleCount < initialTailLifetime {
		return max(t.tail, t.minTail, initialTail)
	}
	return max(t.tail, t.minTail)
}

// listRecent returns up to count of the last samples, of at most maxAge.
func (t *latencyTracker) listRecent(count int, maxAge time.Duration) (samples []time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := max(t.sampleCount-count, 0); index < t.sampleCount; index++ {
		if time.Since(t.sampleTimes[index%latencySampleCount]) <= maxAge {
			samples = append(samples, t.samples[index%latencySampleCount])
		}
	}
	return samples
}

// listOldest returns the count oldest of the last latencySampleCount samples. Those that were not taken yet are 0.
func (t *latencyTracker) listOldest(count int) (samples []time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range count {
		samples = append(samples, t.samples[(t.sampleCount+index)%latencySampleCount])
	}
	return samples
}

// recordLoss follows an attempt that has failed or hung.
func (t *latencyTracker) recordLoss() {
	t.hasUnreportedLoss.Store(true)
	t.expectLosses()
}

// expectLosses follows a loss of any node. It counts for so many samples that losses which are mostly forgotten before
// the next are rarer than targetMissRatio.
func (t *latencyTracker) expectLosses() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lossyUntilCount = t.sampleCount + 1/targetMissRatio
}

func (t *latencyTracker) hasRecentLoss() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sampleCount < t.lossyUntilCount
}

// spendHedge reports whether the budget allows one more hedge, and charges it.
func (t *latencyTracker) spendHedge() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.usedHedgeBudget+1 > maxHedgeBudget {
		return false
	}
	t.usedHedgeBudget++
	return true
}
