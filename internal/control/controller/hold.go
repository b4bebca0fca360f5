package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A swap in flight delays the next one, and a failover has time for only seven that take 2 s. While swaps are slow
// and shards recover, routine updates therefore wait, and the steps of those recoveries share their updates.
// See journal/bugs/slow-puts-three-restarts.md.
const (
	failoverDeadline = 15 * time.Second
	// With swaps under minSlowSwapDuration, a failover has time for all the updates that can precede its own.
	minSlowSwapDuration = time.Second
	// maxSwapDuration bounds the holds after a swap that an outage of the bucket has prolonged.
	maxSwapDuration = 3 * time.Second
	// A restarted node reports after one PUT, and up to maxStartDelay for its GETs and dials.
	maxStartDelay = 2 * time.Second
	// Nodes that crash together are suspected within failureBatchDelay, and would otherwise need two updates.
	failureBatchDelay = 100 * time.Millisecond
)

type hold struct {
	// swapDuration is that of this process's last update.
	swapDuration time.Duration
	// failedAt is when a map last showed a member fail, or 0.
	failedAt time.Duration
	// urgent runs while the current map needs an urgent update.
	urgent membership.Timer
}

func (c *Controller) hasSlowSwaps() bool { return c.hold.swapDuration >= minSlowSwapDuration }

// isSlowFailover also follows a death long after the failure, since the shards that waited recover only then.
func (c *Controller) isSlowFailover() bool {
	return c.hasSlowSwaps() && (c.HasRecentFailure() || c.hasRestartingMember(c.current.Map, failoverDeadline))
}

// hasRestartingMember reports whether a process that has started in the last duration may be about to prove the death
// of a member of m. It registers first, which gives the update in flight time to end.
func (c *Controller) hasRestartingMember(m *clustermap.Map, duration time.Duration) bool {
	return slices.ContainsFunc(m.Members, func(member clustermap.Member) bool {
		return member.State == clustermap.Down && c.config.Peers.HasListenerStarted(member.Incarnation, duration)
	})
}

// maybePostponeCleanup keeps the current members while routine updates are held, if decision only ends quarantines or
// records collections.
func (c *Controller) maybePostponeCleanup(reports nodereport.Set, decision *membership.Decision) {
	if !c.isSlowFailover() || len(decision.Reasons) > 0 || !c.hasUnavailableShard(reports) {
		return
	}
	if !slices.ContainsFunc(decision.Members, func(member clustermap.Member) bool {
		earlier := c.current.FindMember(member.Incarnation)
		if earlier != nil {
			member.IsCollected = earlier.IsCollected
			member.IsQuarantined = member.IsQuarantined || earlier.IsQuarantined
		}
		return earlier == nil || member != *earlier
	}) {
		decision.Members = slices.Clone(c.current.Members)
	}
}

func (c *Controller) hasUnavailableShard(reports nodereport.Set) bool {
	return reports.HasRecoveries() || hasWaitingShard(c.current.Map) || c.expectsActivation(reports)
}

func hasWaitingShard(m *clustermap.Map) bool {
	return slices.ContainsFunc(m.Shards, func(shard clustermap.Shard) bool { return recovery.IsWaiting(m, &shard) })
}

// maybeHoldUrgentUpdate reports whether the update should wait for a step that would otherwise need the next one.
// It delays the failover of a member by at most failureBatchDelay.
func (c *Controller) maybeHoldUrgentUpdate(view membership.View, decision membership.Decision, isUrgent bool) bool {
	h := &c.hold
	h.urgent.Update(view.Now, isUrgent)
	if !isUrgent || !c.IsActing() || !c.hasSlowSwaps() || !c.HasRecentFailure() && len(decision.Reasons) == 0 {
		return false
	}
	for process := range decision.Reasons {
		if c.current.GetState(process) == clustermap.Up {
			return !h.urgent.HasLasted(view.Now, failureBatchDelay)
		}
	}
	next := *c.current.Map
	next.Members = decision.Members
	next.IndexMembers()
	swapDuration, isWaiting := min(h.swapDuration, maxSwapDuration), hasWaitingShard(&next)
	restartDuration := swapDuration + maxStartDelay
	switch {
	case (len(decision.Reasons) > 0 || view.Now-h.failedAt < restartDuration) &&
		hasWaitingShard(c.current.Map) && c.hasRestartingMember(&next, restartDuration):
		return true
	case isWaiting && decision.NextDeathAt != 0 && decision.NextDeathAt-view.Now < swapDuration:
		return true
	case h.urgent.HasLasted(view.Now, swapDuration):
		return false
	case len(decision.Reasons) > 0:
		// Nodes that restart together prove their predecessors dead one after another.
		return isWaiting
	}
	return c.expectsActivation(view.Supporters)
}

// expectsActivation reports whether a recovery is about to ask for an update. The map decides which ones wait for
// silent members, because the reports lag it.
func (c *Controller) expectsActivation(reports nodereport.Set) bool {
	m := c.current.Map
	for id, report := range reports.IndexShards(m) {
		shard := &m.Shards[id]
		isProgressing := report == nil || !report.CanStart && !report.IsQueued && report.Failure == ""
		if len(shard.Configs) == 0 || !isProgressing || recovery.IsWaiting(m, shard) {
			continue
		}
		if config := shard.Current(); !config.IsActive || (report == nil || report.IsRecovering) &&
			recovery.MayLose(m, shard) && m.FindLossReport(record.ShardID(id), config.Epoch) == nil {
			return true
		}
	}
	return false
}
