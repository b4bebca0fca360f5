package logstream

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
)

// raiseBound stores a lower bound of at least bound. It must precede every deletion, because a
// reader relies on it to tell a deleted segment from a free slot.
func (s Stream) raiseBound(ctx context.Context, bound Sequence) error {
	for {
		current, etag, err := s.readBound(ctx)
		if err != nil || current >= bound {
			return err
		}
		encoded := boundFormat.End(codec.AppendUint64(boundFormat.Begin(nil), uint64(bound)), 0)
		_, err = s.Client.Swap(ctx, getBoundKey(s.ID), encoded, etag)
		if _, isConflict := errors.AsType[*bucket.ConflictError](err); !isConflict {
			return err
		}
	}
}

// trim deletes the segments below bound, all of which must be checkpointed, and with isSealed
// those beyond it too. It lists them, to catch the ones that a late PUT created again. Seals stay.
func (s Stream) trim(ctx context.Context, bound Sequence, isSealed bool) error {
	if err := s.raiseBound(ctx, bound); err != nil {
		return err
	}
	objects, err := s.Client.List(ctx, getSlotPrefix(s.ID))
	if err != nil {
		return err
	}
	var keys []string
	for _, object := range objects {
		if _, sequence, ok := ParseSlotKey(object.Key); ok && (sequence < bound || isSealed) && !IsSeal(int(object.SizeBytes)) {
			keys = append(keys, object.Key)
		}
	}
	return s.Client.Delete(ctx, keys)
}

// Collect deletes the segments of a process that cannot do so itself, if m shows that checkpoints
// cover all of them. It seals the stream if m says that the process is dead. Any version of the
// map is safe here, because what a version proves stays true.
func (s Stream) Collect(ctx context.Context, m *clustermap.Map) (isCollected bool, err error) {
	found, extents, err := s.open(ctx, m.GetState(s.ID) == clustermap.Dead)
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(extents, func(extent Extent) bool {
		return int(extent.Shard) >= len(m.Shards) || extent.End.IsAfter(m.Shards[extent.Shard].CheckpointedThrough())
	}) {
		return false, nil
	}
	err = s.trim(ctx, found.end, found.isSealed)
	return err == nil, err
}
