package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

func TestCatalogBeyondBlockCacheTakesFromLogsAndThenIsReported(t *testing.T) {
	const memtableBytes, cacheBytes = 256 << 10, 16 << 10
	f := newFixture(t, 1, storage.Config{
		MemtableLimitBytes: memtableBytes, TableBytes: 2000,
		Cache: newCache(t, cache.Config{MemoryLimitBytes: cacheBytes}),
	})
	accountCount := 0
	growTo := func(tableCount int64) (excessBytes int64, isReported bool) {
		for f.owner.engine.GetStats().TableCount < tableCount {
			for range 10 {
				f.fill(fmt.Sprint("account-", accountCount), 0, 2)
				accountCount++
			}
			f.checkpoint()
			f.advance(time.Minute)
		}
		return f.owner.engine.CountExcessCatalogBytes(), f.hasFailure(status.JobDiskCache, "")
	}
	if excessBytes, isReported := growTo(100); excessBytes < 100*300 || isReported {
		t.Errorf("100 tables take %d bytes from the logs, and are reported: %t", excessBytes, isReported)
	}
	if excessBytes, isReported := growTo(400); excessBytes != memtableBytes/2 || !isReported {
		t.Errorf("400 tables take %d bytes from the logs, and are reported: %t", excessBytes, isReported)
	}
}
