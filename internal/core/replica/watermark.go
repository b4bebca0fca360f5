package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// FindLowestUnflushed returns the lowest position of a shard that this process may yet put into a segment or a stored
// answer under its current map, or zero for none.
func (h *Host) FindLowestUnflushed(id record.ShardID) (lowest record.Position) {
	s := h.shards[id]
	if s == nil {
		return lowest
	}
	include := func(position record.Position) {
		if lowest.IsZero() || lowest.IsAfter(position) {
			lowest = position
		}
	}
	if s.isReplica || slices.Contains(s.config.Learners[:], h.Self) {
		// It may still get any entry after the durable point that it knows.
		include(record.Position{Epoch: s.durable.Epoch, Index: s.durable.Index + 1})
	}
	if s.submittedIndex < s.log.End().Index {
		include(s.log.GetPosition(s.submittedIndex + 1))
	}
	for _, fragment := range s.witnessFragments {
		if fragment.End() != fragment.Base() {
			include(fragment.GetPosition(fragment.Base().Index + 1))
		}
	}
	return lowest
}

// MayStoreAnswers reports whether the bucket may yet apply a PUT of answers that this process has already built.
func (h *Host) MayStoreAnswers(settlingTime time.Duration) bool {
	return h.answerWriter.MayStoreEntries(settlingTime)
}
