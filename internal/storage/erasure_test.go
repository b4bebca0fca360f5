package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/manifest"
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
		if deletedCount := f.owner.engine.GetStats().DeletedTableCount; deletedCount > 3*int64(tableCount) {
			t.Errorf("seed %d: the erasure of %d tables discarded %d, expected at most three times as many",
				seed, tableCount, deletedCount)
		}
	}
}

func TestFrequentTakeoversDoNotDelayConfirmationOfErasure(t *testing.T) {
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
