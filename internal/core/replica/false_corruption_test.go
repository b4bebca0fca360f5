package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// flushAfterStreamRead starts a recovery that fetches entries 6 to 10 from process 3. The previous owner, process 2,
// flushes them after its stream was read.
func (f *fixture) flushAfterStreamRead() {
	writer := logstream.NewWriter(logstream.WriterConfig{
		Stream: logstream.Stream{Client: f.host.Bucket, ID: 2}, ShardCount: 1,
	}, &f.executor)
	flushEntries := func(afterIndex, lastIndex uint64) {
		writer.Submit(logstream.Batch{
			Fragments:     []logstream.ShardFragment{{Fragment: newSizedFragment(afterIndex, lastIndex, 0)}},
			DurablePoints: []record.Position{{}}, OnFlushed: func() {},
		})
		f.executor.RunTasks()
	}
	flushEntries(0, 5)
	f.setStates(clustermap.Down, 2)
	f.beginEpoch(processes{1, 5, 6}, processes{})
	for _, process := range []clustermap.Incarnation{3, 4} {
		end := at(1, 5)
		if process == 3 {
			end = at(1, 10)
		}
		f.receive(process, wire.FrameLogAnswer, &protocol.LogAnswer{
			Header: f.getHeader(), Base: at(1, 5), End: end, Durable: at(1, 5),
		})
	}
	f.runFor(200 * time.Millisecond)
	flushEntries(5, 10)
}

// A late answer raises the durable point, and the sources fail.
func TestEntryFlushedAfterStreamReadIsNotCorruption(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.flushAfterStreamRead()
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10), Durable: at(1, 10)})
	f.host.Peers.HandleDisconnected(2)
	f.host.Peers.HandleDisconnected(3)
	f.setStates(clustermap.Down, 3)
	f.expectNoFailure()
}

// After another owner's epoch, the recovery keeps its stream reads, but takes a new end from the seals.
func TestEntryFlushedAfterInheritedStreamReadIsNotCorruption(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.flushAfterStreamRead()
	f.setStates(clustermap.Dead, 2, 3, 4)
	f.beginEpochsInOneMap(processes{3, 4}, processes{1, 5, 6})
	f.expectNoFailure()
	if report := f.host.ListShardReports()[0]; report.LossAfter == nil || *report.LossAfter != at(1, 10) {
		t.Fatalf("got %+v, expected to start after index 10", report)
	}
}

// New answers would not suffice, since the owner and a follower are silent.
func TestRecoveryKeepsAnswerOfLostSourceIfEntriesAreDurable(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
	f.writeStream(2, 10, 0)
	f.beginEpoch(processes{1, 5, 6}, processes{})
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10), Durable: at(1, 10)})
	f.host.Peers.HandleDisconnected(2)
	f.setStates(clustermap.Down, 2, 3)
	f.expectNoFailure()
	f.expectLogEnd(at(2, 11))
}

func (f *fixture) expectNoFailure() {
	f.Helper()
	for range 100 {
		f.runFor(50 * time.Millisecond)
		if failures := f.host.ListFailures(); len(failures) > 0 {
			f.Fatalf("got the failures %+v, expected none with an intact bucket", failures)
		}
	}
}
