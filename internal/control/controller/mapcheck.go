package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/control/placement"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// mapCheck compares the map with the log streams, which alone show that the bucket has lost its last versions if no
// supporter has seen them. It precedes the first update, and so any seal, of a cold start, and of a minority that may
// have missed an update. See journal/map-commit-point.md.
type mapCheck struct {
	streamJob
	// hasStarted says that this process needs no check for a cold start. pollGapCount of its gaps need none either.
	hasStarted   bool
	pollGapCount uint64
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

// advanceMapCheck reports whether an update may start.
func (c *Controller) advanceMapCheck(supporters nodereport.Set) (mayUpdate bool) {
	check, current := &c.mapCheck, c.current.Map
	// A member has joined through an update that followed a check.
	isMember := current.FindMember(c.config.Self) != nil
	check.hasStarted = check.hasStarted || isMember || !isColdStart(current, supporters)
	if check.hasStarted && (check.pollGapCount == c.pollGapCount || placement.HasMajority(current, supporters)) {
		check.pollGapCount, check.err = c.pollGapCount, nil
		return true
	}
	if check.isRunning || check.err != nil && !check.isDue(c.executor.Now(), streamCheckInterval) {
		return false
	}
	check.isRunning = true
	// A gap during the check may follow its reads, and so needs another check.
	gapCount := c.pollGapCount
	c.executor.Spawn(func(ctx context.Context) func() {
		// This client retries without a bound, so that the check waits for the end of an outage.
		err := logstream.CheckStreams(bucket.WithPriority(ctx, bucket.PriorityRecovery), c.config.Bucket, current)
		return func() { c.completeMapCheck(gapCount, err) }
	})
	return false
}

// completeMapCheck ends only a process that holds nothing. Any other keeps its memory, and checks again.
func (c *Controller) completeMapCheck(gapCount uint64, err error) {
	check := &c.mapCheck
	if record.IsCorruption(err) {
		err = fmt.Errorf("%w; put back the later objects under %s, or else run 'qshard backup' on this "+
			"bucket and 'qshard restore' to a new prefix", err, clustermap.NumberedKeyPrefix)
		if !check.hasStarted {
			c.config.OnFatal(err)
		}
	}
	check.streamJob, c.isDue = streamJob{endedAt: c.executor.Now(), err: err}, true
	if err == nil {
		check.hasStarted, check.pollGapCount = true, max(check.pollGapCount, gapCount)
	} else {
		c.config.Logger.Error("comparing the cluster map with the log streams failed", "error", err)
	}
}
