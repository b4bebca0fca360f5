package logstream

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// trim deletes the listed segments below bound, all of which must be checkpointed, and with isSealed
// those beyond it too. A listing has the ones that a late PUT created again. Seals stay.
func (s Stream) trim(ctx context.Context, objects []bucket.ObjectInfo, bound lowerBound, isSealed bool) error {
	if err := s.raiseBound(ctx, bound); err != nil {
		return err
	}
	var keys []string
	for _, object := range objects {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if isSlot && (sequence < bound.sequence || isSealed) && !IsSeal(int(object.SizeBytes)) || isSealed && object.Key == GetAnswersKey(s.ID) {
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
	for _, extent := range extents {
		found.floors.raise(extent.Shard, extent.End)
	}
	objects, err := s.Client.List(ctx, KeyPrefix+s.ID.String()+"/")
	if err == nil {
		err = s.trim(ctx, objects, lowerBound{found.end, found.floors}, found.isSealed)
	}
	return err == nil, err
}
