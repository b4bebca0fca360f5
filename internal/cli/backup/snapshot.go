package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// snapshot is a shard after a prefix of its log.
type snapshot struct {
	manifest *manifest.Manifest
	// log is contiguous. It begins at or before the manifest's checkpoint, and each range ends after it.
	log []logRange
	// mayLackWrites says that acknowledged writes after the end may be lost, which the source had yet to report.
	mayLackWrites bool
}

// logRange names an object with the entries after previous, through end.
type logRange struct {
	previous, end record.Position
	// hasDeletion says that one of them deletes an account.
	hasDeletion bool
}

func describeFragment(fragment record.Fragment) logRange {
	return logRange{fragment.Previous, fragment.End(), slices.ContainsFunc(
		fragment.Entries, func(entry record.Entry) bool {
			return entry.Kind() == record.EntryWrite && entry.Write().DeleteAccount
		})}
}

func getShardPrefix(shard record.ShardID) string { return fmt.Sprintf("shards/%d/", shard) }

func getSnapshotKey(shard record.ShardID, runNumber uint64) string {
	return fmt.Sprintf("%ssnapshots/%d", getShardPrefix(shard), runNumber)
}

func (r logRange) getKey(shard record.ShardID) string {
	return fmt.Sprintf("%slog/%v-%v", getShardPrefix(shard), r.previous, r.end)
}

func (s *snapshot) getEnd() record.Position {
	if len(s.log) == 0 {
		return s.manifest.Checkpoint.Position
	}
	return s.log[len(s.log)-1].end
}

// hasDeletedData reports whether the snapshot may hold bytes of a deleted account.
func (s *snapshot) hasDeletedData() bool {
	return s.manifest.ComputeTotals().HasUnerasedDeletion ||
		slices.ContainsFunc(s.log, func(stored logRange) bool { return stored.hasDeletion })
}

// snapshotObject is a table, or else a range of the log.
type snapshotObject struct {
	key   string
	table *table.Info
	log   logRange
}

func (o snapshotObject) estimateBytes() int64 {
	if o.table == nil {
		return maxLogObjectBytes
	}
	return o.table.SizeBytes()
}

// listObjects returns the objects that the snapshot needs.
func (s *snapshot) listObjects() (objects []snapshotObject) {
	for info := range s.manifest.AllTables() {
		objects = append(objects, snapshotObject{key: info.ID.ObjectKey(), table: info})
	}
	for _, stored := range s.log {
		objects = append(objects, snapshotObject{key: stored.getKey(s.manifest.Shard), log: stored})
	}
	return objects
}

func (s *snapshot) listKeys() (keys []string) {
	for _, object := range s.listObjects() {
		keys = append(keys, object.key)
	}
	return keys
}

func (s *snapshot) encode() []byte {
	data := codec.AppendUvarint(codec.AppendBytes(snapshotFormat.Begin(nil), s.manifest.Encode()), uint64(len(s.log)))
	for _, stored := range s.log {
		data = codec.AppendBool(record.AppendPosition(record.AppendPosition(data, stored.previous), stored.end),
			stored.hasDeletion)
	}
	if s.mayLackWrites {
		// Otherwise it is omitted, so that earlier releases can read the snapshot.
		data = codec.AppendBool(data, true)
	}
	return snapshotFormat.End(data, 0)
}

// decodeSnapshot reports every failure through d. The error is that of the manifest, which can name a later version.
func decodeSnapshot(d *codec.Decoder, clusterID string, shard record.ShardID) (*snapshot, error) {
	m, err := manifest.Decode(shard, bucket.Object{Data: d.ReadBytes()})
	if err != nil || m.ClusterID != clusterID {
		d.Fail()
		return nil, err
	}
	s := &snapshot{manifest: m}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		stored := logRange{record.ReadPosition(d), record.ReadPosition(d), d.ReadBool()}
		if stored.previous.Index > s.getEnd().Index || stored.end.Index <= s.getEnd().Index {
			d.Fail()
		}
		s.log = append(s.log, stored)
	}
	s.mayLackWrites = d.Len() > 0 && d.ReadBool()
	return s, nil
}

func loadSnapshot(
	ctx context.Context, client bucket.Client, clusterID string, shard record.ShardID, runNumber uint64,
) (*snapshot, error) {
	var manifestErr error
	key := getSnapshotKey(shard, runNumber)
	s, err := loadObject(ctx, client, key, snapshotFormat, func(d *codec.Decoder) (s *snapshot) {
		s, manifestErr = decodeSnapshot(d, clusterID, shard)
		return s
	})
	if manifestErr != nil {
		err = record.NewCorruptionError(key, errors.New("its copy of "+record.ConvertError(manifestErr).Message))
	}
	return s, err
}

func encodeLog(clusterID string, shard record.ShardID, fragment record.Fragment) []byte {
	header := codec.AppendUint32(codec.AppendBytes(logFormat.Begin(nil), clusterID), uint32(shard))
	return logFormat.End(record.AppendFragment(header, fragment), 0)
}

func loadLog(
	ctx context.Context, client bucket.Client, clusterID string, shard record.ShardID, stored logRange,
) (record.Fragment, error) {
	return loadObject(ctx, client, stored.getKey(shard), logFormat, func(d *codec.Decoder) record.Fragment {
		isOwn := d.ReadString() == clusterID && record.ShardID(d.ReadUint32()) == shard
		fragment := record.ReadFragment(d, nil)
		if !isOwn || stored.previous != fragment.Previous || stored.end != fragment.End() {
			d.Fail()
		}
		return fragment
	})
}
