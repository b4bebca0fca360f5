package storage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// writePrefix kills the owner, and has a new node checkpoint the whole log as a prefix.
func (f *fixture) writePrefix(base record.Checkpoint) (checkpoint *record.Checkpoint) {
	f.owner.isDead = true
	f.owner, f.epoch = f.startNode(), f.epoch+1
	writer := f.owner.engine.NewPrefixWriter(0, f.epoch, base, f.log[base.Position.Index:])
	defer writer.Close()
	f.waitUntil("the prefix is checkpointed", func() bool {
		var failure *record.Error
		if checkpoint, failure = writer.Advance(); failure != nil {
			f.tb.Fatal(failure)
		}
		return checkpoint != nil
	})
	return checkpoint
}

func TestPrefixWriterLeavesStopEntryInLog(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	lastWrite := f.write("alice", newPut("1", []byte("text")))
	f.appendEntry(record.EntryStop, record.Stop{ClusterID: "test", StandbyID: "standby"}.Encode())
	f.appendEntry(record.EntryStart, nil)
	checkpoint := f.writePrefix(record.Checkpoint{})
	if checkpoint.Position != lastWrite {
		t.Fatalf("the checkpoint is at %v, expected %v", checkpoint.Position, lastWrite)
	}
	f.open(f.owner, *checkpoint)
	if page, failure := f.read(newGet("alice", "1")); failure != nil || len(page.Rows) != 1 {
		t.Errorf("the read returned %d rows and %v, expected the record", len(page.Rows), failure)
	}
}

func TestPrefixWriterReturnsLaterStoredCheckpoint(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", nil))
	end := f.write("alice", newPut("2", nil))
	f.checkpoint()
	f.log = f.log[:1]
	if checkpoint := f.writePrefix(record.Checkpoint{}); checkpoint.Position != end {
		t.Errorf("the checkpoint is at %v, expected %v", checkpoint.Position, end)
	}
}

func TestUrgentCheckpointsOfManyShardsTakeTurns(t *testing.T) {
	const shardCount, maxRunningCount = 1000, 64
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 1 << 20, IdleDelay: time.Hour})
	engine, tables := f.owner.engine, map[string]bool{}
	f.bucket.maxLatency = time.Second
	f.bucket.checkWrite = func(key string, _ []byte, _ string) {
		if !strings.Contains(key, "manifest") {
			tables[key] = true
		}
	}
	for id := range record.ShardID(shardCount) {
		shard := engine.Open(id+1, 1, record.Checkpoint{}, func(record.Checkpoint) {})
		write := f.newWrite("alice", newPut("1", make([]byte, 2000)))
		shard.SetDurable(shard.AppendWrite(record.Position{Epoch: 1, Index: 1}, write).Position())
	}
	peakCount := 0
	f.waitUntil("checkpoints have freed memory", func() bool {
		peakCount = max(peakCount, len(tables)-int(engine.GetStats().CheckpointCount))
		return engine.FreeBytes() > 0
	})
	if peakCount != maxRunningCount {
		t.Errorf("up to %d checkpoints ran at once, expected %d", peakCount, maxRunningCount)
	}
}

// checkpointWithoutOwner writes the rest of the log as a restore does, and gives the shard to a new node.
func (r *modelRun) checkpointWithoutOwner() {
	r.durableIndex = len(r.log)
	r.shard.Close()
	// The model ignores the results of any shard but this one.
	r.shard = nil
	r.advance(time.Minute)
	put := func(key string, data []byte, expectedETag string) error {
		_, err := r.bucket.objects.Put(r.tb.Context(), key, data, expectedETag)
		return err
	}
	m := r.loadManifest()
	m.ClusterID = r.config.ClusterID
	c := storage.Checkpointer{
		Manifest: m, LastTableNumber: 1 << 62,
		StoreTable: func(info *table.Info, object []byte) error { return put(info.ID.ObjectKey(), object, "") },
	}
	for entries := range slices.Chunk(r.log[m.Checkpoint.Position.Index:], 17) {
		if err := c.AddEntries(entries); err != nil {
			r.tb.Fatal(err)
		}
	}
	if err := put(manifest.GetObjectKey(0), c.Manifest.Encode(), m.ETag); err != nil {
		r.tb.Fatal(err)
	}
	r.checkpoints = append(r.checkpoints, c.Manifest.Checkpoint)
	r.open(r.startNode(), c.Manifest.Checkpoint)
}

func TestCheckpointsWithoutOwnerMatchModel(t *testing.T) {
	for seed := range *seedCount / 6 {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			r := newModelRun(t, seed)
			r.bucket.failureRatio = 0
			for range 50 * (seed % 4) {
				r.takeStep()
			}
			for range 100 {
				r.submitWrite(r.generateWrite())
				r.advance(5 * time.Millisecond)
			}
			r.checkpointWithoutOwner()
			// A retry of an earlier request must not apply again.
			for range 100 {
				r.takeStep()
			}
			r.checkQuiescence()
			r.checkAllChanges()
			for range 10 {
				r.checkPast()
			}
		})
	}
}

func TestPrefixWriterAppliesBoundedCountOfOperationsInOneStep(t *testing.T) {
	const writeCount, maxAppliedCount = 20, 10
	f := newFixture(t, 1, storage.Config{})
	operations := make([]record.Operation, record.MaxOperationCount)
	for index := range operations {
		operations[index] = newPut(fmt.Sprintf("%04d", index), nil)
	}
	var entries []record.Entry
	for index := range uint64(writeCount) {
		position := record.Position{Epoch: 1, Index: index + 1}
		entries = append(entries, record.NewWriteEntry(nil, position, 1, f.newWrite("alice", operations...).Encoded))
	}
	measureFirstStep := func(entries []record.Entry) (memtableBytes int64) {
		engine := f.startNode().engine
		writer := engine.NewPrefixWriter(0, 2, record.Checkpoint{}, entries)
		defer writer.Close()
		if _, failure := writer.Advance(); failure != nil {
			t.Fatal(failure)
		}
		stats := engine.GetStats()
		return stats.MemtableBytes - stats.RequestBytes
	}
	if count := measureFirstStep(entries) / measureFirstStep(entries[:1]); count == 0 || count > maxAppliedCount {
		t.Errorf("one step applied %d of the largest batches, expected 1 to %d", count, maxAppliedCount)
	}
}
