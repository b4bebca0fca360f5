package lease

import "time"

const (
	// minPause is the shortest pause that, if repeated, can keep a majority from reading the map before its death.
	minPause = time.Second
	// minSuspension is the least gain of the wall clock between two ticks that counts as a suspension of the machine.
	minSuspension = 500 * time.Millisecond
	// outageReadCount failed or late reads, about a second apart, tell a fault of the bucket from a transient error.
	outageReadCount = 3
)

// pauseGuard makes a majority that was paused try the bucket before it revalidates itself. Its processes may have been
// counted as dead without a quorum: after a false statement, or by a controller of cluster version 4.
type pauseGuard struct {
	lastTick Instant
	// tickInterval is the time between the last two ticks.
	tickInterval time.Duration
	// pauseEndedAt ends the last interval of at least minPause between two ticks.
	pauseEndedAt time.Duration
	// resumedAt ends the last suspension. The monotonic clock understates the age of earlier heartbeats.
	resumedAt time.Duration
	// readCount counts the reads that began after expiredAt, and revalidated nothing in time.
	// expiredAt is when the revalidation expired, or when a later pause ended.
	readCount int
	expiredAt time.Duration
}

func (g *pauseGuard) recordRead(start Instant) {
	if start.Monotonic >= g.expiredAt {
		g.readCount++
	}
}

// getResumeTime also covers a suspension since the last tick.
func (g *pauseGuard) getResumeTime(now Instant) time.Duration {
	if now.getElapsed(g.lastTick)-(now.Monotonic-g.lastTick.Monotonic) >= minSuspension {
		return now.Monotonic
	}
	return g.resumedAt
}

// tick reports whether a pause has just ended, and whether a majority may revalidate the map.
func (g *pauseGuard) tick(now, revalidatedAt Instant) (wasPaused, acceptsMajority bool) {
	g.resumedAt, g.tickInterval = g.getResumeTime(now), now.getElapsed(g.lastTick)
	g.lastTick, wasPaused = now, g.tickInterval >= minPause
	if wasPaused {
		g.pauseEndedAt = now.Monotonic
	}
	isRevalidated := now.getElapsed(revalidatedAt) < Duration && revalidatedAt.Monotonic >= g.pauseEndedAt
	if isRevalidated || wasPaused {
		g.expiredAt, g.readCount = now.Monotonic, 0
	}
	return wasPaused, isRevalidated || g.readCount >= outageReadCount
}
