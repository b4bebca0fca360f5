package core

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/format/record"
)

// An operator can declare any process dead that is down. One that has lost most nodes and the bucket cannot learn
// of that, so it stops giving results before a declaration can apply. Either of them can confirm its map, so that
// reads outlast an outage of the bucket. See journal/paused-replicas-declared-dead.md.
const (
	// isolationTimeout is for how long a process gives results after the confirmation of a map that shows it as up.
	isolationTimeout = 4 * time.Second
	// declarationDelay adds the time in which the map that shows a process as down reaches a majority.
	declarationDelay = isolationTimeout + time.Second
	// lateConfirmationAge exceeds the 1 s that a confirmation can take through a peer's heartbeats.
	lateConfirmationAge = 1500 * time.Millisecond
	// outageReadCount failed or late reads, about a second apart, tell a fault of the bucket from a transient error.
	outageReadCount = 3
	// minPause is the shortest pause that, if repeated, can keep a majority from reading the map for declarationDelay.
	minPause = time.Second
	// minSuspension is the least gain of the wall clock between two ticks that counts as a suspension of the machine.
	minSuspension = 500 * time.Millisecond
)

var errIsolated = record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0,
	"this node may have been declared dead: it was paused, or cut off from most nodes and the bucket")

// isolation tracks when this process's map was last known to be current.
type isolation struct {
	confirmedAt clockReading
	// upAt is when the current map was last known not to show this process as down.
	upAt clockReading
	// downVersion is the newest version that is known not to show this process as up.
	downVersion uint64
	// divergedAt is when maybeFenceForDivergence last ended the results, or 0.
	divergedAt time.Duration
	// suspicion runs while a member that is up is suspected. That member may be marking this process down.
	suspicion membership.Timer
	// failedReadCount counts the reads of the map that began after expiredAt, and failed or were late.
	// expiredAt is when confirmedAt expired, or when a later pause ended.
	failedReadCount int
	expiredAt       time.Duration
	lastTick        clockReading
	// pauseEndedAt ends the last interval of at least minPause between two ticks.
	pauseEndedAt time.Duration
	// resumedAt ends the last suspension. The monotonic clock understates the age of earlier heartbeats.
	resumedAt time.Duration
}

func newIsolation(now clockReading) isolation {
	expired := now.subtract(isolationTimeout)
	return isolation{confirmedAt: expired, upAt: expired, lastTick: now}
}

func (c *Core) recordMapConfirmation(at clockReading) {
	i := &c.isolation
	if at.monotonic > i.confirmedAt.monotonic {
		i.confirmedAt = at
	}
	if c.isUpOrJoining() {
		i.recordUpState(i.confirmedAt)
	}
}

// maybeFence ends the results at once if m, which is newer than the current map, does not show this process as up.
// A majority may have confirmed the current map long after m was stored.
func (c *Core) maybeFence(m *clustermap.Map) {
	if c.isEvictedBy(m) {
		i := &c.isolation
		i.upAt, i.downVersion = c.readClocks().subtract(isolationTimeout), max(i.downVersion, m.Version)
	}
}

// maybeFenceForDivergence is maybeFence for a map that is nil or does not descend from the current one. No adoption can
// lift that fence, so the next read of a descendant does.
func (c *Core) maybeFenceForDivergence(m *clustermap.Map) {
	if m != nil && m.Version > c.current.Version && c.isEvictedBy(m) {
		now := c.readClocks()
		c.isolation.upAt, c.isolation.divergedAt = now.subtract(isolationTimeout), now.monotonic
	}
}

func (c *Core) isMapDivergent() bool { return c.succession.mapReadAt < c.isolation.divergedAt }

func (c *Core) isEvictedBy(m *clustermap.Map) bool {
	return c.isAdmitted && m.ClusterID == c.current.ClusterID && m.GetState(c.self) != clustermap.Up
}

func (i *isolation) recordUpState(at clockReading) {
	if at.monotonic >= i.upAt.monotonic {
		i.upAt = at
	}
}

// recordRead follows any read of the map. If that has confirmed the map in time, the next tick resets the count.
func (i *isolation) recordRead(start clockReading) {
	if start.monotonic >= i.expiredAt {
		i.failedReadCount++
	}
}

func (c *Core) tickIsolation() {
	i, now := &c.isolation, c.readClocks()
	if now.getElapsed(i.lastTick)-(now.monotonic-i.lastTick.monotonic) >= minSuspension {
		i.resumedAt = now.monotonic
	}
	wasPaused := now.getElapsed(i.lastTick) >= minPause
	if wasPaused {
		i.pauseEndedAt = now.monotonic
		c.controller.RecordPollGap()
	}
	isConfirmed := now.getElapsed(i.confirmedAt) < isolationTimeout && i.confirmedAt.monotonic >= i.pauseEndedAt
	if isConfirmed || wasPaused {
		i.expiredAt, i.failedReadCount = now.monotonic, 0
	}
	i.lastTick = now
	i.suspicion.Update(now.monotonic, c.peers.SuspectsUpMember())
	at := max(i.confirmedAt.monotonic, c.peers.FindRelayedConfirmation(i.resumedAt))
	// A majority that was paused may have been declared dead together, so it first tries the bucket.
	if isConfirmed || i.failedReadCount >= outageReadCount {
		at = max(at, c.peers.FindMajorityConfirmation(c.self, i.resumedAt))
	}
	c.recordMapConfirmation(now.subtract(now.monotonic - at))
}

func (c *Core) getConfirmationAge() time.Duration {
	return c.readClocks().getElapsed(c.isolation.confirmedAt)
}

// isConfirmationLate reports whether this process must read the map to go on giving results, or to stop in time.
func (c *Core) isConfirmationLate() bool {
	return c.succession.isOwner && (c.getConfirmationAge() >= lateConfirmationAge ||
		c.isolation.suspicion.HasLasted(c.config.Executor.Now(), lateConfirmationAge))
}

func (c *Core) getDeclarationDelay() time.Duration {
	if c.config.DisableIsolationTimeout {
		return 0
	}
	return declarationDelay
}

func (c *Core) checkIsolation() *record.Error {
	if !c.config.DisableIsolationTimeout && c.readClocks().getElapsed(c.isolation.upAt) >= isolationTimeout {
		return errIsolated
	}
	return nil
}
