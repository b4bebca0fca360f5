package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var checksFormat = codec.Format{Magic: "QBCK", Version: 1}

// shardChecks records which objects of a shard were found intact, and when. It only saves reads: without it, a run
// reads all that it reuses. See journal/decisions/backup-rotation.md.
type shardChecks struct {
	// runNumber is that of the run that wrote it, from which the objects' ages count.
	runNumber uint64
	// turn counts the runs that have visited the shard. Run numbers would skip the turns of runs that fail early.
	turn    uint64
	objects listing
}

func getChecksKey(shard record.ShardID) string { return getShardPrefix(shard) + "checks" }

func (c *shardChecks) encode() []byte {
	data := codec.AppendUvarint(codec.AppendUvarint(checksFormat.Begin(nil), c.runNumber), c.turn)
	data = codec.AppendUvarint(data, uint64(len(c.objects)))
	for _, key := range c.objects.listKeys() {
		object := c.objects[key]
		data = codec.AppendBytes(codec.AppendBytes(data, key), object.ETag)
		data = codec.AppendUvarint(data, uint64(object.SizeBytes))
		data = codec.AppendUint32(codec.AppendUint32(data, object.checksum), object.metadataChecksum)
		data = codec.AppendUint32(data, uint32(object.age))
	}
	return checksFormat.End(data, 0)
}

func decodeChecks(d *codec.Decoder) shardChecks {
	c := shardChecks{runNumber: d.ReadUvarint(), turn: d.ReadUvarint(), objects: listing{}}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		info := bucket.ObjectInfo{Key: d.ReadString(), ETag: d.ReadString(), SizeBytes: int64(d.ReadUvarint())}
		c.objects[info.Key] = storedObject{info, d.ReadUint32(), d.ReadUint32(), int64(d.ReadUint32())}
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

// advanceTo makes the ages count from the last run of c. The run that wrote the checks counts even if it failed, and
// a later one only if it added a generation. If the catalog cannot tell how many those are, no check is valid.
func (c *shardChecks) advanceTo(current *catalog) {
	isExpired := len(current.generations) > 0 && c.runNumber < current.generations[0].runNumber
	if isExpired || c.runNumber > current.runCount {
		c.objects = nil
	}
	var elapsedCount int64
	if c.runNumber < current.runCount {
		elapsedCount++
	}
	for _, g := range current.generations {
		if g.runNumber > c.runNumber {
			elapsedCount++
		}
	}
	c.runNumber, c.turn = current.runCount, c.turn+uint64(elapsedCount)
	for key, object := range c.objects {
		object.age += elapsedCount
		c.objects[key] = object
	}
}

// trustChecked adds to c.intact the objects of s that are as they were at their last check, and are not due for
// another. An object is due at its turn, which spreads the reads evenly, and at the latest after keepCount runs.
func (c *shardCopy) trustChecked(s *snapshot) {
	objects, keepCount := s.listObjects(), int64(c.keepCount)
	getSize := func(object snapshotObject) int64 { return c.listed[object.key].SizeBytes }
	// The largest objects live longest, so their turns change least.
	slices.SortStableFunc(objects, func(a, b snapshotObject) int { return cmp.Compare(getSize(b), getSize(a)) })
	var totalBytes, precedingBytes int64
	for _, object := range objects {
		totalBytes += getSize(object)
	}
	for _, object := range objects {
		// Each turn has an equal share of the shard's bytes, and consecutive shards begin at consecutive turns.
		share := uint64(float64(precedingBytes) / float64(totalBytes+1) * float64(keepCount))
		isTurn := (c.checks.turn+uint64(c.log.Shard)+share)%uint64(keepCount) == 0
		precedingBytes += getSize(object)
		checked, isChecked := c.checks.objects.findVerified(object)
		isUnchanged := isChecked && checked.ETag != "" && checked.ObjectInfo == c.listed[object.key].ObjectInfo
		isDue := checked.age >= keepCount || isTurn && checked.age > 0
		if isUnchanged && !isDue && !c.intact.has(object.key) && c.damage[object.key] == nil {
			c.intact[object.key] = checked
		}
	}
}

func (c *shardCopy) loadOwnChecks(ctx context.Context) (err error) {
	if c.listed.has(getChecksKey(c.log.Shard)) {
		c.checks, err = loadChecks(ctx, c.destination, c.log.Shard)
	}
	c.checks.advanceTo(c.catalog)
	return err
}

// storeChecks yields to another writer, whose checks are as true as these.
func (c *shardCopy) storeChecks(ctx context.Context) error {
	if len(c.intact) == 0 {
		return nil
	}
	key, checks := getChecksKey(c.log.Shard), shardChecks{c.checks.runNumber, c.checks.turn, c.intact}
	_, err := c.destination.Swap(ctx, key, checks.encode(), c.listed[key].ETag)
	if isConflict(err) {
		return nil
	}
	return err
}
