package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// mapCheck compares the map with the log streams before a cold start's first update, and so before any seal. Without a
// running participant, only the streams show that the bucket has lost the last versions. See journal/map-commit-point.md.
type mapCheck struct {
	isRunning, hasPassed bool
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

// advanceMapCheck reports whether an update may start.
func (c *Controller) advanceMapCheck(supporters nodereport.Set) (mayUpdate bool) {
	check, current := &c.mapCheck, c.current.Map
	// A member has joined through an update that followed a check.
	check.hasPassed = check.hasPassed || current.FindMember(c.config.Self) != nil || !isColdStart(current, supporters)
	if check.hasPassed || check.isRunning {
		return check.hasPassed
	}
	check.isRunning = true
	c.executor.Spawn(func(ctx context.Context) func() {
		// This client retries without a bound, so that the check waits for the end of an outage.
		err := logstream.CheckStreams(bucket.WithPriority(ctx, bucket.PriorityRecovery), c.config.Bucket, current)
		if ctx.Err() != nil {
			return nil
		}
		return func() {
			check.isRunning, check.hasPassed, c.isDue = false, check.hasPassed || err == nil, true
			if check.hasPassed || bucket.IsQueueTimeout(err) {
				return
			} else if record.IsCorruption(err) {
				err = fmt.Errorf("%w; put back the later objects under %s, or else run 'qshard backup' on this "+
					"bucket and 'qshard restore' to a new prefix", err, clustermap.NumberedKeyPrefix)
			}
			c.config.OnFatal(err)
		}
	})
	return false
}
