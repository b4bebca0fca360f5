package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// A cluster of 60 nodes. billScale divides a node's rate, accounts, memory and table size.
const (
	billNodeCount, billShardCount          = 60, 68
	billWritesPerSecond, billShardAccounts = 1000, 10_000
	billScale                              = 100
)

// billedNode is one node of a cluster of 60 nodes, with equally loaded shards.
type billedNode struct {
	*fixture
	workload      *workload
	shards        [billShardCount]*storage.Shard
	positions     [billShardCount]record.Position
	manifestCount int
}

func newBilledNode(tb testing.TB, memtableBytes int64) *billedNode {
	n := &billedNode{workload: newWorkload(0), fixture: newFixture(tb, 1, storage.Config{
		MemtableLimitBytes: memtableBytes / billScale,
		TableBytes:         int(min(memtableBytes/12, 64<<20) / billScale), BlockBytes: 4 << 10,
	})}
	n.bucket.maxLatency = 180 * time.Millisecond
	for id := range n.shards {
		n.shards[id] = n.owner.engine.Open(record.ShardID(id+1), 1, record.Checkpoint{}, func(record.Checkpoint) {})
	}
	n.bucket.checkWrite = func(key string, _ []byte, _ string) {
		if _, isManifest := manifest.ParseObjectKey(key); isManifest {
			n.manifestCount++
		}
	}
	return n
}

// runLoad writes 1 KB records to uniformly drawn accounts, and returns the cumulative counts by their metric's name.
func (n *billedNode) runLoad(duration time.Duration) map[string]int {
	for range duration / time.Second {
		for range billWritesPerSecond / billScale {
			id, account := n.random.IntN(billShardCount), fmt.Append(nil, n.random.IntN(billShardAccounts/billScale))
			n.positions[id] = record.Position{Epoch: 1, Index: n.positions[id].Index + 1}
			n.shards[id].AppendWrite(n.positions[id], n.workload.generateWrite(n.tb, account, n.getWallTimeMs()))
			n.shards[id].SetDurable(n.positions[id])
		}
		n.advance(time.Second)
	}
	return map[string]int{
		"write-class/s": n.bucket.putCount + n.bucket.otherCount,
		"DELETE/s":      n.bucket.otherCount, "manifest-PUT/s": n.manifestCount,
		"checkpoints/s": int(n.owner.engine.GetStats().CheckpointCount),
	}
}

// BenchmarkBill reports the requests of 60 nodes, without those for the log, after four hours.
func BenchmarkBill(b *testing.B) {
	const warmUp, duration = 4 * time.Hour, 6 * time.Hour
	for _, memtableMiB := range []int64{200, 800, 2500} {
		b.Run(fmt.Sprint(memtableMiB, "MiB"), func(b *testing.B) {
			n := newBilledNode(b, memtableMiB<<20)
			before := n.runLoad(warmUp)
			for name, count := range n.runLoad(duration) {
				b.ReportMetric(float64(count-before[name])*billNodeCount/duration.Seconds(), name)
			}
		})
	}
}
