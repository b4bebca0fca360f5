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

func TestSaturatedNodePacesManifestLoadsOfTakeovers(t *testing.T) {
	const shardCount = 400
	loadedAt := map[bool]time.Duration{}
	for _, isSaturated := range []bool{false, true} {
		f := newFixture(t, 1, storage.Config{})
		engine := f.startNode().engine
		engine.ThrottleFill(isSaturated, true)
		initialCount := f.bucket.getCount
		for shard := range record.ShardID(shardCount) {
			engine.Open(shardCount+shard, 2, record.Checkpoint{}, func(record.Checkpoint) {})
		}
		f.waitUntil("all manifests are loaded", func() bool { return f.bucket.getCount-initialCount >= shardCount })
		loadedAt[isSaturated] = f.now
	}
	if loadedAt[true] <= 4*loadedAt[false] {
		t.Errorf("the loads of a saturated node took %v, expected over four times %v", loadedAt[true], loadedAt[false])
	}
}
