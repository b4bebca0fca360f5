package cache

import (
	"errors"
	"time"
)

const (
	// growthDelay is how long the cache does not grow after a failed write.
	growthDelay = time.Minute
	// An eviction frees 1/evictionDivisor of the limit more than it must, but at most maxEvictionBytes, so that
	// many writes share one search.
	evictionDivisor  = 256
	maxEvictionBytes = 2 << 20
	// The fill leaves 1/fillMarginDivisor of the limit, or it would download what each eviction has just freed.
	fillMarginDivisor = 32
)

// space accounts for the disk.
type space struct {
	// configuredLimitBytes is 0 for the default, which follows the free space.
	configuredLimitBytes int64
	limitBytes           int64
	// initialSpaceBytes is what the cache could have taken when it was opened.
	initialSpaceBytes int64
	// isSpaceLow says that the claimed tables fill most of the limit, or exceed it.
	isSpaceLow bool
	// Until growsAt, which follows a failed write, the cache is limited to loweredLimitBytes.
	growsAt           time.Duration
	loweredLimitBytes int64
	// evictable has each entry at the lowest priority of its used chunks. They take turns, which turnCount counts.
	evictable [priorityCount]tableQueue
	turnCount int64
}

// computeLimit takes the free space plus the cache's own. By default a cache takes half of a disk of its own, and
// caches that share one tend to equal sizes. Together they leave a quarter of it free.
func (s *space) computeLimit(spaceBytes int64) int64 {
	if s.configuredLimitBytes > 0 {
		return max(min(s.configuredLimitBytes, spaceBytes), 0)
	}
	return max(min(spaceBytes/2, spaceBytes-s.initialSpaceBytes/4), 0)
}

// updateLimit follows the free space.
func (d *diskCache) updateLimit() {
	freeBytes, err := d.files.GetFreeBytes()
	d.mutex.Lock()
	defer d.unlock()
	if errors.Is(err, errStalled) {
		return
	}
	if err != nil {
		d.lastErr.Store(&err)
		return
	}
	d.limitBytes = d.computeLimit(freeBytes + d.sumUsedBytes(0))
	d.evictToFit(priorityCount)
	d.isSpaceLow = d.owned.TotalBytes+d.followed.TotalBytes > d.limitBytes/8*7
	d.publishStats()
}

func (d *diskCache) stopGrowth(cause error) {
	if d.now >= d.growsAt {
		d.logger.Warn("a write to the disk cache failed", "error", cause)
	}
	d.growsAt, d.loweredLimitBytes = d.now+growthDelay, d.sumUsedBytes(0)
}

func (d *diskCache) getLimitBytes() int64 {
	if d.now < d.growsAt {
		return min(d.loweredLimitBytes, d.limitBytes)
	}
	return d.limitBytes
}

// getFillBudget returns the bytes that the fill may add at a priority. It displaces only lower ones.
func (d *diskCache) getFillBudget(needed priority) int64 {
	return d.getLimitBytes() - d.getLimitBytes()/fillMarginDivisor - d.sumUsedBytes(needed)
}

// getReplacementBudget is getFillBudget for bytes that cost no further GET. Those of owned shards also displace older
// chunks of their own priority, unless they are cold.
func (d *diskCache) getReplacementBudget(needed priority) int64 {
	if needed >= priorityOwnedNear {
		needed++
	}
	return d.getLimitBytes() - d.sumUsedBytes(needed)
}

// reserve takes the absent chunks of candidates for which getBudget has space, and evicts others for them.
func (d *diskCache) reserve(t *cachedTable, candidates chunkRange, getBudget func(priority) int64) reservation {
	r := reservation{table: t, clearCount: t.clearCount}
	if d.timedFiles.isStalled() || t.needsRemoval {
		return r
	}
	for chunks, c := range t.chunks.iterate(candidates) {
		if c.getState() != chunkAbsent {
			continue
		}
		needed := t.getPriority(c.getClass())
		if chunks = d.limitChunks(t, chunks, getBudget(needed)); chunks.isEmpty() {
			continue
		}
		d.setState(t, chunks, chunkReserved)
		d.evictToFit(needed + 1)
		// Other reservations may hold the space.
		kept := d.limitChunks(t, chunks, d.getAllocatedBytes(t, chunks)+d.getLimitBytes()-d.sumUsedBytes(0))
		d.setState(t, chunkRange{kept.end, chunks.end}, chunkAbsent)
		if !kept.isEmpty() {
			r.ranges = appendRange(r.ranges, kept)
		}
		if kept != chunks {
			break
		}
	}
	return r
}

// limitChunks returns the first of chunks that fit in maxBytes.
func (d *diskCache) limitChunks(t *cachedTable, chunks chunkRange, maxBytes int64) chunkRange {
	if d.getAllocatedBytes(t, chunks) > maxBytes {
		chunks.end = chunks.start + int(max(maxBytes, 0)/d.chunkBytes)
	}
	return chunks
}

// queueForEviction keeps the turn of an entry that stays in its queue.
func (d *diskCache) queueForEviction(t *cachedTable) {
	lowest := priorityCount
	for class := range chunkClassCount {
		if t.usedBytes[class] > 0 {
			lowest = min(lowest, t.getPriority(class))
		}
	}
	if lowest == priorityCount {
		t.setQueue(kindEviction, nil, 0)
	} else if q := &d.evictable[lowest]; t.queues.queues[kindEviction] != q {
		d.endTurn(t, q)
	}
}

func (d *diskCache) endTurn(t *cachedTable, q *tableQueue) {
	d.turnCount++
	t.setQueue(kindEviction, q, d.turnCount)
}

// evictToFit evicts chunks below the priority kept, the lowest first, until the cache is within its limit.
func (d *diskCache) evictToFit(kept priority) {
	limitBytes := d.getLimitBytes()
	for victim := range kept {
		excessBytes := d.sumUsedBytes(0) - limitBytes
		if excessBytes <= 0 {
			return
		}
		excessBytes += min(limitBytes/evictionDivisor, maxEvictionBytes)
		q := &d.evictable[victim]
		// The first entry may begin in its middle, and so gets a second turn.
		for count := q.Len(); count >= 0 && q.Len() > 0 && excessBytes > 0; count-- {
			t := q.getFirst()
			excessBytes -= d.evictChunks(t, victim, excessBytes)
			if excessBytes > 0 && q.getFirst() == t {
				d.endTurn(t, q)
			}
		}
	}
}

// evictChunks evicts about maxBytes of a table's chunks of one priority, from where the last call stopped to at
// most the table's end. It returns their size.
func (d *diskCache) evictChunks(t *cachedTable, victim priority, maxBytes int64) (evictedBytes int64) {
	rest := chunkRange{int(t.evictionIndex), d.getAllChunks(t).end}
	evicted := reservation{table: t, clearCount: t.clearCount}
	t.evictionIndex = 0
	d.changeTable(t, func() {
		for chunks, c := range t.chunks.iterate(rest) {
			if c.getState() != chunkStored || t.getPriority(c.getClass()) != victim {
				continue
			}
			chunks = d.limitChunks(t, chunks, maxBytes-evictedBytes+d.chunkBytes-1)
			d.setState(t, chunks, chunkEvicted)
			evicted.ranges = appendRange(evicted.ranges, chunks)
			if evictedBytes += d.getAllocatedBytes(t, chunks); evictedBytes >= maxBytes {
				t.evictionIndex = int32(chunks.end)
				break
			}
		}
	})
	if !t.hasUsedChunks() {
		d.clearFile(t)
	} else if len(evicted.ranges) > 0 {
		d.holes = append(d.holes, evicted)
	}
	return evictedBytes
}
