package storage_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// This file runs the shards of a node with 16 GiB in simulated time, in which computing takes none.
// rewriteScale divides the rates, the accounts, the memory, the tables and the 90 MB/s of a connection.
const (
	rewriteScale, rewriteAccountCount = 200, 10_000 / rewriteScale
	rewriteMemtableBytes              = 3400 << 20
)

// limitedStore adds the time of each transfer to the latency of Store.
type limitedStore struct {
	bucket.Store
	process *process
}

func (s limitedStore) transfer(ctx context.Context, sizeBytes int) {
	_ = s.process.Sleep(ctx, time.Duration(sizeBytes)*rewriteScale*time.Second/90e6)
}

func (s limitedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.transfer(ctx, int(byteRange.Length))
	return s.Store.Get(ctx, key, byteRange)
}

func (s limitedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if _, isManifest := manifest.ParseObjectKey(key); !isManifest {
		s.transfer(ctx, len(data))
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

type scaledNode struct {
	*fixture
	engine       *storage.Engine
	workload     *workload
	shards       []*storage.Shard
	ends         []record.Position
	refusedCount int
}

func newScaledNode(tb testing.TB, shardCount int, retention time.Duration) *scaledNode {
	n := &scaledNode{workload: newWorkload(0), ends: make([]record.Position, shardCount)}
	n.fixture = newFixture(tb, 1, storage.Config{
		MemtableLimitBytes: rewriteMemtableBytes, MaxLogBytes: 512 << 20 / rewriteScale,
		TableBytes: 64 << 20 / rewriteScale, BlockBytes: 4 << 10, HistoryRetention: retention, BackgroundParallelism: 4,
	})
	// A request takes one to two times this, 275 ms on average.
	n.bucket.maxLatency = 183 * time.Millisecond
	process := n.owner.process
	n.engine = storage.NewEngine(n.config, process,
		bucket.Client{Store: limitedStore{store{n.bucket, process}, process}, Runtime: process})
	n.owner.engine = n.engine
	n.engine.ScaleWindow(rewriteScale)
	n.advance(tickInterval)
	for id := range shardCount {
		shard := n.engine.Open(record.ShardID(id), 1, record.Checkpoint{}, func(record.Checkpoint) {})
		n.shards = append(n.shards, shard)
	}
	return n
}

func (n *scaledNode) appendWrite(id int, write *record.Write) {
	n.ends[id] = record.Position{Epoch: 1, Index: n.ends[id].Index + 1}
	n.shards[id].AppendWrite(n.ends[id], write)
	n.shards[id].SetDurable(n.ends[id])
}

// runSecond offers count writes, and counts those that a node would refuse or ration.
func (n *scaledNode) runSecond(count int) {
	for range count {
		id, account := n.random.IntN(len(n.shards)), fmt.Append(nil, n.random.IntN(rewriteAccountCount))
		isFull := rewriteMemtableBytes-n.engine.FreeBytes() >= rewriteMemtableBytes/rewriteScale
		if isFull || n.shards[id].IsWaitingForMerge() {
			n.refusedCount++
		} else {
			n.appendWrite(id, n.workload.generateWrite(n.tb, account, n.getWallTimeMs()))
		}
	}
	n.advance(time.Second)
}

// measure reports the rewrites and requests during work.
func (n *scaledNode) measure(b *testing.B, work func()) {
	before, requests, startedAt := n.engine.GetStats(), *n.bucket, n.now
	n.refusedCount = 0
	work()
	after, seconds := n.engine.GetStats(), (n.now - startedAt).Seconds()
	b.ReportMetric(seconds, "simulated-s")
	b.ReportMetric(float64(after.CompactionBytes-before.CompactionBytes)*rewriteScale/1e9, "rewritten-GB")
	b.ReportMetric(float64(n.bucket.putCount-requests.putCount), "PUTs")
	b.ReportMetric(float64(n.bucket.getCount-requests.getCount), "GETs")
	b.ReportMetric(float64(after.RunCount)/float64(len(n.shards)), "runs/shard")
	b.ReportMetric(float64(n.refusedCount)*rewriteScale, "refused-writes")
	if after.FailureCount > 0 {
		b.Errorf("%d background tasks have failed", after.FailureCount)
	}
}

func TestBacklogIsMergedFastUnlessFlushesAreLate(t *testing.T) {
	const shardCount, runCount, runRecordCount = 8, 4, 200_000 / rewriteScale
	measureRate := func(isFlushLate bool) (bytesPerSecond float64) {
		n := newScaledNode(t, shardCount, 0)
		for run := range runCount {
			for index := range shardCount * runRecordCount {
				account := fmt.Append(nil, index%99)
				n.appendWrite(index%shardCount, n.workload.generateWrite(t, account, n.getWallTimeMs()))
			}
			n.engine.RequestCheckpoints()
			n.waitUntil("the runs are stored", func() bool {
				return n.engine.GetStats().CheckpointCount >= int64(shardCount*(run+1))
			})
		}
		startedAt := n.now
		n.waitUntil("the runs are merged", func() bool {
			if isFlushLate {
				n.engine.YieldRewrites()
			}
			return n.engine.GetStats().RunCount == shardCount
		})
		return float64(n.engine.GetStats().CompactionBytes) * rewriteScale / (n.now - startedAt).Seconds()
	}
	if rate, yieldingRate := measureRate(false), measureRate(true); rate < 300e6 || yieldingRate > 60e6 {
		t.Errorf("the node merged %.0f MB/s, and %.0f with late flushes; expected at least 300 and at most 60",
			rate/1e6, yieldingRate/1e6)
	}
}

// BenchmarkMassErasure deletes 0.01% of 40 million accounts, one in each shard, during a spike of writes.
func BenchmarkMassErasure(b *testing.B) {
	// The 72 hours of history are written speedFactor times as fast.
	const shardCount, writesPerSecond, speedFactor = 68, 1000 / rewriteScale, 30
	n := newScaledNode(b, shardCount, 72*time.Hour/speedFactor)
	for range 72 * 6 {
		for range 600 / speedFactor {
			n.runSecond(writesPerSecond * speedFactor)
		}
		n.engine.RequestCheckpoints()
	}
	n.engine.IsTimeUnconfirmed = true
	for count := int64(-1); count != n.engine.GetStats().CompactionCount; n.advance(time.Minute) {
		count = n.engine.GetStats().CompactionCount
	}
	n.measure(b, func() {
		for id := range n.shards {
			n.appendWrite(id, n.newWrite("7"))
		}
		for id, deletion := range slices.Clone(n.ends) {
			for n.shards[id].GetErasedIndex() < deletion.Index {
				n.runSecond(3 * writesPerSecond)
			}
		}
	})
}

// BenchmarkSustainedIngest writes 67,000 records a second for two hours.
func BenchmarkSustainedIngest(b *testing.B) {
	n := newScaledNode(b, 137, 72*time.Hour)
	n.measure(b, func() {
		for range 2 * time.Hour / time.Second {
			n.runSecond(67_000 / rewriteScale)
		}
	})
}
