package logstream

import (
	"context"
	"errors"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// maybeDeleteSupersededRestore deletes the stream if it is from another restore than the one that made the cluster.
// That run is fenced, so no map ever names its stream, which has only copies from a backup.
func (s *listedStream) maybeDeleteSupersededRestore(ctx context.Context, m *clustermap.Map) (isDeleted bool, _ error) {
	isSuperseded, err := s.isFromSupersededRestore(ctx, m)
	if record.IsCorruption(err) || errors.Is(err, errCollected) || errors.Is(err, bucket.ErrNotFound) {
		return false, nil // The stream then counts as omitted.
	}
	if err != nil || !isSuperseded {
		return false, err
	}
	var keys []string
	for _, object := range s.objects {
		keys = append(keys, object.Key)
	}
	return true, s.Client.Delete(ctx, keys)
}

func (s *listedStream) isFromSupersededRestore(ctx context.Context, m *clustermap.Map) (bool, error) {
	if m.FindMember(s.ID) != nil || s.ID.String() == m.ClusterID {
		return false, nil
	}
	if isPlanned, err := s.isPlanned(ctx); !isPlanned {
		return false, err
	}
	// The bucket may belong to that restore, with m stale or foreign. A takeover stores a manifest for every shard.
	stored, err := manifest.Load(ctx, s.Client, 0)
	for shard := 1; shard < len(m.Shards) && (record.IsCorruption(err) || err == nil && stored.Sequence == 0); shard++ {
		stored, err = manifest.Load(ctx, s.Client, record.ShardID(shard))
	}
	if err != nil || stored.ClusterID != m.ClusterID {
		return false, err
	}
	err = clustermap.Check(ctx, s.Client, m)
	return err == nil, err
}

// isPlanned reports whether the last listed segment is from a Plan.
func (s *listedStream) isPlanned(ctx context.Context) (bool, error) {
	sequence, hasSegment := findLastSegment(s.objects)
	if !hasSegment {
		return false, nil
	}
	last, err := s.readHeader(ctx, sequence)
	return err == nil && len(last.LowestPositions) == 0 &&
		(last.isPlannedFragment() || arePlannedExtents(last.Extents, sequence)), err
}
