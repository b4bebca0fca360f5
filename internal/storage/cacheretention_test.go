package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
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

func TestBusyShardsKeepNoDeletedAccountInSuccessorCache(t *testing.T) {
	expectErasureInSuccessorCache(t, 32)
}

func TestSuccessorCacheErasesAlthoughRoundOfLoadsExceedsDelay(t *testing.T) {
	expectErasureInSuccessorCache(t, 8000)
}

func expectErasureInSuccessorCache(t *testing.T, busyCount record.ShardID) {
	const erasureDelay = time.Minute
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 8 << 20, ErasureDelay: erasureDelay})
	shard := f.owner.engine.Open(busyCount, 1, record.Checkpoint{}, func(record.Checkpoint) {})
	write := func(index uint64, operations ...record.Operation) {
		position := record.Position{Epoch: 1, Index: index}
		shard.SetDurable(shard.AppendWrite(position, f.newWrite("alice", operations...)).Position())
	}
	write(1, newPut("1", generateBytes(f.random, 100)))
	f.advance(time.Minute)

	disk := new(cachetest.FileSystem)
	f.config.Cache = newCache(t, cache.Config{FileSystem: disk})
	successor := f.startNode().engine
	var followed []storage.FollowedShard
	for id := range busyCount + 1 {
		followed = append(followed,
			storage.FollowedShard{ID: id, Role: cache.RoleSuccessor, IsReplica: true, IsEmpty: id < busyCount})
	}
	successor.FollowShards(followed)
	f.advance(time.Minute)
	files, _ := disk.List()
	if len(files) != 1 {
		t.Fatalf("the successor has %d files, expected the one table", len(files))
	}

	write(2)
	sendHint := func(hint *storage.CacheHint) {
		if err := successor.HandleCacheHint(hint.AppendTo(nil)); err != nil {
			t.Fatal(err)
		}
	}
	for deadline := f.now + erasureDelay; f.now < deadline; f.advance(tickInterval) {
		for id := range busyCount {
			sendHint(&storage.CacheHint{Shard: id, Sequence: uint64(f.now)})
		}
		f.owner.engine.SendCacheHints(sendHint)
	}
	if disk.TryReadAt(files[0].Name, make([]byte, 1), 0) {
		t.Errorf("the successor still has %s, %v after the account's deletion", files[0].Name, erasureDelay)
	}
}

func startWarmSuccessor(t *testing.T) (*fixture, *node, *cachetest.FileSystem) {
	f := newFixture(t, 1, storage.Config{ErasureDelay: time.Minute})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	disk := new(cachetest.FileSystem)
	f.config.Cache = newCache(t, cache.Config{FileSystem: disk})
	successor := f.startNode()
	successor.engine.FollowShards([]storage.FollowedShard{{Role: cache.RoleSuccessor}})
	f.advance(time.Minute)
	return f, successor, disk
}

func TestOnlyIsolatedSuccessorEmptiesCacheWithoutBucket(t *testing.T) {
	f, successor, disk := startWarmSuccessor(t)
	successor.partitionedUntil = f.now + time.Hour
	for _, expectedCount := range []int{1, 0} {
		f.advance(f.config.ErasureDelay * 3 / 4)
		if files, _ := disk.List(); len(files) != expectedCount {
			t.Errorf("the successor has %d files, expected %d", len(files), expectedCount)
		}
		successor.engine.IsIsolated = true
	}
}

func TestWarmingEndsDespiteDroppedManifests(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	f.fill("alice", 200, 5000)
	f.checkpoint()
	f.config.ErasureDelay = 4 * time.Second
	next, start, checkpoint := f.startSlowNode(), f.now, f.checkpoints[len(f.checkpoints)-1].Position
	// Each load takes over ErasureDelay/4, so the node drops the manifest between any two.
	next.engine.IsIsolated, f.bucket.maxLatency = true, 1500*time.Millisecond
	for ; !warmShard(next.engine, checkpoint); f.advance(tickInterval) {
		if f.now-start > time.Minute {
			t.Fatalf("the move still waits after %v for a fill that restarts", f.now-start)
		}
	}
}

// A successor that receives messages from a majority of the nodes is not isolated.
func TestConnectedSuccessorWithoutBucketErasesAccount(t *testing.T) {
	f, successor, disk := startWarmSuccessor(t)
	files, _ := disk.List()
	successor.partitionedUntil = f.now + time.Hour
	f.write("alice")
	for deadline := f.now + f.config.ErasureDelay; f.now < deadline; f.advance(tickInterval) {
		f.owner.engine.SendCacheHints(func(hint *storage.CacheHint) {
			if err := successor.engine.HandleCacheHint(hint.AppendTo(nil)); err != nil {
				t.Fatal(err)
			}
		})
	}
	if disk.TryReadAt(files[0].Name, make([]byte, 1), 0) {
		t.Error("the successor still has the account's table")
	}
}
