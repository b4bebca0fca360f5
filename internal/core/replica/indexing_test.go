package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// inheritLogs makes the process the owner of shards whose logs have the given lengths.
func inheritLogs(t *testing.T, entryCounts ...int) *fixture {
	f := newShardedFixture(t, len(entryCounts), processes{2, 1, 3}, processes{})
	for shard, count := range entryCounts {
		fragment := newFragment(at(0, 0), slices.Repeat([]record.Epoch{1}, count)...)
		f.receive(2, wire.FrameAppend, &protocol.Append{
			Header: protocol.Header{Shard: record.ShardID(shard), Epoch: 1}, Fragment: fragment,
		})
	}
	f.beginEpoch(processes{1, 3, 4}, processes{})
	for shard := range entryCounts {
		f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{
			Header: protocol.Header{Shard: record.ShardID(shard), Epoch: 2},
		})
	}
	return f
}

func TestLongIterationsIndexMore(t *testing.T) {
	f := inheritLogs(t, 3*maxIndexBatchCost)
	o := f.host.shards[0].owner
	for _, step := range []struct {
		duration time.Duration
		expected uint64
	}{{0, minIndexBatchCost}, {10 * time.Millisecond, 10 * indexCostPerMs}, {time.Second, maxIndexBatchCost}} {
		before := o.appliedIndex
		f.advance(step.duration)
		if o.appliedIndex-before != step.expected {
			t.Errorf("indexed %d entries after an iteration of %v, expected %d",
				o.appliedIndex-before, step.duration, step.expected)
		}
	}
}

func TestShortLogIsIndexedBeforeLongOne(t *testing.T) {
	f := inheritLogs(t, 10*minIndexBatchCost, 10)
	if long, short := f.host.shards[0].owner, f.host.shards[1].owner; long.isIndexed() || !short.isIndexed() {
		t.Errorf("%d and %d entries remain, expected some of only the long log",
			long.countUnindexed(), short.countUnindexed())
	}
}

const largeBatchCount = 20

// followLargeBatches returns a follower whose log has few entries, each with the most operations.
func followLargeBatches(t *testing.T) *fixture {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.removeMemoryLimits()
	var fragment record.Fragment
	for index := range uint64(largeBatchCount) {
		entry := record.NewWriteEntry(nil, at(1, index+1), 1, f.encodeLargestBatch("a"))
		fragment.Entries = append(fragment.Entries, entry)
	}
	f.receiveAppend(2, fragment, at(0, 0))
	return f
}

func TestIterationIndexesBoundedCountOfOperations(t *testing.T) {
	const maxOperationCount = 100_000
	f := followLargeBatches(t)
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader()})
	o := f.host.shards[0].owner
	for previousIndex := uint64(0); previousIndex < largeBatchCount; f.advance(time.Second) {
		count := (o.appliedIndex - previousIndex) * record.MaxOperationCount
		if count == 0 || count > maxOperationCount {
			t.Fatalf("an iteration indexed %d operations, expected 1 to %d", count, maxOperationCount)
		}
		previousIndex = o.appliedIndex
	}
}

// A takeover waits on the event loop for the running task.
func TestTaskOfTakeoverIndexTakesOneLargeBatch(t *testing.T) {
	f := followLargeBatches(t)
	f.host.PrepareTakeovers([]record.ShardID{0}, nil)
	f.advance(takeoverIndexInterval)
	f.advance(takeoverIndexInterval)
	if end := f.host.indexer.takeoverIndexes.indexes[0].end; end.Index != 1 {
		t.Errorf("the first task indexes the log through %v, expected one entry", end)
	}
}

func TestTakeoverBesideEndedOwnerWithDroppedLog(t *testing.T) {
	f := newShardedFixture(t, 3, processes{2, 1, 3}, processes{})
	for shard, count := range []int{20_000, 10_000, 15_000} {
		f.receive(2, wire.FrameAppend, &protocol.Append{
			Header:   protocol.Header{Shard: record.ShardID(shard), Epoch: 1},
			Fragment: newFragment(at(0, 0), slices.Repeat([]record.Epoch{1}, count)...),
		})
	}
	f.beginEpoch(processes{1, 3, 4}, processes{})
	sendAnswer := func(shard record.ShardID) {
		f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: protocol.Header{Shard: shard, Epoch: 2}})
	}
	sendAnswer(0)
	sendAnswer(1)
	// Shard 0 has become durable on other replicas, while it waits for the indexer behind shard 1.
	f.changeMap(func(m *clustermap.Map) {
		config := m.Shards[0].Configs[len(m.Shards[0].Configs)-1]
		config.Epoch, config.Replicas = 3, [3]clustermap.Incarnation{3, 4, 5}
		m.Shards[0].Configs, m.Shards[0].DurableEpoch = append(slices.Clone(m.Shards[0].Configs), config), 3
	})
	sendAnswer(2)
	for range 100 {
		f.advance(time.Millisecond)
	}
	if o := f.host.shards[2].owner; o == nil || !o.isIndexed() {
		t.Error("shard 2 has no owner that has indexed its log")
	}
}
