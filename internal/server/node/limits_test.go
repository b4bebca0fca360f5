package node

import (
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/storage"
)

func TestLimitsSumToMemoryLimitAtEverySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		totalBytes := minMemoryLimitBytes + random.Int64N(1<<random.IntN(42))
		drawnBufferBytes := minBufferLimitBytes + random.Int64N(totalBytes/4)
		for _, bufferBytes := range []int64{0, minBufferLimitBytes, drawnBufferBytes, totalBytes} {
			config := &Config{
				MemoryLimitBytes: totalBytes, BufferLimitBytes: bufferBytes, ProcessorCount: 1 + random.IntN(128),
			}
			checkMemoryBudget(t, config, fixedShardCount)
			checkMemoryBudget(t, config, 1+random.IntN(clustermap.MaxShardCount))
		}
	}
}

// The second version accepted up to 12% of its heap.
func TestBufferLimitOfSecondVersionIsNotLowered(t *testing.T) {
	for totalBytes := int64(256 << 20); totalBytes < 1<<40; totalBytes += totalBytes / 10 {
		expectedBytes := ((totalBytes-40<<20)/100*94 - 16<<20) / 100 * 12
		budget, err := divideMemory(&Config{MemoryLimitBytes: totalBytes, BufferLimitBytes: expectedBytes})
		if err != nil || budget.limits.BufferBytes != expectedBytes {
			t.Errorf("the budget is %+v with error %v, expected a buffer of %d bytes", budget, err, expectedBytes)
		}
	}
}

// checkMemoryBudget sums the limits that the node's parts are given, and not their reservations.
func checkMemoryBudget(t *testing.T, config *Config, shardCount int) {
	budget, err := divideMemory(config)
	if err != nil {
		t.Fatal(err)
	}
	isSufficient := budget.reserveShards(shardCount, config.BufferLimitBytes)
	if isSufficient != (budget.shardBytes >= int64(shardCount-fixedShardCount)*bytesPerShard) ||
		!isSufficient && config.MemoryLimitBytes >= 2<<30 {
		t.Fatalf("budget %+v for %d shards has isSufficient = %t", budget, shardCount, isSufficient)
	}
	limits := budget.limits
	liveBytes := fixedBytes + budget.shardBytes + httpapi.GetMemoryBytes(budget.totalBytes) +
		int64(budget.getConnectionLimit()-wire.MaxPayloadBytes) + 2*limits.RequestBytes +
		budget.memtableBytes + storage.GetBufferReservation(budget.memtableBytes) +
		limits.FollowerLogBytes + budget.cacheBytes +
		int64(budget.getPeerInputLimit()) + limits.SendBytes - 2*minPeerBytes
	switch {
	case budget.runtimeBytes+unmanagedBytes > config.MemoryLimitBytes:
		t.Fatalf("budget %+v exceeds its limit", budget)
	case liveBytes+budget.garbageBytes != budget.runtimeBytes:
		t.Fatalf("budget %+v has limits that sum to %d", budget, liveBytes)
	case budget.garbageBytes < max(budget.memtableBytes/4, (budget.memtableBytes+limits.FollowerLogBytes)/14):
		t.Fatalf("budget %+v has no capacity for garbage", budget)
	case limits.BufferBytes > budget.memtableBytes || 3*limits.BufferBytes > limits.FollowerLogBytes:
		t.Fatalf("budget %+v has no capacity for a full buffer", budget)
	case limits.SegmentBytes <= 0 || limits.SegmentBytes >= limits.BufferBytes:
		t.Fatalf("budget %+v fills its buffer before it flushes", budget)
	case limits.StreamReadBytes <= 0 || limits.StreamReadBytes > limits.FollowerLogBytes/4:
		t.Fatalf("budget %+v has no capacity for its downloads", budget)
	case limits.RequestBytes <= 0 || budget.getConnectionLimit() <= wire.MaxPayloadBytes:
		t.Fatalf("budget %+v has no capacity for the largest request", budget)
	}
}
