package controller

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const (
	// maxSwapAttempts keeps a decision from outliving its evidence during a bucket outage.
	maxSwapAttempts = 3
	// urgentSwapCount identical swaps run at once, so that a failover takes the shortest of their
	// latencies. The others fail their condition, and then read back the same map.
	urgentSwapCount = 3
)

// newUpdate returns an update of the current map that has yet to be planned.
func (c *Controller) newUpdate(members []clustermap.Member, supporters []receivedReport) *update {
	now, base := c.executor.Now(), c.current
	hasMemberChanges := !slices.Equal(members, base.Members)
	u := &update{
		next: base.Clone(), reports: supporters, loads: slices.Clone(c.loads), timeMs: c.config.GetWallTimeMs(),
		initialNodeCount: c.config.InitialNodeCount, areNodesJoining: now-c.lastJoinAt < joinDelay,
		expectsReturn: c.lastDepartureAt != 0 && now-c.lastDepartureAt < returnTimeout, isUrgent: c.isUrgent(hasMemberChanges, supporters),
		mayMove: !hasMemberChanges && now-c.lastMoveAt >= planInterval, mayTrim: now-c.lastTrimAt >= checkpointInterval,
	}
	u.next.Version, u.next.Members, u.next.IsInSync = base.Version+1, members, c.config.IsInSync
	u.next.IndexMembers()
	u.next.Controller = c.chooseController(u.next, supporters)
	u.hasChanges = hasMemberChanges || u.next.Controller != base.Controller || u.next.IsInSync != base.IsInSync || u.next.Version == c.failedVersion
	return u
}

// chooseController passes the role on before this process leaves.
func (c *Controller) chooseController(next *clustermap.Map, supporters []receivedReport) clustermap.Incarnation {
	if self := next.FindMember(c.config.Self); self == nil || !self.IsAvailable() {
		for _, member := range slices.Backward(next.Members) {
			if member.IsAvailable() && findReport(supporters, member.Incarnation) != nil {
				return member.Incarnation
			}
		}
	}
	return c.config.Self
}

// startUpdate plans u in a task, to keep that off the event loop, and then writes it. It competes
// with any update that is still in flight: both replace the same version, so at most one is stored.
func (c *Controller) startUpdate(u *update) {
	if c.pending = u; u.mayMove {
		c.lastMoveAt = c.executor.Now()
	}
	c.executor.Spawn(func(context.Context) func() {
		u.plan()
		return func() {
			switch {
			case c.pending != u:
			case u.hasChanges:
				c.startSwaps(u)
			default:
				c.endPending()
			}
		}
	})
}

func (c *Controller) endPending() {
	if c.pending != nil {
		c.pending, c.lastPlanAt = nil, c.executor.Now()
	}
}

// startSwaps writes u, which ends with the first swap that finds a newer map, or the last that fails.
func (c *Controller) startSwaps(u *update) {
	expectedETag, runningCount := c.current.ETag, 1
	if u.isUrgent {
		runningCount = urgentSwapCount
	}
	for range runningCount {
		c.executor.Spawn(func(ctx context.Context) func() {
			stored, err := clustermap.Swap(ctx, c.config.Bucket.WithMaxAttempts(maxSwapAttempts), u.next, expectedETag)
			return func() {
				if runningCount--; err == nil {
					c.completeUpdate(u, stored)
				} else if runningCount == 0 {
					c.failUpdate(u, err)
				}
			}
		})
	}
}

func (c *Controller) completeUpdate(u *update, stored clustermap.Stored) {
	c.RecordBucketAccess()
	if c.pending == u {
		c.endPending()
	}
	if stored.Version > c.current.Version {
		c.lastTrimAt = c.executor.Now()
		c.config.Logger.Info("updated the cluster map", "version", stored.Version, "new_epochs", u.newEpochCount,
			"is_own", stored.Version == u.next.Version && stored.Controller == u.next.Controller)
	}
	c.config.OnMap(stored)
}

func (c *Controller) failUpdate(u *update, err error) {
	if c.pending == u {
		c.endPending()
	}
	if u.next.Version > c.current.Version {
		c.failedVersion = u.next.Version
		c.trackCondition(&c.failingSince, true)
		c.config.Logger.Warn("updating the cluster map failed", "version", u.next.Version, "error", err)
	}
}
