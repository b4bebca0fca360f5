package backup

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var inventoryFormat = codec.Format{Magic: "QBIN", Version: 1}

// listing indexes objects by key.
type listing map[string]bucket.ObjectInfo

func (l listing) has(key string) bool { return l[key].Key != "" }

func (l listing) listKeys() []string { return slices.Sorted(maps.Keys(l)) }

// inventory has the size and ETag with which each object of a shard was last known to be intact. It
// only saves reads: a restore needs none, and without one a backup reads all that it reuses.
type inventory struct {
	// fullCheckRun is the last run that read or wrote every one of the objects.
	fullCheckRun uint64
	objects      listing
}

func getInventoryPrefix(shard record.ShardID) string { return getShardPrefix(shard) + "inventory/" }

func (i *inventory) encode() []byte {
	data := codec.AppendUvarint(inventoryFormat.Begin(nil), i.fullCheckRun)
	data = codec.AppendUvarint(data, uint64(len(i.objects)))
	for _, key := range i.objects.listKeys() {
		data = codec.AppendUvarint(codec.AppendBytes(data, key), uint64(i.objects[key].SizeBytes))
		data = codec.AppendBytes(data, i.objects[key].ETag)
	}
	return inventoryFormat.End(data, 0)
}

func decodeInventory(d *codec.Decoder) inventory {
	decoded := inventory{d.ReadUvarint(), listing{}}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		object := bucket.ObjectInfo{Key: d.ReadString(), SizeBytes: int64(d.ReadUvarint()), ETag: d.ReadString()}
		decoded.objects[object.Key] = object
	}
	return decoded
}

// loadInventory returns the newest inventory in c.listed and its key, or zero values if it is unusable.
func (c *shardCopy) loadInventory(ctx context.Context) (_ inventory, newestKey string, _ error) {
	var newestRun uint64
	prefix := getInventoryPrefix(c.log.Shard)
	for key := range c.listed {
		runNumber, err := strconv.ParseUint(strings.TrimPrefix(key, prefix), 10, 64)
		if err == nil && runNumber > newestRun {
			newestRun, newestKey = runNumber, key
		}
	}
	if newestKey == "" {
		return inventory{}, "", nil
	}
	loaded, err := loadObject(ctx, c.destination, newestKey, inventoryFormat, decodeInventory)
	if record.IsCorruption(err) {
		return inventory{}, "", nil
	}
	return loaded, newestKey, err
}

// isFullCheckDue reports whether this run reads all that it reuses of a shard. The shards take turns,
// and one whose turn fell to an unfinished run is read before its last check leaves the kept generations.
func (r *backupRun) isFullCheckDue(shard record.ShardID, fullCheckRun uint64) bool {
	if (uint64(shard)+r.next.runNumber)%uint64(r.keepCount) == 0 || fullCheckRun == 0 {
		return true
	}
	return len(r.kept) == r.keepCount-1 && fullCheckRun < r.kept[0].runNumber
}
