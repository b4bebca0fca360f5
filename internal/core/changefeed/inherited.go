package changefeed

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A cluster that serves another one's history has none of its loss reports. Instead every copy of a shard, in a backup
// or a standby, carries the time of the last loss in that history, including the losses that its source had inherited.
// See journal/bugs/restore-hides-loss-changes.md.

// FindLossTimeMs returns that time for a copy of the shard through lastEpoch, or 0 if it has no loss.
func FindLossTimeMs(m *clustermap.Map, source Source, shard record.ShardID, lastEpoch record.Epoch) int64 {
	// The last loss of all shards bounds this one's, if its manifest is loading or damaged.
	followedMs := m.Source.LossTimeMs
	if followedMs != 0 {
		if followed, isKnown := source.GetSource(); isKnown {
			followedMs = followed.LossTimeMs
		}
	}
	return max(followedMs, m.FindLossTimeMs(shard, lastEpoch))
}

// readInheritedLoss begins a shard's stream with the last inherited loss, if that is not before the origin. No report
// of this cluster has it, so the epoch before the first own one stands for its epoch: it precedes all later reports,
// and every position has reached it once it has a NextIndex.
func (p *poll) readInheritedLoss(
	m *clustermap.Map, source Source, position change.Position,
) (section change.Section, isPending bool) {
	firstEpoch := m.GetFirstOwnEpoch()
	if position.NextIndex != 0 || p.IsPresent || position.LossEpoch+1 >= firstEpoch {
		return section, false
	}
	// A rebuild copies neither the losses of its period, nor the writes that were undone within it. Its gap ends
	// MaxTimeLead after that period.
	timeUs := max(FindLossTimeMs(m, source, position.Shard, firstEpoch-1)*1000,
		m.Settings.HistoryGap.EndUs-record.MaxTimeLead.Microseconds())
	if timeUs < max(p.SinceUs, 1) {
		return section, false
	}
	section = change.Section{End: position, State: change.HasMore}
	section.End.LossEpoch = firstEpoch - 1
	section.Items = []change.Item{{TimeUs: timeUs, LossEpoch: section.End.LossEpoch}}
	p.setTimeline(m, &section.End)
	return section, true
}
