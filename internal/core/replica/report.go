package replica

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/quorum"
)

// ShardReport is what an owner tells the controller about a shard.
type ShardReport = nodereport.Shard

// TakeReportRequest reports whether the controller should hear from this node at once.
func (h *Host) TakeReportRequest() bool {
	needsReport := h.needsReport
	h.needsReport = false
	return needsReport
}

// ListShardReports describes the owned shards that need the controller's attention.
func (h *Host) ListShardReports() []ShardReport {
	var reports []ShardReport
	for _, s := range h.held {
		report := ShardReport{Shard: s.id, Epoch: s.config.Epoch}
		switch r := s.recovery; {
		case r != nil:
			report.IsRecovering, report.WaitingFor, report.Marked = true, r.waitingFor, r.marked
			if r.failure != nil {
				report.Failure = r.failure.Message
			}
			if report.CanStart = r.chain != nil && r.chain.isComplete; report.CanStart && r.mayLose {
				report.LossAfter = new(r.chain.end)
			}
		case s.owner == nil || !s.owner.describe(&report, &h.current.Shards[s.id]):
			continue
		}
		reports = append(reports, report)
	}
	return reports
}

// describe fills report, and reports whether it says anything.
func (o *owner) describe(report *ShardReport, entry *clustermap.Shard) bool {
	// The first epoch has nothing to supersede, so it is durable from its start.
	if epoch := max(o.durable.Epoch, 1); epoch > entry.DurableEpoch {
		report.DurableEpoch = epoch
	}
	if epoch := o.checkpoint.Position.Epoch; epoch > entry.Configs[0].Epoch {
		report.CheckpointEpoch = epoch
	}
	report.IsRecovering = o.commitIndex < o.startIndex && o.recoveryStartedAt != 0 || !o.isIndexed()
	for slot := range o.followers {
		f := &o.followers[slot]
		if f.link == nil {
			continue
		}
		report.HasLaggingFollower = report.HasLaggingFollower || !f.isReachable() || !f.hasAccepted || f.matchIndex < max(o.durable.Index, o.startIndex)
		report.GapBytes[slot] = o.countGapBytes(f)
		if quorum.IsMark(f.counter) {
			report.Marked = append(report.Marked, f.link.Incarnation)
		}
	}
	return report.DurableEpoch != 0 || report.CheckpointEpoch != 0 || report.IsRecovering ||
		report.HasLaggingFollower || report.HasFollowerGap() || report.Marked != nil
}

// countGapBytes assumes that a follower holds nothing until it has accepted an append.
func (o *owner) countGapBytes(f *follower) int64 {
	switch {
	case !f.hasAccepted:
		return o.log.countBytesAfter(o.checkpoint.Position.Index)
	case f.baseIndex <= o.checkpoint.Position.Index:
		return 0
	}
	return o.log.countBytes(o.checkpoint.Position.Index, min(f.baseIndex, o.log.end.Index))
}

// TakeRequestCounts returns pairs of a shard ID and its requests since the last call.
func (h *Host) TakeRequestCounts() (counts [][2]uint32) {
	for _, s := range h.held {
		if s.owner != nil && s.owner.requestCount > 0 {
			counts = append(counts, [2]uint32{uint32(s.id), s.owner.requestCount})
			s.owner.requestCount = 0
		}
	}
	return counts
}

// CountShards returns how many shards this process owns, and how many of those recover or wait.
func (h *Host) CountShards() (ownedCount, recoveringCount, waitingCount int) {
	for _, s := range h.held {
		switch {
		case s.owner != nil:
		case s.recovery == nil:
			continue
		case len(s.recovery.waitingFor) > 0 || s.recovery.failure != nil:
			waitingCount++
		default:
			recoveringCount++
		}
		ownedCount++
	}
	return ownedCount, recoveringCount, waitingCount
}
