package backup

import (
	"bytes"
	"context"
	"fmt"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// newHistoryError is for a source that was started on an earlier copy of its bucket, and has reused epochs
// because of wrong clocks. A key holds one content, and the backup may be all that is left of the other history.
func newHistoryError(key string) error {
	return fmt.Errorf("the source has other content than the backup for %s, so it has reused revisions "+
		"after a start on an earlier copy of its bucket; back it up to another prefix", key)
}

// compareHistory reports whether m and its log tail agree with the previous snapshot, wherever they have the
// same keys or positions. It fails if their objects cannot both be stored.
func (c *shardCopy) compareHistory(
	ctx context.Context, m *manifest.Manifest, tail record.Fragment,
) (isSame bool, _ error) {
	if c.previous == nil {
		return false, nil
	}
	if err := compareTables(c.previous.manifest, m); err != nil {
		return false, err
	}
	// Histories never join again, so the last log object that can be reused stands for all before it.
	var last logRange
	for _, stored := range c.previous.log {
		if _, isFound := cutFragment(tail, stored.end); isFound && c.intact.has(stored.getKey(m.Shard)) {
			last = stored
		}
	}
	timeUs := c.previous.manifest.Checkpoint.TimeUs
	if last != (logRange{}) {
		logTimeUs, err := c.compareLog(ctx, last, tail)
		if err != nil {
			return false, err
		}
		timeUs = max(timeUs, logTimeUs)
	}
	// Of the entries in a checkpoint, only the last commit time can be compared.
	return len(tail.Entries) > 0 || timeUs == m.Checkpoint.TimeUs, nil
}

// compareTables fails if the manifests name different tables by one key.
func compareTables(copied, current *manifest.Manifest) error {
	checksums := map[table.ID]uint32{}
	for info := range copied.AllTables() {
		checksums[info.ID] = info.MetadataChecksum
	}
	for info := range current.AllTables() {
		if checksum, isShared := checksums[info.ID]; isShared && checksum != info.MetadataChecksum {
			return newHistoryError(info.ID.ObjectKey())
		}
	}
	return nil
}

// compareKeptTables precedes a repair: what looks like a damaged table of m may be an intact one of a kept generation.
func (c *shardCopy) compareKeptTables(ctx context.Context, m *manifest.Manifest) error {
	if len(c.damage) == 0 {
		return nil
	}
	for _, kept := range c.kept {
		older, err := loadSnapshot(ctx, c.destination, c.catalog.clusterID, m.Shard, kept.snapshotRuns[m.Shard])
		if err == nil {
			err = compareTables(older.manifest, m)
		}
		if err != nil && !record.IsCorruption(err) {
			return err
		}
	}
	return nil
}

// compareLog compares the entries of stored with those of tail, and returns their last commit time.
func (c *shardCopy) compareLog(ctx context.Context, stored logRange, tail record.Fragment) (timeUs int64, err error) {
	key := stored.getKey(c.log.Shard)
	err = c.withBuffer(ctx, c.intact[key].SizeBytes, func() error {
		fragment, err := loadLog(ctx, c.destination, c.catalog.clusterID, c.log.Shard, stored)
		if err != nil {
			return err
		}
		for _, entry := range fragment.Entries {
			timeUs = max(timeUs, entry.TimeUs())
			index := entry.Position().Index
			if index > tail.Previous.Index && !bytes.Equal(entry, tail.Entries[index-tail.Previous.Index-1]) {
				return newHistoryError(key)
			}
		}
		return nil
	})
	if record.IsCorruption(err) {
		c.damage[key] = err
		delete(c.intact, key)
		return 0, nil
	}
	return timeUs, err
}
