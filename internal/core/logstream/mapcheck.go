package logstream

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CheckMap returns data_corrupt if one of streams has an epoch that m has not activated. An owner appends only in an
// active epoch, so the map was then rolled back, provided that m was still current after the streams were read.
func CheckMap(m *clustermap.Map, streams ...Summary) error {
	for _, stream := range streams {
		var ends Floors
		ends.merge(stream.Floors)
		for _, extent := range stream.Extents {
			ends.raise(extent.Shard, extent.End)
		}
		for _, shard := range slices.Sorted(maps.Keys(ends.Positions)) {
			epoch := ends.Positions[shard].Epoch
			if int(shard) >= len(m.Shards) || epoch > m.Shards[shard].LastActive().Epoch {
				return record.NewCorruptionError(clustermap.Key,
					fmt.Errorf("it lacks epoch %d of shard %d, which is in %s%v", epoch, shard, KeyPrefix, stream.ID))
			}
		}
	}
	return nil
}

// ReadSummaries describes the streams of the registered processes, which include those that a rolled-back map
// omits. The summary of a stream is empty if damage hides its end.
func ReadSummaries(ctx context.Context, client bucket.Client) ([]Summary, error) {
	processes, err := clustermap.ListRegistrations(ctx, client)
	if err != nil {
		return nil, err
	}
	summaries := make([]Summary, len(processes))
	return summaries, client.Runtime.RunParallel(ctx, len(processes),
		2*verifyStreamCount, func(ctx context.Context, index int) error {
			found, err := Stream{Client: client, ID: processes[index]}.open(ctx, false)
			if record.IsCorruption(err) {
				return nil
			}
			summaries[index] = Summary{processes[index], found.extents, found.bound.floors}
			return err
		})
}
