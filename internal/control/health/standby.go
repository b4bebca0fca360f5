package health

import (
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// maxStandbyLag outlasts a failover on either side.
const maxStandbyLag = 30 * time.Second

// findStandbyFailure returns the report of a stopped shard, or else that with a failure and the most lag, or nil.
func (v View) findStandbyFailure() (worst *nodereport.Standby) {
	for _, report := range v.Reports {
		switch next := report.Standby; {
		case next == nil || next.Failure == "" || !v.isHealthy(report.Sender):
		case worst == nil, worst.StoppedCount == 0 && (next.StoppedCount > 0 || next.Lag > worst.Lag):
			worst = next
		}
	}
	return worst
}

// countUndescribedShards counts the shards that their owner's nodereport.Standby leaves out. Each owner is compared
// with the map by itself, since another one may still count a shard that it has lost.
func (v View) countUndescribedShards() (count int) {
	missingCounts := map[clustermap.Incarnation]int{}
	for index := range v.Map.Shards {
		missingCounts[v.Map.Shards[index].Current().Owner()]++
	}
	for owner, missingCount := range missingCounts {
		if report := v.Reports.Find(owner); v.isHealthy(owner) && report.Standby != nil {
			missingCount -= report.Standby.ShardCount
		}
		count += max(missingCount, 0)
	}
	return count
}

// describeStandby returns nil unless the cluster is a standby.
func (v View) describeStandby() *status.Standby {
	if !v.Map.IsStandby() {
		return nil
	}
	standby := &status.Standby{SourceClusterID: v.Map.Source.ClusterID, State: status.StandbyFollowing}
	var lossTimeMs int64
	for _, report := range v.Reports {
		if next := report.Standby; next != nil && v.isHealthy(report.Sender) {
			lossTimeMs = max(lossTimeMs, next.LossTimeMs)
			standby.LagMs = max(standby.LagMs, next.Lag.Milliseconds())
			standby.CopyingShardCount += next.IncompleteCount
			standby.StoppedShardCount += next.StoppedCount
			standby.UnknownShardCount += next.UnsyncedCount
		}
	}
	standby.UnknownShardCount += v.countUndescribedShards()
	if lossTimeMs != 0 {
		standby.LastSourceLoss = time.UnixMilli(lossTimeMs).UTC()
	}
	if failed := v.findStandbyFailure(); failed != nil {
		standby.Failure = fmt.Sprintf("shard %d: %s: %s", failed.FailedShard, failed.FailureCode, failed.Failure)
	}
	switch {
	case standby.StoppedShardCount > 0:
		standby.State = status.StandbyStopped
	case standby.CopyingShardCount > 0:
		standby.State = status.StandbyCopying
	case standby.UnknownShardCount > 0:
		standby.State = status.StandbyUnknown
	}
	return standby
}

func (d *diagnosis) checkStandby() {
	standby := d.cluster.Standby
	if standby == nil {
		return
	}
	cause := ""
	if standby.Failure != "" {
		cause = " The last failure is of " + standby.Failure + "."
	}
	switch lag := time.Duration(standby.LagMs) * time.Millisecond; {
	case standby.StoppedShardCount > 0:
		action := "Correct the cause in the source, or in --standby-of and its credentials. The standby then resumes."
		switch d.findStandbyFailure().FailureCode {
		case record.CodeConditionFailed:
			action = "Create a new standby of that cluster, and delete this one once that is following."
		case record.CodeCursorExpired:
			action = "If the source has lost data, keep this cluster, and consider `qshard promote`. " +
				"Otherwise create a new standby in an empty bucket, and delete this one once that is following."
		default:
		}
		d.addProblem(status.KindStandbyStopped, critical,
			formatShards(standby.StoppedShardCount, "has", "have")+" stopped following the source."+cause, action)
	case standby.CopyingShardCount > 0:
		d.addProblem(status.KindStandbyCopying, warning,
			formatShards(standby.CopyingShardCount, "is", "are")+" still copying the source's records."+cause,
			"Wait. The standby cannot be promoted yet, and the copy must end within the source's history-retention.")
	case lag > maxStandbyLag:
		d.addProblem(status.KindStandbyBehind, warning,
			fmt.Sprintf("The standby may lack the source's writes of the last %v.%s", lag.Round(time.Second), cause),
			"Check the source's status, the link to it, and this cluster's capacity. "+
				"The standby must catch up within the source's history-retention.")
	}
}
