package storage_test

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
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
