package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

func TestOwnerEmptiesCacheOnlyDuringLongIsolation(t *testing.T) {
	const erasureDelay = time.Minute
	disk := new(cachetest.FileSystem)
	diskCache := newCache(t, cache.Config{FileSystem: disk})
	f := newFixture(t, 1, storage.Config{ErasureDelay: erasureDelay, Cache: diskCache})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	for index, step := range []struct {
		hasBucket, isIsolated bool
		duration              time.Duration
		expectedCount         int
	}{
		{duration: 2 * erasureDelay, expectedCount: 1},
		{isIsolated: true, duration: erasureDelay / 5, expectedCount: 1},
		{duration: time.Second, expectedCount: 1},
		{isIsolated: true, duration: erasureDelay / 5, expectedCount: 1},
		{isIsolated: true, duration: erasureDelay / 4},
		{hasBucket: true, isIsolated: true, duration: erasureDelay},
		{hasBucket: true, duration: 5 * time.Second, expectedCount: 1},
	} {
		f.owner.engine.IsIsolated, f.owner.partitionedUntil = step.isIsolated, 0
		if !step.hasBucket {
			f.owner.partitionedUntil = f.now + time.Hour
		}
		f.advance(step.duration)
		if files, _ := disk.List(); len(files) != step.expectedCount {
			t.Errorf("after step %d, the owner has %d files, expected %d", index, len(files), step.expectedCount)
		}
	}
}

func TestWaitForBucketCountsTowardCacheRetention(t *testing.T) {
	disk := new(cachetest.FileSystem)
	f := newFixture(t, 1, storage.Config{Cache: newCache(t, cache.Config{FileSystem: disk})})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	f.advance(time.Second)
	restarted := newCache(t, cache.Config{FileSystem: disk, StartupDuration: 90 * time.Second})
	for index, expectedCount := range []int{1, 0} {
		restarted.Update(time.Duration(29+index)*time.Second, nil, storage.SelectCacheRetention(0))
		if files, _ := disk.List(); len(files) != expectedCount {
			t.Errorf("the cache has %d files, expected %d", len(files), expectedCount)
		}
	}
}
