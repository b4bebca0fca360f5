package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

func TestSaturatedNodeFillsSlowlyButCompletely(t *testing.T) {
	getCounts := map[bool]int{}
	for _, isSaturated := range []bool{false, true} {
		f := newDiskFixture(t, t.TempDir())
		f.newCache = func() *cache.Cache { return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}) }
		engine, shards := f.startNode().engine, make([]storage.FollowedShard, 400)
		for index := range shards {
			shards[index] = storage.FollowedShard{ID: record.ShardID(index), Role: cache.RoleSuccessor}
		}
		engine.FollowShards(shards)
		engine.ThrottleFill(isSaturated, false)
		initialCount := f.bucket.getCount
		f.advance(500 * time.Millisecond)
		getCounts[isSaturated] = f.bucket.getCount - initialCount
		f.waitUntil("the shards are warm", func() bool { return engine.IsWarm(0) && engine.IsWarm(399) })
	}
	if 4*getCounts[true] >= getCounts[false] {
		t.Errorf("a saturated node made %d GETs, expected under a quarter of %d", getCounts[true], getCounts[false])
	}
}
