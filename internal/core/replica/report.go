package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// TakeReportRequest reports whether the controller should get a report from this node at once.
func (h *Host) TakeReportRequest() bool {
	needsReport := h.needsReport
	h.needsReport = false
	return needsReport
}

// ListShardReports describes the owned shards that need the controller's attention.
func (h *Host) ListShardReports() []nodereport.Shard {
	var reports []nodereport.Shard
	for _, s := range h.owned {
		report := nodereport.Shard{Shard: s.id, Epoch: s.config.Epoch}
		if s.recovery != nil {
			s.recovery.Describe(&report)
		} else if s.owner == nil || !s.owner.describe(&report, &h.current.Shards[s.id]) {
			continue
		}
		if len(reports) == cap(reports) {
			// append grows by a quarter, and would leave five times a long report as garbage.
			reports = slices.Grow(reports, min(max(7*len(reports), 8), len(h.owned)-len(reports)))
		}
		reports = append(reports, report)
	}
	return reports
}

// describe fills report, and reports whether it says anything.
func (o *owner) describe(report *nodereport.Shard, entry *clustermap.Shard) bool {
	// The first epoch has nothing to supersede, so it is durable from its start.
	if epoch := max(o.durable.Epoch, 1); epoch > entry.DurableEpoch {
		report.DurableEpoch = epoch
	}
	if epoch := o.checkpoint.Position.Epoch; epoch > entry.Configs[0].Epoch {
		report.CheckpointEpoch = epoch
	}
	switch {
	case !o.isIndexed():
		report.IsRecovering, report.Cause = true, "indexes its log"
	case o.commitIndex < o.startIndex && o.takeover != nil:
		report.IsRecovering, report.Cause = true, "waits for its followers to accept the new epoch"
	}
	for slot, r := range o.recipients[:firstWitnessSlot] {
		if r != nil {
			report.HasLaggingFollower, report.GapBytes[slot] =
				report.HasLaggingFollower || r.isLagging(), r.countGapBytes()
		}
	}
	for _, r := range o.recipients[firstLearnerSlot:] {
		if r.isReachable() && r.hasCaughtUp() && r.hasClosedGap() {
			report.ReadyLearners = append(report.ReadyLearners, r.channel.Incarnation)
		}
	}
	// Until the map shows the epoch as durable, the controller takes a shard without a report for recovering.
	return entry.DurableEpoch < report.Epoch || report.CheckpointEpoch != 0 || report.IsRecovering ||
		report.HasLaggingFollower || report.HasFollowerGap() || report.ReadyLearners != nil
}

func (r *recipient) hasCaughtUp() bool {
	return r.hasAccepted && r.matchIndex >= max(r.owner.durable.Index, r.owner.startIndex)
}

// hasClosedGap accepts a later gap from a recipient that is short of memory, which may never be without one.
func (r *recipient) hasClosedGap() bool {
	return !r.hasGap() || r.firstBaseIndex != 0 && r.firstBaseIndex <= r.owner.checkpoint.Position.Index
}

// isLagging gives a follower the time of a reply to accept a new epoch.
func (r *recipient) isLagging() bool {
	return !r.isReachable() || !r.hasCaughtUp() && r.owner.getNow()-r.owner.epochStartedAt > protocol.ResendInterval
}

// countGapBytes assumes that a follower holds nothing until it has accepted an append.
func (r *recipient) countGapBytes() int64 {
	switch o := r.owner; {
	case !r.hasAccepted:
		return o.log.CountBytesAfter(o.checkpoint.Position.Index)
	case r.hasGap():
		return o.log.CountBytes(o.checkpoint.Position.Index, min(r.baseIndex, o.log.End().Index))
	}
	return 0
}

// ListFailures returns the recoveries whose last attempt failed.
func (h *Host) ListFailures() (failures []status.Failure) {
	for _, s := range h.owned {
		if s.recovery != nil && s.recovery.GetFailure() != nil {
			failures = append(failures, status.NewFailure(status.JobRecovery, int(s.id), s.recovery.GetFailure(), true))
		}
	}
	return failures
}

// TakeRequestCounts returns pairs of a shard ID and its requests since the last call.
func (h *Host) TakeRequestCounts() (counts [][2]uint32) {
	for _, s := range h.owned {
		if s.owner != nil && s.owner.requestCount > 0 {
			counts = append(counts, [2]uint32{uint32(s.id), s.owner.requestCount})
			s.owner.requestCount = 0
		}
	}
	return counts
}

// MeasureSlowShards returns nodereport.Report.SlowShardWriteRate. slowPeers have a slow link in either direction.
func (h *Host) MeasureSlowShards(slowPeers []clustermap.Incarnation) (writeRate *float64) {
	if len(slowPeers) == 0 || h.HasRecoveries() || h.IsSaturated != nil && h.IsSaturated() {
		return nil
	}
	for _, s := range h.owned {
		followers := s.config.Followers()
		if s.owner != nil && slices.Contains(slowPeers, followers[0]) && slices.Contains(slowPeers, followers[1]) {
			writeRate = cmp.Or(writeRate, new(float64))
			*writeRate += s.owner.load.GetRates(h.Executor.Now()).WritesPerSecond
		}
	}
	return writeRate
}

// CountShards returns how many shards this process owns, and how many of those recover or wait.
func (h *Host) CountShards() (ownedCount, recoveringCount, waitingCount int) {
	for _, s := range h.owned {
		switch {
		case s.owner != nil:
		case s.recovery == nil:
			continue
		case s.recovery.IsBlocked():
			waitingCount++
		default:
			recoveringCount++
		}
		ownedCount++
	}
	return ownedCount, recoveringCount, waitingCount
}

// GetUnflushed returns the size of the unflushed entries of owned shards, and the age of the oldest
// of them or of the oldest PUT in flight.
func (h *Host) GetUnflushed() (sizeBytes int64, age time.Duration) {
	return h.flusher.unflushedBytes, h.flusher.unflushedAge
}

// GetTop returns the accounts and the shards that are among this node's first count by any rate.
func (h *Host) GetTop(count int) status.Top {
	var shards []status.ShardLoad
	for _, s := range h.owned {
		if s.owner != nil {
			shards = append(shards, status.ShardLoad{Shard: int(s.id), Rates: s.owner.load.GetRates(h.Executor.Now())})
		}
	}
	return status.Top{
		Accounts: status.SelectTop(h.admission.ListAccountLoads(h.Executor.Now()), count),
		Shards:   status.SelectTop(shards, count),
	}
}

// GetCheckpoint returns the last checkpoint of a shard that this process knows, or zero.
func (h *Host) GetCheckpoint(id record.ShardID) record.Position {
	return h.getShard(id).checkpoint.Position
}
