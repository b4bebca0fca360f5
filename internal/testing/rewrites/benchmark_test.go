package rewrites

import (
	"math"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage/compaction"
)

func runWithEachValueKind(b *testing.B, run func(b *testing.B, isText bool)) {
	b.Run("random", func(b *testing.B) { run(b, false) })
	b.Run("text", func(b *testing.B) { run(b, true) })
}

// BenchmarkMerge gives a node shards with four runs of 250 MB of values each, which it merges into one.
func BenchmarkMerge(b *testing.B) {
	const shardCount, runCount, runRecordCount = 4, 4, 250_000
	runWithEachValueKind(b, func(b *testing.B, isText bool) {
		config := getNodeConfig()
		config.CompactionPolicy = compaction.Policy{GrowthFactor: math.Inf(1), MaxRunCount: math.MaxInt}
		n := newNode(b, shardCount, isText, config)
		for range runCount {
			for _, s := range n.shards {
				n.writeRecords(s, runRecordCount)
			}
			n.checkpoint()
		}
		config = getNodeConfig()
		// A new owner first waits for a twentieth of the age.
		config.CheckpointAge = time.Second
		n.restart(config)
		n.waitUntil(func() bool { return n.engine.GetStats().RunCount == shardCount*runCount })
		n.measure(func() { n.waitUntil(func() bool { return n.engine.GetStats().RunCount == shardCount }) })
	})
}

// BenchmarkErasure deletes one account of a shard that has 36 hours of history, at 14.6 writes a second.
func BenchmarkErasure(b *testing.B) {
	const checkpointCount, checkpointRecordCount = 216, 8800
	runWithEachValueKind(b, func(b *testing.B, isText bool) {
		config := getNodeConfig()
		config.HistoryRetention, config.ErasureDelay = 72*time.Hour, 8*time.Second
		n := newNode(b, 1, isText, config)
		s := n.shards[0]
		for range checkpointCount {
			n.writeRecords(s, checkpointRecordCount)
			n.checkpoint()
			n.skippedTime += 10 * time.Minute
		}
		for count := int64(-1); count != n.engine.GetStats().CompactionCount; {
			count = n.engine.GetStats().CompactionCount
			deadline := n.Now() + 10*time.Second
			n.waitUntil(func() bool { return n.Now() > deadline || count != n.engine.GetStats().CompactionCount })
		}
		const firstRecordIndex = 2
		account, _ := n.describeRecord(firstRecordIndex)
		n.deleteAccount(s, account)
		n.checkpoint()
		n.measure(func() { n.waitUntil(func() bool { return n.engine.GetStats().ErasureCount > 0 }) })
		n.checkRecord(s, firstRecordIndex)
	})
}

// BenchmarkIngest offers 67,000 writes a second, and pauses them while the memtables are full. Few shards and a low
// limit of the log give it the checkpoints of a node with 137 shards, and three levels of merges within a minute.
func BenchmarkIngest(b *testing.B) {
	const shardCount, writesPerSecond, duration = 4, 67_000, 50 * time.Second
	runWithEachValueKind(b, func(b *testing.B, isText bool) {
		config := getNodeConfig()
		config.MaxLogBytes = shardCount * 4 << 20
		n := newNode(b, shardCount, isText, config)
		var writeCount, maxRunCount int64
		n.measure(func() {
			startedAt := n.Now()
			n.waitUntil(func() bool {
				elapsed := n.Now() - startedAt
				dueCount := int64(writesPerSecond * elapsed.Seconds())
				for ; writeCount < dueCount && n.engine.FreeBytes() > 0; writeCount++ {
					n.writeRecords(n.shards[writeCount%shardCount], 1)
				}
				maxRunCount = max(maxRunCount, n.engine.GetStats().RunCount)
				return elapsed >= duration
			})
		})
		b.ReportMetric(float64(writeCount)/duration.Seconds(), "writes/s")
		b.ReportMetric(float64(maxRunCount)/shardCount, "max-runs/shard")
	})
}
