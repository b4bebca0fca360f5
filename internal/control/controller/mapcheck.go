package controller

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// mapCheck compares the map with the log streams, which alone show that the bucket has lost its last versions if no
// supporter has seen them. It precedes the first update, and so any seal, of a cold start, and of a process that may
// have missed an update. See journal/decisions/map-commit-point.md.
type mapCheck struct {
	// running is the check that may still count, or nil.
	running *streamComparison
	// endedAt and err are those of the last check.
	endedAt time.Duration
	err     error
	// isPollFailing says that no read of the map has succeeded since the last gap's failed one.
	isPollFailing bool
	// hasStarted says that this process needs no check for a cold start. pollGapCount of its gaps need none either.
	hasStarted   bool
	pollGapCount uint64
	// lastLongGap is the number of the last gap that lasted election.Timeout, or 0.
	lastLongGap uint64
	// hasMajority says that most nodes supported this process at its last decision.
	hasMajority bool
}

// RecordGapDuration says how long the last gap of RecordPollGap has lasted. A minority waits for election.Timeout
// before it updates the map, so a majority needs a check only after a gap of that length.
func (c *Controller) RecordGapDuration(duration time.Duration) {
	if duration >= election.Timeout {
		c.mapCheck.lastLongGap, c.longGapUntil = c.pollGapCount, c.executor.Now()+longGapWindow
	}
}

// hasGapAfter reports whether a gap that needs a check has followed the first gapCount.
func (c *Controller) hasGapAfter(gapCount uint64) bool {
	if c.mapCheck.hasMajority {
		return c.mapCheck.lastLongGap > gapCount
	}
	return c.pollGapCount > gapCount
}

// streamComparison is one run of logstream.CheckStreams, which began at mapVersion, after pollGapCount gaps.
type streamComparison struct {
	mapVersion, pollGapCount uint64
	cancel                   atomic.Pointer[context.CancelFunc]
}

// SetPollFailing defers a check until the map can be read. One that began in an outage would wait for the timeouts
// of its requests, and the next failed poll would void it.
func (c *Controller) SetPollFailing(isFailing bool) {
	c.isDue = c.isDue || isFailing != c.mapCheck.isPollFailing
	c.mapCheck.isPollFailing = isFailing
}

// maybeCancelMapCheck ends a check that a gap has interrupted, because the gap may follow its reads. One
// with an outdated map would take several more round trips than a new one.
func (c *Controller) maybeCancelMapCheck() {
	running := c.mapCheck.running
	if running != nil && (c.hasGapAfter(running.pollGapCount) || running.mapVersion != c.current.Version) {
		c.mapCheck.running = nil
		if cancel := running.cancel.Load(); cancel != nil {
			(*cancel)()
		}
	}
}

// isColdStart reports whether no supporter has created the cluster or takes part in an active epoch.
func isColdStart(m *clustermap.Map, supporters nodereport.Set) bool {
	isRunning := func(config clustermap.Config) bool {
		return config.IsActive && slices.ContainsFunc(supporters,
			func(report nodereport.Received) bool { return config.HasParticipant(report.Sender) })
	}
	isCreator := func(report nodereport.Received) bool { return report.Sender.String() == m.ClusterID }
	return !slices.ContainsFunc(supporters, isCreator) && !slices.ContainsFunc(m.Shards,
		func(shard clustermap.Shard) bool { return slices.ContainsFunc(shard.Configs, isRunning) })
}

// HasFoundRollback reports whether the streams have shown that the bucket has lost the versions after the current one.
func (c *Controller) HasFoundRollback() bool { return record.IsCorruption(c.mapCheck.err) }

// mayStallOnMapCheck reports whether updates are planned during a check. One that then cannot be stored counts toward
// IsStalled, so that the majority replaces a controller whose own reads fail.
func (c *Controller) mayStallOnMapCheck() bool {
	return c.mapCheck.hasStarted && c.mapCheck.hasMajority && !c.HasFoundRollback()
}

// advanceMapCheck reports whether an update may start.
func (c *Controller) advanceMapCheck(supporters nodereport.Set) (mayUpdate bool) {
	check, current := &c.mapCheck, c.current.Map
	// A member has joined through an update that followed a check.
	isMember := current.FindMember(c.config.Self) != nil
	check.hasStarted = check.hasStarted || isMember || !isColdStart(current, supporters)
	check.hasMajority = supporters.GetNodeLead(current) > 0
	if check.hasStarted && !c.hasGapAfter(check.pollGapCount) {
		check.pollGapCount, check.err = c.pollGapCount, nil
		return true
	}
	c.maybeCancelMapCheck()
	if check.running != nil || check.isPollFailing ||
		check.err != nil && c.executor.Now()-check.endedAt < streamCheckInterval {
		return false
	}
	comparison := &streamComparison{mapVersion: current.Version, pollGapCount: c.pollGapCount}
	check.running = comparison
	c.executor.Spawn(func(ctx context.Context) func() {
		ctx, cancel := context.WithCancel(bucket.WithPriority(ctx, bucket.PriorityRecovery))
		defer cancel()
		comparison.cancel.Store(&cancel)
		// This client retries without a bound, so that the check waits for the end of an outage.
		err := logstream.CheckStreams(ctx, c.config.Bucket, current)
		return func() {
			if c.maybeCancelMapCheck(); check.running == comparison {
				c.completeMapCheck(err)
			}
		}
	})
	return false
}

// completeMapCheck ends only a process that holds nothing. Any other keeps its memory, and checks again.
func (c *Controller) completeMapCheck(err error) {
	check := &c.mapCheck
	if record.IsCorruption(err) {
		err = fmt.Errorf("%w; put back the later objects under %s, or else run 'qshard backup' on this "+
			"bucket and 'qshard restore' to a new prefix", err, clustermap.NumberedKeyPrefix)
		if !check.hasStarted {
			c.config.OnFatal(err)
		}
	}
	check.running, check.endedAt, check.err, c.isDue = nil, c.executor.Now(), err, true
	if err == nil {
		check.hasStarted, check.pollGapCount = true, c.pollGapCount
	} else {
		c.config.Logger.Error("comparing the cluster map with the log streams failed", "error", err)
	}
}
