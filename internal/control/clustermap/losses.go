package clustermap

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// MatchesLoss reports whether epoch has a loss report with which it can start after end. A report never changes, so a
// recovery that has since found another end needs another epoch. No controller of cluster version 4 gives it one.
func (m *Map) MatchesLoss(shard record.ShardID, epoch record.Epoch, end record.Position) bool {
	report := m.FindLossReport(shard, epoch)
	return report != nil && (report.LastPosition == end || m.ClusterVersion < clusterversion.V5)
}

// LossReport records that Epoch began after both holders of a commit pair had died, so
// acknowledged writes after LastPosition may be missing.
type LossReport struct {
	Shard        record.ShardID
	Epoch        record.Epoch
	LastPosition record.Position
	TimeMs       int64
	// IsAcknowledged is set once an operator has dealt with the report.
	IsAcknowledged bool
	// FollowsDropped is set once the shard's previous report is no longer in the map.
	FollowsDropped bool
}

// HasLossReport reports whether a loss is recorded for the start of epoch.
func (m *Map) HasLossReport(shard record.ShardID, epoch record.Epoch) bool {
	return m.FindLossReport(shard, epoch) != nil
}

// FindLossReport returns the loss that is recorded for the start of epoch, or nil.
func (m *Map) FindLossReport(shard record.ShardID, epoch record.Epoch) *LossReport {
	index, isFound := slices.BinarySearchFunc(m.LossReports, LossReport{Shard: shard, Epoch: epoch}, CompareLossReports)
	if isFound {
		return &m.LossReports[index]
	}
	return nil
}

// GetFirstOwnEpoch returns the epoch with which a promoted or restored cluster has left another one's history, or 0.
func (m *Map) GetFirstOwnEpoch() record.Epoch {
	return max(m.Source.PromotionEpoch, m.Origin.FirstEpoch)
}

// FindLossTimeMs returns the time of the last loss that the map knows in a shard's history through lastEpoch, or 0.
// The losses that a standby has followed are not in the map, but in the shard's record.SourcePosition.
func (m *Map) FindLossTimeMs(shard record.ShardID, lastEpoch record.Epoch) (timeMs int64) {
	if m.IsStandby() {
		return 0 // It pulls again what it loses.
	}
	if m.Origin.LossTimesMs != nil {
		timeMs = m.Origin.LossTimesMs[shard]
	}
	first := LossReport{Shard: shard, Epoch: m.Source.PromotionEpoch}
	index, _ := slices.BinarySearchFunc(m.LossReports, first, CompareLossReports)
	for _, report := range m.LossReports[index:] {
		if report.Shard != shard || report.Epoch > lastEpoch {
			break
		}
		timeMs = max(timeMs, report.TimeMs)
	}
	return timeMs
}

// MayHaveLost reports whether the shard's log may lack an entry that has committed at position.
func (m *Map) MayHaveLost(shard record.ShardID, position record.Position) bool {
	later := LossReport{Shard: shard, Epoch: position.Epoch + 1}
	index, _ := slices.BinarySearchFunc(m.LossReports, later, CompareLossReports)
	for ; index < len(m.LossReports) && m.LossReports[index].Shard == shard; index++ {
		if report := &m.LossReports[index]; report.FollowsDropped || report.LastPosition.Index < position.Index {
			return true
		}
	}
	return m.IsDiscarded(position.Epoch)
}

// TrimLossReports drops the oldest reports beyond maxCount. It keeps the last one of each shard, which a
// recovery may be waiting for, and whose FollowsDropped is the only evidence of the others.
func (m *Map) TrimLossReports(maxCount int) {
	reports := m.LossReports
	if len(reports) <= maxCount {
		return
	}
	var candidates []int
	for index := range len(reports) - 1 {
		if reports[index].Shard == reports[index+1].Shard {
			candidates = append(candidates, index)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(reports[a].TimeMs, reports[b].TimeMs) })
	isDropped := make([]bool, len(reports))
	for _, index := range candidates[:min(len(reports)-maxCount, len(candidates))] {
		isDropped[index], reports[index+1].FollowsDropped = true, true
	}
	m.LossReports = reports[:0]
	for index, report := range reports {
		if !isDropped[index] {
			m.LossReports = append(m.LossReports, report)
		}
	}
}

// CompareLossReports is the order of Map.LossReports: by shard, then epoch.
func CompareLossReports(a, b LossReport) int {
	if a.Shard != b.Shard {
		return int(a.Shard) - int(b.Shard)
	}
	return int(a.Epoch) - int(b.Epoch)
}
