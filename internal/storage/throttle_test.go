package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

func TestSaturatedNodeFillsSlowlyButCompletely(t *testing.T) {
	getCounts := map[bool]int{}
	for _, isSaturated := range []bool{false, true} {
		f := newDiskFixture(t, t.TempDir())
		f.newCache = func() *cache.Cache { return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}) }
		engine := f.startNode().engine
		engine.ThrottleFill(isSaturated, false)
		getCounts[isSaturated] = f.countGetsOfFill(engine, 400)
	}
	if 4*getCounts[true] >= getCounts[false] {
		t.Errorf("a saturated node made %d GETs, expected under a quarter of %d", getCounts[true], getCounts[false])
	}
}

func TestFillYieldsToFailoverButCompletes(t *testing.T) {
	getCounts := map[bool]int{}
	for _, isYielding := range []bool{false, true} {
		f := newDiskFixture(t, t.TempDir())
		f.newCache = func() *cache.Cache { return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}) }
		engine := f.startNode().engine
		engine.ThrottleFill(true, true)
		engine.YieldToFailover(isYielding)
		getCounts[isYielding] = f.countGetsOfFill(engine, 100)
	}
	if 2*getCounts[true] >= getCounts[false] {
		t.Errorf("a yielding node made %d GETs, expected under half of %d", getCounts[true], getCounts[false])
	}
}

// countGetsOfFill follows shardCount shards until they are warm, and returns the GETs of the first 500 ms.
func (f *fixture) countGetsOfFill(engine *storage.Engine, shardCount record.ShardID) (getCount int) {
	shards := make([]storage.FollowedShard, shardCount)
	for id := range shardCount {
		shards[id] = storage.FollowedShard{ID: id, Role: cache.RoleSuccessor}
	}
	engine.FollowShards(shards)
	initialCount := f.bucket.getCount
	f.advance(500 * time.Millisecond)
	getCount = f.bucket.getCount - initialCount
	f.waitUntil("the shards are warm", func() bool { return engine.IsWarm(0) && engine.IsWarm(shardCount-1) })
	return getCount
}

// measureManifestLoads returns the time in which a node starts the loads of many shards that it opens at base.
func measureManifestLoads(t *testing.T, base record.Checkpoint, isSaturated bool) time.Duration {
	const shardCount = 400
	f := newFixture(t, 1, storage.Config{})
	engine := f.startNode().engine
	engine.ThrottleFill(isSaturated, true)
	initialCount := f.bucket.getCount
	for shard := range record.ShardID(shardCount) {
		engine.Open(shardCount+shard, 2, base, func(record.Checkpoint) {})
	}
	f.waitUntil("all manifests are loaded", func() bool { return f.bucket.getCount-initialCount >= shardCount })
	return f.now
}

func TestManifestLoadsOfTakeoversArePacedIfSaturatedOrUnneeded(t *testing.T) {
	base := record.Checkpoint{Position: record.Position{Epoch: 1, Index: 1}}
	unpaced := measureManifestLoads(t, base, false)
	saturated, unneeded := measureManifestLoads(t, base, true), measureManifestLoads(t, record.Checkpoint{}, false)
	if min(saturated, unneeded) <= 4*unpaced {
		t.Errorf("the loads took %v on a saturated node and %v for shards without tables, expected over four times %v",
			saturated, unneeded, unpaced)
	}
	if duration := measureManifestLoads(t, record.Checkpoint{}, true); duration <= 4*unpaced {
		t.Errorf("a saturated node's loads for shards without tables took %v, expected over four times %v",
			duration, unpaced)
	}
}

func TestReplicaLoadsNoManifestBeforeFirstCheckpoint(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	f.newCache = func() *cache.Cache { return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}) }
	f.advance(time.Minute)
	engine, initialCount := f.startNode().engine, f.bucket.getCount
	engine.FollowShards([]storage.FollowedShard{{Role: cache.RoleSuccessor, IsReplica: true, IsEmpty: true}})
	engine.FollowShards([]storage.FollowedShard{{Role: cache.RoleSuccessor, IsReplica: true}})
	f.advance(time.Minute)
	engine.FollowShards([]storage.FollowedShard{{Role: cache.RoleIncoming, IsReplica: true}})
	f.advance(time.Second)
	if getCount := f.bucket.getCount - initialCount; getCount > 0 || !engine.IsWarm(0) {
		t.Errorf("IsWarm is %v after %d GETs, expected true without any", engine.IsWarm(0), getCount)
	}
	if warmShard(engine, f.checkpoints[len(f.checkpoints)-1].Position) {
		t.Error("the shard is warm, although it has a checkpoint whose manifest is not loaded")
	}
}

func TestYieldingNodeLoadsManifestsForConsumers(t *testing.T) {
	const shardCount = 100
	durations := map[bool]time.Duration{}
	for _, isYielding := range []bool{false, true} {
		f := newFixture(t, 1, storage.Config{})
		engine := f.startNode().engine
		engine.ThrottleFill(true, true)
		engine.YieldToFailover(isYielding)
		initialCount, base := f.bucket.getCount, record.Checkpoint{Position: record.Position{Epoch: 1, Index: 9}}
		for id := range record.ShardID(shardCount) {
			shard := engine.Open(shardCount+id, 2, base, func(record.Checkpoint) {})
			query := changelog.Query{AfterIndex: 1, MaxCount: 1, MaxBytes: 1, Demand: new(changelog.Demand)}
			if page, failure := shard.ReadChanges(query); !page.IsLoading {
				t.Fatalf("got %+v and the failure %v, expected a page that is loading", page, failure)
			}
		}
		f.waitUntil("all manifests are loaded", func() bool { return f.bucket.getCount-initialCount >= shardCount })
		durations[isYielding] = f.now
	}
	if durations[true] > 2*durations[false] {
		t.Errorf("a yielding node took %v, expected about %v", durations[true], durations[false])
	}
}
