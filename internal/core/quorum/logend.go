package quorum

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
)

// HeldPositions has the positions that answers and streams show of one shard.
type HeldPositions struct {
	// Durable is the highest durable point or checkpoint.
	Durable record.Position
	// LogEnds end logs that lead back to a durable point.
	LogEnds   []record.Position
	Fragments []protocol.WitnessFragment
}

// AddDurable adds a durable point or the position of a checkpoint.
func (h *HeldPositions) AddDurable(position record.Position) {
	h.Durable = record.MaxPosition(h.Durable, position)
}

// AddAnswer adds what a process holds as a replica and as a witness.
func (h *HeldPositions) AddAnswer(answer *protocol.LogAnswer) {
	h.LogEnds, h.Fragments = append(h.LogEnds, answer.End), append(h.Fragments, answer.WitnessFragments...)
	h.AddDurable(answer.Durable)
	for _, fragment := range answer.WitnessFragments {
		h.AddDurable(fragment.Durable)
	}
}

// ChooseEnd returns where a recovery or a backup ends the log of shard: the highest position whose chain the held
// positions contain. See journal/decisions/linked-witness-fragments.md.
func ChooseEnd(
	heldPositions HeldPositions, current *clustermap.Map, shard record.ShardID, getStatus StatusFunc,
) record.Position {
	ends, unlinked := slices.Clone(heldPositions.LogEnds), slices.Clone(heldPositions.Fragments)
	highestLogEnd := findHighest(heldPositions.Durable, ends)
	isLinked := func(fragment protocol.WitnessFragment) bool {
		for _, config := range current.Shards[shard].ListUnsuperseded() {
			// P1 rests on this case. The follower has acknowledged the base, so unless the bucket has lost a
			// segment, its log leads there, even if its end does not show that.
			if config.Epoch == fragment.Epoch && HasFollowerLog(&config, getStatus) {
				return true
			}
			// Clients may have seen the shard without these writes, so a reported loss is final. One that a log
			// passes is not: it came from a preview of a stream that then grew.
			if report := current.FindLossReport(shard, config.Epoch); report != nil && config.Epoch > fragment.Epoch &&
				fragment.End.IsAfter(report.LastPosition) && !highestLogEnd.IsAfter(report.LastPosition) {
				return false
			}
		}
		return fragment.Base.Index <= heldPositions.Durable.Index ||
			slices.ContainsFunc(ends, func(end record.Position) bool { return containsBase(end, fragment) })
	}
	for index := slices.IndexFunc(unlinked, isLinked); index >= 0; index = slices.IndexFunc(unlinked, isLinked) {
		ends = append(ends, unlinked[index].End)
		unlinked = slices.Delete(unlinked, index, index+1)
	}
	end := findHighest(heldPositions.Durable, ends)
	if end == highestLogEnd {
		return end
	}
	limit := findReportedEnd(current, shard, end.Epoch, getStatus)
	if !limit.IsZero() && end.IsAfter(limit) && !highestLogEnd.IsAfter(limit) {
		// The entries up to limit stay, since the report has kept them and other witnesses may have ended.
		return limit
	}
	return end
}

// findReportedEnd returns the position in epoch after which the last report has given up its witnesses' entries, or
// zero. It requires a follower's answer: a clean seal may have come after the reporter's preview, and disproved the
// loss. See journal/bugs/late-answer-undoes-loss-report.md.
func findReportedEnd(
	current *clustermap.Map, shard record.ShardID, epoch record.Epoch, getStatus StatusFunc,
) (end record.Position) {
	hasAnswer := false
	for _, config := range current.Shards[shard].ListUnsuperseded() {
		for _, follower := range config.Followers() {
			hasAnswer = hasAnswer || config.Epoch == epoch && follower != 0 && getStatus(follower, epoch) == Answered
		}
		// The report of a promotion is about the source's log.
		report := current.FindLossReport(shard, config.Epoch)
		if report != nil && config.Epoch > epoch && config.Epoch != current.Source.PromotionEpoch {
			end = report.LastPosition
		}
	}
	if !hasAnswer || end.Epoch != epoch {
		return record.Position{}
	}
	return end
}

func findHighest(end record.Position, ends []record.Position) record.Position {
	for _, other := range ends {
		end = record.MaxPosition(end, other)
	}
	return end
}

// containsBase reports whether the chain that leads to end must contain the base of fragment. An end in another
// epoch proves nothing: it can be that of a stale owner, who never had the entries that the fragment's owner inherited.
func containsBase(end record.Position, fragment protocol.WitnessFragment) bool {
	return end.Index >= fragment.Base.Index && (end.Epoch == fragment.Base.Epoch || end.Epoch == fragment.End.Epoch)
}
