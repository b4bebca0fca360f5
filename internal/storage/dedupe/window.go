package dedupe

import (
	"hash/maphash"
	"math/bits"

	"github.com/wuhollow/qshard/internal/prefetch"
)

// hashSeed is secret, so that no client can choose request IDs that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

func hashKey(key Key) uint32 { return uint32(maphash.Comparable(hashSeed, key)) }

// window is a hash table of the requests of windowMs. The requests are appended in arrival order,
// and only the small slots are accessed at random, so a new request rarely misses the CPU cache.
type window struct {
	number    int64
	maxTimeMs int64
	requests  []Request
	// slots has a power-of-two length and is at most half full. It is probed linearly. The bits
	// of getMask hold a request's index plus one, and the others a part of its hash.
	slots []uint32
}

func newWindow(number int64, expectedCount int) window {
	w := window{number: number}
	w.resize(expectedCount + expectedCount/8 + 1)
	return w
}

func (w *window) resize(capacity int) {
	w.requests = append(make([]Request, 0, capacity), w.requests...)
	w.slots = make([]uint32, 1<<bits.Len(uint(2*capacity-1)))
	for index := range w.requests {
		slot, tag := w.findSlot(w.requests[index].Key)
		*slot = tag | uint32(index+1)
	}
}

func (w *window) getMask() uint32 { return uint32(len(w.slots) - 1) }

func (w *window) getRequest(slot uint32) *Request { return &w.requests[slot&w.getMask()-1] }

// findSlot returns the slot of key, or the empty one where it belongs, and the hash bits for it.
func (w *window) findSlot(key Key) (slot *uint32, tag uint32) {
	hash, mask := hashKey(key), w.getMask()
	for tag = hash &^ mask; ; hash++ {
		slot = &w.slots[hash&mask]
		if *slot == 0 || *slot&^mask == tag && w.getRequest(*slot).Key == key {
			return slot, tag
		}
	}
}

func (w *window) prefetch(key Key) {
	prefetch.Load(&w.slots[hashKey(key)&w.getMask()])
}

func (w *window) find(key Key) (outcome Outcome, isPresent bool) {
	if slot, _ := w.findSlot(key); *slot != 0 {
		return w.getRequest(*slot).Outcome, true
	}
	return Outcome{}, false
}

func (w *window) put(key Key, outcome Outcome) {
	if len(w.requests) == cap(w.requests) {
		w.resize(len(w.requests) + len(w.requests)/2 + 1)
	}
	slot, tag := w.findSlot(key)
	if *slot != 0 {
		w.getRequest(*slot).Outcome = outcome
		return
	}
	w.requests = append(w.requests, Request{key, outcome})
	*slot, w.maxTimeMs = tag|uint32(len(w.requests)), max(w.maxTimeMs, key.TimeMs())
}
