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
	// limitBytes is fileLimitBytes plus the limit of the overflow.
	limitBytes, fileLimitBytes int64
	// initialSpaceBytes is what the cache could have taken when it was opened.
	initialSpaceBytes int64
	usedBytes         [priorityCount]int64
	// isScarce says that the claimed tables fill most of the limit, or exceed it.
	isScarce bool
	// Until growsAt, which follows a failed write, the cache is limited to loweredLimitBytes.
	growsAt           time.Duration
	loweredLimitBytes int64
	// evictionIndex is the table in order at which the next eviction begins.
	evictionIndex int
}

// sumUsedBytes returns the size of the chunks of priority lowest and above.
func (s *space) sumUsedBytes(lowest priority) (sizeBytes int64) {
	for _, usedBytes := range s.usedBytes[lowest:] {
		sizeBytes += usedBytes
	}
	return sizeBytes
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
	d.fileLimitBytes = d.computeLimit(freeBytes + d.sumFileBytes())
	d.overflow.limitBytes = d.computeOverflowLimit()
	d.limitBytes = d.fileLimitBytes + d.overflow.limitBytes
	d.limitKeys()
	d.makeRoom(priorityCount)
	d.publishStats()
	stats := d.stats.Load()
	d.isScarce = stats.Owned.TotalBytes+stats.Successor.TotalBytes > d.fileLimitBytes/8*7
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

// getFillRoom returns the bytes that the fill may add at a priority. It displaces only lower ones.
func (d *diskCache) getFillRoom(needed priority) int64 {
	return d.getLimitBytes() - d.getLimitBytes()/fillMarginDivisor - d.sumUsedBytes(needed)
}

// getReplacementRoom is getFillRoom for bytes that cost no further GET. Those of reads and of the newest
// runs also displace older chunks of their own priority.
func (d *diskCache) getReplacementRoom(needed priority) int64 {
	if needed >= priorityOwnedNear {
		needed++
	}
	return d.getLimitBytes() - d.sumUsedBytes(needed)
}

// reserve takes the absent chunks of candidates for which getRoom has space, and evicts others for them.
func (d *diskCache) reserve(t *cachedTable, candidates chunkRange, getRoom func(priority) int64) reservation {
	r := reservation{table: t, generation: t.generation}
	if d.timedFiles.isStalled() {
		return r
	}
	for index := candidates.start; index < candidates.end && !t.needsRemoval; index++ {
		needed, sizeBytes := t.getPriority(t.getClass(index)), d.getAllocatedBytes(t, index)
		if t.chunks[index].getState() != chunkAbsent || sizeBytes > getRoom(needed) {
			continue
		}
		d.setState(t, chunkRange{index, index + 1}, chunkReserved)
		d.makeRoom(needed + 1)
		if d.sumUsedBytes(0) > d.getLimitBytes() {
			// Other reservations hold the room.
			d.setState(t, chunkRange{index, index + 1}, chunkAbsent)
			break
		}
		r.ranges = appendChunk(r.ranges, index)
	}
	return r
}

// makeRoom evicts chunks below the priority kept, the lowest first, until the cache is within its limit.
func (d *diskCache) makeRoom(kept priority) {
	limitBytes := d.getLimitBytes()
	for victim := range kept {
		excessBytes := d.sumUsedBytes(0) - limitBytes
		if excessBytes <= 0 {
			return
		}
		excessBytes += min(limitBytes/evictionDivisor, maxEvictionBytes)
		for count := len(d.order); count >= 0 && d.usedBytes[victim] > 0; count-- {
			d.evictionIndex %= len(d.order)
			excessBytes -= d.evictChunks(d.order[d.evictionIndex], victim, excessBytes)
			if excessBytes <= 0 {
				break
			}
			d.evictionIndex++
		}
	}
}

// evictChunks evicts about maxBytes of a table's chunks of one priority, from where the last call stopped to at
// most the table's end. It returns their size.
func (d *diskCache) evictChunks(t *cachedTable, victim priority, maxBytes int64) (evictedBytes int64) {
	var candidateBytes int64
	for class := range chunkClassCount {
		if t.getPriority(class) == victim {
			candidateBytes += t.usedBytes[class]
		}
	}
	evicted := reservation{table: t, generation: t.generation}
	for ; t.evictionIndex < len(t.chunks) && evictedBytes < min(maxBytes, candidateBytes); t.evictionIndex++ {
		index := t.evictionIndex
		if t.chunks[index].getState() == chunkStored && t.getPriority(t.getClass(index)) == victim {
			state := chunkAbsent
			overflowBytes := d.takeOverflowChunk(t, index)
			if overflowBytes == nil {
				state, evicted.ranges = chunkEvicted, appendChunk(evicted.ranges, index)
			}
			d.setState(t, chunkRange{index, index + 1}, state)
			evictedBytes += d.getAllocatedBytes(t, index)
		}
	}
	if evictedBytes < maxBytes {
		t.evictionIndex = 0
	}
	if evictedBytes > 0 {
		d.holes = append(d.holes, evicted)
	}
	return evictedBytes
}
