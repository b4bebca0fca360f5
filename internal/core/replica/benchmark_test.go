package replica

import (
	"testing"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// BenchmarkTick measures a tick over the followed shards of a small cluster's node, with a cold CPU cache.
func BenchmarkTick(b *testing.B) {
	const shardCount, entryCount, cacheLineBytes = 2048, 200, 64
	f := newShardedFixture(b, shardCount, processes{2, 1, 3}, processes{})
	for shard := range record.ShardID(shardCount) {
		f.receive(2, wire.FrameAppend, &protocol.Append{
			Header: protocol.Header{Shard: shard, Epoch: 1}, Durable: at(1, entryCount/2),
			Fragment: newSizedFragment(0, entryCount, 100),
		})
	}
	otherWork := make([]byte, 64<<20)
	for b.Loop() {
		b.StopTimer()
		for offset := 0; offset < len(otherWork); offset += cacheLineBytes {
			otherWork[offset]++
		}
		b.StartTimer()
		f.host.Tick(testTimeMs)
		f.host.finishSweep()
	}
}
