package replica

import (
	"slices"
	"testing"
	"time"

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
	f := inheritLogs(t, 3*maxIndexBatchCount)
	o := f.host.shards[0].owner
	for _, step := range []struct {
		duration time.Duration
		expected uint64
	}{{0, minIndexBatchCount}, {10 * time.Millisecond, 10 * indexedEntriesPerMs}, {time.Second, maxIndexBatchCount}} {
		before := o.appliedIndex
		f.advance(step.duration)
		if o.appliedIndex-before != step.expected {
			t.Errorf("indexed %d entries after an iteration of %v, expected %d",
				o.appliedIndex-before, step.duration, step.expected)
		}
	}
}

func TestShortLogIsIndexedBeforeLongOne(t *testing.T) {
	f := inheritLogs(t, 10*minIndexBatchCount, 10)
	if long, short := f.host.shards[0].owner, f.host.shards[1].owner; long.isIndexed() || !short.isIndexed() {
		t.Errorf("%d and %d entries remain, expected some of only the long log",
			long.countUnindexed(), short.countUnindexed())
	}
}
