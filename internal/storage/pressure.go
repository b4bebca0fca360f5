package storage

import (
	"cmp"
	"slices"
	"time"
)

const (
	// rateWindow is the time constant of the write rate's moving average.
	rateWindow = time.Second
	// minCheckpointDuration is what a checkpoint is assumed to take at least: one log flush, the
	// table's PUT and the manifest's.
	minCheckpointDuration = 2 * time.Second
	// stallTimeout is how long a checkpoint may wait for its entries to become durable before its
	// memory no longer counts as about to be freed.
	stallTimeout = 5 * time.Second
	// minReserveDivisor of the limit is the reserve at a low rate.
	minReserveDivisor = 8
	// spareDivisor of the limit is about what the writes of any account may take beyond it.
	spareDivisor = 4
)

// pressure predicts how much memory is written while a checkpoint runs.
type pressure struct {
	// appliedBytes counts since observedAt.
	appliedBytes            int64
	observedAt, lastWriteAt time.Duration
	bytesPerSecond          float64
	// checkpointDuration follows the slowest recent checkpoints.
	checkpointDuration time.Duration
}

func newPressure(now time.Duration) pressure {
	return pressure{observedAt: now, lastWriteAt: now, checkpointDuration: minCheckpointDuration}
}

func (p *pressure) observe(now time.Duration) {
	if p.appliedBytes > 0 {
		p.lastWriteAt = now
	}
	elapsed := now - p.observedAt
	windowBytes := p.bytesPerSecond*rateWindow.Seconds() + float64(p.appliedBytes)
	p.bytesPerSecond = windowBytes / (rateWindow + elapsed).Seconds()
	p.appliedBytes, p.observedAt = 0, now
}

func (p *pressure) observeCheckpoint(duration time.Duration) {
	p.checkpointDuration = max(minCheckpointDuration, duration, p.checkpointDuration-p.checkpointDuration/16)
}

// getRunningBytes returns the writes of one checkpoint's duration.
func (p *pressure) getRunningBytes() int64 {
	return int64(p.bytesPerSecond * p.checkpointDuration.Seconds())
}

// getReserveBytes returns the memory to keep free: twice the writes of one checkpoint's duration,
// and enough for a burst when the rate has been low. Only late checkpoints use the second half, so the unused memory
// of other reservations can stand for it.
func (e *Engine) getReserveBytes() int64 {
	limitBytes, runningBytes := e.config.MemtableLimitBytes, e.pressure.getRunningBytes()
	reserveBytes := min(2*runningBytes, limitBytes/4*3)
	reserveBytes -= min(e.cacheLoan.offeredBytes, limitBytes/spareDivisor, max(reserveBytes-runningBytes, 0))
	return max(reserveBytes, limitBytes/minReserveDivisor)
}

// reclaimMemory schedules checkpoints until the memory that none will free leaves the reserve, and
// is within MaxLogBytes.
//
// It prefers the highest bytes x age. A shard that writes at rate r is then checkpointed at a
// frequency proportional to the square root of r, which minimises the PUTs for a given memory.
func (e *Engine) reclaimMemory(now time.Duration) {
	limitBytes := e.config.MemtableLimitBytes
	excessBytes := e.getUsedBytes() - (limitBytes - e.getReserveBytes())
	// When request IDs fill the memory, ever smaller checkpoints would cost PUTs and free nothing.
	logBytes := e.memtableBytes - e.countCorruptBytes()
	excessBytes = max(min(excessBytes, logBytes-limitBytes/16), logBytes-e.config.MaxLogBytes)
	if excessBytes <= 0 {
		return
	}
	type candidate struct {
		shard     *Shard
		sizeBytes int64
		score     float64
	}
	var candidates []candidate
	for _, s := range e.shards {
		state := &s.checkpoints
		isStalled := s.getCorruption() != nil || now < state.retryAt ||
			!state.isRunning && !state.waiter.isQueued && now-state.scheduledAt >= stallTimeout
		if !isStalled && (state.isUrgent || !state.isScheduled) {
			excessBytes -= state.scheduledBytes
		}
		if sizeBytes := s.getReclaimableBytes(); sizeBytes > 0 && s.getCorruption() == nil &&
			!s.isCheckpointPostponed() {
			candidates = append(candidates, candidate{
				s, sizeBytes, float64(sizeBytes) * (now - state.dirtyAt + time.Millisecond).Seconds(),
			})
		}
	}
	if excessBytes <= 0 {
		return
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	for index := 0; index < len(candidates) && excessBytes > 0; index++ {
		excessBytes -= candidates[index].sizeBytes
		candidates[index].shard.scheduleUrgentCheckpoint(now)
	}
}
