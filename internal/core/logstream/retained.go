package logstream

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// newRetainedSegment returns the reference that stands for the unreadable fragment of shard in an expired segment.
// The bound passes that slot, but no trim deletes it until a checkpoint covers end, so putting it back repairs shard.
func newRetainedSegment(shard record.ShardID, end record.Position, sequence Sequence) relocatedLog {
	return relocatedLog{shard: shard, end: end, digest: uint64(sequence)}
}

// isRetainedSegment relies on indexes beginning at 1.
func (r relocatedLog) isRetainedSegment() bool { return r.firstIndex == 0 }

func (r relocatedLog) getRetainedSequence() Sequence { return Sequence(r.digest) }

func (b *lowerBound) retainsSegment(sequence Sequence) bool {
	return slices.ContainsFunc(b.relocatedLogs, func(kept relocatedLog) bool {
		return kept.isRetainedSegment() && kept.getRetainedSequence() == sequence
	})
}

// visitRetainedSegment calls visit with the fragments of the shard of kept in the segment data.
func (s Stream) visitRetainedSegment(kept relocatedLog, data []byte, visit func(ShardFragment)) error {
	segment, err := s.decodeSlot(kept.getRetainedSequence(), data)
	if err != nil {
		return err
	}
	for _, fragment := range segment.Fragments {
		if fragment.Shard == kept.shard {
			visit(fragment)
		}
	}
	return nil
}

// checkRetainedSegments returns the damage of the first retained segment of bound that has not been put back.
func (s Stream) checkRetainedSegments(ctx context.Context, bound *lowerBound) error {
	for _, kept := range bound.relocatedLogs {
		if !kept.isRetainedSegment() {
			continue
		}
		if err := s.readRelocatedLog(ctx, kept, func(ShardFragment) {}); record.IsCorruption(err) {
			return err
		}
	}
	return nil
}
