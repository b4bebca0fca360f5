package backup

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

const longLogExpiryMs = 4e12

var longLogEnd = record.Position{Epoch: 2, Index: 5}

// newLongLogBackup returns the backup of a shard with one table, and a log of two objects that overlap.
func newLongLogBackup(t *testing.T, value string) bucket.Store {
	copied := addGeneration(t, newStoppedCluster(t, shardContent{1, "table", "log"}), memstore.New())
	s, err := loadSnapshot(t.Context(), newClient(copied), "a", 0, 1)
	requireSuccess(t, err)
	fragment, err := loadLog(t.Context(), newClient(copied), "a", 0, s.log[0])
	requireSuccess(t, err)
	for index := fragment.End().Index + 1; index <= longLogEnd.Index; index++ {
		write := record.AppendOperation(
			record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("alice"), OperationCount: 1}),
			&record.Operation{
				Collection: []byte("posts"), Key: fmt.Append(nil, index), Value: []byte(value),
				ExpiresAtMs: longLogExpiryMs,
			})
		position := record.Position{Epoch: longLogEnd.Epoch, Index: index}
		fragment.Entries = append(fragment.Entries, record.NewWriteEntry(nil, position, 1, write))
	}
	s.log = append(s.log, describeFragment(fragment))
	replaceObject(t, copied, s.log[1].getKey(0), encodeLog("a", 0, fragment))
	replaceObject(t, copied, getSnapshotKey(0, 1), s.encode())
	return copied
}

func TestLongLogIsRestoredAsTables(t *testing.T) {
	copied := newLongLogBackup(t, "new")
	other := newLongLogBackup(t, "old")
	// The restores must differ in their digest, even if both backups began in one millisecond.
	s, err := loadSnapshot(t.Context(), newClient(other), "a", 0, 1)
	requireSuccess(t, err)
	s.manifest.Sequence++
	replaceObject(t, other, getSnapshotKey(0, 1), s.encode())

	for _, interrupted := range []bucket.Store{nil, copied, other} {
		for _, key := range []string{manifest.GetObjectKey(0), clustermap.Key} {
			destination := memstore.New()
			if interrupted != nil {
				interruptRestore(t, interrupted, destination, key)
			}
			requireSuccess(t, restoreNewest(t.Context(), copied, destination))
			// A backup verifies the tables, the manifest and the map.
			describeContent(t, destination)
			m, err := manifest.Load(t.Context(), newClient(destination), 0)
			requireSuccess(t, err)
			tables, err := destination.List(t.Context(), "shards/0/tables/")
			requireSuccess(t, err)
			totals := m.ComputeTotals()
			if totals.FirstExpiryMs != longLogExpiryMs {
				t.Errorf("the manifest's first expiry is %d, expected %d", totals.FirstExpiryMs, int64(longLogExpiryMs))
			}
			if m.Checkpoint.Position != longLogEnd || totals.RowCount != 3 || totals.TableCount != int64(len(tables)) {
				t.Errorf("the manifest ends at %v with %+v, expected %v, 3 rows and the %d stored tables",
					m.Checkpoint.Position, totals, longLogEnd, len(tables))
			}
		}
	}
}

func TestRestoredLogExpiresByAgeOfBackup(t *testing.T) {
	backup, restored := addGeneration(t, newStoppedCluster(t, shardContent{}), memstore.New()), memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), backup, restored))
	m, err := clustermap.Decode(getObject(t, restored, clustermap.Key))
	requireSuccess(t, err)
	stream := logstream.Stream{Client: newClient(restored), ID: m.Shards[0].Current().Owner()}
	expiry := logstream.Expiry{CheckpointAge: time.Hour}
	expiry.ReadCheckpoint = func(context.Context, record.ShardID) (record.Position, error) {
		return record.Position{Epoch: 1, Index: 1}, nil
	}
	for _, age := range []time.Duration{0, 2 * time.Hour} {
		expiry.NowMs = time.Now().Add(age).UnixMilli()
		if isCollected, err := stream.Collect(t.Context(), m, expiry); err != nil || isCollected != (age > 0) {
			t.Errorf("Collect = %t, %v at the age of %v", isCollected, err, age)
		}
	}
}
