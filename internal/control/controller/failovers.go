package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/histogram"
)

// busyRequestsPerSecond for each member leave only milliseconds between two frames that it sends.
const busyRequestsPerSecond = 100

// FailoverStats describes the detection of failures since this process started.
type FailoverStats struct {
	// Count is how often this process's maps have shown a member fail.
	Count uint64
	// Only a controller measures these. See membership.Tracker.
	Stalls         histogram.Histogram
	SilenceTimeout time.Duration
}

// GetFailoverStats returns a copy of the measurements.
func (c *Controller) GetFailoverStats() FailoverStats {
	return FailoverStats{
		c.failoverCount, c.members.GetStalls(), min(c.members.GetSilenceTimeout(), peer.SilenceTimeout),
	}
}

// countFailovers counts the members that are no longer up in next, although they had not begun to stop or drain.
func countFailovers(previous, next *clustermap.Map) (count uint64) {
	for index := range next.Members {
		member := &next.Members[index]
		if member.State != clustermap.Up && !member.IsDraining &&
			previous.GetState(member.Incarnation) == clustermap.Up {
			count++
		}
	}
	return count
}

// hasFailure includes the death of a member that was down, which is all that its restarted node sees of the failure.
func hasFailure(previous, next *clustermap.Map) bool {
	return slices.ContainsFunc(next.Members, func(member clustermap.Member) bool {
		return !member.IsDraining && member.State > previous.GetState(member.Incarnation)
	})
}

// HasRecentFailure reports whether a failover may still be in progress.
func (c *Controller) HasRecentFailure() bool { return c.executor.Now() < c.recentFailureUntil }

// getLateTimeout returns membership.View.LateTimeout.
func (c *Controller) getLateTimeout() time.Duration {
	remaining := float64(busyRequestsPerSecond * len(c.reports))
	for _, load := range c.loads {
		remaining -= load
		if remaining < 0 {
			return peer.LateTimeout
		}
	}
	return peer.IdleLateTimeout
}
