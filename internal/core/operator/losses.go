package operator

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/status"
)

// maxRelayedLossCount keeps a report within one frame. Later reports carry the rest.
const maxRelayedLossCount = 1 << 16

// lossAcknowledgement names each loss report, so that a loss which is recorded meanwhile is not hidden.
type lossAcknowledgement struct {
	losses    []nodereport.LossID
	expiresAt time.Duration
}

// AcknowledgeLosses acknowledges the loss reports up to the time through, or all if that is zero.
func (q *Requests) AcknowledgeLosses(through time.Time, dryRun bool) (result status.Acknowledgement) {
	pending := lossAcknowledgement{expiresAt: q.config.Now() + RequestLifetime}
	for _, loss := range q.current.LossReports {
		lossTime := time.UnixMilli(loss.TimeMs).UTC()
		if loss.IsAcknowledged || !through.IsZero() && lossTime.After(through) {
			continue
		}
		pending.losses = append(pending.losses, nodereport.LossID{Shard: loss.Shard, Epoch: loss.Epoch})
		result.ReportCount++
		if lossTime.After(result.Through) {
			result.Through = lossTime
		}
	}
	// Both lists hold the unacknowledged reports up to some time, so the longer includes the other.
	if !dryRun && len(pending.losses) >= len(q.ListAcknowledgedLosses()) {
		q.acknowledgement = pending
		q.config.RequestReport()
	}
	return result
}

// ListAcknowledgedLosses returns nodereport.Report.AcknowledgedLosses.
func (q *Requests) ListAcknowledgedLosses() []nodereport.LossID {
	pending := &q.acknowledgement
	pending.losses = slices.DeleteFunc(slices.Clone(pending.losses), func(id nodereport.LossID) bool {
		loss := q.current.FindLossReport(id.Shard, id.Epoch)
		return loss == nil || loss.IsAcknowledged || q.config.Now() > pending.expiresAt
	})
	return pending.losses[:min(len(pending.losses), maxRelayedLossCount)]
}
