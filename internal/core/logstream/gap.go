package logstream

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

var errNotCheckpointed = errors.New("no checkpoint covers the extent")

// encodeFiller returns the segment without fragments that replaces a redundant one which was never stored.
// Its time makes it expired from the start.
func (s Stream) encodeFiller(sequence Sequence) []byte {
	return AppendSegment(nil, &Segment{Stream: s.ID, Sequence: sequence, directories: []directory{{timeMs: 1}}})
}

// maybeFillGap lets trims pass the gap at found.end, and reports whether it has shrunk. The writer
// may be alive and will count a filler as flushed, so checkpoints must cover all that it can have put
// into the gap. Creating the slot decides any race with the writer's PUT or a seal.
func (s Stream) maybeFillGap(
	ctx context.Context, found *layout, m *clustermap.Map, expiry Expiry,
) (isTaken bool, _ error) {
	next, err := s.readHeader(ctx, found.afterGap)
	if err == nil {
		gapExtents := slices.DeleteFunc(next.Extents, func(extent Extent) bool {
			return extent.Last < found.end || extent.First >= found.afterGap
		})
		for _, extent := range gapExtents {
			next.Floors.raise(extent.Shard, extent.End)
		}
		err = s.checkCheckpointed(ctx, gapExtents, m, expiry)
	}
	if err == nil {
		_, _, err = s.raiseBound(ctx, lowerBound{floors: next.Floors})
	}
	// In descending order no filler ever ends the gap-free prefix, whose last header must have the extents.
	// If next is a filler, an earlier call has checked the slots before it.
	for end := found.afterGap; end > found.end && err == nil; end-- {
		err = s.Client.Create(ctx, getSlotKey(s.ID, end-1), s.encodeFiller(end-1))
	}
	if errors.Is(err, errNotCheckpointed) || errors.Is(err, errCollected) {
		return false, nil
	}
	if _, isConflict := errors.AsType[*bucket.ConflictError](err); isConflict {
		return true, nil
	}
	return err == nil, err
}

// checkCheckpointed returns errNotCheckpointed unless m or a manifest shows a checkpoint through the end of
// each of extents.
func (s Stream) checkCheckpointed(ctx context.Context, extents []Extent, m *clustermap.Map, expiry Expiry) error {
	return s.Client.Runtime.RunParallel(ctx, len(extents),
		expiryShardCount, func(ctx context.Context, index int) error {
			extent := &extents[index]
			if extent.isCheckpointedIn(m) {
				return nil
			}
			if expiry.ReadCheckpoint == nil {
				return errNotCheckpointed
			}
			checkpoint, err := expiry.ReadCheckpoint(ctx, extent.Shard)
			if record.IsCorruption(err) || err == nil && extent.End.IsAfter(checkpoint) {
				return errNotCheckpointed
			}
			return err
		})
}
