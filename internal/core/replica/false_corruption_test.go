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

// The previous owner flushes after its stream was read, a late answer raises the durable point, and the sources fail.
func TestEntryFlushedAfterStreamReadIsNotCorruption(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{})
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
	f.receive(2, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 10), Durable: at(1, 10)})
	f.host.Peers.HandleDisconnected(2)
	f.host.Peers.HandleDisconnected(3)
	f.setStates(clustermap.Down, 3)
	for range 100 {
		f.runFor(50 * time.Millisecond)
		if failures := f.host.ListFailures(); len(failures) > 0 {
			t.Fatalf("got the failures %+v, expected none with an intact bucket", failures)
		}
	}
}
