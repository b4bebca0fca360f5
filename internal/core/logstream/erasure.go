package logstream

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// MayHoldEntries is Writer.HoldsEntries for a process that cannot be asked. It goes by the last
// segment, so it also counts entries that were deleted after that was written.
func (s Stream) MayHoldEntries(ctx context.Context, shard record.ShardID, throughIndex uint64) (bool, error) {
	objects, err := s.Client.List(ctx, getSlotPrefix(s.ID))
	var sequences []Sequence
	for _, object := range objects {
		if _, sequence, isSlot := ParseSlotKey(object.Key); isSlot && !IsSeal(int(object.SizeBytes)) {
			sequences = append(sequences, sequence)
		}
	}
	if err != nil || len(sequences) == 0 {
		return err != nil, err
	}
	// A late PUT can create a segment again that the writer has deleted and no longer counts.
	if bound, _, err := s.readBound(ctx); err != nil || sequences[0] < bound.sequence {
		return true, err
	}
	last, err := s.readSegment(ctx, sequences[len(sequences)-1])
	if err != nil || len(last.LowestIndexes) == 0 {
		return true, err
	}
	return slices.ContainsFunc(last.LowestIndexes, func(lowest LowestIndex) bool { return lowest.Shard == shard && lowest.Index <= throughIndex }), nil
}
