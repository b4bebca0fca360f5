package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

// countColdGets returns the GETs of one read of an old record, after that of a distant one has cached the root.
func countColdGets(t *testing.T, version clusterversion.Version) (count int) {
	f := newFixture(t, 1, storage.Config{Cache: newCache(t, cache.Config{MemoryLimitBytes: 16 << 20})})
	f.setClusterVersion(version)
	f.fill("alice", 0, 10_000)
	f.checkpoint()
	f.advance(5 * time.Minute)
	for _, key := range []string{"0000100", "0007000"} {
		startCount := f.bucket.getCount
		_, failure := f.read(newGet("alice", key))
		expectCode(t, failure, record.CodeOK)
		count = f.bucket.getCount - startCount
	}
	return count
}

func TestColdReadTakesNoMoreGetsThanInVersion2(t *testing.T) {
	count, expected := countColdGets(t, clusterversion.Newest), countColdGets(t, clusterversion.V2)
	if count > expected {
		t.Errorf("the read made %d GETs, expected at most %d", count, expected)
	}
}
