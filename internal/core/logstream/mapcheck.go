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

// CheckMap returns data_corrupt if the stream has an epoch that m has not activated. An owner appends only in an
// active epoch, so m was then rolled back, provided that it was read after the stream.
func (s *Summary) CheckMap(m *clustermap.Map) error {
	var ends Floors
	ends.merge(s.Floors)
	for _, extent := range s.Extents {
		ends.raise(extent.Shard, extent.End)
	}
	for _, shard := range slices.Sorted(maps.Keys(ends.Positions)) {
		epoch := ends.Positions[shard].Epoch
		if int(shard) >= len(m.Shards) || epoch > m.Shards[shard].LastActive().Epoch {
			return record.NewCorruptionError(clustermap.Key,
				fmt.Errorf("it lacks epoch %d of shard %d, which is in %s%v, so a version after %d is needed",
					epoch, shard, KeyPrefix, s.ID, m.Version))
		}
	}
	return nil
}

// CheckStoredMap applies Summary.CheckMap to the bucket's map and the stream of each registered process. The
// registrations include the processes that a rolled-back map omits. A damaged stream proves nothing.
func CheckStoredMap(ctx context.Context, client bucket.Client) error {
	processes, err := clustermap.ListRegistrations(ctx, client)
	if err != nil {
		return err
	}
	summaries := make([]Summary, len(processes))
	summarize := func(ctx context.Context, index int) error {
		found, err := Stream{Client: client, ID: processes[index]}.open(ctx, false)
		if record.IsCorruption(err) {
			return nil
		}
		summaries[index] = Summary{processes[index], found.extents, found.bound.floors}
		return err
	}
	if err := client.Runtime.RunParallel(ctx, len(processes), verifyStreamCount, summarize); err != nil {
		return err
	}
	stored, err := clustermap.Load(ctx, client)
	for index := 0; err == nil && index < len(summaries); index++ {
		err = summaries[index].CheckMap(stored.Map)
	}
	return err
}
