package replica

// sweepBatchCount shards take about 30 µs when none is in the CPU's cache.
const sweepBatchCount = 64

// sweep is a tick's visit to every held shard. A node of a small cluster holds thousands, which would
// stall requests for milliseconds, so each iteration of the event loop visits one batch. What the parts
// have gathered takes effect at the end, which is at the next tick at the latest. See journal/decisions/loop-stalls.md.
type sweep struct {
	isRunning bool
	// nextIndex is the first of environment.held that has not been visited.
	nextIndex int
}

// beginSweep discards what a running sweep has gathered.
func (h *Host) beginSweep() {
	h.sweep = sweep{isRunning: true}
	h.memory.beginSweep()
	h.gapFiller.candidates, h.flusher.ages = gapFillCandidates{}, flushAges{}
}

// advanceSweep visits up to maxCount shards, and reports whether any is left.
func (h *Host) advanceSweep(maxCount int) (isRunning bool) {
	if !h.sweep.isRunning {
		return false
	}
	batch := h.held[h.sweep.nextIndex:min(h.sweep.nextIndex+maxCount, len(h.held))]
	h.sweep.nextIndex += len(batch)
	h.sweep.isRunning = h.sweep.nextIndex < len(h.held)
	h.memory.visitShards(batch)
	if !h.sweep.isRunning {
		meanLogBytes := h.memory.sizes.ownedBytes / int64(max(len(h.owned), 1))
		// Writes leave capacity from the suspicion on, which can precede the map by seconds. Either follower may take
		// over.
		awaitedBytes := h.recoveries.CountAwaitedBytes(meanLogBytes) + h.memory.sizes.ownerlessCount*meanLogBytes/2
		h.memory.enforceLimit(h.recoveries.CountLoadedBytes(), awaitedBytes, h.flusher.flushingFollowedBytes)
		h.indexer.takeoverIndexes.enforceLimit(h.memory.unusedBytes)
		h.memory.lendToCache(h.indexer.takeoverIndexes.freeBytes)
	}
	for _, s := range batch {
		if s.owner != nil {
			s.owner.tick()
		}
	}
	h.gapFiller.visitShards(batch)
	h.flusher.visitShards(batch)
	if !h.sweep.isRunning {
		h.gapFiller.endSweep()
		h.flusher.endSweep()
	}
	return h.sweep.isRunning
}

func (h *Host) finishSweep() { h.advanceSweep(len(h.held)) }
