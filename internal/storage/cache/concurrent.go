package cache

import (
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
)

// This file has the containers that TryReadDisk and Get use without a lock.

// cacheLinePadding separates fields that different threads write, or that one writes and others read.
type cacheLinePadding [64]byte

// concurrentMap is a typed sync.Map.
type concurrentMap[K comparable, V any] struct{ entries sync.Map }

// get returns the zero V for an absent key.
func (m *concurrentMap[K, V]) get(key K) V {
	found, _ := m.entries.Load(key)
	value, _ := found.(V)
	return value
}

func (m *concurrentMap[K, V]) set(key K, value V) { m.entries.Store(key, value) }

func (m *concurrentMap[K, V]) delete(key K) { m.entries.Delete(key) }

// chunkSet has a bit for each chunk of a table. It is safe for concurrent use.
type chunkSet []atomic.Uint32

const chunksPerWord = 32

func newChunkSet(chunkCount int) chunkSet {
	return make(chunkSet, divideRoundingUp(int64(chunkCount), chunksPerWord))
}

func (s chunkSet) contains(index int) bool {
	return s[index/chunksPerWord].Load()>>(index%chunksPerWord)&1 != 0
}

// set writes only if the bit changes.
func (s chunkSet) set(index int, isMember bool) {
	switch word, mask := &s[index/chunksPerWord], uint32(1)<<(index%chunksPerWord); {
	case s.contains(index) == isMember:
	case isMember:
		word.Or(mask)
	default:
		word.And(^mask)
	}
}

// takeAll removes and yields the members.
func (s chunkSet) takeAll() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := range s {
			if s[index].Load() == 0 {
				continue
			}
			for word := s[index].Swap(0); word != 0; word &= word - 1 {
				if !yield(index*chunksPerWord + bits.TrailingZeros32(word)) {
					return
				}
			}
		}
	}
}

// HitCounter counts the lookups in memory of one thread, or of a few. A nil *HitCounter counts nothing.
type HitCounter struct {
	hitCount, missCount atomic.Int64
	_                   cacheLinePadding
}

// CountHits adds count hits.
func (c *HitCounter) CountHits(count int) {
	if c != nil {
		c.hitCount.Add(int64(count))
	}
}

// CountMiss adds a miss.
func (c *HitCounter) CountMiss() {
	if c != nil {
		c.missCount.Add(1)
	}
}

// hitCounterCount exceeds the number of threads that read.
const hitCounterCount = 64

// SelectHitCounter returns each of the counters that GetStats sums in turn.
func (c *Cache) SelectHitCounter() *HitCounter {
	if c == nil {
		return nil
	}
	return &c.hitCounters[c.selectedCounterCount.Add(1)%hitCounterCount]
}
