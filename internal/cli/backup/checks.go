package backup

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var checksFormat = codec.Format{Magic: "QBCK", Version: 1}

// shardChecks has the checksums of a shard's objects that were found intact. A read that matches one need not check the
// rows again, and a restore compares it with that of a copy on the server. It spares a backup no read, because damage
// can keep an object's size and ETag.
type shardChecks struct {
	// runNumber is that of the run that has read or written all of objects.
	runNumber uint64
	objects   listing
}

func getChecksKey(shard record.ShardID) string { return getShardPrefix(shard) + "checks" }

func (c *shardChecks) encode() []byte {
	// The previous release spreads its reads by a turn and by ages.
	const turn, age = 0, 0
	data := codec.AppendUvarint(codec.AppendUvarint(checksFormat.Begin(nil), c.runNumber), turn)
	data = codec.AppendUvarint(data, uint64(len(c.objects)))
	for _, key := range c.objects.listKeys() {
		object := c.objects[key]
		data = codec.AppendBytes(codec.AppendBytes(data, key), object.ETag)
		data = codec.AppendUvarint(data, uint64(object.SizeBytes))
		data = codec.AppendUint32(codec.AppendUint32(data, object.checksum), object.metadataChecksum)
		data = codec.AppendUint32(data, age)
	}
	return checksFormat.End(data, 0)
}

func decodeChecks(d *codec.Decoder) shardChecks {
	c := shardChecks{runNumber: d.ReadUvarint(), objects: listing{}}
	_ = d.ReadUvarint() // The turn.
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		info := bucket.ObjectInfo{Key: d.ReadString(), ETag: d.ReadString(), SizeBytes: int64(d.ReadUvarint())}
		c.objects[info.Key] = storedObject{info, d.ReadUint32(), d.ReadUint32()}
		_ = d.ReadUint32() // The age.
	}
	return c
}

// loadChecks returns empty checks if their object is missing or damaged.
func loadChecks(ctx context.Context, client bucket.Client, shard record.ShardID) (shardChecks, error) {
	checks, err := loadObject(ctx, client, getChecksKey(shard), checksFormat, decodeChecks)
	if record.IsCorruption(err) {
		return shardChecks{}, nil
	}
	return checks, err
}

func (c *shardCopy) loadOwnChecks(ctx context.Context) (err error) {
	if c.listed.has(getChecksKey(c.log.Shard)) {
		c.checks, err = loadChecks(ctx, c.destination, c.log.Shard)
	}
	return err
}

// storeChecks yields to another writer, whose checks are as true as these.
func (c *shardCopy) storeChecks(ctx context.Context) error {
	if len(c.intact) == 0 {
		return nil
	}
	key, checks := getChecksKey(c.log.Shard), shardChecks{c.catalog.runCount, c.intact}
	_, err := c.destination.Swap(ctx, key, checks.encode(), c.listed[key].ETag)
	if isConflict(err) {
		return nil
	}
	return err
}
