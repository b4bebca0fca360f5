package storage

import "time"

const (
	// requestLimitDivisor of MemtableLimitBytes is the most that request IDs take before the oldest are
	// evicted. Memtables and tables still have those, so a late retry costs a lookup.
	requestLimitDivisor = 2
	// The memory of running checkpoints comes out of that share, until the IDs have minRequestLimitDivisor.
	// At a high write rate the two would otherwise leave the memtables nothing, and each checkpoint would be tiny.
	minRequestLimitDivisor = 8
	// minEvictedAge keeps the IDs of first attempts in memory, so that those never wait for the bucket.
	minEvictedAge = 2 * time.Second
)

// maybeEvictRequests spares the IDs around those of running lookups, whose results thus stay valid.
func (e *Engine) maybeEvictRequests() {
	totalBytes := e.config.MemtableLimitBytes
	limitBytes := max(totalBytes/requestLimitDivisor-e.pressure.getRunningBytes(), totalBytes/minRequestLimitDivisor)
	if e.requests.SizeBytes() <= limitBytes {
		return
	}
	var keptTimesMs []int64
	for _, s := range e.shards {
		keptTimesMs = s.evaluator.AppendLookupTimes(keptTimesMs)
	}
	e.requests.Evict(limitBytes, e.getTimeUs()/1000-minEvictedAge.Milliseconds(), keptTimesMs)
}
