package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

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
