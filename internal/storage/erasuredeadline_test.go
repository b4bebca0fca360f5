package storage_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/manifest"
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

func TestLaterExportsDoNotPostponeCompletionOfErasure(t *testing.T) {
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

// eraseCheckpointedValue returns the deletion of an account, and a function that stores its table again.
func (f *fixture) eraseCheckpointedValue(marker []byte) (deletion record.Position, storeLateTable func()) {
	f.write("alice", newPut("1", marker))
	f.checkpoint()
	key := f.listTables()[0]
	data, deletion := f.getObject(key).Data, f.write("alice")
	f.checkpoint()
	f.waitUntil("the tables are rewritten", func() bool { return f.shard.GetErasedIndex() >= deletion.Index })
	return deletion, func() { f.replaceObject(key, data) }
}

func TestLateTableIsCollectedOnceItsPutHasExpired(t *testing.T) {
	for _, idleDelay := range []time.Duration{time.Minute, time.Hour} {
		for _, hasTakeover := range []bool{false, true} {
			f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay, IdleDelay: idleDelay})
			f.settlingTime, f.owner.engine.SettlingTime = testErasureDelay/2, testErasureDelay/2
			marker := generateBytes(f.random, 100)
			_, storeLateTable := f.eraseCheckpointedValue(marker)
			if hasTakeover {
				f.takeOver()
			}
			f.advance(f.settlingTime - time.Minute)
			storeLateTable()
			f.advance(testErasureDelay / 2)
			if f.hasStoredBytes(marker) {
				t.Errorf("with IdleDelay %v and hasTakeover %t, the late table is still stored", idleDelay, hasTakeover)
			}
		}
	}
}

func TestLateTableWithoutExpiryIsCollected(t *testing.T) {
	for name, test := range map[string]struct {
		version           clusterversion.Version
		putDelay, timeout time.Duration
	}{
		"from the previous release":          {clusterversion.V4, 15 * time.Minute, testErasureDelay},
		"in a store that ignores the expiry": {clusterversion.V5, time.Hour, 6 * time.Hour},
	} {
		for _, hasTakeover := range []bool{false, true} {
			f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay, IdleDelay: time.Minute})
			f.settlingTime, f.owner.engine.SettlingTime = time.Minute, time.Minute
			f.setClusterVersion(test.version)
			marker := generateBytes(f.random, 100)
			_, storeLateTable := f.eraseCheckpointedValue(marker)
			if hasTakeover {
				f.takeOver()
			}
			f.advance(test.putDelay)
			storeLateTable()
			f.advance(test.timeout)
			if f.hasStoredBytes(marker) {
				t.Errorf("with hasTakeover %t, the late table %s outlives %v", hasTakeover, name, test.timeout)
			}
		}
	}
}

func TestErasureSettlesOnlyOnceEarlierPutsHaveExpired(t *testing.T) {
	f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay})
	f.owner.engine.SettlingTime = time.Hour
	deletion, _ := f.eraseCheckpointedValue([]byte("value"))
	for _, isSettled := range []bool{false, true} {
		f.advance(40 * time.Minute)
		if index := f.owner.engine.GetSettledIndex(0); index >= deletion.Index != isSettled {
			t.Errorf("at %v the settled index is %d, and the deletion has %d", f.now, index, deletion.Index)
		}
	}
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

// The rewrite takes longer than the interval at which the oldest checkpoint of the history expires.
func TestExpiryOfHistoryDoesNotRestartErasure(t *testing.T) {
	const delay, retention, checkpointInterval = 4 * time.Minute, 10 * time.Minute, 5 * time.Second
	f := newFixture(t, 1, storage.Config{
		MemtableLimitBytes: 2 << 20, ErasureDelay: delay, HistoryRetention: retention, CollectionDelay: time.Second,
	})
	marker := generateBytes(f.random, 100)
	for key := range retention / checkpointInterval {
		f.write("alice", newPut(fmt.Sprint(key), marker))
		f.write("bob", newPut(fmt.Sprint(key), generateBytes(f.random, 100<<10)))
		f.checkpoint()
		f.advance(checkpointInterval)
	}
	f.bucket.maxLatency = time.Second
	deletion := f.write("alice")
	f.markDurable()
	f.advance(delay)
	if f.hasStoredBytes(marker) || f.shard.GetErasedIndex() < deletion.Index {
		t.Errorf("the deleted account is not erased after %v", delay)
	}
	f.advance(2 * retention)
	if count, expected := len(f.listTables()), f.loadManifest().ComputeTotals().TableCount; int64(count) > expected+1 {
		t.Errorf("the bucket has %d tables, expected the manifest's %d and at most its list", count, expected)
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

// checkCheckpointStall requests a checkpoint of valueBytes every second, except while the shard waits for a merge.
func checkCheckpointStall(t *testing.T, deletesAccount bool, valueBytes int) error {
	const maxStallDuration = 15 * time.Second
	f := newFixture(t, 1, storage.Config{
		MemtableLimitBytes: 2 << 20, ErasureDelay: time.Minute, HistoryRetention: time.Hour,
	})
	for index := range 200 {
		f.fill("alice", index, 1)
		f.write("bob", newPut(fmt.Sprint(index), generateBytes(f.random, 400<<10)))
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	f.bucket.maxLatency = 500 * time.Millisecond
	if deletesAccount {
		f.write("alice")
	}
	var stallDuration time.Duration
	for index := range 300 {
		if stallDuration += time.Second; !f.shard.IsWaitingForMerge() {
			stallDuration = 0
			operation := newPut(fmt.Sprint(index), generateBytes(f.random, valueBytes))
			f.shard.RequestCheckpoint(f.write("carol", operation).Index)
			f.markDurable()
		}
		if stallDuration > maxStallDuration {
			return fmt.Errorf("checkpoints waited for a merge for over %v", maxStallDuration)
		}
		f.advance(time.Second)
	}
	return nil
}

func TestSlowErasureStallsNoCheckpoint(t *testing.T) {
	if err := checkCheckpointStall(t, false, 0); err != nil {
		t.Fatal("without a deletion:", err)
	}
	if err := checkCheckpointStall(t, true, 0); err != nil {
		t.Fatal("with a deletion:", err)
	}
	if err := checkCheckpointStall(t, true, 120<<10); err != nil {
		t.Fatal("with merges that need most of the window:", err)
	}
}

// newLongErasureFixture returns once shard 0 has begun to erase alice, which takes minutes.
func newLongErasureFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, storage.Config{
		MemtableLimitBytes: 2 << 20, TableBytes: 128 << 10, MergeRangeBytes: 256 << 10, ErasureDelay: time.Minute,
		HistoryRetention: 10 * time.Hour,
	})
	for index := range 100 {
		f.fill("alice", index, 1)
		f.write("bob", newPut(fmt.Sprint(index), generateBytes(f.random, 100<<10)))
		f.checkpoint()
	}
	f.advance(time.Minute)
	f.bucket.maxLatency = 2 * time.Second
	f.write("alice")
	f.checkpoint()
	f.advance(15 * time.Second)
	return f
}

// The erasure must not rewind that merge, although its next key names the erased account.
func TestErasureKeepsMergeOfRecreatedAccount(t *testing.T) {
	const runKeyCount = 1500
	f := newLongErasureFixture(t)
	for run := range 4 {
		f.fill("alice", 1000+run*runKeyCount, runKeyCount)
		f.checkpoint()
	}
	var merges []manifest.Merge
	f.waitUntil("the erasure has ended", func() bool {
		merges = f.loadManifest().Merges
		f.advance(time.Second)
		return f.owner.engine.GetStats().ErasureCount > 0
	})
	if len(merges) == 0 || string(merges[0].NextKey.Account) != "alice" {
		t.Fatalf("the unfinished merges at the end of the erasure are %v, expected one within alice", merges)
	}
	f.bucket.maxLatency = 50 * time.Millisecond
	f.advance(5 * time.Minute)
	if report := f.verify(); len(report.Problems) > 0 || report.OrphanCount > 0 {
		t.Fatalf("the report is %+v", report)
	}
	for key := 1000; key < 1000+4*runKeyCount; key += 97 {
		_, failure := f.read(newGet("alice", fmt.Sprintf("%07d", key)))
		expectCode(t, failure, record.CodeOK)
	}
	_, failure := f.read(newGet("alice", "0000001"))
	expectCode(t, failure, record.CodeNotFound)
}

func TestErasureStarvesNoMergeOfOtherShard(t *testing.T) {
	f := newLongErasureFixture(t)
	other := f.owner.engine.Open(1, 1, record.Checkpoint{}, func(record.Checkpoint) {})
	mergeCount := f.owner.engine.GetStats().CompactionCount
	for index := range uint64(4) {
		position := record.Position{Epoch: 1, Index: index + 1}
		other.AppendWrite(position, f.newWrite("carol", newPut(fmt.Sprint(index), generateBytes(f.random, 20<<10))))
		other.SetDurable(position)
		other.RequestCheckpoint(position.Index)
		f.advance(10 * time.Second)
	}
	f.advance(25 * time.Second)
	if stats := f.owner.engine.GetStats(); stats.ErasureCount > 0 || stats.CompactionCount == mergeCount {
		t.Errorf("%d erasures and %d compactions have ended, expected only the other shard's merge",
			stats.ErasureCount, stats.CompactionCount-mergeCount)
	}
}

// runLongErasure, with hasTakeovers, moves the shard more often than an erasure takes. With hasLaterDeletions, each
// owner deletes a further account that all tables have. The results concern the first account.
func runLongErasure(
	t *testing.T, ownershipDuration time.Duration, hasTakeovers, hasLaterDeletions bool,
) (isValueErased, isFinished bool) {
	const checkpointCount, ownershipCount, name = 60, 30, "first-deleted"
	f := newFixture(t, 1, storage.Config{
		ErasureDelay: 25 * time.Second, HistoryRetention: time.Hour, MemtableLimitBytes: 30_000,
	})
	marker := generateBytes(f.random, 100)
	for range checkpointCount {
		f.write(name, newPut("1", marker))
		f.write("bob", newPut("1", generateBytes(f.random, 8000)))
		for index := 0; hasLaterDeletions && index < ownershipCount; index++ {
			f.write(fmt.Sprint("later", index), newPut("1", []byte("value")))
		}
		f.checkpoint()
	}
	deletion := f.write(name)
	f.checkpoint()
	f.bucket.maxLatency = 500 * time.Millisecond
	for index := range ownershipCount {
		if hasLaterDeletions {
			f.write(fmt.Sprint("later", index))
			f.markDurable()
		}
		if f.advance(ownershipDuration); hasTakeovers {
			f.takeOver()
		}
	}
	if report := f.verify(); len(report.Problems) > 0 {
		t.Errorf("the bucket has the problems %v", report.Problems)
	}
	return !f.hasStoredBytes(marker), f.loadManifest().ErasedIndex >= deletion.Index
}

func TestErasureOutlastsTakeovers(t *testing.T) {
	for _, hasTakeovers := range []bool{false, true} {
		isValueErased, isFinished := runLongErasure(t, 10*time.Second, hasTakeovers, false)
		if !isValueErased || !isFinished {
			t.Errorf("with takeovers %t, the value is erased: %t, and the erasure is finished: %t",
				hasTakeovers, isValueErased, isFinished)
		}
	}
}

func TestErasureOutlastsTakeoversAndLaterDeletions(t *testing.T) {
	isValueErased, isFinished := runLongErasure(t, 20*time.Second, true, true)
	if !isValueErased {
		t.Error("the bucket still has the value")
	}
	var err error
	if !isFinished {
		err = errors.New("the erasure is unfinished")
	}
	knownbug.ExpectFailure(t, "moves-restart-erasure", "is unfinished", err)
}
