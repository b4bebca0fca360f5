package replica

import (
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// recoverFromDamagedStream starts an epoch after the death of processes 2 and 3. The stream of 2 has
// entries 1 and 2 in two segments, of which the first is damaged.
func (f *fixture) recoverFromDamagedStream() (damagedKey string) {
	client := f.host.Bucket
	writer := logstream.NewWriter(logstream.WriterConfig{Stream: logstream.Stream{Client: client, ID: 2}, ShardCount: 1}, &f.executor)
	for _, run := range []record.Run{newRun(at(0, 0), 1), newRun(at(1, 1), 1)} {
		writer.Submit(logstream.Batch{Runs: []logstream.ShardRun{{Run: run}}, DurablePoints: []record.Position{{}}, OnFlushed: func() {}})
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
	for range 3 {
		f.executor.RunTasks()
		f.advance(0)
	}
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
	f.receiveAppend(2, newRun(at(0, 0), 1), at(0, 0))
	f.recoverFromDamagedStream()
	if report := f.host.ListShardReports()[0]; !report.CanStart || report.LossAfter == nil || *report.LossAfter != at(1, 2) {
		t.Fatalf("got %+v, expected to start after index 2", report)
	}
}

func TestRecoveryRepeatsLateFetchRarelyAndReadsStreamsLast(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(3, wire.FrameLogAnswer, &logAnswer{header: f.getHeader(), end: at(1, 3)})
	if f.takeLast(3, wire.FrameFetch) == nil {
		t.Fatal("the missing entries were not requested")
	}
	if f.advance(fetchTimeout / 2); f.takeLast(3, wire.FrameFetch) != nil {
		t.Error("the fetch was repeated before its timeout")
	}
	if f.advance(fetchTimeout / 2); f.takeLast(3, wire.FrameFetch) == nil {
		t.Error("the fetch was not repeated after its timeout")
	}
	f.host.Peers.HandleDisconnected(3)
	if f.advance(fetchTimeout); len(f.host.streamReads) > 0 {
		t.Error("streams are read although the source may still return")
	}
	if f.advance(sourceTimeout - fetchTimeout); len(f.host.streamReads) == 0 {
		t.Fatal("no stream is read after the source's timeout")
	}

	f.host.Peers.HandleConnected(3, &f.senders[3])
	f.receive(3, wire.FrameFetchReply, &fetchMessage{header: f.getHeader(), last: at(1, 3), run: newRun(at(0, 0), 1, 1, 1)})
	f.expectLogEnd(at(2, 4))
	for _, read := range f.host.streamReads {
		if !read.request.IsCancelled.Load() {
			t.Errorf("the read of stream %v goes on after the recovery has ended", read.stream)
		}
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
		m.Shards[0].Configs = append(slices.Clone(m.Shards[0].Configs), clustermap.Config{Epoch: 3, Replicas: processes{5, 6}})
	})
	if len(f.host.streamReads) != 3 || slices.ContainsFunc(f.host.streamReads, func(read *streamRead) bool { return read.request.IsCancelled.Load() }) {
		t.Errorf("expected 3 reads that go on for shard 1, got %d, or a cancelled one", len(f.host.streamReads))
	}
}
