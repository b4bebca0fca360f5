package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/cli/backup"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

const backupURL = "s3://qshard/backup"

// backupFixture has a bucket that no node changes, in which every account has records.
type backupFixture struct {
	*fixture
	written appendLog
	source  bucket.Store
}

// startBackupFixture leaves the records in tables if hasTables, and otherwise in the log.
func startBackupFixture(t *testing.T, hasTables bool) *backupFixture {
	config := backupSourceConfig
	if hasTables {
		config.NodeArguments = []string{"--checkpoint-age=1s"}
	}
	f := &backupFixture{fixture: startFixture(t, config), source: memstore.New()}
	f.appendRecords(&f.written, 20)
	f.waitForFlush()
	live, copied := f.openStore(f.Bucket.Location), memstore.New()
	if hasTables {
		clustertest.WaitUntil(t, func() error {
			_, err := live.Get(t.Context(), f.getShardPrefix()+"manifest", bucket.Range{})
			return err
		})
	}
	_, err := backup.NewTransfer(live, copied).Backup(t.Context(), 1)
	requireSuccess(t, errors.Join(err, restoreNewest(t, copied, f.source)))
	return f
}

func (f *backupFixture) getShardPrefix() string {
	return fmt.Sprintf("shards/%d/", f.getPlacement("0").Shard)
}

func (f *backupFixture) runBackup(destination bucket.Store, keepCount int) (warnings string) {
	f.t.Helper()
	result, err := backup.NewTransfer(f.source, destination).Backup(f.t.Context(), keepCount)
	requireSuccess(f.t, err)
	return strings.Join(result.Warnings, "\n")
}

func restoreNewest(t *testing.T, source, destination bucket.Store) error {
	_, err := backup.NewTransfer(source, destination).Restore(t.Context(), time.Time{})
	return err
}

func verifyBackup(t *testing.T, store bucket.Store) error {
	report, err := backup.NewTransfer(store, nil).Verify(t.Context(), nil)
	requireSuccess(t, err)
	return errors.Join(report.Problems...)
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got %v, expected an error with %q", err, expected)
	}
}

// flipByte damages the first object under prefix, or undoes that. It returns the earlier listing.
func flipByte(t *testing.T, store bucket.Store, prefix string) bucket.ObjectInfo {
	objects, err := store.List(t.Context(), prefix)
	requireSuccess(t, err)
	object, err := store.Get(t.Context(), objects[0].Key, bucket.Range{})
	requireSuccess(t, err)
	object.Data[len(object.Data)/2] ^= 1
	_, err = store.Put(t.Context(), objects[0].Key, object.Data, object.ETag)
	requireSuccess(t, err)
	return objects[0]
}

// staleListingStore lists one object as it was before its damage.
type staleListingStore struct {
	bucket.Store
	stale bucket.ObjectInfo
}

func (s staleListingStore) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	objects, err := s.Store.List(ctx, prefix)
	for index := range objects {
		if objects[index].Key == s.stale.Key {
			objects[index] = s.stale
		}
	}
	return objects, err
}

func (s staleListingStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if key == s.stale.Key && expectedETag == s.stale.ETag {
		current, _ := s.Get(ctx, key, bucket.Range{})
		expectedETag = current.ETag
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestBackupRepairsWhatItReuses(t *testing.T) {
	const keepCount = 4
	for hasTables, kinds := range map[bool][]string{true: {"tables/"}, false: {"log/", "snapshots/"}} {
		t.Run(kinds[0], func(t *testing.T) {
			f := startBackupFixture(t, hasTables)
			for _, kind := range kinds {
				for _, fault := range []string{"replaced", "deleted", "hidden from LIST"} {
					// The damage comes at each distance from the shard's turn.
					for earlierCount := 1; earlierCount <= keepCount; earlierCount++ {
						f.checkRepair(f.getShardPrefix()+kind, fault, earlierCount, keepCount)
					}
				}
			}
		})
	}
}

func (f *backupFixture) checkRepair(prefix, fault string, earlierCount, keepCount int) {
	t, copied := f.t, bucket.Store(memstore.New())
	for range earlierCount {
		f.runBackup(copied, keepCount)
	}
	requireSuccess(t, verifyBackup(t, copied))
	damaged, runCount := flipByte(t, copied, prefix), 1
	switch fault {
	case "deleted":
		requireSuccess(t, copied.Delete(t.Context(), []string{damaged.Key}))
	case "hidden from LIST":
		copied, runCount = staleListingStore{copied, damaged}, keepCount
	}
	expectErrorText(t, verifyBackup(t, copied), damaged.Key)
	var warnings string
	for range runCount {
		warnings += f.runBackup(copied, keepCount)
	}
	if err := restoreNewest(t, copied, memstore.New()); err != nil || !strings.Contains(warnings, damaged.Key) {
		t.Errorf("%s was %s; %d backups warned of %q, and the restore returned %v",
			damaged.Key, fault, runCount, warnings, err)
	}
}

func TestDamagedSourceShardKeepsItsLastCopyAndBlocksNoOther(t *testing.T) {
	f := startBackupFixture(t, true)
	copied, fresh := f.openStore(backupURL), memstore.New()
	f.runBackup(copied, 1)
	verify := []string{"verify", "--bucket", backupURL, "--bucket-endpoint", f.Bucket.URL}
	f.runCommand("", verify...).expectSuccess()
	damaged := flipByte(t, f.source, f.getShardPrefix()+"manifest")
	for _, destination := range []bucket.Store{copied, copied, fresh} {
		result, err := backup.NewTransfer(f.source, destination).Backup(t.Context(), 1)
		expectErrorText(t, err, damaged.Key)
		if len(result.SkippedShards) != 1 {
			t.Fatalf("the backup skipped %v, expected one shard", result.SkippedShards)
		}
	}
	f.runCommand("", verify...).expectFailure("missing or damaged")
	restore := []string{"restore", "--from", backupURL, "--from-endpoint", f.Bucket.URL, "--to", restoredURL}
	f.runCommand("", restore...).expectFailure("--allow-skipped-shards")
	f.runCommand("", append(restore, "--allow-skipped-shards")...).expectSuccess()
	f.startRestored(restoredURL).checkPrefixes(&f.written, &f.written)

	transfer := backup.NewTransfer(fresh, f.openStore(restoredURL+"-2"))
	transfer.AllowsSkippedShards = true
	_, err := transfer.Restore(t.Context(), time.Time{})
	requireSuccess(t, err)
	restored := f.startRestored(restoredURL + "-2")
	for account := range f.written {
		_, err := restored.client.Get(clustertest.NewContext(t), fmt.Sprint(account), "posts", formatAppendKey(19))
		isSkipped := f.getPlacement(fmt.Sprint(account)).Shard == f.getPlacement("0").Shard
		if isSkipped != errors.Is(err, client.ErrNotFound) || !isSkipped && err != nil {
			t.Errorf("a read of account %d returned %v", account, err)
		}
	}

	flipByte(t, f.source, damaged.Key)
	f.runBackup(copied, 1)
	f.runCommand("", verify...).expectSuccess()
}

func TestRestoreOfAnExpiredGenerationNamesTheCauseAndCanBeRepeated(t *testing.T) {
	f := startBackupFixture(t, true)
	live, copied, destination := f.openStore(f.Bucket.Location), memstore.New(), f.openStore(restoredURL)
	runBackup := func() error {
		_, err := backup.NewTransfer(live, copied).Backup(t.Context(), 1)
		return err
	}
	requireSuccess(t, runBackup())
	f.appendRecords(&f.written, 1)
	f.waitForFlush()
	expireGeneration, prefix := sync.OnceValue(runBackup), f.getShardPrefix()
	expectErrorText(t, restoreNewest(t, hookedStore{copied, func(key string) error {
		if strings.HasPrefix(key, prefix) {
			return expireGeneration()
		}
		return nil
	}}, destination), "a backup expired the generation")
	requireSuccess(t, restoreNewest(t, copied, destination))
	f.startRestored(restoredURL).checkPrefixes(&f.written, &f.written)
}

func TestDestinationInsideAClusterOrBackupIsRefused(t *testing.T) {
	f := startFixture(t, backupSourceConfig)
	runBackup := func(arguments ...string) commandResult {
		source := []string{"backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL}
		return f.runCommand("", slices.Concat(source, arguments)...)
	}
	runBackup("--to", f.Bucket.Location+"/a/b/").expectFailure("is inside " + f.Bucket.Location)
	runBackup("--to", f.Bucket.Location+"/a", "--to-endpoint", f.Bucket.URL+"/").expectFailure("prefix of a cluster")
	sibling := f.Bucket.Location + "-backup"
	runBackup("--to", sibling).expectSuccess()
	runBackup("--to", sibling+"/shards/0").expectFailure("prefix of a backup")
	for _, destination := range []string{sibling + "/restored", f.Bucket.Location + "/restored"} {
		f.runCommand("", "restore", "--from", sibling, "--from-endpoint", f.Bucket.URL,
			"--to", destination).expectFailure("is inside")
	}
}

func TestRestoreReportsLossOnlyAfterCrashOfAllNodes(t *testing.T) {
	for name, test := range map[string]struct {
		signal        syscall.Signal
		expectedCount int
	}{
		"idle cluster": {},
		"clean stop":   {signal: syscall.SIGTERM},
		"crash":        {signal: syscall.SIGKILL, expectedCount: backupSourceConfig.ShardCount},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, backupSourceConfig)
			var written appendLog
			f.appendRecords(&written, 1)
			f.waitForFlush()
			if test.signal != 0 {
				f.refusals.BeginFault()
				for index := range backupSourceConfig.NodeCount {
					requireSuccess(t, f.Signal(index, test.signal))
				}
				for index := range backupSourceConfig.NodeCount {
					_ = f.WaitForExit(clustertest.NewContext(t), index) // It reports SIGKILL as an error.
				}
			}
			f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL,
				"--to", "s3://qshard/backup").expectSuccess()
			f.runCommand("", "restore", "--from", "s3://qshard/backup", "--from-endpoint", f.Bucket.URL,
				"--to", restoredURL).expectSuccess()
			restored := newFixture(t, clustertest.Start(t, devcluster.Config{
				NodeCount: 3, RackCount: 3, ShardCount: backupSourceConfig.ShardCount,
				NodeArguments: []string{"--bucket", restoredURL, "--bucket-endpoint", f.Bucket.URL},
			}))
			restored.checkPrefixes(&written, &written)
			if reports := restored.getStatus().LossReports; len(reports) != test.expectedCount {
				t.Errorf("the loss reports are %+v, expected %d", reports, test.expectedCount)
			}
		})
	}
}
