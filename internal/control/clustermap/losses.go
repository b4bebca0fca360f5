package clustermap

import (
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// MatchesLoss reports whether epoch has a loss report with which it can start after end. A report never changes, so a
// recovery that has since found another end needs another epoch. No controller of cluster version 4 gives it one.
func (m *Map) MatchesLoss(shard record.ShardID, epoch record.Epoch, end record.Position) bool {
	report := m.FindLossReport(shard, epoch)
	return report != nil && (report.LastPosition == end || m.ClusterVersion < clusterversion.V5)
}
