// Package manifest defines the object that names a shard's tables. Replacing it by
// compare-and-swap is the only way that a shard's stored state changes.
package manifest

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var format = codec.Format{Magic: "QMAN", Version: 1}

// Manifest is a shard's state after a prefix of its log. It is immutable once shared.
type Manifest struct {
	Shard record.ShardID
	// Epoch is that of the writer. No writer replaces a manifest with a higher one.
	Epoch record.Epoch
	// Sequence counts the versions, so that no two have the same ETag. It is 0 for an absent manifest.
	Sequence   uint64
	Checkpoint record.Checkpoint
	// HorizonMs is the timestamp before which request rows may have been dropped.
	HorizonMs int64
	// ErasedIndex is the log index through which account deletions have been erased from the tables.
	ErasedIndex uint64
	// Runs cover disjoint intervals of the log, the newest first.
	Runs []Run
	// ETag is that of the stored object. It is not encoded.
	ETag string
}

// GetObjectKey returns the key of a shard's manifest.
func GetObjectKey(shard record.ShardID) string { return fmt.Sprintf("shards/%d/manifest", shard) }

// ParseObjectKey is the inverse of GetObjectKey.
func ParseObjectKey(key string) (shard record.ShardID, isManifest bool) {
	_, err := fmt.Sscanf(key, "shards/%d/manifest", &shard)
	return shard, err == nil && GetObjectKey(shard) == key
}

// Tables iterates over the tables of all runs, the newest run first.
func (m *Manifest) Tables() iter.Seq[*table.Info] {
	return func(yield func(*table.Info) bool) {
		for _, run := range m.Runs {
			for _, info := range run {
				if !yield(info) {
					return
				}
			}
		}
	}
}

// CollectTableIDs returns the set of the manifest's tables.
func (m *Manifest) CollectTableIDs() map[table.ID]bool {
	ids := map[table.ID]bool{}
	for info := range m.Tables() {
		ids[info.ID] = true
	}
	return ids
}

// Totals are sums over the tables of a manifest.
type Totals struct {
	TableCount, SizeBytes, RowCount int64
	// HasUnerasedDeletion is true if a table may hold bytes of a deleted account.
	HasUnerasedDeletion bool
}

// ComputeTotals returns the sums over all tables.
func (m *Manifest) ComputeTotals() (totals Totals) {
	for info := range m.Tables() {
		totals.TableCount++
		totals.SizeBytes += info.SizeBytes()
		totals.RowCount += info.RowCount
		totals.HasUnerasedDeletion = totals.HasUnerasedDeletion || info.MaxDeletionIndex > m.ErasedIndex
	}
	return totals
}

// Encode returns the stored form.
func (m *Manifest) Encode() []byte {
	data := codec.AppendUint32(codec.AppendUint32(format.Begin(nil), uint32(m.Shard)), uint32(m.Epoch))
	data = record.AppendCheckpoint(codec.AppendUint64(data, m.Sequence), m.Checkpoint)
	data = codec.AppendUint64(codec.AppendUint64(data, uint64(m.HorizonMs)), m.ErasedIndex)
	data = codec.AppendUvarint(data, uint64(len(m.Runs)))
	for _, run := range m.Runs {
		data = codec.AppendUvarint(data, uint64(len(run)))
		for _, info := range run {
			data = table.AppendInfo(data, info)
		}
	}
	return format.End(data, 0)
}

// Decode parses a shard's manifest. The zero Object gives the manifest of an empty shard. Any
// error is a *record.Error with CodeDataCorrupt.
func Decode(shard record.ShardID, object bucket.Object) (*Manifest, error) {
	if object.ETag == "" && len(object.Data) == 0 {
		return &Manifest{Shard: shard}, nil
	}
	payload, err := format.Open(object.Data)
	if err != nil {
		return nil, record.NewCorruptionError(GetObjectKey(shard), err)
	}
	d := codec.NewDecoder(payload)
	m := &Manifest{
		Shard: record.ShardID(d.ReadUint32()), Epoch: record.Epoch(d.ReadUint32()), Sequence: d.ReadUint64(),
		Checkpoint: record.ReadCheckpoint(&d), HorizonMs: int64(d.ReadUint64()), ErasedIndex: d.ReadUint64(), ETag: object.ETag,
	}
	for runCount := d.ReadCount(); runCount > 0 && !d.Failed(); runCount-- {
		m.Runs = append(m.Runs, readRun(&d, shard))
	}
	if err = d.Finish(); err == nil && m.Shard != shard {
		err = fmt.Errorf("the manifest belongs to shard %d", m.Shard)
	}
	if err != nil {
		return nil, record.NewCorruptionError(GetObjectKey(shard), err)
	}
	return m, nil
}

// Load reads a shard's manifest. See Decode.
func Load(ctx context.Context, client bucket.Client, shard record.ShardID) (*Manifest, error) {
	object, err := client.Get(ctx, GetObjectKey(shard), bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return &Manifest{Shard: shard}, nil
	}
	if err != nil {
		return nil, err
	}
	return Decode(shard, object)
}
