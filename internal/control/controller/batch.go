package controller

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
)

// Shards become ready for their moves one by one. Every node and client adopts every map, and a node
// that still copies logs serves slowly, so the moves share one update. See journal/decisions/restarts.md.
const (
	// A batch ends once it has not grown for batchIdleIntervals report intervals, or after maxBatchDelay.
	batchIdleIntervals = 2
	maxBatchDelay      = 8 * time.Second
)

// batch tracks the changes to the current map that are ready, and wait for others.
type batch struct {
	readyCount        int
	startedAt, grewAt time.Duration
}

func (b *batch) recordPlan(now time.Duration, readyCount int) {
	if b.readyCount == 0 {
		b.startedAt = now
	}
	if readyCount > b.readyCount {
		b.readyCount, b.grewAt = readyCount, now
	}
}

// isBatchDue reports whether u should be stored for its deferrable changes alone.
func (c *Controller) isBatchDue(u *update) bool {
	now, idleTimeout, maxDelay := c.executor.Now(), batchIdleIntervals*c.GetReportInterval(), maxBatchDelay
	if hasStoppingNode(u.reports) {
		maxDelay = idleTimeout // The handoff of a stopping node has a deadline.
	}
	hasTimedOut := now-c.batch.grewAt >= idleTimeout || now-c.batch.startedAt >= maxDelay
	return !u.isHeld && u.readyCount > 0 && (u.pendingCount == 0 || hasTimedOut)
}

func hasStoppingNode(reports nodereport.Set) bool {
	return slices.ContainsFunc(reports, func(report nodereport.Received) bool { return report.IsStopping })
}
