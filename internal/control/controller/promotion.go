package controller

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
)

// updateHandover records a standby's missing endpoints and an operator's request, and promotes it once the current
// owner of each shard is ready. See journal/decisions/switchover-and-promotion.md.
func (u *update) updateHandover() {
	if !u.next.IsStandby() {
		return
	}
	for _, report := range u.reports {
		if report.Standby != nil && len(report.Standby.Endpoints) > 0 && len(u.next.Source.Endpoints) == 0 {
			u.next.Source.Endpoints, u.hasChanges = report.Standby.Endpoints, true
		}
		if report.Handover > u.next.Source.Handover {
			u.next.Source.Handover, u.hasChanges = report.Handover, true
		}
	}
	if u.next.Source.Handover == record.HandoverNone {
		return
	}
	handovers := u.reports.IndexHandovers(u.next)
	if !slices.ContainsFunc(handovers, func(handover *nodereport.Handover) bool { return !handover.IsReady() }) {
		u.promote(handovers)
	}
}

func (u *update) promote(handovers []*nodereport.Handover) {
	var sourceEpoch record.Epoch
	for _, handover := range handovers {
		sourceEpoch = max(sourceEpoch, handover.SourceEpoch)
	}
	for _, report := range u.reports {
		if report.Standby != nil {
			u.next.Source.LossTimeMs = max(u.next.Source.LossTimeMs, report.Standby.LossTimeMs)
		}
	}
	u.beginTimeline(sourceEpoch)
	u.next.Source.PromotionEpoch, u.hasChanges = u.next.GetMinNewEpoch(), true
	for _, handover := range handovers {
		shard := &u.next.Shards[handover.Shard]
		u.beginEpoch(shard, *shard.Current())
		if handover.LossAfter != nil {
			u.next.Source.LossReportCount++
			u.recordLoss(clustermap.LossReport{
				Shard: handover.Shard, Epoch: shard.Current().Epoch, LastPosition: *handover.LossAfter,
				TimeMs: u.clusterTimeMs,
			})
		}
	}
}
