package storage_test

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

// takeOverWithIndex gives the shard to a node that has indexed the whole log for indexDuration.
func (f *fixture) takeOverWithIndex(indexDuration time.Duration) {
	f.owner.isDead = true
	f.owner = f.startNode()
	takeoverIndex := f.owner.engine.NewTakeoverIndex(0, record.Checkpoint{})
	takeoverIndex.Apply(f.log)
	f.advance(indexDuration)
	f.epoch++
	f.shard, _ = takeoverIndex.Open(f.epoch, func(record.Checkpoint) {})
	f.appendEntry(record.EntryStart, nil)
	f.markDurable()
}

func TestOpenedTakeoverIndexRecognizesEveryRetry(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	for range 10 {
		f.advance(time.Second)
		f.write("alice", newPut("1", nil))
	}
	writes := f.log
	f.takeOverWithIndex(time.Second)
	lastWrite := writes[len(writes)-1].Write()
	if verdict := f.shard.Evaluate(&lastWrite, nil, record.Revision{}); verdict.Kind != evaluation.VerdictDuplicate {
		t.Errorf("the verdict on the retry of the last write is %+v, expected a duplicate without a lookup", verdict)
	}
	for _, location := range []string{"memtables", "tables"} {
		for _, entry := range writes {
			verdict := f.evaluate(new(entry.Write()))
			if verdict.Kind != evaluation.VerdictDuplicate || verdict.Position != entry.Position() {
				t.Fatalf("the verdict on the retry of %v in the %s is %+v, expected a duplicate",
					entry.Position(), location, verdict)
			}
		}
		f.shard.RequestCheckpoint(uint64(len(f.log)))
		f.waitUntil("the checkpoint is stored", func() bool { return f.owner.engine.GetStats().CheckpointCount > 0 })
	}
}

// A checkpoint at once would compete with the takeovers of other shards.
func TestInheritedLogDelayCountsFromOpeningOfTakeoverIndex(t *testing.T) {
	const delay = 15 * time.Second
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour, InheritedLogDelay: delay})
	f.write("alice", newPut("1", nil))
	f.takeOverWithIndex(4 * delay)
	for expectedCount, duration := range []time.Duration{delay - time.Second, 3 * time.Second} {
		f.advance(duration)
		if count := f.owner.engine.GetStats().CheckpointCount; count != int64(expectedCount) {
			t.Fatalf("%d checkpoints were written by %v, expected %d", count, f.now, expectedCount)
		}
	}
}

// A deletion takes memory until it is erased.
func TestOpenedTakeoverIndexKnowsItsDeletedAccounts(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.write("alice", newPut("1", nil))
	f.write("alice")
	f.write("bob", newPut("1", nil))
	replaying, prepared := f.startNode().engine, f.startNode().engine
	shard := replaying.Open(0, 2, record.Checkpoint{}, func(record.Checkpoint) {})
	takeoverIndex := prepared.NewTakeoverIndex(0, record.Checkpoint{})
	for _, entry := range f.log {
		shard.Apply(entry)
		takeoverIndex.Apply([]record.Entry{entry})
	}
	// A read indexes the memtables.
	_, failure, _ := shard.Read(&record.Query{Kind: record.QueryAccount, Account: []byte("bob")}, nil)
	expectCode(t, failure, record.CodeOK)
	takeoverIndex.Open(2, func(record.Checkpoint) {})
	if actual, expected := prepared.FreeBytes(), replaying.FreeBytes(); actual != expected {
		t.Errorf("FreeBytes is %d after the takeover, expected %d as after Apply", actual, expected)
	}
}

// A TakeoverIndex has no Close, so its engine must neither count nor reference any of its memory.
func TestDroppedTakeoverIndexLeavesNothingInItsEngine(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.write("alice", newPut("1", make([]byte, 100)))
	f.write("alice")
	engine := f.startNode().engine
	expectedFreeBytes := engine.FreeBytes()
	takeoverIndex := engine.NewTakeoverIndex(0, record.Checkpoint{})
	var references []weak.Pointer[byte]
	for _, original := range f.log {
		entry := slices.Clone(original)
		takeoverIndex.Apply([]record.Entry{entry})
		references = append(references, weak.Make(&entry[0]))
	}
	if indexBytes := takeoverIndex.CountIndexBytes(); indexBytes <= 0 {
		t.Fatalf("the index has %d bytes, expected some", indexBytes)
	}
	runtime.GC()
	for index, reference := range references {
		if reference.Value() != nil {
			t.Errorf("entry %d is still reachable without the TakeoverIndex", index+1)
		}
	}
	if freeBytes := engine.FreeBytes(); freeBytes != expectedFreeBytes {
		t.Errorf("FreeBytes is %d, expected %d", freeBytes, expectedFreeBytes)
	}
}
