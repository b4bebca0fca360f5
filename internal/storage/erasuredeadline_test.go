package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// mergeAllPolicy merges all runs after each checkpoint.
var mergeAllPolicy = compaction.Policy{GrowthFactor: 1, MaxRunCount: 1}

// openExport leaves a snapshot of account until Config.SnapshotTimeout.
func (f *fixture) openExport(account string) {
	f.tb.Helper()
	page, failure := f.read(record.Query{Kind: record.QueryExport, Account: []byte(account), Limit: 1})
	if failure != nil || !page.HasMore {
		f.tb.Fatalf("the export returned %v with HasMore %t, expected more pages", failure, page.HasMore)
	}
}

func TestExportKeepsNoAccountThatMergeHasErased(t *testing.T) {
	f := newFixture(t, 1, storage.Config{
		ErasureDelay: testErasureDelay, SnapshotTimeout: time.Hour, IdleDelay: time.Hour,
		CompactionPolicy: mergeAllPolicy,
	})
	marker := generateBytes(f.random, 100)
	f.write("alice", newPut("1", marker))
	f.fill("bob", 0, 3)
	f.checkpoint()
	f.write("alice")
	// During the merge that drops the deletion, that comes due, and then a snapshot is detached.
	f.advance(erasure.GetPhase(testErasureDelay) - time.Second)
	f.checkpoint()
	latency := f.bucket.maxLatency
	f.bucket.maxLatency = 20 * time.Second
	f.advance(2 * time.Second)
	f.bucket.maxLatency = latency
	f.openExport("bob")
	f.fill("bob", 0, 3)
	f.checkpoint()
	f.advance(testErasureDelay - erasure.GetPhase(testErasureDelay))
	if count := f.owner.engine.GetStats().ErasureCount; count > 0 || f.hasStoredBytes(marker) {
		t.Errorf("after %d rewrites hasStoredBytes is %t, expected 0 and false", count, f.hasStoredBytes(marker))
	}
}

func TestLaterExportsDoNotPostponeConfirmationOfErasure(t *testing.T) {
	f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay, CompactionPolicy: mergeAllPolicy})
	marker := generateBytes(f.random, 100)
	f.write("alice", newPut("1", marker))
	f.fill("bob", 0, 3)
	f.checkpoint()
	deletion, deadline := f.write("alice"), f.now+testErasureDelay
	for f.shard.GetErasedIndex() < deletion.Index {
		if f.now > deadline {
			t.Fatalf("the erasure is not confirmed after %v", testErasureDelay)
		}
		f.openExport("bob")
		f.fill("bob", 0, 3)
		f.checkpoint()
		f.advance(2 * time.Second)
	}
	if f.hasStoredBytes(marker) {
		t.Error("the bucket has a value of the account whose erasure is confirmed")
	}
}

// checkLateTable stores an erased table again after putDelay, and returns an error if it outlives timeout.
func checkLateTable(t *testing.T, idleDelay, putDelay, timeout time.Duration, hasTakeover bool) error {
	f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay, IdleDelay: idleDelay})
	marker := generateBytes(f.random, 100)
	f.write("alice", newPut("1", marker))
	f.checkpoint()
	key := f.listTables()[0]
	data, deletion := f.getObject(key).Data, f.write("alice")
	f.checkpoint()
	f.waitUntil("the erasure is confirmed", func() bool { return f.shard.GetErasedIndex() >= deletion.Index })
	if hasTakeover {
		f.takeOver()
	}
	f.advance(putDelay)
	f.replaceObject(key, data)
	f.advance(timeout)
	if f.hasStoredBytes(marker) {
		return fmt.Errorf("the late table outlives %v", timeout)
	}
	return nil
}

func TestLateTableIsCollectedWithinErasureDelay(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		if err := checkLateTable(t, time.Hour, 15*time.Minute, testErasureDelay, hasTakeover); err != nil {
			t.Errorf("with hasTakeover %t: %v", hasTakeover, err)
		}
	}
}

func TestIdleNodeCollectsLateTableWithinErasureDelay(t *testing.T) {
	for _, putDelay := range []time.Duration{2 * time.Minute, 7 * time.Minute, 15 * time.Minute} {
		if err := checkLateTable(t, time.Minute, putDelay, testErasureDelay, false); err != nil {
			t.Errorf("with putDelay %v: %v", putDelay, err)
		}
	}
}

func TestTableAfterLatePutWindowIsCollectedWithinItsPutDelay(t *testing.T) {
	for _, putDelay := range []time.Duration{30 * time.Minute, time.Hour} {
		if err := checkLateTable(t, time.Minute, putDelay, putDelay, false); err != nil {
			t.Errorf("with putDelay %v: %v", putDelay, err)
		}
	}
}

func TestTableAfterLatePutWindowIsCollectedWithinErasureDelay(t *testing.T) {
	knownbug.ExpectFailure(t, "late-table-outlives-erasure", "the late table outlives",
		checkLateTable(t, time.Hour, time.Hour, testErasureDelay, false))
}

func TestErasureOfLongHistoryKeepsItsDelay(t *testing.T) {
	const delay = 30 * time.Second
	f := newFixture(t, 1, storage.Config{ErasureDelay: delay, HistoryRetention: testRetention})
	marker := generateBytes(f.random, 100)
	for key := range 432 {
		f.write("alice", newPut(fmt.Sprint(key), marker))
		f.fill("bob", 0, 1)
		f.checkpoint()
	}
	// A request takes 200 to 400 ms.
	f.bucket.maxLatency = 200 * time.Millisecond
	f.write("alice")
	f.markDurable()
	f.advance(delay)
	if f.hasStoredBytes(marker) {
		t.Errorf("the bucket has the deleted account after %v", delay)
	}
}

func TestContinualErasuresDoNotStarveMerges(t *testing.T) {
	const accountCount = 150
	f := newFixture(t, 1, storage.Config{ErasureDelay: 30 * time.Second})
	f.bucket.maxLatency = time.Second
	for index := range accountCount {
		f.fill(fmt.Sprint("account-", index+1), 0, 1)
		f.fill("bob", index, 1)
		f.write(fmt.Sprint("account-", index))
		f.checkpoint()
	}
	if runCount := len(f.loadManifest().Runs); runCount > accountCount/3 {
		t.Errorf("the shard has %d runs, expected at most %d", runCount, accountCount/3)
	}
}
