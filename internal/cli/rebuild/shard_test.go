package rebuild

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestKeptIndexSeparatesEarlierFromLaterWrites(t *testing.T) {
	const epochCount = 4
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var writes []record.Position
		index := uint64(0)
		for epoch := range record.Epoch(epochCount) {
			for range random.IntN(20) {
				index += 1 + random.Uint64N(2)
				writes = append(writes, record.Position{Epoch: epoch, Index: index})
			}
		}
		shard := &shardHistory{epoch: epochCount, epochEnds: map[record.Epoch]epochEnd{}}
		shard.hasOnlyLaterWrites = func(_ context.Context, position record.Position) (bool, error) {
			return !slices.ContainsFunc(writes, func(write record.Position) bool {
				return write.Index > position.Index && write.Epoch <= position.Epoch
			}), nil
		}
		for range 20 {
			position := record.Position{Epoch: record.Epoch(random.IntN(epochCount)), Index: random.Uint64N(index + 9)}
			var expected uint64
			for _, write := range writes {
				if write.Epoch <= position.Epoch {
					expected = min(write.Index, position.Index)
				}
			}
			if actual, err := shard.findKeptIndex(t.Context(), position); actual != expected || err != nil {
				t.Fatalf("%v in %v gave %d and %v, expected %d", position, writes, actual, err, expected)
			}
		}
	}
}

// startUnreportedLoss returns a cluster whose bucket was replaced by a copy from before its backup, and which has
// since reused log indexes of that backup.
func startUnreportedLoss(t *testing.T, nodeArguments ...string) (damaged, restored *testCluster) {
	damaged = startCluster(t, append(nodeArguments, "--ignore-last-map")...)
	ctx, store, objects := clustertest.NewContext(t), damaged.openStore(), map[string][]byte{}
	listKeys := func() (keys []string) {
		listed, err := store.List(ctx, "")
		requireSuccess(t, err)
		for _, object := range listed {
			keys = append(keys, object.Key)
		}
		return keys
	}
	for _, account := range []string{"deleted", "trimmed", "recreated", "continued", "recreated and lost"} {
		damaged.write(account, "1=old", "2=old")
	}
	damaged.deleteAccount("recreated and lost")
	damaged.waitForFlush()
	damaged.restartAround(syscall.SIGTERM, func() {
		for _, key := range listKeys() {
			object, err := store.Get(ctx, key, bucket.Range{})
			requireSuccess(t, err)
			objects[key] = object.Data
		}
	})
	for range 20 {
		for _, account := range []string{"continued", "recreated and lost", "a", "b", "c", "d"} {
			damaged.write(account, "4=lost")
		}
	}
	restored = damaged.startRestoredCopy()
	damaged.restartAround(syscall.SIGKILL, func() {
		requireSuccess(t, store.Delete(ctx, listKeys()))
		for key, data := range objects {
			requireSuccess(t, store.Create(ctx, key, data))
		}
	})
	damaged.connect()
	damaged.deleteAccount("deleted")
	damaged.write("trimmed", "1")
	damaged.deleteAccount("recreated")
	damaged.write("recreated", "1=new", "2=new")
	damaged.write("continued", "1", "5=new")
	placement, err := damaged.client.GetPlacement(ctx, "continued")
	if err != nil || len(placement.LossReports) > 0 {
		t.Fatalf("the loss reports are %v with error %v, expected none", placement.LossReports, err)
	}
	return damaged, restored
}

// collectDeletions adds the accounts that a run deletes to accounts.
func collectDeletions(accounts map[string]bool) interceptFunc {
	return func(write client.Write, send func() error) error {
		if write.DeleteAccount {
			accounts[write.Account] = true
		}
		return send()
	}
}

func TestRunAppliesDeletionsAfterUnreportedLoss(t *testing.T) {
	damaged, restored := startUnreportedLoss(t)
	expected := restored.exportAll()
	delete(expected, "deleted")
	delete(expected["trimmed"], "1")
	expected["recreated"] = map[string]string{"1": "new", "2": "new"}
	expected["continued"] = map[string]string{"2": "old", "4": "lost", "5": "new"}

	deletions := map[string]bool{}
	names, err := restored.rebuildFrom(damaged, collectDeletions(deletions))
	requireSuccess(t, err)
	restored.expectContent(expected)
	if len(deletions) != 2 || !deletions["recreated"] ||
		!slices.Equal(names, []string{"a", "b", "c", "continued", "d", "recreated and lost"}) {
		t.Errorf("the run deleted %v, and named %q as damaged", deletions, names)
	}
}

// dropHistory returns once the history of each account's shard no longer reaches back to the backup.
func dropHistory(t *testing.T, damaged, restored *testCluster, accounts ...string) {
	ctx := clustertest.NewContext(t)
	_, err := damaged.client.ChangeSettings(ctx, client.Settings{settings.HistoryRetentionName: "0"})
	requireSuccess(t, err)
	// The next checkpoint of each shard has to pass the end of the backup.
	for range 150 {
		for _, account := range accounts {
			damaged.write(account, "5=new")
		}
	}
	job, _ := restored.newAccountUpdater(damaged)
	clustertest.WaitUntil(t, func() error {
		for _, account := range accounts {
			shard, err := job.getShardHistory(ctx, account)
			requireSuccess(t, err)
			reader := logReader{job: job, shard: job.selectShard(account)}
			if _, err := reader.readNextWrite(ctx, shard.backupEnd.Index); !errors.Is(err, client.ErrCursorExpired) {
				return fmt.Errorf("the history of %q gives %w", account, err)
			}
		}
		return nil
	})
}

func TestRunWithoutHistoryTellsLossesFromDeletions(t *testing.T) {
	damaged, restored := startUnreportedLoss(t, "--checkpoint-age", "1s")
	dropHistory(t, damaged, restored, "continued", "recreated")
	deletions := map[string]bool{}
	names, err := restored.rebuildFrom(damaged, collectDeletions(deletions))
	requireSuccess(t, err)
	content := restored.exportAll()
	for _, account := range []string{"continued", "recreated and lost", "a", "b", "c", "d"} {
		if content[account]["4"] != "lost" || !slices.Contains(names, account) {
			t.Errorf("%q has %v and the run named %q, expected its lost write and its name",
				account, content[account], names)
		}
	}
	if err = nil; !deletions["recreated"] {
		err = errors.New("the earlier records are not erased")
	}
	knownbug.ExpectFailure(t, "rebuild-without-history", "not erased", err)
}

func TestRunWithoutHistoryAppliesDeletionsAfterRestart(t *testing.T) {
	damaged := startCluster(t, "--checkpoint-age", "1s")
	damaged.write("deleted", "1=old")
	damaged.write("trimmed", "1=old", "2=old")
	// Each of the two shards gets accounts whose revisions prove that the restart has lost nothing.
	for _, account := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		damaged.write(account, "1=old")
	}
	restored := damaged.startRestoredCopy()
	damaged.restartAround(syscall.SIGTERM, func() {})
	damaged.connect()
	damaged.write("trimmed", "1")
	dropHistory(t, damaged, restored, "trimmed", "deleted")
	damaged.deleteAccount("deleted")

	names, err := restored.rebuildFrom(damaged, sendWrite)
	if err != nil || len(names) > 0 {
		t.Errorf("the run named %q as damaged, with error %v", names, err)
	}
	restored.expectContent(damaged.exportAll())
}

func TestOnlyRevisionsOfTheSameLogCoverAPosition(t *testing.T) {
	const backupEpoch = 5
	for _, test := range []struct {
		revision, position record.Position
		isCovered          bool
	}{
		{record.Position{Epoch: 3, Index: 10}, record.Position{Epoch: 3, Index: 10}, true},
		{record.Position{Epoch: 3, Index: 9}, record.Position{Epoch: 3, Index: 10}, false},
		{record.Position{Epoch: 2, Index: 20}, record.Position{Epoch: 3, Index: 10}, false},
		{record.Position{Epoch: 5, Index: 20}, record.Position{Epoch: 3, Index: 10}, true},
		{record.Position{Epoch: 6, Index: 20}, record.Position{Epoch: 3, Index: 10}, false},
		{record.Position{Epoch: 6, Index: 20}, record.Position{Epoch: 6, Index: 10}, true},
		{record.Position{Epoch: 7, Index: 20}, record.Position{Epoch: 6, Index: 10}, false},
	} {
		indexes := lastIndexes{test.revision.Epoch: test.revision.Index}
		if actual := indexes.covers(test.position, backupEpoch); actual != test.isCovered {
			t.Errorf("%+v gave %v", test, actual)
		}
	}
}
