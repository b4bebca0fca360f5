package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/recovery"
)

// A swap in flight delays the next one, and a failover has time for only seven that take 2 s. While swaps are slow
// and shards recover, routine updates therefore wait, and the steps of those recoveries share their updates.
// See journal/slow-puts-three-restarts.md.
const (
	failoverDeadline = 15 * time.Second
	// With swaps under minSlowSwapDuration, a failover has time for all the updates that can precede its own.
	minSlowSwapDuration = time.Second
	// maxSwapDuration bounds the holds after a swap that an outage of the bucket has prolonged.
	maxSwapDuration = 2 * time.Second
	// A restarted node reports after restartPutCount PUTs in sequence.
	restartPutCount = 2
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
func (c *Controller) isSlowFailover() bool { return c.hasSlowSwaps() && c.HasRecentFailure() }

func (c *Controller) hasUnavailableShard(reports nodereport.Set) bool {
	return reports.HasRecoveries() || hasWaitingShard(c.current.Map)
}

func hasWaitingShard(m *clustermap.Map) bool {
	return slices.ContainsFunc(m.Shards, func(shard clustermap.Shard) bool { return recovery.IsWaiting(m, &shard) })
}

// maybeHoldUrgentUpdate reports whether the update should wait for a step that would otherwise need the next one.
// It never delays the failover of a member.
func (c *Controller) maybeHoldUrgentUpdate(view membership.View, decision membership.Decision, isUrgent bool) bool {
	h := &c.hold
	h.urgent.Update(view.Now, isUrgent)
	if !isUrgent || !c.IsActing() || !c.hasSlowSwaps() || !c.HasRecentFailure() && len(decision.Reasons) == 0 {
		return false
	}
	for process := range decision.Reasons {
		if c.current.GetState(process) == clustermap.Up {
			return false
		}
	}
	next := *c.current.Map
	next.Members = decision.Members
	next.IndexMembers()
	swapDuration, isWaiting := min(h.swapDuration, maxSwapDuration), hasWaitingShard(&next)
	switch {
	case isWaiting && view.Now-h.failedAt < restartPutCount*swapDuration:
		return true
	case isWaiting && decision.NextDeathAt != 0 && decision.NextDeathAt-view.Now < swapDuration:
		return true
	case h.urgent.HasLasted(view.Now, swapDuration):
		return false
	case len(decision.Reasons) > 0:
		// Nodes that restart together prove their predecessors dead one after another.
		return isWaiting
	}
	return view.Supporters.HasShard(func(shard nodereport.Shard) bool {
		return shard.IsRecovering && !shard.CanStart && !shard.IsQueued && shard.Failure == "" &&
			len(shard.WaitingFor) == 0
	})
}
