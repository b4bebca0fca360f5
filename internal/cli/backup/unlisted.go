package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// isRebuilt reports whether rebuildGenerations has made g. A run that skips every shard adds no generation.
func (g *generation) isRebuilt() bool { return len(g.skipped) == len(g.snapshotRuns) }

func (g *generation) describeRebuild() string {
	return fmt.Sprintf("the generation of %s was rebuilt from its snapshots, because %q lacks run %d; that time is of "+
		"its last write, and if the run was interrupted, some shards are as in the generation before it",
		formatTime(g.startTimeMs), catalogCopyKey, g.runNumber)
}

// rebuildGenerations adds to c, which is the catalog's copy, the later runs of releases that write no copy. A snapshot
// is stored after its objects, so each is whole. Nothing proves that a run has ended, so all shards count as skipped.
// shardCount is that of the cluster, or 0 if it is unknown.
func (c *catalog) rebuildGenerations(ctx context.Context, client bucket.Client, shardCount int) error {
	if len(c.generations) > 0 {
		shardCount = len(c.generations[0].snapshotRuns)
	}
	shardsByRun, err := listSnapshots(ctx, client, shardCount)
	runNumbers := slices.Sorted(maps.Keys(shardsByRun))
	if err != nil || len(runNumbers) == 0 || slices.Max(runNumbers) <= c.runCount {
		return err
	}
	c.unlistedRun = slices.Max(runNumbers)
	// Without an earlier generation, a run needs a snapshot of every shard.
	listed := generation{snapshotRuns: slices.Repeat([]uint64{1}, shardCount)}
	if len(c.generations) > 0 {
		listed = c.generations[len(c.generations)-1]
	}
	if c.hasUnknownShardCount = len(listed.snapshotRuns) == 0; c.hasUnknownShardCount {
		return nil
	}
	newestRuns, timeMs := map[record.ShardID]uint64{}, listed.startTimeMs
	for _, runNumber := range runNumbers {
		for _, shard := range shardsByRun[runNumber] {
			newestRuns[shard] = runNumber
		}
		if runNumber <= c.runCount {
			continue
		}
		g := generation{runNumber: runNumber, startTimeMs: timeMs + 1}
		g.maxEpoch, g.timelines, g.settings = listed.maxEpoch, listed.timelines, listed.settings
		for shard := range record.ShardID(len(listed.snapshotRuns)) {
			if newestRuns[shard] >= listed.snapshotRuns[shard] {
				g.snapshotRuns = append(g.snapshotRuns, newestRuns[shard])
				g.skipped = append(g.skipped, skippedShard{shard, listed.getCopyTimeMs(shard)})
			}
		}
		// A generation that lacks a snapshot has expired.
		if len(g.snapshotRuns) < len(listed.snapshotRuns) {
			continue
		}
		if err := g.includeSnapshots(ctx, client, c.clusterID, shardsByRun[runNumber]); err != nil {
			return err
		}
		c.generations, timeMs, listed.maxEpoch = append(c.generations, g), g.startTimeMs, g.maxEpoch
	}
	return nil
}

// listSnapshots returns the shards of which each run has a snapshot. With a shardCount of 0, it must list the
// tables too.
func listSnapshots(ctx context.Context, client bucket.Client, shardCount int) (map[uint64][]record.ShardID, error) {
	listings := make([][]bucket.ObjectInfo, max(shardCount, 1))
	err := client.Runtime.RunParallel(ctx, len(listings),
		parallelShardCount, func(ctx context.Context, index int) (err error) {
			prefix := "shards/"
			if shardCount > 0 {
				prefix = getShardPrefix(record.ShardID(index)) + "snapshots/"
			}
			listings[index], err = client.List(ctx, prefix)
			return err
		})
	shardsByRun := map[uint64][]record.ShardID{}
	for _, object := range slices.Concat(listings...) {
		var shard record.ShardID
		var runNumber uint64
		if _, err := fmt.Sscanf(object.Key, "shards/%d/snapshots/%d", &shard, &runNumber); err == nil {
			shardsByRun[runNumber] = append(shardsByRun[runNumber], shard)
		}
	}
	return shardsByRun, err
}

// includeSnapshots raises the time and epoch of g to those of its run's snapshots of shards. Verify reports damage.
func (g *generation) includeSnapshots(
	ctx context.Context, client bucket.Client, clusterID string, shards []record.ShardID,
) error {
	ends := make([]record.Checkpoint, len(shards))
	err := client.Runtime.RunParallel(ctx, len(shards), parallelTableCount, func(ctx context.Context, index int) error {
		s, err := loadSnapshot(ctx, client, clusterID, shards[index], g.runNumber)
		if err == nil {
			ends[index].Position = s.getEnd()
			ends[index].TimeUs, err = s.readLastTimeUs(ctx, client)
		}
		if record.IsCorruption(err) {
			return nil
		}
		return err
	})
	for _, end := range ends {
		g.startTimeMs, g.maxEpoch = max(g.startTimeMs, (end.TimeUs+999)/1000), max(g.maxEpoch, end.Position.Epoch)
	}
	return err
}

// readLastTimeUs returns the last commit time in s.
func (s *snapshot) readLastTimeUs(ctx context.Context, client bucket.Client) (int64, error) {
	for _, stored := range slices.Backward(s.log) {
		fragment, err := loadLog(ctx, client, s.manifest.ClusterID, s.manifest.Shard, stored)
		if err != nil {
			return 0, err
		}
		for _, entry := range slices.Backward(fragment.Entries) {
			if entry.TimeUs() != 0 {
				return entry.TimeUs(), nil
			}
		}
	}
	return s.manifest.Checkpoint.TimeUs, nil
}
