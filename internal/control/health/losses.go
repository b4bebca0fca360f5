package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// maxListedLossCount keeps a status within one frame. A map of up to 4,096 shards holds no more.
const maxListedLossCount = 16384

// selectLosses returns up to maxListedLossCount reports, preferring the unacknowledged and then the newest.
func selectLosses(losses []clustermap.LossReport) []clustermap.LossReport {
	if len(losses) <= maxListedLossCount {
		return losses
	}
	losses = slices.Clone(losses)
	slices.SortFunc(losses, func(a, b clustermap.LossReport) int {
		switch {
		case a.IsAcknowledged == b.IsAcknowledged:
			return cmp.Compare(b.TimeMs, a.TimeMs)
		case a.IsAcknowledged:
			return 1
		}
		return -1
	})
	losses = losses[:maxListedLossCount]
	slices.SortFunc(losses, clustermap.CompareLossReports)
	return losses
}

func (v View) listShardLosses(id record.ShardID) (losses []clustermap.LossReport) {
	for _, loss := range v.Map.LossReports {
		if loss.Shard == id {
			losses = append(losses, loss)
		}
	}
	return losses
}

func describeLosses(losses []clustermap.LossReport, timelines record.Timelines) []status.LossReport {
	reports := make([]status.LossReport, len(losses))
	for index, loss := range losses {
		reports[index] = status.LossReport{
			Shard: int(loss.Shard), Epoch: uint32(loss.Epoch),
			LastRevision: timelines.GetRevision(loss.LastPosition).String(),
			Time:         time.UnixMilli(loss.TimeMs).UTC(), IsAcknowledged: loss.IsAcknowledged,
		}
	}
	return reports
}
