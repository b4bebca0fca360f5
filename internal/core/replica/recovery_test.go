package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
)

// recoverFromDamagedStream starts an epoch after the death of processes 2 and 3. The stream of 2 has
// entries 1 and 2 in two segments, of which the first is damaged.
func (f *fixture) recoverFromDamagedStream() (damagedKey string) {
	client := f.host.Bucket
	writer := logstream.NewWriter(logstream.WriterConfig{
		Stream: logstream.Stream{Client: client, ID: 2}, ShardCount: 1,
	}, &f.executor)
	for _, fragment := range []record.Fragment{newFragment(at(0, 0), 1), newFragment(at(1, 1), 1)} {
		writer.Submit(logstream.Batch{
			Fragments: []logstream.ShardFragment{{Fragment: fragment}}, DurablePoints: []record.Position{{}},
			OnFlushed: func() {},
		})
	}
	f.executor.RunTasks()
	objects, err := client.List(f.Context(), logstream.KeyPrefix)
	if err == nil {
		damagedKey = objects[0].Key
		err = client.Delete(f.Context(), []string{damagedKey})
	}
	if err == nil {
		err = client.Create(f.Context(), damagedKey, make([]byte, 100))
	}
	if err != nil {
		f.Fatal(err)
	}
	f.changeMap(func(m *clustermap.Map) {
		m.FindMember(2).State, m.FindMember(3).State = clustermap.Dead, clustermap.Dead
	})
	f.beginEpoch(processes{1, 4, 5}, processes{})
	f.runFor(time.Second)
	return damagedKey
}

func TestRecoveryFailsIfOnlyDamagedSegmentHeldAnEntry(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	damagedKey := f.recoverFromDamagedStream()
	if report := f.host.ListShardReports()[0]; report.CanStart || !strings.Contains(report.Failure, damagedKey) {
		t.Fatalf("got %+v, expected a failure that names %s", report, damagedKey)
	}
	f.sendRead("a")
	f.expectReplies(record.CodeDataCorrupt)
}

func TestRecoveryTakesEntriesOfDamagedSegmentFromAnotherCopy(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
	f.recoverFromDamagedStream()
	report := f.host.ListShardReports()[0]
	if !report.CanStart || report.LossAfter == nil || *report.LossAfter != at(1, 2) {
		t.Fatalf("got %+v, expected to start after index 2", report)
	}
}

func TestRecoveryRepeatsLateFetchRarelyAndReadsStreamsLast(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 3)})
	if f.takeLast(3, wire.FrameFetch) == nil {
		t.Fatal("the missing entries were not requested")
	}
	f.advance(recovery.FetchTimeout / 2)
	if f.takeLast(3, wire.FrameFetch) != nil {
		t.Error("the fetch was repeated before its timeout")
	}
	f.advance(recovery.FetchTimeout / 2)
	if f.takeLast(3, wire.FrameFetch) == nil {
		t.Error("the fetch was not repeated after its timeout")
	}
	f.host.Peers.HandleDisconnected(3)
	f.advance(recovery.FetchTimeout)
	if f.host.recoveries.CountStreamReads() > 0 {
		t.Error("streams are read although the source may still return")
	}
	f.advance(recovery.SourceTimeout - recovery.FetchTimeout)
	if f.host.recoveries.CountStreamReads() == 0 {
		t.Fatal("no stream is read after the source's timeout")
	}

	f.host.Peers.HandleConnected(3, &f.senders[3])
	f.receive(3, wire.FrameFetchReply, &protocol.Fetch{
		Header: f.getHeader(), Last: at(1, 3), Fragment: newFragment(at(0, 0), 1, 1, 1),
	})
	f.expectLogEnd(at(2, 4))
	if count := f.host.recoveries.CountStreamReads(); count > 0 {
		t.Errorf("%d stream reads go on after the recovery has ended", count)
	}
}

func TestSharedStreamReadOutlivesOneOfItsRecoveries(t *testing.T) {
	f := newShardedFixture(t, 2, processes{2, 3, 4}, processes{})
	f.changeMap(func(m *clustermap.Map) {
		for _, process := range []clustermap.Incarnation{2, 3, 4} {
			m.FindMember(process).State = clustermap.Dead
		}
	})
	f.beginEpoch(processes{1, 5, 6}, processes{})
	f.changeMap(func(m *clustermap.Map) {
		m.Shards[0].Configs = append(slices.Clone(m.Shards[0].Configs),
			clustermap.Config{Epoch: 3, Replicas: processes{5, 6}})
	})
	if count := f.host.recoveries.CountStreamReads(); count != 3 {
		t.Errorf("%d stream reads go on for shard 1, expected 3", count)
	}
}

// writeStream gives process a stream in which each segment has one entry of every shard.
func (f *fixture) writeStream(process clustermap.Incarnation, segmentCount uint64, bodyBytes int) {
	shardCount := len(f.current.Shards)
	writer := logstream.NewWriter(logstream.WriterConfig{
		Stream: logstream.Stream{Client: f.host.Bucket, ID: process}, ShardCount: shardCount,
	}, &f.executor)
	for index := range segmentCount {
		batch := logstream.Batch{DurablePoints: make([]record.Position, shardCount), OnFlushed: func() {}}
		for shard := range record.ShardID(shardCount) {
			batch.Fragments = append(batch.Fragments, logstream.ShardFragment{
				Shard: shard, Fragment: newSizedFragment(index, index+1, bodyBytes),
			})
		}
		writer.Submit(batch)
	}
	f.executor.RunTasks()
}

func TestColdStartReadsFollowerStreamOnlyIfItEndsBeyondOwnerStream(t *testing.T) {
	for extraCount := range 2 {
		f := newFixture(t, processes{2, 3, 4}, processes{})
		f.writeStream(2, 10, 0)
		f.writeStream(3, 10+uint64(extraCount), 0)
		f.setStates(clustermap.Dead, 2, 3, 4)
		f.beginEpoch(processes{1, 5, 6}, processes{})
		f.executor.RunTasks()
		if count := f.host.recoveries.CountStreamReads(); count != 1+extraCount {
			t.Errorf("%d streams are read, expected %d", count, 1+extraCount)
		}
		f.runFor(time.Second)
		if !f.host.ListShardReports()[0].CanStart {
			t.Errorf("got %+v, expected a loaded log", f.host.ListShardReports()[0])
		}
	}
}

func (f *fixture) setRecoveryLimit(limitBytes int64) {
	f.host.Limits.FollowerLogBytes, f.host.memory.unindexedBytes = limitBytes, f.host.Engine.FreeBytes()
}

func TestRecoveriesFromStreamsQueueForMemory(t *testing.T) {
	const shardCount, segmentCount, bodyBytes, limitBytes = 16, 10, 1000, 35_000
	f := newShardedFixture(t, shardCount, processes{2, 3, 4}, processes{})
	f.writeStream(2, segmentCount, bodyBytes)
	f.setStates(clustermap.Dead, 2, 3, 4)
	f.beginEpoch(processes{1, 5, 6}, processes{})
	// A loaded log stays in its recovery until the loss is recorded.
	for startedCount := 0; startedCount < shardCount; {
		f.setRecoveryLimit(limitBytes)
		f.runFor(2 * time.Second)
		var losses []clustermap.LossReport
		for _, report := range f.host.ListShardReports() {
			if report.CanStart {
				losses = append(losses,
					clustermap.LossReport{Shard: report.Shard, Epoch: 2, LastPosition: *report.LossAfter})
			} else if f.host.shards[report.Shard].owner == nil &&
				(!report.IsQueued || !strings.Contains(report.Cause, "memory")) {
				t.Fatalf("got %+v, expected a recovery that is queued for memory", report)
			}
		}
		expected := min(limitBytes/segmentCount/(bodyBytes+shardlog.EntryOverheadBytes), shardCount-startedCount)
		if len(losses) != expected {
			t.Fatalf("%d logs are loaded at once, expected %d", len(losses), expected)
		}
		f.changeMap(func(m *clustermap.Map) { m.LossReports = losses })
		startedCount += len(losses)
	}
	f.expectLogEnd(at(2, segmentCount+1))
}

func TestFirstPassOverStreamCompletesTheLogsThatFit(t *testing.T) {
	f := newShardedFixture(t, 16, processes{2, 3, 4}, processes{})
	f.writeStream(2, 10, 1000)
	f.setRecoveryLimit(60_000)
	f.setStates(clustermap.Dead, 2, 3, 4)
	f.beginEpoch(processes{1, 5, 6}, processes{})
	f.executor.RunTasks()
	f.advance(time.Second)
	f.executor.RunTasks()
	loaded := slices.DeleteFunc(f.host.ListShardReports(), func(report nodereport.Shard) bool {
		return !report.CanStart
	})
	if len(loaded) != 5 {
		t.Errorf("%d logs of 11 KB are loaded within 60 KB, expected 5", len(loaded))
	}
}

func TestLogLargerThanMemoryLimitIsFetchedAlone(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.setRecoveryLimit(2500)
	f.expectFetchOfLargeLog()
}

func TestRecoveryAwaitsNoMemoryThatOnlyRequestIDsHold(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.host.Limits.FollowerLogBytes = 2500
	f.host.Engine = storage.NewEngine(storage.Config{MemtableLimitBytes: 10}, &f.executor, f.host.Bucket)
	entry := record.NewWriteEntry(nil, at(1, 1), 1, f.encodeWrite("a", 1))
	store := f.host.Engine.Open(0, 1, record.Checkpoint{}, nil)
	store.Apply(entry)
	store.Close()
	if freeBytes := f.host.Engine.FreeBytes(); freeBytes >= 0 {
		t.Fatalf("%d bytes are free, expected the request ID to exceed MemtableLimitBytes", freeBytes)
	}
	f.expectFetchOfLargeLog()
}

// expectFetchOfLargeLog takes over a log of 10 KB from process 2.
func (f *fixture) expectFetchOfLargeLog() {
	f.Helper()
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10), Durable: at(1, 10)})
	for range 20 {
		if d := f.takeLast(2, wire.FrameFetch); d != nil {
			last := protocol.ReadFetch(d).Last
			f.receive(2, wire.FrameFetchReply, &protocol.Fetch{
				Header: f.getHeader(), Last: last, Fragment: newSizedFragment(last.Index-1, last.Index, 1000),
			})
		}
		f.advance(time.Millisecond)
	}
	f.expectLogEnd(at(2, 11))
}

func TestRecoveryOlderThanLogNamesItsCause(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(7, 10)})
	for range 2 {
		failures := f.host.ListFailures()
		if len(failures) != 1 || !strings.Contains(failures[0].Message, at(7, 10).String()) {
			t.Fatalf("got the failures %+v, expected one that names the revision", failures)
		}
		f.runFor(3 * time.Second)
	}
}

// Frames can still arrive from a process that is down and suspected.
func TestLostSourceThatStillAnswersCausesOneRestart(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.setStates(clustermap.Down, 2)
	f.host.Peers.HandleDisconnected(2)
	f.beginEpoch(processes{1, 3, 4}, processes{})
	for _, isAskedAgain := range []bool{true, false} {
		f.senders[3].TakeFrames()
		f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10)})
		if (f.takeLast(3, wire.FrameLogQuery) != nil) != isAskedAgain {
			t.Fatalf("expected new queries: %t", isAskedAgain)
		}
	}
	f.advance(2 * peer.SilenceTimeout)
	if f.host.recoveries.CountStreamReads() == 0 {
		t.Error("the recovery has not turned to the streams")
	}
}

func TestRecoveryKeepsEntriesButNotAnswersAcrossEpochOfAnotherOwner(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10)})
	f.receive(2, wire.FrameFetchReply, &protocol.Fetch{
		Header: f.getHeader(), Last: at(1, 10), Fragment: newSizedFragment(4, 10, 0),
	})
	f.senders[2].TakeFrames()
	f.beginEpochsInOneMap(processes{2, 3, 4}, processes{1, 3, 5})
	if f.takeLast(2, wire.FrameFetch) != nil {
		t.Fatal("the recovery fetches before it has new answers")
	}
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10)})
	f.receive(2, wire.FrameFetchReply, &protocol.Fetch{
		Header: f.getHeader(), Last: at(1, 4), Fragment: newSizedFragment(0, 4, 0),
	})
	f.expectLogEnd(at(4, 11))
}

func TestStreamReadThatEndsDuringActivationCountsInNextEpoch(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.writeStream(2, 5, 0)
	f.changeMap(func(m *clustermap.Map) {
		m.Shards[0].Configs = append(slices.Clone(m.Shards[0].Configs),
			clustermap.Config{Epoch: 2, Replicas: processes{1, 5, 6}})
	})
	f.setStates(clustermap.Down, 3, 4)
	f.host.Peers.HandleDisconnected(2)
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 3)})
	if f.host.recoveries.CountStreamReads() == 0 {
		t.Fatal("no stream is read while the source is disconnected")
	}
	f.receive(2, wire.FrameFetchReply, &protocol.Fetch{
		Header: f.getHeader(), Last: at(1, 3), Fragment: newSizedFragment(0, 3, 0),
	})
	f.runFor(time.Second)
	if !f.host.ListShardReports()[0].CanStart {
		t.Fatalf("got %+v, expected to wait for activation", f.host.ListShardReports()[0])
	}
	f.beginEpochsInOneMap(processes{2, 3, 4}, processes{1, 6, 5})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{
		Header: f.getHeader(), Base: at(1, 5), End: at(1, 5), Durable: at(1, 5),
	})
	f.runFor(time.Second)
	f.expectLogEnd(at(4, 6))
}
