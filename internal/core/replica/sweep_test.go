package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// countIterations advances the host until it asks for no immediate call.
func (f *fixture) countIterations() (count int) {
	for count = 1; f.host.Advance(time.Hour) <= f.executor.Time; count++ {
	}
	return count
}

func TestSweepMeasuresEachShardOnceAcrossMapChange(t *testing.T) {
	const shardCount = 5*sweepBatchCount + 1
	f := newShardedFixture(t, shardCount, processes{2, 1, 3}, processes{})
	for shard := range record.ShardID(shardCount) {
		f.receive(2, wire.FrameAppend, &protocol.Append{
			Header: protocol.Header{Shard: shard, Epoch: 1}, Fragment: newSizedFragment(0, 1, 100),
		})
	}
	f.advance(0)
	f.host.AdoptMap(f.current.Clone())
	if count := f.countIterations(); count != 6 {
		t.Errorf("the sweep took %d iterations, expected 6", count)
	}
	if actual, expected := f.host.memory.pinnedBytes, shardCount*f.host.shards[0].log.SizeBytes(); actual != expected {
		t.Errorf("the sweep measured %d bytes, expected %d", actual, expected)
	}
}

// newFlushedFixture has just stored a segment with committed writes to many more than durableBatchCount shards.
func newFlushedFixture(t *testing.T) *fixture {
	const shardCount = 3 * sweepBatchCount
	f := newShardedFixture(t, shardCount, processes{1, 2, 3}, processes{})
	for index := range shardCount {
		f.sendWrite(f.encodeWrite(fmt.Sprint("account", index), 10))
	}
	for _, s := range f.host.shards {
		for _, follower := range []clustermap.Incarnation{2, 3} {
			f.receive(follower, wire.FrameAppendReply,
				&protocol.AppendReply{Header: s.getHeader(), IsAccepted: true, End: s.log.End()})
		}
	}
	f.advance(f.host.Stream.GetOwnerDelay())
	f.countIterations()
	f.executor.RunTasks()
	if f.host.flusher.unflushedBytes == 0 {
		t.Fatal("all durable points moved in one iteration, expected only one batch")
	}
	return f
}

func TestDurablePointsMoveInBatches(t *testing.T) {
	for name, finish := range map[string]func(*fixture){
		"iterations": func(f *fixture) { f.countIterations() },
		"one tick":   func(f *fixture) { f.host.Tick(testTimeMs) },
	} {
		f := newFlushedFixture(t)
		finish(f)
		if f.host.flusher.unflushedBytes != 0 {
			t.Errorf("%d bytes are unflushed after %s, expected 0", f.host.flusher.unflushedBytes, name)
		}
	}
}
