package storage_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

func newCache(tb testing.TB, config cache.Config) *cache.Cache {
	c, err := cache.New(config)
	if err != nil {
		tb.Fatal(err)
	}
	return c
}

// newWarmFixture returns a new owner of three runs, each with records of 50 accounts, with
// space on its disk only for their metadata.
func newWarmFixture(tb testing.TB) (f *fixture, revisions map[string]record.Position) {
	f, revisions = newFixture(tb, 1, storage.Config{IdleDelay: time.Hour}), map[string]record.Position{}
	for run := range 3 {
		for account := range 50 {
			f.fill(fmt.Sprint("account-", account), 60*run, 60)
			revisions[fmt.Sprint("account-", account)] = f.log[len(f.log)-1].Position()
		}
		f.checkpoint()
	}
	f.config.Cache = newCache(tb, cache.Config{
		MemoryLimitBytes: 64 << 20, DiskLimitBytes: 256 << 10, FileSystem: new(cachetest.FileSystem),
	})
	f.takeOver()
	f.advance(5 * time.Second)
	return f, revisions
}

func TestWarmShardNeedsFewRequests(t *testing.T) {
	f, revisions := newWarmFixture(t)
	getCount := f.bucket.getCount
	for account, revision := range revisions {
		operation := newPut("0000030-new", nil)
		operation.IfAbsent = true
		header := record.WriteHeader{
			ID: newRequestID(f.getWallTimeMs(), f.random), Account: []byte(account), HasIfAccountRevision: true,
			IfAccountRevision: revision,
		}
		if verdict := f.evaluate(encodeWrite(t, header, operation)); verdict.Kind != evaluation.VerdictAccept {
			t.Fatalf("the verdict is %+v", verdict)
		}
	}
	getCount = f.bucket.getCount - getCount
	if getCount > 2 {
		t.Errorf("%d conditional writes made %d GETs", len(revisions), getCount)
	}

	getCount = f.bucket.getCount
	for account := range 25 {
		query := newGet(fmt.Sprint("account-", account), "0000010")
		_, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		if _, _, pending := f.shard.Read(&query, nil); pending != nil {
			t.Error("a repeated read needs a task")
		}
	}
	getCount = f.bucket.getCount - getCount
	if getCount > 30 {
		t.Errorf("25 cold point reads made %d GETs", getCount)
	}

	for account := 25; account < 50; account++ {
		start := f.now
		page, _ := f.read(record.Query{
			Kind: record.QueryRecords, Account: fmt.Append(nil, "account-", account),
			Collection: []byte("posts"), Limit: 100, Reverse: account%2 == 0,
		})
		// Two rounds take at least 2 x maxLatency.
		if elapsed := f.now - start; len(page.Rows) != 100 || elapsed > 2*f.bucket.maxLatency+2*time.Millisecond {
			t.Errorf("a cold list returned %d rows after %v, expected 100 after one round", len(page.Rows), elapsed)
		}
	}
}

// newDiskFixture returns an owner of 200 records of alice in one table. Every node's cache is in directory.
func newDiskFixture(t *testing.T, directory string) *fixture {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.newCache = func() *cache.Cache {
		return newCache(t, cache.Config{MemoryLimitBytes: 8 << 20, DiskLimitBytes: 64 << 20, Directory: directory})
	}
	f.fill("alice", 0, 200)
	f.takeOver()
	f.checkpoint()
	f.advance(time.Second)
	return f
}

// countGets checks a record of newDiskFixture, and returns the GETs that its read has made.
func (f *fixture) countGets(key int) int {
	getCount := f.bucket.getCount
	page, failure := f.read(newGet("alice", fmt.Sprintf("%07d", key)))
	expectCode(f.tb, failure, record.CodeOK)
	if !bytes.HasSuffix(f.log[key], page.Rows[0].Value) {
		f.tb.Errorf("record %d has another value", key)
	}
	return f.bucket.getCount - getCount
}

func listFiles(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	return paths
}

func TestDiskCacheServesOwnTablesAndSurvivesDamage(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"zeroed":    func(path string) error { return os.WriteFile(path, make([]byte, 1<<20), 0o600) },
		"truncated": func(path string) error { return os.Truncate(path, 10) },
		"deleted":   func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		directory := filepath.Join(t.TempDir(), "cache")
		f := newDiskFixture(t, directory)
		if getCount := f.countGets(0); getCount != 0 {
			t.Errorf("a read of a table that was just written made %d GETs", getCount)
		}
		for _, path := range listFiles(directory) {
			if err := damage(path); err != nil {
				t.Fatal(err)
			}
		}
		// An open file outlives its deletion until the cache notices.
		f.advance(time.Second)
		earlierGetCount := f.bucket.getCount
		f.countGets(100)
		f.advance(5 * time.Second)
		if getCount := f.bucket.getCount - earlierGetCount; getCount != 2 {
			t.Errorf("a %s cache file cost %d GETs, expected one for the read and one for the refill", name, getCount)
		}
		if f.countGets(199) != 0 || len(listFiles(directory)) == 0 {
			t.Errorf("a %s cache file was not downloaded again", name)
		}
	}
}

func TestDiskCacheSurvivesRestart(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	getCount := f.bucket.getCount
	f.takeOver()
	f.countGets(0)
	f.advance(5 * time.Second)
	if f.bucket.getCount != getCount+1 {
		t.Errorf("a restart and a read made %d GETs, expected only the manifest's", f.bucket.getCount-getCount)
	}
}

// warmShard makes shard 0 an incoming one of engine, and reports whether it is warm.
func warmShard(engine *storage.Engine, checkpoint record.Position) bool {
	engine.FollowShards([]storage.FollowedShard{{Role: cache.RoleIncoming, Checkpoint: checkpoint}})
	return engine.IsWarm(0)
}

func TestWarmedNodeReadsWithoutBucket(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	f.newCache = func() *cache.Cache { return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}) }
	next, checkpoint := f.startNode(), f.checkpoints[len(f.checkpoints)-1]
	f.waitUntil("the shard is warm", func() bool { return warmShard(next.engine, checkpoint.Position) })
	f.shard.Close()
	f.bucket.isDown = true
	f.open(next, checkpoint)
	f.countGets(150)
}

func TestWarmingWaitsForCheckpointDuringMove(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	f.newCache = func() *cache.Cache { return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}) }
	next := f.startNode()
	isWarm := func() bool { return warmShard(next.engine, f.checkpoints[len(f.checkpoints)-1].Position) }
	f.waitUntil("the shard is warm", isWarm)
	f.fill("bob", 0, 10)
	f.checkpoint()
	f.waitUntil("the shard is warm after a checkpoint", isWarm)
	f.shard.Close()
	f.bucket.isDown = true
	f.open(next, f.checkpoints[len(f.checkpoints)-1])
	f.countGets(150)
}

func TestWarmingEndsDespiteFrequentCheckpoints(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	f.newCache = func() *cache.Cache { return newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}) }
	next, checkpoint := f.startNode(), f.checkpoints[len(f.checkpoints)-1].Position
	f.waitUntil("the shard is warm", func() bool {
		checkpoint.Index++
		return warmShard(next.engine, checkpoint)
	})
}

// startSlowNode returns a node whose fill has three chunks in flight.
func (f *fixture) startSlowNode() *node {
	f.newCache = func() *cache.Cache {
		return newCache(f.tb, cache.Config{DiskLimitBytes: 64 << 20, FileSystem: new(cachetest.FileSystem)})
	}
	f.config.MemtableLimitBytes, f.bucket.maxLatency = 30_000, 100*time.Millisecond
	return f.startNode()
}

func TestWarmingEndsWhenTablesGrowFasterThanFill(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	next, start := f.startSlowNode(), f.now
	for key := 0; !warmShard(next.engine, f.checkpoints[len(f.checkpoints)-1].Position); key += 400 {
		if f.now-start > 20*time.Second {
			t.Fatalf("the move still waits after %v for a fill that falls behind", f.now-start)
		}
		f.fill("bob", key, 400)
		f.checkpoint()
		f.advance(500 * time.Millisecond)
	}
}

func TestWarmingWaitsForSlowFillThatProgresses(t *testing.T) {
	f := newDiskFixture(t, t.TempDir())
	// All records are in first pages.
	for account := range 50 {
		f.fill(fmt.Sprint("bob-", account), 0, 100)
	}
	f.checkpoint()
	next, start, checkpoint := f.startSlowNode(), f.now, f.checkpoints[len(f.checkpoints)-1]
	f.waitUntil("the shard is warm", func() bool { return warmShard(next.engine, checkpoint.Position) })
	if f.now-start < 20*time.Second {
		t.Errorf("the shard is warm after %v, expected a fill of over 20s", f.now-start)
	}
	f.shard.Close()
	f.bucket.isDown = true
	f.open(next, checkpoint)
	for account := range 50 {
		_, failure := f.read(newGet(fmt.Sprint("bob-", account), fmt.Sprintf("%07d", 2*account)))
		expectCode(t, failure, record.CodeOK)
	}
}

func TestMoveWaitsOnlyForWorkingSet(t *testing.T) {
	const recordCount = 5200
	f := newDiskFixture(t, t.TempDir())
	f.fill("alice", 200, recordCount-200)
	f.checkpoint()
	next, start, checkpoint := f.startSlowNode(), f.now, f.checkpoints[len(f.checkpoints)-1]
	f.waitUntil("the shard is warm", func() bool { return warmShard(next.engine, checkpoint.Position) })
	if stored := next.engine.GetStats().Successor.GetRatio(); stored > 0.2 {
		t.Errorf("the shard is warm after %v with %.2f of its tables, expected at most 0.2", f.now-start, stored)
	}
	f.shard.Close()
	f.open(next, checkpoint)
	if !f.isLocal(recordCount-1) || !f.isLocal(recordCount-100) {
		t.Error("the first page has waited for the bucket")
	}
	f.advance(5 * time.Minute)
	for key := 0; key < recordCount; key += 100 {
		if !f.isLocal(key) {
			t.Fatalf("the fill has not stored record %d in the background", key)
		}
	}
}

func TestErasurePurgesDiskCaches(t *testing.T) {
	formerDirectory, directory := t.TempDir(), t.TempDir()
	f := newDiskFixture(t, formerDirectory)
	f.shard.Close()
	f.newCache = func() *cache.Cache {
		return newCache(t, cache.Config{Directory: directory, DiskLimitBytes: 64 << 20})
	}
	f.open(f.startNode(), f.checkpoints[len(f.checkpoints)-1])
	hasAccount := func(directory string) bool {
		return slices.ContainsFunc(listFiles(directory), func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Contains(content, []byte("alice"))
		})
	}
	f.advance(5 * time.Second)
	if !hasAccount(formerDirectory) || !hasAccount(directory) {
		t.Fatal("expected both caches to hold the account")
	}
	f.fill("bob", 0, 10)
	f.write("alice")
	f.markDurable()
	f.advance(30 * time.Minute)
	if hasAccount(formerDirectory) || hasAccount(directory) {
		t.Errorf("the erased account is in the former owner's cache: %v, in the owner's: %v",
			hasAccount(formerDirectory), hasAccount(directory))
	}
}

// BenchmarkCachedRead measures reads of three runs that finish on the event loop.
func BenchmarkCachedRead(b *testing.B) {
	f, _ := newWarmFixture(b)
	for name, query := range map[string]record.Query{
		"record":  newGet("account-7", "0000010"),
		"account": {Kind: record.QueryAccount, Account: []byte("account-7")},
		"list_20": {
			Kind: record.QueryRecords, Account: []byte("account-7"), Collection: []byte("posts"), Limit: 20,
			Reverse: true,
		},
	} {
		_, failure := f.read(query)
		expectCode(b, failure, record.CodeOK)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for page := []byte(nil); b.Loop(); {
				page, _, _ = f.shard.Read(&query, page[:0])
				if page == nil {
					b.Fatal("the read did not finish on the loop")
				}
			}
		})
	}
}
