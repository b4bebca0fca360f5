package cache

import (
	"iter"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// This file has the containers that reads use without a lock.

// cacheLinePadding separates fields that different threads write, or that one writes and others read.
type cacheLinePadding [64]byte

const (
	oddMultiplier = 0x9e3779b97f4a7c15
	// A hash table has a slot for each bytesPerSlot of Config.MemoryLimitBytes.
	bytesPerSlot = 2 << 10
)

func hashTableID(id table.ID) uint64 {
	return (uint64(id.Shard)<<48 + uint64(id.Epoch)<<24 + id.Number) * oddMultiplier
}

// selectSlot maps hash to [0, slotCount).
func selectSlot(hash uint64, slotCount int) int { return int(hash >> 32 * uint64(slotCount) >> 32) }

// chunkReference has the number of an entry, plus 1, above the index of one of its chunks.
type chunkReference uint64

func newChunkReference(t *cachedTable, index int) chunkReference {
	return chunkReference(t.number+1)*maxChunkCount + chunkReference(index)
}

func (r chunkReference) split() (number, index int) {
	return int(r/maxChunkCount) - 1, int(r % maxChunkCount)
}

// readSet has the chunks that were read since the last Update. Its size is fixed, so that it bounds the work of an
// Update. Reads that collide replace each other, which leaves a sample in which the most read chunks prevail.
type readSet []atomic.Uint64

// maxReadSlotCount suffices for 200,000 reads of different chunks a second.
const maxReadSlotCount = 1 << 18

// getPair returns the two slots that may have reference.
func (s readSet) getPair(reference uint64) *[2]atomic.Uint64 {
	return (*[2]atomic.Uint64)(s[selectSlot(reference*oddMultiplier, len(s)-1):])
}

// prefetch precedes addChunks.
func (s readSet) prefetch(t *cachedTable, index int) {
	prefetch.Load(s.getPair(uint64(newChunkReference(t, index))))
}

// addChunks writes nothing if the set has them already.
func (s readSet) addChunks(t *cachedTable, chunks chunkRange) {
	for index := chunks.start; index < chunks.end; index++ {
		reference := uint64(newChunkReference(t, index))
		pair := s.getPair(reference)
		switch first := pair[0].Load(); {
		case first == reference || pair[1].Load() == reference:
		case first == 0:
			pair[0].Store(reference)
		default:
			pair[1].Store(reference)
		}
	}
}

// takeAll removes and yields the members.
func (s readSet) takeAll() iter.Seq[chunkReference] {
	return func(yield func(chunkReference) bool) {
		for index := range s {
			if s[index].Load() != 0 && !yield(chunkReference(s[index].Swap(0))) {
				return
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
