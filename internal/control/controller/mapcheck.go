package controller

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// mapCheck compares the map with the log streams before a cold start activates an epoch. The newest copy of the map
// can lack the last updates, and without a running participant only the streams show that. The check runs beside the
// recoveries, which take longer. See journal/map-rolled-back-to-copy.md.
type mapCheck struct {
	streamJob
	hasStarted, isConfirmed bool
}

// IsMapUnconfirmed reports whether the current map may descend from one that was rolled back.
func (c *Controller) IsMapUnconfirmed() bool { return c.mapCheck.hasStarted && !c.mapCheck.isConfirmed }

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
	if check.isConfirmed = check.isConfirmed || !isColdStart(current, supporters); check.isConfirmed {
		return true
	}
	if check.isDue(c.executor.Now(), streamCheckInterval) {
		check.hasStarted = true
		c.startStreamJob(&check.streamJob, func(ctx context.Context, _ bucket.Client) (bool, error) {
			// Each request retries without a bound, so that a throttled one does not repeat all others.
			streams, err := logstream.ReadSummaries(bucket.WithPriority(ctx, bucket.PriorityRecovery), c.config.Bucket)
			if err != nil {
				return false, err
			}
			return true, logstream.CheckMap(current, streams...)
		}, func(hasPassed bool) { check.isConfirmed, c.isDue = check.isConfirmed || hasPassed, true })
	}
	// The first placement is active at once.
	return check.err == nil && len(current.Shards[0].Configs) > 0 &&
		!slices.ContainsFunc(supporters, c.hasPendingActivation)
}

func (c *Controller) listMapCheckFailures() []status.Failure {
	if !c.IsMapUnconfirmed() || !c.IsActing() || !record.IsCorruption(c.mapCheck.err) {
		return nil
	}
	return []status.Failure{status.NewFailure(status.JobMap, status.NoShard, c.mapCheck.err, true)}
}
