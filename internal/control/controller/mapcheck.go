package controller

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

// mapCheck compares the map with the log streams before a cold start activates an epoch. The newest copy of the map
// can lack the last updates, and without a running participant only the streams show that. The check runs beside the
// recoveries, which take longer. See journal/map-rolled-back-to-copy.md.
type mapCheck struct {
	streamJob
	isDone     bool
	rolledBack rolledBackShards
}

// rolledBackShards has the last active epoch, in the checked map, of each shard that has flushed in a later one.
// It is immutable, so a task may read it.
type rolledBackShards map[record.ShardID]record.Epoch

// needsLossReport reports whether shard was rolled back, and m has activated no epoch of it since.
func (r rolledBackShards) needsLossReport(m *clustermap.Map, shard record.ShardID) bool {
	epoch, isRolledBack := r[shard]
	return isRolledBack && m.Shards[shard].LastActive().Epoch == epoch
}

func (r rolledBackShards) hasUnreportedLoss(m *clustermap.Map) bool {
	for shard := range r {
		if r.needsLossReport(m, shard) {
			return true
		}
	}
	return false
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
	if check.isDone = check.isDone || !isColdStart(current, supporters); check.isDone {
		return true
	}
	if check.isDue(c.executor.Now(), streamCheckInterval) {
		rolledBack := rolledBackShards{}
		c.startStreamJob(&check.streamJob, func(ctx context.Context, _ bucket.Client) (bool, error) {
			ctx = bucket.WithPriority(ctx, bucket.PriorityRecovery)
			// This client retries without a bound, so that the check waits for the end of an outage.
			streams, err := logstream.ReadSummaries(ctx, c.config.Bucket, current)
			for shard := range logstream.FindMissingEpochs(current, streams...) {
				if int(shard) < len(current.Shards) {
					rolledBack[shard] = current.Shards[shard].LastActive().Epoch
				}
			}
			return true, err
		}, func(isDone bool) { check.isDone, check.rolledBack, c.isDue = check.isDone || isDone, rolledBack, true })
	}
	// The first placement is active at once.
	return len(current.Shards[0].Configs) > 0 && !slices.ContainsFunc(supporters, c.hasPendingActivation)
}
