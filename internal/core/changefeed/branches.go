package changefeed

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

// A start on a copy of the bucket reuses the log indexes of the history that it discards. So a position records the
// last cold start before it: as a branch epoch in its LossEpoch, which every client keeps, and as that start's
// timeline, which tells equal branch epochs apart. See journal/decisions/timelines.md.

var errDiscardedCursor = record.Errorf(record.CodeCursorExpired,
	"the cursor is not from this shard's history, as after the bucket was replaced by an earlier copy")

// readInHistory is readShard for a position that may come from a discarded history. It raises LossEpoch to the
// branch epoch, past no report.
func (p *poll) readInHistory(
	m *clustermap.Map, source Source, position change.Position, query changelog.Query,
) change.Section {
	losses := findLossReports(m, position)
	if m.Timelines.IsForeign(position.GetTimelineEpoch(), position.Timeline) || m.IsDiscarded(position.LossEpoch) ||
		mayBeFromVersion2(m, position) {
		return change.Section{End: position, State: change.Failed, Failure: errDiscardedCursor}
	}
	if section, isPending := p.readInheritedLoss(m, source, position); isPending {
		return section
	}
	if missing := findMissingBranchEpoch(m, position); missing != 0 && !p.IsOpening() {
		// A loss report accounts only for the indexes after its last position.
		consumed := record.Position{Epoch: missing, Index: min(position.NextIndex-1, findGapIndex(losses))}
		switch hasReached, isLoading, failure := source.HasReachedEpoch(consumed, query.Demand); {
		case hasReached || failure != nil:
			return change.Section{End: position, State: change.Failed, Failure: cmp.Or(failure, errDiscardedCursor)}
		case isLoading:
			return change.Section{End: position, State: change.Loading}
		}
	}
	section := p.readShard(source, position, losses, query)
	if section.State == change.Failed {
		return section
	}
	last := len(section.Items) - 1
	if endsWithLoss := last >= 0 && section.Items[last].LossEpoch != 0; section.End.NextIndex != 0 && !endsWithLoss {
		limit := m.Shards[position.Shard].Current().Epoch
		if pending := findLossReports(m, section.End); len(pending) > 0 {
			limit = pending[0].Epoch
		}
		section.End.LossEpoch = max(section.End.LossEpoch, m.FindBranchEpoch(limit))
	}
	p.setTimeline(m, &section.End)
	return section
}

// setTimeline must follow each change of end.LossEpoch.
func (p *poll) setTimeline(m *clustermap.Map, end *change.Position) {
	if p.hasTimelines {
		end.Timeline = m.Timelines.FindID(end.GetTimelineEpoch())
	}
}

// findMissingBranchEpoch returns a branch epoch that position would have had with any entry of a later epoch, or 0.
func findMissingBranchEpoch(m *clustermap.Map, position change.Position) record.Epoch {
	branchEpoch := m.FindNextBranchEpoch(max(position.LossEpoch, position.OpeningEpoch))
	if position.NextIndex == 0 || branchEpoch > m.Shards[position.Shard].Current().Epoch {
		return 0
	}
	return branchEpoch
}

// mayBeFromVersion2 detects a position of a cluster version that recorded no cold starts, whose history is unknown.
// A later position gets the branch epoch once it has passed that version's loss reports.
func mayBeFromVersion2(m *clustermap.Map, position change.Position) bool {
	branchEpoch := m.FindRequiredBranchEpoch()
	return position.NextIndex > 0 && max(position.LossEpoch, position.OpeningEpoch) < branchEpoch &&
		!slices.ContainsFunc(m.LossReports, func(loss clustermap.LossReport) bool {
			return loss.Shard == position.Shard && position.LossEpoch <= loss.Epoch && loss.Epoch < branchEpoch &&
				position.NextIndex <= loss.LastPosition.Index+1
		})
}
