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

// newSizedFragment returns the entries of epoch 1 in (afterIndex, lastIndex], each with a body of bodyBytes.
func newSizedFragment(afterIndex, lastIndex uint64, bodyBytes int) record.Fragment {
	fragment := record.Fragment{Previous: at(record.Epoch(min(afterIndex, 1)), afterIndex)}
	for index := afterIndex + 1; index <= lastIndex; index++ {
		fragment.Entries = append(fragment.Entries,
			record.NewEntry(at(1, index), record.EntryStart, make([]byte, bodyBytes)))
	}
	return fragment
}

func (f *fixture) setLearners(learners processes) {
	f.changeMap(func(m *clustermap.Map) {
		m.Shards[0].Configs = slices.Clone(m.Shards[0].Configs)
		m.Shards[0].Current().Learners = learners
	})
}

// serveGapFill answers a request to process 2 with one entry, and reports whether there was one.
func (f *fixture) serveGapFill(bodyBytes int) bool {
	d := f.takeLast(2, wire.FrameGapFill)
	if d != nil {
		last := protocol.ReadFetch(d).Last
		f.receive(2, wire.FrameGapFillReply, &protocol.Fetch{
			Header: f.getHeader(), Last: last, Fragment: newSizedFragment(last.Index-1, last.Index, bodyBytes),
		})
	}
	return d != nil
}

func TestLearnerFillsGapAtBoundedRateAndTakesOverFromMemory(t *testing.T) {
	const entryCount, bodyBytes = 64, 100_000
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.setLearners(processes{1})
	f.receiveAppend(2, newFragment(at(1, entryCount), 1), at(1, entryCount))
	startedAt := f.executor.Time
	for f.host.shards[0].hasGap() && f.executor.Time-startedAt < time.Second {
		f.advance(100 * time.Microsecond)
		f.serveGapFill(bodyBytes)
	}
	elapsed, expected := f.executor.Time-startedAt, entryCount*bodyBytes*time.Second/gapFillBytesPerSecond
	if elapsed < expected*9/10 || elapsed > expected*11/10 {
		t.Errorf("the gap fill took %v, expected about %v", elapsed, expected)
	}
	reply := f.receiveAppend(2, newFragment(at(1, entryCount+1)), at(1, entryCount))
	if reply.BaseIndex != 0 || reply.NeedsCheckpoint {
		t.Errorf("got %+v after the gap fill, expected no gap", reply)
	}
	f.beginEpoch(processes{1, 5, 6}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, entryCount+1)})
	f.expectLogEnd(at(2, entryCount+2))
}

func TestGapFillStartsWithShardThatHasNoCompleteFollower(t *testing.T) {
	f := newShardedFixture(t, 2, processes{2, 3, 4}, processes{})
	f.changeMap(func(m *clustermap.Map) {
		for id, replicas := range []processes{{2, 3, 1}, {2, 5, 1}} {
			m.Shards[id].Configs = append(slices.Clone(m.Shards[id].Configs),
				clustermap.Config{Epoch: 2, Replicas: replicas, IsActive: true})
		}
	})
	for id := range record.ShardID(2) {
		f.receive(2, wire.FrameAppend, &protocol.Append{
			Header: protocol.Header{Shard: id, Epoch: 2}, Durable: at(1, 10), Fragment: newFragment(at(1, 10), 2),
		})
	}
	f.advance(0)
	if transfers := f.host.gapFiller.transfers; len(transfers) != 1 || transfers[0].shard.id != 1 {
		t.Errorf("got the transfers %+v, expected one of shard 1", transfers)
	}
}

func TestFollowerWithoutMemoryAsksForCheckpoint(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.host.Limits.FollowerLogBytes = 100_000
	f.receiveAppend(2, newFragment(at(1, 1000)), at(1, 1000))
	for f.advance(0); f.serveGapFill(10_000); {
		f.advance(time.Millisecond)
	}
	if sizeBytes := f.host.shards[0].log.SizeBytes(); sizeBytes == 0 || sizeBytes > f.host.Limits.FollowerLogBytes {
		t.Errorf("the log has %d bytes, expected part of the gap within the limit", sizeBytes)
	}
	if reply := f.receiveAppend(2, newFragment(at(1, 1000)), at(1, 1000)); !reply.NeedsCheckpoint {
		t.Errorf("got %+v, expected a request for a checkpoint", reply)
	}
}

func TestLearnerCountsForNothingAndIsReportedWhenReady(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.setLearners(processes{4})
	f.sendWrite(f.encodeWrite("a", 1))
	if learners := f.host.ListShardReports()[0].ReadyLearners; learners != nil {
		t.Errorf("%v are ready before any reply", learners)
	}
	f.acknowledge(4)
	f.expectReplies()
	if learners := f.host.ListShardReports()[0].ReadyLearners; !slices.Equal(learners, []clustermap.Incarnation{4}) {
		t.Errorf("%v are ready, expected process 4", learners)
	}
}

func TestRemovedLearnerDropsItsLog(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.setLearners(processes{1})
	f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
	f.expectLogEnd(at(1, 1))
	f.setLearners(processes{})
	if len(f.host.held) != 0 {
		t.Error("the former learner still holds the shard")
	}
}

func TestLearnerFlushesOnlyEntriesOfEarlierEpochs(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	expectFlushedIndex := func(expected uint64) {
		t.Helper()
		f.advance(f.host.Stream.GetFollowerDelay())
		f.executor.RunTasks()
		// Entries beyond the flush deadline are submitted after a read of the map.
		f.advance(0)
		f.executor.RunTasks()
		if !f.host.IsFlushed() || f.host.shards[0].submittedIndex != expected {
			t.Fatalf("flushed through index %d, expected %d", f.host.shards[0].submittedIndex, expected)
		}
	}
	f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
	f.beginEpoch(processes{2, 3, 4}, processes{})
	f.setLearners(processes{1})
	f.receiveAppend(2, newFragment(at(1, 1), 2, 2), at(0, 0))
	expectFlushedIndex(1)
	if f.host.shards[0].newStoredAnswer().End != at(1, 1) {
		t.Error("the stored answer ends in entries that are not flushed")
	}
	f.beginEpoch(processes{2, 1, 3}, processes{})
	expectFlushedIndex(3)
}

func TestEmptyLearnerStartsAtDurablePoint(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	f.advance(f.host.Stream.GetOwnerDelay())
	f.executor.RunTasks()
	f.sendWrite(f.encodeWrite("a", 1))
	f.setLearners(processes{4})
	probe := protocol.ReadAppend(f.takeLast(4, wire.FrameAppend), nil)
	f.receive(4, wire.FrameAppendReply, &protocol.AppendReply{Header: f.getHeader(), Round: probe.Round})
	fragment := protocol.ReadAppend(f.takeLast(4, wire.FrameAppend), nil).Fragment
	if fragment.Previous != at(1, 1) || fragment.End() != at(1, 2) {
		t.Errorf("the learner got the entries in (%v, %v], expected only the unflushed one",
			fragment.Previous, fragment.End())
	}
}

func TestStoppedLearnerStaysFlushedInNextEpoch(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.setLearners(processes{1})
	f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
	f.host.Stop()
	f.advance(promptFlushDelay)
	f.executor.RunTasks()
	wasFlushed := f.host.IsFlushed()
	f.beginEpoch(processes{2, 1, 3}, processes{})
	if !wasFlushed || !f.host.IsFlushed() {
		t.Errorf("IsFlushed went from %v to %v, expected true throughout", wasFlushed, f.host.IsFlushed())
	}
}

func TestOwnerServesGapFillOnlyAfterIndexing(t *testing.T) {
	f := inheritLogs(t, 10*minIndexBatchCost)
	countServedEntries := func() int {
		f.receive(4, wire.FrameGapFill, &protocol.Fetch{Header: f.getHeader(), Last: at(1, 10)})
		return len(protocol.ReadFetch(f.takeLast(4, wire.FrameGapFillReply)).Fragment.Entries)
	}
	if entryCount := countServedEntries(); entryCount != 0 {
		t.Errorf("served %d entries during indexing, expected none", entryCount)
	}
	f.advance(100 * time.Millisecond)
	if entryCount := countServedEntries(); entryCount != 10 {
		t.Errorf("served %d entries after indexing, expected 10", entryCount)
	}
}

func TestGapFillWindowOfSaturatedLoopGrowsWithItsIterations(t *testing.T) {
	const shardCount = 100
	for isSaturated, expected := range map[bool]int{false: 1, true: 20} {
		f := newShardedFixture(t, shardCount, processes{2, 3, 1}, processes{})
		f.host.IsSaturated = func() bool { return isSaturated }
		f.advance(0)
		for id := range record.ShardID(shardCount) {
			f.receive(2, wire.FrameAppend, &protocol.Append{
				Header: protocol.Header{Shard: id, Epoch: 1}, Durable: at(1, 10), Fragment: newFragment(at(1, 10), 1),
			})
		}
		f.advance(20 * time.Millisecond)
		f.advance(0)
		if actual := len(f.host.gapFiller.transfers); actual != expected {
			t.Errorf("saturated %t: %d transfers run, expected %d", isSaturated, actual, expected)
		}
	}
}
