package storage_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	testErasureDelay = 8 * time.Minute
	testRetention    = time.Hour
)

// newBlockedErasure deletes an account of which a damaged table, which only the history names, has a write.
func newBlockedErasure(t *testing.T) (f *fixture, repairTable func()) {
	f = newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay, HistoryRetention: testRetention})
	for range 5 {
		f.fill("alice", 0, 1)
		f.fill("bob", 0, 1)
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	m := f.loadManifest()
	damaged := m.History.ListTables()[0].ID
	for _, info := range m.ListCurrentTables() {
		if info.ID == damaged {
			t.Fatalf("table %v was not merged", damaged)
		}
	}
	intact := f.getObject(damaged.ObjectKey()).Data
	f.replaceObject(damaged.ObjectKey(), make([]byte, len(intact)))
	f.write("alice")
	f.checkpoint()
	return f, func() { f.replaceObject(damaged.ObjectKey(), intact) }
}

func TestOverdueErasureIsListedByEachOwnerUntilItEnds(t *testing.T) {
	f, repairTable := newBlockedErasure(t)
	expectOverdue := func(delay time.Duration, expected bool) {
		t.Helper()
		f.advance(delay)
		if f.hasFailure(status.JobErasure, "") != expected {
			t.Fatalf("the failures are %+v, expected an overdue erasure: %t", f.owner.engine.ListFailures(), expected)
		}
	}
	expectOverdue(testErasureDelay-time.Minute, false)
	f.fill("bob", 1, 1)
	f.checkpoint()
	expectOverdue(time.Minute+time.Second, true)
	f.takeOver()
	expectOverdue(time.Second, true)
	repairTable()
	f.advance(2 * time.Minute)
	f.expectNoFailure()
}

func TestDamagedHistoryStopsNeitherMergesNorExpiry(t *testing.T) {
	const checkpointCount = 40
	f, _ := newBlockedErasure(t)
	f.advance(testErasureDelay)
	for key := range checkpointCount {
		f.fill("bob", key, 1)
		f.checkpoint()
		f.advance(10 * time.Second)
	}
	if runCount := len(f.loadManifest().Runs); runCount > checkpointCount/2 {
		t.Errorf("the shard has %d runs, expected at most %d", runCount, checkpointCount/2)
	}
	_, failure := f.read(newGet("alice", "0000000"))
	expectCode(t, failure, record.CodeNotFound)

	f.advance(testRetention * 9 / 8)
	f.expectNoFailure()
	if len(f.loadManifest().History.Intervals) > 0 {
		t.Errorf("the history %+v outlives its retention", f.loadManifest().History)
	}
}

// A new owner starts an erasure at once. In some of the seeds, the stale owner's commit then supersedes it.
func TestSupersededErasureStopsWritingTables(t *testing.T) {
	for seed := range uint64(4) {
		f := newFixture(t, seed, storage.Config{ErasureDelay: testErasureDelay, HistoryRetention: testRetention})
		for key := range 60 {
			f.fill("alice", key, 1)
			f.fill("bob", key, 1)
			f.checkpoint()
		}
		deletion := f.write("alice")
		f.checkpoint()
		tableCount, last := len(f.loadManifest().CollectTableIDs()), f.write("bob", newPut("last", nil))
		f.markDurable()
		f.shard.RequestCheckpoint(last.Index)
		f.open(f.startNode(), f.checkpoints[len(f.checkpoints)-1])
		f.checkpoint()
		f.advance(testErasureDelay)

		if erasedIndex := f.loadManifest().ErasedIndex; erasedIndex < deletion.Index {
			t.Errorf("seed %d: ErasedIndex is %d, expected at least %d", seed, erasedIndex, deletion.Index)
		}
		// The new owner also deletes what the stale one has replaced.
		deletedCount := f.owner.engine.GetStats().DeletedTableCount - f.nodes[0].engine.GetStats().LeftTableCount
		if deletedCount > 3*int64(tableCount) {
			t.Errorf("seed %d: the erasure of %d tables discarded %d, expected at most three times as many",
				seed, tableCount, deletedCount)
		}
	}
}

func TestFrequentTakeoversDoNotDelayCompletionOfErasure(t *testing.T) {
	const takeoverInterval = 10 * time.Second
	f := newFixture(t, 1, storage.Config{ErasureDelay: 30 * time.Minute})
	marker := generateBytes(f.random, 100)
	f.write("alice", newPut("1", marker))
	f.checkpoint()
	deletion := f.write("alice")
	f.checkpoint()
	f.waitUntil("the erasure is confirmed", func() bool { return f.shard.GetErasedIndex() >= deletion.Index })
	if f.hasStoredBytes(marker) {
		t.Fatal("the bucket has a value of the account whose erasure is confirmed")
	}
	for range 5 {
		f.takeOver()
		for deadline := f.now + takeoverInterval; f.shard.GetErasedIndex() < deletion.Index; f.advance(time.Second) {
			f.shard.ExpediteErasure()
			f.write("bob", newPut("1", nil))
			if f.now > deadline {
				t.Fatalf("the owner of epoch %d has not confirmed the erasure within %v", f.epoch, takeoverInterval)
			}
		}
	}
}

func TestReloadDuringSwapDoesNotConfirmErasure(t *testing.T) {
	f := newFixture(t, 1, storage.Config{ErasureDelay: testErasureDelay})
	f.fill("alice", 0, 1)
	f.fill("bob", 0, 1)
	f.checkpoint()
	key := f.listTables()[0]
	replaced, deletion := f.getObject(key).Data, f.write("alice")
	f.checkpoint()
	latency := f.bucket.maxLatency
	f.bucket.checkWrite = func(written string, _ []byte, _ string) {
		if written == manifest.GetObjectKey(0) {
			// Only the reply to this swap is late.
			f.bucket.maxLatency = time.Minute
			f.runAfter(0, func() { f.bucket.maxLatency = latency })
		}
	}
	f.waitUntil("the erasure's swap is applied", func() bool { return f.loadManifest().ErasedIndex >= deletion.Index })

	// A 404 makes the owner reload the manifest.
	deleteErr := f.bucket.objects.Delete(t.Context(), []string{key})
	_, failure := f.read(newGet("bob", "0000000"))
	_, putErr := f.bucket.objects.Put(t.Context(), key, replaced, "")
	if deleteErr != nil || failure != nil || putErr != nil {
		t.Fatal(deleteErr, failure, putErr)
	}
	if index := f.shard.GetErasedIndex(); index >= deletion.Index {
		t.Errorf("GetErasedIndex = %d although %s exists, expected less than %d", index, key, deletion.Index)
	}
	f.waitUntil("the erasure is confirmed", func() bool { return f.shard.GetErasedIndex() >= deletion.Index })
}

func TestTakeoverDoesNotRestartWaitOfDeletion(t *testing.T) {
	const delay = 3 * time.Minute
	f := newFixture(t, 1, storage.Config{ErasureDelay: delay, IdleDelay: time.Hour})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	deletion := f.write("alice")
	f.advance(erasure.GetPhase(delay) * 3 / 4)
	f.takeOver()
	f.markDurable()
	f.advance(erasure.GetPhase(delay) / 2)
	if index := f.loadManifest().ErasedIndex; index < deletion.Index {
		t.Fatalf("the manifest is erased through index %d, expected %d", index, deletion.Index)
	}
}

func TestTableStoredAfterErasureIsCollectedByPeriodicListing(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	marker := generateBytes(f.random, 100)
	f.write("alice", newPut("1", marker))
	f.checkpoint()
	key := f.listTables()[0]
	data := f.getObject(key).Data
	deletion := f.write("alice")
	f.checkpoint()
	f.waitUntil("the erasure is confirmed", func() bool { return f.shard.GetErasedIndex() >= deletion.Index })
	if err := f.getAuditClient().Create(t.Context(), key, data); err != nil || !f.hasStoredBytes(marker) {
		t.Fatalf("the late PUT has not stored the value: %v", err)
	}
	f.advance(6*time.Hour + time.Minute)
	if f.hasStoredBytes(marker) {
		t.Fatal("the bucket still has the late table")
	}
}

func TestUnerasedDeletionsAreBoundedByMemory(t *testing.T) {
	// The changelog alone needs about minDeletionBytes for each deletion.
	const limitBytes, minDeletionBytes = 1 << 20, 100
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes})
	var failure *record.Error
	for count := 0; failure == nil; count++ {
		if count*minDeletionBytes > limitBytes/4 {
			t.Fatalf("%d unerased deletions were accepted with a limit of %d bytes", count, limitBytes)
		}
		deletion := f.newWrite(fmt.Sprint("account-", count))
		if failure = f.evaluate(deletion).Failure; failure == nil {
			f.appendEntry(record.EntryWrite, deletion.Encoded)
		}
	}
	expectCode(t, failure, record.CodeBufferFull)
	expectCode(t, f.evaluate(f.newWrite("bob", newPut("1", nil))).Failure, record.CodeOK)
	f.markDurable()
	f.advance(2 * time.Second)
	expectCode(t, f.evaluate(f.newWrite("bob")).Failure, record.CodeOK)
}

// hasStoredSum decodes the tables, and reports whether a row has sum as the result of an add.
func (f *fixture) hasStoredSum(tables []*table.Info, sum int64) bool {
	f.tb.Helper()
	source := reader.NewSource(f.tb.Context(), f.getAuditClient(), nil, nil)
	for _, info := range tables {
		loaded, err := source.LoadMetadata(info)
		if err != nil {
			f.tb.Fatal(err)
		}
		for rows := source.StreamRows(loaded[0], 1<<20); ; {
			next, err := rows.Next()
			if err != nil {
				f.tb.Fatal(err)
			} else if next == nil {
				break
			} else if bytes.Contains(next.Value, encodeSums(sum)) {
				return true
			}
		}
	}
	return false
}

// listStoredTables fails unless the manifest names every table in the bucket.
func (f *fixture) listStoredTables() (tables []*table.Info) {
	f.tb.Helper()
	m := f.loadManifest()
	if keys, ids := f.listTables(), m.CollectTableIDs(); len(keys) != len(ids) {
		f.tb.Fatalf("the bucket has the tables %v, and the manifest %v", keys, ids)
	}
	for info := range m.AllTables() {
		tables = append(tables, info)
	}
	return tables
}

func TestErasureRemovesSumsOfItsAccountOnly(t *testing.T) {
	const erasedSum, keptSum, erasureDelay = 0x123456789abcdef, 0xfedcba987654321, 20 * time.Second
	for _, retention := range []time.Duration{0, testRetention} {
		for _, hasEarlierCheckpoint := range []bool{false, true} {
			f := newFixture(t, 1, storage.Config{ErasureDelay: erasureDelay, HistoryRetention: retention})
			erased := f.newWrite("alice", newAdd("n", record.NewAddition(erasedSum)))
			kept := f.newWrite("bob", newAdd("n", record.NewAddition(keptSum)))
			f.resolve(erased, nil)
			f.resolve(kept, nil)
			if hasEarlierCheckpoint {
				f.checkpoint()
			}
			f.write("alice")
			f.checkpoint()
			f.advance(erasureDelay)
			if tables := f.listStoredTables(); f.hasStoredSum(tables, erasedSum) || !f.hasStoredSum(tables, keptSum) {
				t.Errorf("retention %v, earlier checkpoint %t: expected only the sum of the remaining account",
					retention, hasEarlierCheckpoint)
			}
			for range 2 {
				// The retry must not create the account again.
				expectCode(t, f.resolve(erased, nil).Failure, record.CodeRequestExpired)
				if verdict := f.resolve(kept, nil); !bytes.Equal(verdict.Results, encodeSums(keptSum)) {
					t.Errorf("the retry has the verdict %+v, expected its first sum", verdict)
				}
				f.takeOver()
			}
		}
	}
}

func TestMergeDropsSumsOfExpiredRequests(t *testing.T) {
	const sum = 0x123456789abcdef
	f := newFixture(t, 1, storage.Config{})
	f.resolve(f.newWrite("alice", newAdd("n", record.NewAddition(sum))), nil)
	f.checkpoint()
	f.advance(5 * time.Minute)
	for key := range 20 {
		f.fill("alice", key, 1)
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	if f.hasStoredSum(f.loadManifest().ListCurrentTables(), sum) {
		t.Error("a merged table has the sum of an expired request")
	}
}
