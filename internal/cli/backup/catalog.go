package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

const catalogKey, catalogCopyKey = "backup", "backup-copy"

// catalog lists the complete generations. Replacing it is the only way that one comes to exist.
type catalog struct {
	clusterID string
	// runCount numbers the runs of Backup, including the unfinished. nonce tells apart two that begin at once.
	// The catalog's copy has it inverted once the run has ended.
	runCount, nonce uint64
	// generations has the oldest first.
	generations []generation
	// etag is that of the object at catalogKey. If that is missing or damaged, damage says so.
	etag   string
	damage error
	// unlistedRun, unless 0, is a run that the copy does not know, because its release wrote no copy.
	unlistedRun uint64
	// hasUnknownShardCount says that the generations of such runs are not rebuilt yet.
	hasUnknownShardCount bool
	// hasUnprovenShardCount says that they were rebuilt, but that the accounts also fit a larger cluster.
	hasUnprovenShardCount bool
}

// generation is the result of one run of Backup.
type generation struct {
	runNumber   uint64
	startTimeMs int64
	// maxEpoch is at least the highest epoch of any shard when the run ended. See Map.EstimateEpoch.
	maxEpoch record.Epoch
	// timelines are those of the source when the run ended. With them, restored records keep their revisions.
	timelines record.Timelines
	// settings are those of the source, if it had any. Otherwise the restored cluster takes its nodes' flags.
	settings settings.Record
	// snapshotRuns has, for each shard, the number of the run that wrote its snapshot, or 0 if it has none.
	snapshotRuns []uint64
	// skipped has the shards that were damaged in the source, in ascending order. See also isRebuilt.
	skipped []skippedShard
}

// skippedShard keeps the snapshot of the last generation that could copy it, if there was one.
type skippedShard struct {
	shard record.ShardID
	// copyTimeMs is the start of that generation, or 0.
	copyTimeMs int64
}

func (s skippedShard) String() string {
	if s.copyTimeMs == 0 {
		return fmt.Sprintf("shard %d is empty, because it was damaged in the source and has no earlier copy", s.shard)
	}
	return fmt.Sprintf("shard %d is as of %s, because it was damaged in the source", s.shard, formatTime(s.copyTimeMs))
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }

// getCopyTimeMs returns the time by which g's snapshot of shard has all flushed writes, or 0.
func (g *generation) getCopyTimeMs(shard record.ShardID) int64 {
	for _, skipped := range g.skipped {
		if skipped.shard == shard {
			return skipped.copyTimeMs
		}
	}
	return g.startTimeMs
}

func (g *generation) getStartTime() time.Time { return time.UnixMilli(g.startTimeMs).UTC() }

func (c *catalog) encode() []byte {
	// Version 2 adds timelines and settings. Without any, the release of cluster version 4 can read the catalog.
	// A source of cluster version 5 always has settings, which keeps that release from restoring its packed blocks.
	format := catalogFormat
	needsVersion2 := func(g generation) bool { return len(g.timelines) > 0 || g.settings.IsSet() }
	if !slices.ContainsFunc(c.generations, needsVersion2) {
		format.Version = 1
	}
	data := codec.AppendBytes(format.Begin(nil), c.clusterID)
	data = codec.AppendUint64(codec.AppendUvarint(data, c.runCount), c.nonce)
	data = codec.AppendUvarint(data, uint64(len(c.generations)))
	for _, g := range c.generations {
		data = codec.AppendUint32(codec.AppendUint64(codec.AppendUvarint(data, g.runNumber), uint64(g.startTimeMs)),
			uint32(g.maxEpoch))
		data = codec.AppendUvarint(data, uint64(len(g.snapshotRuns)))
		for _, runNumber := range g.snapshotRuns {
			data = codec.AppendUvarint(data, runNumber)
		}
	}
	for index, g := range c.generations {
		for _, skipped := range g.skipped {
			data = codec.AppendUint32(codec.AppendUvarint(data, uint64(index)), uint32(skipped.shard))
			data = codec.AppendUint64(data, uint64(skipped.copyTimeMs))
		}
		if len(g.timelines) > 0 {
			data = record.AppendTimelines(codec.AppendUvarint(data, uint64(len(c.generations)+index)), g.timelines)
		}
		if g.settings.IsSet() {
			data = g.settings.Append(codec.AppendUvarint(data, uint64(2*len(c.generations)+index)))
		}
	}
	return format.End(data, 0)
}

func decodeCatalog(d *codec.Decoder) *catalog {
	c := &catalog{clusterID: d.ReadString(), runCount: d.ReadUvarint(), nonce: d.ReadUint64()}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		g := generation{
			runNumber: d.ReadUvarint(), startTimeMs: int64(d.ReadUint64()), maxEpoch: record.Epoch(d.ReadUint32()),
		}
		for shardCount := d.ReadCount(); shardCount > 0 && !d.Failed(); shardCount-- {
			g.snapshotRuns = append(g.snapshotRuns, d.ReadUvarint())
		}
		c.generations = append(c.generations, g)
		shardCount := len(g.snapshotRuns)
		if shardCount == 0 || shardCount > clustermap.MaxShardCount ||
			shardCount != len(c.generations[0].snapshotRuns) {
			d.Fail()
		}
	}
	for d.Len() > 0 {
		// The count of generations is added to the index of one that timelines follow, and twice for settings.
		switch index, count := d.ReadUvarint(), uint64(len(c.generations)); {
		case index < count:
			g := &c.generations[index]
			g.skipped = append(g.skipped, skippedShard{record.ShardID(d.ReadUint32()), int64(d.ReadUint64())})
		case index < 2*count:
			c.generations[index-count].timelines = record.ReadTimelines(d)
		case index < 3*count:
			c.generations[index-2*count].settings = settings.Read(d)
		default:
			d.Fail()
			return c
		}
	}
	return c
}

// loadCatalog falls back on the catalog's copy. It returns bucket.ErrNotFound if there is no backup.
func loadCatalog(ctx context.Context, client bucket.Client) (*catalog, error) {
	// The copy is read first, so that an intact catalog has at least its run.
	copied, _, copyErr := loadCatalogObject(ctx, client, catalogCopyKey)
	if copyErr != nil && !isMissingOrDamaged(copyErr) {
		return nil, copyErr
	}
	c, etag, err := loadCatalogObject(ctx, client, catalogKey)
	useCopy := func(problem string) {
		copied.damage = record.NewCorruptionError(catalogKey, errors.New(problem))
		c, err = copied, copied.rebuildGenerations(ctx, client, 0)
	}
	switch {
	case isMissingOrDamaged(err) && copyErr == nil:
		useCopy("it is missing or damaged, but has a copy")
	case isMissingOrDamaged(err) && record.IsCorruption(copyErr):
		err = copyErr
	case err != nil || copyErr != nil || copied.clusterID != c.clusterID:
	case copied.runCount > c.runCount,
		copied.runCount == c.runCount && copied.nonce == ^c.nonce && !c.hasFinishedRun():
		useCopy("it was rolled back, but has a newer copy")
	}
	if err != nil {
		return nil, err
	}
	c.etag = etag
	return c, nil
}

func isMissingOrDamaged(err error) bool {
	return record.IsCorruption(err) || errors.Is(err, bucket.ErrNotFound)
}

// hasFinishedRun reports whether the last run has added a generation.
func (c *catalog) hasFinishedRun() bool {
	return len(c.generations) > 0 && c.generations[len(c.generations)-1].runNumber == c.runCount
}

// loadCatalogObject also returns the ETag of a damaged object.
func loadCatalogObject(ctx context.Context, client bucket.Client, key string) (_ *catalog, etag string, _ error) {
	object, err := client.Get(ctx, key, bucket.Range{})
	if err != nil {
		return nil, "", err
	}
	c, err := decodeObject(key, object.Data, catalogFormat, decodeCatalog)
	return c, object.ETag, err
}
