package core

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

const (
	// stopTimeout is shared by all stages of a stop but the flush and the seal. It leaves 1 s of 30 for the exit.
	stopTimeout = 29 * time.Second
	// finalPutCount PUTs follow the handoff in sequence: the flush in flight, the last flush and the seal.
	finalPutCount = 3
	// drainTimeout bounds the handoff. The flush that follows has no bound, because giving up on
	// it would lose acknowledged writes.
	drainTimeout = 20 * time.Second
	// cleanupTimeout bounds the wait for the last PUTs of jobs, and for the purge of the cache.
	cleanupTimeout = 5 * time.Second
	// stopRecordTimeout bounds the wait for the map to record the clean stop.
	stopRecordTimeout = 1500 * time.Millisecond
	// minHandoffNodeCount is the fewest other nodes that can keep a shard writable.
	minHandoffNodeCount = 2
)

type shutdownPhase uint8

const (
	phaseRunning shutdownPhase = iota
	// phaseDraining serves as usual while the controller moves this node's roles to others.
	phaseDraining
	// phaseFlushing takes no part in any epoch, and writes all that it holds to the bucket.
	phaseFlushing
	phaseSealing
	// phaseSealed tells the controller that this process has ended without loss.
	phaseSealed
)

type shutdown struct {
	phase          shutdownPhase
	phaseStartedAt time.Duration
	// deadline is GetStopTimeout after BeginStop.
	deadline time.Duration
}

// GetStopTimeout returns for how long after BeginStop a process may wait for anything that no write depends on.
func GetStopTimeout(shutdownDelay time.Duration) time.Duration {
	return stopTimeout + max(shutdownDelay-drainTimeout, 0)
}

func (c *Core) enterPhase(phase shutdownPhase) {
	c.shutdown.phase, c.shutdown.phaseStartedAt = phase, c.config.Executor.Now()
	c.reporter.needsReport = true
}

// BeginStop starts a clean stop, which ends with Config.OnExit.
func (c *Core) BeginStop() {
	if c.shutdown.phase == phaseRunning {
		c.config.Logger.Info("stopping: handing shards over")
		c.enterPhase(phaseDraining)
		c.shutdown.deadline = c.shutdown.phaseStartedAt + GetStopTimeout(c.config.ShutdownDelay)
	}
}

func (c *Core) tickShutdown() {
	elapsed := c.config.Executor.Now() - c.shutdown.phaseStartedAt
	switch c.shutdown.phase {
	case phaseDraining:
		if elapsed >= c.config.ShutdownDelay && (c.isDrained() || elapsed > drainTimeout || c.mustBeginFlush()) {
			c.config.Logger.Info("stopping: flushing", "is_drained", !c.current.IsNeeded(c.self))
			c.host.Stop()
			c.guard.StopJobs()
			c.enterPhase(phaseFlushing)
		}
	case phaseFlushing:
		if c.host.IsFlushed() && (c.isCleanedUp() || elapsed > cleanupTimeout) {
			c.enterPhase(phaseSealing)
			// The seal proves this process's end as soon as it is stored, and its reply may never come.
			c.peers.WithdrawVote()
			c.stream.SealCleanly(c.completeSeal)
		}
	case phaseSealed:
		if elapsed > stopRecordTimeout || !c.isAdmitted || c.config.Executor.Now() >= c.shutdown.deadline {
			c.exit(nil)
		}
	case phaseRunning, phaseSealing:
	}
}

// mustBeginFlush reports whether a slow bucket needs the rest of the stop's time. An owner or a controller waits for
// drainTimeout regardless: shards that are writable within 15 s matter more than an exit within 30 s.
func (c *Core) mustBeginFlush() bool {
	putLatency, _ := c.monitor.bucket.GetLatencies()
	if c.config.Executor.Now()+finalPutCount*putLatency < c.shutdown.deadline {
		return false
	}
	ownedCount, _, _ := c.host.CountShards()
	return ownedCount == 0 && !c.controller.IsActing()
}

// isCleanedUp reports whether the process would leave nothing that outlives an erasure: a PUT that is applied
// after its exit, or the cache of a drained node. A shard that waits for the seal comes first.
func (c *Core) isCleanedUp() bool {
	isSealAwaited := c.current.IsNeeded(c.self) && c.current.CountOtherAvailable(c.self) >= minHandoffNodeCount
	return isSealAwaited || !c.guard.HasJobPut() && !c.engine.IsPurgingCache()
}

// isHandoffOverdue leaves the last quarter of drainTimeout for a handoff that waits for no learner or cache.
func (c *Core) isHandoffOverdue() bool {
	return c.shutdown.phase > phaseDraining ||
		c.shutdown.phase == phaseDraining && c.config.Executor.Now()-c.shutdown.phaseStartedAt > drainTimeout*3/4
}

// isDrained reports whether the handoff is complete, or has nowhere to go.
func (c *Core) isDrained() bool {
	member := c.current.FindMember(c.self)
	if member == nil || c.current.CountOtherAvailable(c.self) < minHandoffNodeCount {
		return true
	}
	return (member.IsDraining || member.State == clustermap.Down) &&
		!c.controller.IsActing() && !c.current.IsNeeded(c.self)
}

func (c *Core) completeSeal(err error) {
	if err != nil {
		c.exit(err)
		return
	}
	c.enterPhase(phaseSealed)
}

// exitAsDead ends a process that the map shows as dead.
func (c *Core) exitAsDead() {
	if c.shutdown.phase >= phaseSealing {
		c.exit(nil)
		return
	}
	c.exit(ErrDeclaredDead)
}

// checkOwnSeal ends a process that was admitted, declared dead and removed in maps that it never
// saw. It would otherwise join again with a stream that it cannot write. A member is removed only
// after its stream is sealed.
func (c *Core) checkOwnSeal() {
	c.sealCheckCount++
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		isSealed, err := logstream.Stream{Client: c.bucket, ID: c.self}.HasSeal(
			bucket.WithPriority(ctx, bucket.PriorityRecovery))
		return func() {
			c.sealCheckCount--
			c.reporter.needsReport = true
			if err != nil {
				c.exit(err)
			} else if isSealed {
				c.exitAsDead()
			}
		}
	})
}
