package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
)

const indexedEntryCount = 20 * minIndexBatchCost

// newTakeoverIndexFixture returns a follower that has indexed a long log, which ends with a write to the account "a".
func newTakeoverIndexFixture(t *testing.T) (f *fixture, lastWrite []byte) {
	f = newFixture(t, processes{2, 1, 3}, processes{})
	f.host.Limits.BufferBytes, f.host.Limits.TransferBytes = 1<<30, 1<<30
	lastWrite = f.encodeWrite("a", 1)
	fragment := newFragment(at(0, 0), slices.Repeat([]record.Epoch{1}, indexedEntryCount-1)...)
	fragment.Entries = append(fragment.Entries, record.NewWriteEntry(nil, at(1, indexedEntryCount), 1, lastWrite))
	f.receiveAppend(2, fragment, at(0, 0))
	passCount := 0
	for ; len(f.host.PrepareTakeovers([]record.ShardID{0}, nil)) == 0; passCount++ {
		f.advance(takeoverIndexInterval)
		f.executor.RunTasks()
		if passCount == indexedEntryCount {
			t.Fatal("the takeover is never prepared")
		}
	}
	if passCount < 2 {
		t.Fatalf("the takeover was prepared after %d iterations, expected several batches", passCount)
	}
	return f, lastWrite
}

func TestPreparedTakeoverServesAtOnceAndKnowsRequests(t *testing.T) {
	f, lastWrite := newTakeoverIndexFixture(t)
	f.beginEpoch(processes{1, 2, 3}, processes{})
	f.host.PrepareTakeovers(nil, nil)
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, indexedEntryCount)})
	f.sendWrite(lastWrite)
	f.expectLogEnd(at(2, indexedEntryCount+1))
	f.sendWrite(f.encodeWrite("a", 1))
	f.expectLogEnd(at(2, indexedEntryCount+2))
}

func TestTakeoverDiscardsIndexOfReplacedEntries(t *testing.T) {
	f, lastWrite := newTakeoverIndexFixture(t)
	f.beginEpoch(processes{3, 1, 4}, processes{})
	f.receiveAppend(3, newFragment(at(1, indexedEntryCount-1), 2), at(0, 0))
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(2, indexedEntryCount)})
	for !f.host.shards[0].owner.isIndexed() {
		f.advance(0)
	}
	f.sendWrite(lastWrite)
	f.expectLogEnd(at(3, indexedEntryCount+2))
}

// The takeover indexes the entries of a task that has yet to run, and that task must then leave the memtables alone.
func TestTakeoverOvertakesIndexingTask(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.followWrites(10)
	lastWrite := f.encodeWrite("a", 1)
	f.receiveAppend(2, record.Fragment{
		Previous: at(1, 10), Entries: []record.Entry{record.NewWriteEntry(nil, at(1, 11), 1, lastWrite)},
	}, at(0, 0))
	f.advance(takeoverIndexInterval)
	if count := f.executor.CountTasks(); count != 1 {
		t.Fatalf("%d tasks wait, expected that of the takeover index", count)
	}
	store := f.host.indexer.takeoverIndexes.indexes[0].store
	expectedBytes := store.CountIndexBytes()
	f.beginEpoch(processes{1, 2, 3}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 11)})
	f.executor.RunTask(0)
	if actualBytes := store.CountIndexBytes(); actualBytes != expectedBytes {
		t.Errorf("the index grew from %d to %d bytes after the takeover", expectedBytes, actualBytes)
	}
	f.sendWrite(lastWrite)
	f.expectLogEnd(at(2, 12))
}

func TestTakeoverIndexReturnsItsMemory(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"cancelled move": func(f *fixture) { f.host.PrepareTakeovers(nil, nil) },
		"checkpoint": func(f *fixture) {
			last := at(1, indexedEntryCount)
			f.receive(2, wire.FrameAppend, &protocol.Append{
				Header: f.getHeader(), Fragment: newFragment(last), Durable: last,
				Checkpoint: record.Checkpoint{Position: last},
			})
			f.advance(takeoverIndexInterval)
		},
		"ended ownership": func(f *fixture) {
			f.beginEpoch(processes{1, 2, 3}, processes{})
			f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, indexedEntryCount)})
			f.beginEpoch(processes{2, 1, 3}, processes{})
		},
	} {
		f, _ := newTakeoverIndexFixture(t)
		beforeBytes := f.countIndexBytes()
		end(f)
		if afterBytes := f.countIndexBytes(); beforeBytes == 0 || afterBytes != 0 {
			t.Errorf("%s: the indexes went from %d to %d bytes, expected from some to none",
				name, beforeBytes, afterBytes)
		}
	}
}

// countIndexBytes returns the memory of the takeover indexes and the memtables, without that of request IDs.
func (f *fixture) countIndexBytes() int64 {
	stats := f.host.Engine.GetStats()
	sizeBytes := stats.MemtableBytes - stats.RequestBytes
	for _, b := range f.host.indexer.takeoverIndexes.indexes {
		sizeBytes += b.store.CountIndexBytes()
	}
	return sizeBytes
}

// followWrites makes process 1 the successor of every shard, and gives each count writes.
func (f *fixture) followWrites(count uint64) {
	f.host.Limits.BufferBytes = 1 << 30
	var ids []record.ShardID
	for id := range record.ShardID(len(f.current.Shards)) {
		ids = append(ids, id)
		message := protocol.Append{Header: protocol.Header{Shard: id, Epoch: 1}}
		for index := range count {
			write := f.encodeWrite(fmt.Sprint("account-", index), 1)
			entry := record.NewWriteEntry(nil, at(1, index+1), 1, write)
			message.Fragment.Entries = append(message.Fragment.Entries, entry)
		}
		f.receive(2, wire.FrameAppend, &message)
	}
	if prepared := f.host.PrepareTakeovers(nil, ids); len(prepared) > 0 {
		f.Fatalf("shards %v are reported as prepared, expected only expected takeovers to be", prepared)
	}
	f.runIndexPasses()
}

func (f *fixture) runIndexPasses() {
	for range 40 {
		f.advance(takeoverIndexInterval)
		f.executor.RunTasks()
	}
}

func TestSuccessorIndexesWithoutTakingMemoryFromWrites(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	freeBytes := f.host.Engine.FreeBytes()
	f.followWrites(2 * minIndexBatchCost)
	if usedBytes := freeBytes - f.host.Engine.FreeBytes(); usedBytes != 0 {
		t.Errorf("the takeover index takes %d bytes of MemtableLimitBytes, expected 0", usedBytes)
	}
	f.beginEpoch(processes{1, 2, 3}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 2*minIndexBatchCost)})
	if count := f.host.shards[0].owner.countUnindexed(); count > 0 {
		t.Errorf("the takeover has %d entries to index, expected 0", count)
	}
	if stats := f.host.Engine.GetStats(); stats.RequestBytes == 0 || stats.MemtableBytes <= stats.RequestBytes {
		t.Errorf("the engine counts %d bytes, %d of them for requests, expected the inherited entries and requests",
			stats.MemtableBytes, stats.RequestBytes)
	}
}

func TestIndexesYieldToLogsAndToExpectedTakeovers(t *testing.T) {
	f := newShardedFixture(t, 2, processes{2, 1, 3}, processes{})
	f.host.Engine = storage.NewEngine(storage.Config{MemtableLimitBytes: 1}, &f.executor, f.host.Bucket)
	f.followWrites(10 * minIndexBatchCost)
	indexes := f.host.indexer.takeoverIndexes.indexes
	indexBytes, logBytes := indexes[0].store.CountIndexBytes(), 2*indexes[0].log.SizeBytes()
	expectIndexed := func(expected ...bool) {
		t.Helper()
		f.runIndexPasses()
		for id, b := range indexes {
			isIndexed := b.store.CountIndexBytes() == indexBytes
			if isIndexed != expected[id] || b.hasGap() {
				t.Errorf("shard %d: isIndexed is %v and hasGap %v, expected %v and false",
					id, isIndexed, b.hasGap(), expected[id])
			}
		}
		if freeBytes := f.host.Limits.FollowerLogBytes - logBytes - f.countIndexBytes(); freeBytes < -1 {
			t.Errorf("the logs and indexes exceed FollowerLogBytes by %d bytes", -freeBytes)
		}
	}
	expectIndexed(true, true)
	f.host.Limits.FollowerLogBytes = logBytes + indexBytes*3/2
	expectIndexed(true, false)
	f.host.PrepareTakeovers([]record.ShardID{1}, []record.ShardID{0, 1})
	expectIndexed(false, true)
	f.host.Limits.FollowerLogBytes = logBytes
	expectIndexed(false, false)
}
