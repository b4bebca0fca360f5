package dedupe

import (
	"hash/maphash"

	"github.com/wuhollow/qshard/internal/storage/hashindex"
)

// hashSeed is secret, so that no client can choose request IDs that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

func hashKey(key indexKey) uint32 { return uint32(maphash.Comparable(hashSeed, key)) }

type indexedRequest struct {
	key     indexKey
	outcome Outcome
}

// window is a hash table of the requests of windowMs. The requests are appended in arrival order,
// and only the small slots are accessed at random, so a new request rarely misses the CPU cache.
type window struct {
	number    int64
	maxTimeMs int64
	requests  []indexedRequest
	slots     hashindex.Slots
}

func newWindow(number int64, expectedCount int) window {
	w := window{number: number}
	w.resize(expectedCount + expectedCount/8 + 1)
	return w
}

func (w *window) resize(capacity int) {
	w.requests, w.slots = append(make([]indexedRequest, 0, capacity), w.requests...), hashindex.New(capacity)
	for index := range w.requests {
		w.slots.Add(hashKey(w.requests[index].key), index)
	}
}

func (w *window) findIndex(key indexKey, hash uint32) (index int, isPresent bool) {
	return w.slots.Find(hash, func(index int) bool { return w.requests[index].key == key })
}

func (w *window) prefetch(key indexKey) { w.slots.Prefetch(hashKey(key)) }

func (w *window) find(key indexKey) (outcome Outcome, isPresent bool) {
	if index, isPresent := w.findIndex(key, hashKey(key)); isPresent {
		return w.requests[index].outcome, true
	}
	return Outcome{}, false
}

func (w *window) put(key indexKey, outcome Outcome) {
	hash := hashKey(key)
	if index, isPresent := w.findIndex(key, hash); isPresent {
		w.requests[index].outcome = outcome
		return
	}
	if len(w.requests) == cap(w.requests) {
		w.resize(len(w.requests) + len(w.requests)/2 + 1)
	}
	w.slots.Add(hash, len(w.requests))
	w.requests = append(w.requests, indexedRequest{key, outcome})
	w.maxTimeMs = max(w.maxTimeMs, int64(key.high>>timestampShift))
}
