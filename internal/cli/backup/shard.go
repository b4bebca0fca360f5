package backup

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// shardCopy is the backup of one shard.
type shardCopy struct {
	*backupRun
	log *flushedLog
	// listed has the destination's objects at the start, and present adds those copied since.
	listed, present bucket.Listing
	// previous is the shard's snapshot in the last generation, from the run previousRun, or nil.
	previous    *snapshot
	previousRun uint64
}

// copyShard gives a shard a snapshot in r.next, and returns its objects that are then garbage.
func (r *backupRun) copyShard(ctx context.Context, log *flushedLog) (garbage []string, err error) {
	c := &shardCopy{backupRun: r, log: log}
	if c.listed, err = r.listDestination(ctx, getShardPrefix(log.Shard)); err != nil {
		return nil, err
	}
	c.present = maps.Clone(c.listed)
	if err := c.loadPrevious(ctx); err != nil {
		return nil, err
	}
	next, err := c.buildSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	runNumber := c.previousRun
	if next != c.previous {
		runNumber = r.next.runNumber
		if err := r.createObject(ctx, getSnapshotKey(log.Shard, runNumber), next.encode()); err != nil {
			return nil, err
		}
	}
	r.next.snapshotRuns[log.Shard] = runNumber
	for _, key := range append(next.listKeys(), getSnapshotKey(log.Shard, runNumber)) {
		if sizeBytes, isListed := c.listed[key]; isListed {
			r.countReused(sizeBytes)
		}
		delete(c.present, key)
	}
	return c.listGarbage(ctx, runNumber)
}

// loadPrevious ignores a snapshot that is damaged or lacks an object, so that the next one is whole.
func (c *shardCopy) loadPrevious(ctx context.Context) error {
	generations := c.catalog.generations
	if len(generations) == 0 {
		return nil
	}
	c.previousRun = generations[len(generations)-1].snapshotRuns[c.log.Shard]
	previous, err := loadSnapshot(ctx, c.destination, c.catalog.clusterID, c.log.Shard, c.previousRun)
	if record.IsCorruption(err) {
		return nil
	}
	if err == nil && !slices.ContainsFunc(previous.listKeys(), func(key string) bool { return c.listed[key] == 0 }) {
		c.previous = previous
	}
	return err
}

// buildSnapshot copies the objects of a snapshot. It follows the source's manifest for as long as merges
// delete tables first; the tables that stay are not copied again.
func (c *shardCopy) buildSnapshot(ctx context.Context) (*snapshot, error) {
	var missingKey string
	for {
		m, err := storage.ReadManifest(ctx, c.source, c.catalog.clusterID, c.log.Evidence)
		if err != nil {
			return nil, err
		}
		if m.ClusterID == "" && m.Sequence > 0 {
			// Format version 1 has no history, which an owner can tell only by the missing cluster ID.
			m.History.StartTimeUs = time.Now().UnixMicro()
		}
		m.ClusterID = c.catalog.clusterID
		next := &snapshot{manifest: m}
		if slices.Contains(next.listKeys(), missingKey) {
			return nil, record.NewCorruptionError(missingKey, bucket.ErrNotFound)
		}
		tail, err := c.log.assembleTail(m.Checkpoint.Position)
		if err != nil {
			return nil, err
		}
		// Checkpoints and merges alone change no content, but an erasure must reach the backup.
		if c.previous != nil && c.previous.getEnd() == tail.End() && (c.previous.manifest.ErasedIndex == m.ErasedIndex || !c.previous.hasDeletedData()) {
			return c.previous, nil
		}
		if missingKey, err = c.copyTables(ctx, m, c.present); err != nil {
			return nil, err
		}
		if missingKey == "" {
			return next, c.copyTail(ctx, next, tail)
		}
	}
}

// copyTail adds tail to next. It reuses the previous snapshot's log as far as tail has the same entries.
func (c *shardCopy) copyTail(ctx context.Context, next *snapshot, tail record.Run) error {
	if c.previous != nil && c.previous.manifest.Checkpoint.Position.Index <= tail.Previous.Index {
		for _, stored := range c.previous.log {
			isErased := stored.hasDeletion && stored.previous.Index < next.manifest.ErasedIndex
			continuesLog := stored.previous.Index <= tail.Previous.Index && tail.Previous.Index < stored.end.Index
			if rest, isFound := cutRun(tail, stored.end); isFound && continuesLog && !isErased {
				next.log, tail = append(next.log, stored), rest
			}
		}
	}
	for len(tail.Entries) > 0 {
		count := 0
		for sizeBytes := 0; count < len(tail.Entries) && sizeBytes < maxLogObjectBytes; count++ {
			sizeBytes += len(tail.Entries[count])
		}
		part := record.Run{Previous: tail.Previous, Entries: tail.Entries[:count]}
		stored := describeRun(part)
		if key := stored.getKey(c.log.Shard); c.present[key] == 0 {
			if err := c.createObject(ctx, key, encodeLog(c.catalog.clusterID, c.log.Shard, part)); err != nil {
				return err
			}
		}
		next.log, tail = append(next.log, stored), record.Run{Previous: stored.end, Entries: tail.Entries[count:]}
	}
	return nil
}

// listGarbage returns what remains of c.present without the objects of the kept generations. The
// snapshot of nextRun must have been removed from it.
func (c *shardCopy) listGarbage(ctx context.Context, nextRun uint64) ([]string, error) {
	for _, kept := range slices.Backward(c.kept) {
		runNumber := kept.snapshotRuns[c.log.Shard]
		if runNumber == nextRun || len(c.present) == 0 {
			continue
		}
		nextRun = runNumber
		older, err := loadSnapshot(ctx, c.destination, c.catalog.clusterID, c.log.Shard, runNumber)
		if record.IsCorruption(err) {
			// What it needs is unknown, so everything stays until its generation has expired.
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		for _, key := range append(older.listKeys(), getSnapshotKey(c.log.Shard, runNumber)) {
			delete(c.present, key)
		}
	}
	return slices.Collect(maps.Keys(c.present)), nil
}
