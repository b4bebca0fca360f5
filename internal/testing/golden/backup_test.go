package golden

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/cli/backup"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// A golden backup also has, in markerFileName, the object that an interrupted restore leaves.
const markerKey, markerFileName = "shards/restore", "restore-marker"

var backupSourceName = flag.String("generate-backup", "", "back up testdata/`NAME` to testdata/backup-NAME")

// retainingStore ignores deletions.
type retainingStore struct{ bucket.Store }

func (retainingStore) Delete(context.Context, []string) error { return nil }

func TestBackupIsGenerated(t *testing.T) {
	if *backupSourceName == "" {
		t.Skip("runs only with -generate-backup")
	}
	source, g, restored := newFixture(t), &generator{fixture: newFixture(t)}, retainingStore{memstore.New()}
	copy(g.accounts[:], source.load(filepath.Join("testdata", *backupSourceName)))
	_, err := backup.NewTransfer(source.bucket.Store, g.bucket.Store).Backup(g.ctx, 1)
	g.check(err)
	directory := filepath.Join("testdata", "backup-"+*backupSourceName)
	g.save(directory)
	_, err = backup.NewTransfer(g.bucket.Store, restored).Restore(g.ctx, time.Time{})
	g.check(err)
	marker, err := restored.Get(g.ctx, markerKey, bucket.Range{})
	g.check(err)
	g.check(os.WriteFile(filepath.Join(directory, markerFileName), marker.Data, 0o644))
}

func (f *fixture) restoreBackup(source bucket.Store) {
	_, err := backup.NewTransfer(source, f.bucket.Store).Restore(f.ctx, time.Time{})
	f.check(err)
	f.checkIntegrity()
}

func TestNodesReadRestoredGoldenBackups(t *testing.T) {
	directories, err := filepath.Glob(filepath.Join("testdata", "backup-*"))
	if err != nil || len(directories) == 0 {
		t.Fatalf("testdata has no golden backup: %v", err)
	}
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			source, f := newFixture(t), newFixture(t)
			accounts := source.load(directory)
			marker, err := os.ReadFile(filepath.Join(directory, markerFileName))
			f.check(err)
			f.check(f.bucket.Create(f.ctx, markerKey, marker))
			f.restoreBackup(source.bucket.Store)
			f.startCluster()
			f.checkAccounts(accounts)
		})
	}
}

// Format version 1 has no commit times, so a read of the past would otherwise get the present.
func TestRestoredVersion1BucketHasItsRecordsAndNoHistory(t *testing.T) {
	source, f, copied := newFixture(t), newFixture(t), memstore.New()
	accounts := source.load(filepath.Join("testdata", "v1"))
	result, err := backup.NewTransfer(source.bucket.Store, copied).Backup(f.ctx, 1)
	f.check(err)
	f.restoreBackup(copied)
	for shard := range record.ShardID(shardCount) {
		restored, err := manifest.Load(f.ctx, f.bucket, shard)
		f.check(err)
		if restored.Sequence > 0 && restored.History.StartTimeUs < result.StartTime.UnixMicro() {
			t.Errorf("the history of shard %d starts at %v, expected %v or later",
				shard, time.UnixMicro(restored.History.StartTimeUs), result.StartTime)
		}
	}
	f.startCluster()
	f.checkAccounts(accounts)
}
