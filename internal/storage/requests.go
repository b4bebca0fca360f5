package storage

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/storage/dedupe"
)

const (
	// requestLimitDivisor of MemtableLimitBytes is the most that request IDs take before the oldest are
	// evicted. Memtables and tables still have those, so a late retry costs a lookup.
	requestLimitDivisor = 2
	// minEvictedAge keeps the IDs of first attempts in memory, so that those never wait for the bucket.
	minEvictedAge = 2 * time.Second
)

// maybeEvictRequests spares the IDs around those of running lookups, whose results thus stay valid.
func (e *Engine) maybeEvictRequests() {
	limitBytes := e.config.MemtableLimitBytes / requestLimitDivisor
	if e.requests.SizeBytes() <= limitBytes {
		return
	}
	var keptTimesMs []int64
	for _, s := range e.shards {
		for _, lookup := range s.lookups {
			keptTimesMs = append(keptTimesMs, lookup.write.ID.TimeMs())
		}
	}
	e.requests.Evict(limitBytes, e.getTimeUs()/1000-minEvictedAge.Milliseconds(), keptTimesMs)
}

// mayBeEvicted reports whether the request may be among the applied entries although the index lacks it.
func (s *Shard) mayBeEvicted(key dedupe.Key) bool {
	return key.TimeMs() <= s.maxRequestTimeMs && key.TimeMs() < s.engine.requests.EvictedBeforeMs()
}

// memtableRequests is the requests of a shard's memtables at one instant.
type memtableRequests [][]dedupe.Request

func (s *Shard) listMemtableRequests() (requests memtableRequests) {
	for _, frozen := range s.frozen {
		requests = append(requests, frozen.Requests())
	}
	if s.active != nil {
		requests = append(requests, s.active.Requests())
	}
	return requests
}

// findRequest passes over all requests, so it belongs in a task.
func (m memtableRequests) findRequest(key dedupe.Key) requestResult {
	for _, requests := range m {
		index := slices.IndexFunc(requests, func(request dedupe.Request) bool { return request.Key == key })
		if index >= 0 {
			return requestResult{requests[index].Outcome, true}
		}
	}
	return requestResult{}
}
