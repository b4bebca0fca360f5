package replica

import (
	"fmt"
	"math"
	"testing"
	"time"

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

// successorLoad sends a follower the writes of a node's shards, each to a random account.
type successorLoad struct {
	*fixture
	ends, checkpoints []uint64
	writes            [][]byte
}

const successorShardCount, writesPerMs = 68, 20

func newSuccessorLoad(b *testing.B, isSuccessor bool) *successorLoad {
	l := &successorLoad{
		fixture: newShardedFixture(b, successorShardCount, processes{2, 1, 3}, processes{}),
		ends:    make([]uint64, successorShardCount), checkpoints: make([]uint64, successorShardCount),
	}
	l.host.Limits.BufferBytes = 1 << 30
	for index := range 1 << 18 {
		account := fmt.Sprint("account-", index*7919%100_003)
		l.writes = append(l.writes, l.encodeWriteAt(testTimeMs+int64(index/writesPerMs), account, 250))
	}
	if isSuccessor {
		var ids []record.ShardID
		for id := range record.ShardID(successorShardCount) {
			ids = append(ids, id)
		}
		l.host.PrepareTakeovers(nil, ids)
	}
	return l
}

// sendWrites sends 20,000 writes a second. A shard's checkpoint trails its log by 2 s, and moves every maxLogCount.
func (l *successorLoad) sendWrites(count int, maxLogCount uint64) {
	const tailCount, writesPerTick = 2000 * writesPerMs / successorShardCount, 1000
	var entry record.Entry
	for number := range count {
		id := number % successorShardCount
		end := l.ends[id]
		if end-l.checkpoints[id] >= maxLogCount {
			l.checkpoints[id] = end - tailCount
		}
		timeUs := (testTimeMs + int64(number/writesPerMs)) * 1000
		entry = record.NewWriteEntry(entry[:0], at(1, end+1), timeUs, l.writes[number%len(l.writes)])
		previous := at(record.Epoch(min(end, 1)), end)
		l.receive(2, wire.FrameAppend, &protocol.Append{
			Header: protocol.Header{Shard: record.ShardID(id), Epoch: 1}, Durable: previous,
			Checkpoint: record.Checkpoint{Position: at(record.Epoch(min(l.checkpoints[id], 1)), l.checkpoints[id])},
			Fragment:   record.Fragment{Previous: previous, Entries: []record.Entry{entry}},
		})
		l.ends[id]++
		if number%writesPerTick == 0 {
			l.senders[2].TakeFrames()
			l.advance(takeoverIndexInterval)
			l.executor.RunTasks()
		}
	}
}

// BenchmarkFollowedWrite measures a write on a follower, with its share of the indexing after each checkpoint.
func BenchmarkFollowedWrite(b *testing.B) {
	for _, isSuccessor := range []bool{false, true} {
		b.Run(fmt.Sprint("isSuccessor=", isSuccessor), func(b *testing.B) {
			l := newSuccessorLoad(b, isSuccessor)
			b.ResetTimer()
			l.sendWrites(b.N, 8000)
		})
	}
}

// BenchmarkTakeover measures the time from a map until all shards of a dead owner, with 250,000 writes, are indexed.
func BenchmarkTakeover(b *testing.B) {
	for _, isSuccessor := range []bool{false, true} {
		b.Run(fmt.Sprint("isSuccessor=", isSuccessor), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				l := newSuccessorLoad(b, isSuccessor)
				l.sendWrites(250_000, math.MaxUint64)
				b.StartTimer()
				l.beginEpoch(processes{1, 3, 4}, processes{})
				for id, end := range l.ends {
					header := protocol.Header{Shard: record.ShardID(id), Epoch: 2}
					l.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: header, End: at(1, end)})
				}
				for _, s := range l.host.shards {
					for !s.owner.isIndexed() {
						l.host.Advance(time.Hour)
					}
				}
			}
		})
	}
}
