package dedupe

import (
	"cmp"
	"hash/maphash"
	"slices"
)

const (
	// windowMs is the span of timestamps that share a hash table. Requests arrive roughly in
	// timestamp order, so a short span keeps the table that is being filled in the CPU cache.
	windowMs = 64
	// requestBytes is the memory of one request at a hash table's average load.
	requestBytes = 52
)

// Scope separates the requests of one ownership of a shard from all others in an Index. The
// entries of an ended ownership may be truncated from the log, so they must never match again.
type Scope uint64

// indexKey is a Key within a Scope. It replaces the scope and the account with a secret hash, so it is no longer than
// an ID, and still no choice of IDs makes two equal.
type indexKey struct{ high, low uint64 }

func (s Scope) apply(key Key) indexKey {
	return indexKey{key.high, key.low ^ maphash.Comparable(hashSeed, [2]uint64{uint64(s), key.accountHash})}
}

// Index holds the requests of all shards of a node. The zero Index is empty.
type Index struct {
	// windows is sorted by number.
	windows      []window
	requestCount int64
	horizonMs    int64
	// forgottenBeforeMs follows the requests that were dropped and not the horizon, so that a clock
	// that jumps ahead and returns leaves no range of unused timestamps expired.
	forgottenBeforeMs int64
	// evictedCount requests were evicted before they expired, all with timestamps below evictedBeforeMs.
	evictedBeforeMs, evictedCount int64
}

func (x *Index) findWindow(key Key) (index int, isPresent bool) {
	number := key.TimeMs() / windowMs
	// Under load the latest windows have no gaps.
	if last := int64(len(x.windows) - 1); last >= 0 {
		guess := last - (x.windows[last].number - number)
		if 0 <= guess && guess <= last && x.windows[guess].number == number {
			return int(guess), true
		}
	}
	return slices.BinarySearchFunc(x.windows, number, func(w window, number int64) int {
		return cmp.Compare(w.number, number)
	})
}

// Add records a request, or forgets it at once if it is below the horizon.
func (x *Index) Add(scope Scope, request *Request) {
	key := request.Key
	if key.TimeMs() < x.horizonMs {
		x.forgottenBeforeMs = max(x.forgottenBeforeMs, key.TimeMs()+1)
		return
	}
	index, isPresent := x.findWindow(key)
	if !isPresent {
		number, expectedCount := key.TimeMs()/windowMs, 0
		if index > 0 && x.windows[index-1].number == number-1 {
			expectedCount = len(x.windows[index-1].requests)
		}
		x.windows = slices.Insert(x.windows, index, newWindow(number, expectedCount))
	}
	w := &x.windows[index]
	x.requestCount -= int64(len(w.requests))
	w.put(scope.apply(key), request.Outcome)
	x.requestCount += int64(len(w.requests))
}

// Prefetch loads what Add and Find read first.
func (x *Index) Prefetch(scope Scope, key Key) {
	if index, hasWindow := x.findWindow(key); hasWindow {
		x.windows[index].prefetch(scope.apply(key))
	}
}

// Find returns the outcome of a request.
func (x *Index) Find(scope Scope, key Key) (outcome Outcome, isPresent bool) {
	if index, hasWindow := x.findWindow(key); hasWindow {
		outcome, isPresent = x.windows[index].find(scope.apply(key))
	}
	return outcome, isPresent
}

// Expire permits the Index to forget the requests before horizonMs.
func (x *Index) Expire(horizonMs int64) {
	x.horizonMs = horizonMs
	for len(x.windows) > 0 && x.windows[0].maxTimeMs < horizonMs {
		x.forgottenBeforeMs = max(x.forgottenBeforeMs, x.windows[0].maxTimeMs+1)
		x.requestCount -= int64(len(x.windows[0].requests))
		x.windows[0] = window{}
		x.windows = x.windows[1:]
	}
}

// Evict drops the oldest requests before beforeMs until the Index has at most limitBytes. It drops none
// with a timestamp in keptTimesMs.
func (x *Index) Evict(limitBytes, beforeMs int64, keptTimesMs []int64) {
	x.windows = slices.DeleteFunc(x.windows, func(w window) bool {
		if x.SizeBytes() <= limitBytes || w.maxTimeMs >= beforeMs ||
			slices.ContainsFunc(keptTimesMs, func(timeMs int64) bool { return timeMs/windowMs == w.number }) {
			return false
		}
		x.evictedBeforeMs = max(x.evictedBeforeMs, w.maxTimeMs+1)
		x.requestCount, x.evictedCount = x.requestCount-int64(len(w.requests)), x.evictedCount+int64(len(w.requests))
		return true
	})
}

// EvictedBeforeMs returns the lowest timestamp above those of all evicted requests.
func (x *Index) EvictedBeforeMs() int64 { return x.evictedBeforeMs }

// EvictedCount returns the number of requests that were ever evicted.
func (x *Index) EvictedCount() int64 { return x.evictedCount }

// HorizonMs returns the argument of the last Expire.
func (x *Index) HorizonMs() int64 { return x.horizonMs }

// ForgottenBeforeMs returns the lowest timestamp above those of all forgotten requests.
func (x *Index) ForgottenBeforeMs() int64 { return x.forgottenBeforeMs }

// SizeBytes estimates the memory in use.
func (x *Index) SizeBytes() int64 { return x.requestCount * requestBytes }
