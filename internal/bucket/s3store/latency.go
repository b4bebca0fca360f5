package s3store

import (
	"slices"
	"sync"
	"time"
)

const (
	latencySampleCount = 128
	// tailRank selects the third slowest sample: about the 98th percentile, and a measurement that follows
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
	sampleCount int
	tail        time.Duration
	// usedHedgeBudget is the part of maxHedgeBudget that is used.
	usedHedgeBudget float64
}

// record takes the latency of an attempt that was answered. An attempt that hangs leaves no sample,
// so that an outage does not delay the hedges after it.
func (t *latencyTracker) record(latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples[t.sampleCount%latencySampleCount] = latency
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

// consumeHedgeToken reports whether the budget allows one more hedge, and charges it.
func (t *latencyTracker) consumeHedgeToken() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.usedHedgeBudget+1 > maxHedgeBudget {
		return false
	}
	t.usedHedgeBudget++
	return true
}
