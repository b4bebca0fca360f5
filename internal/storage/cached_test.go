package storage_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// These tests use a real cache with the coroutine scheduler. A coroutine that waited for another's
// load would block them all, so each test has one read in flight at a time.

func newCache(tb testing.TB, config cache.Config) *cache.Cache {
	c, err := cache.New(config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(c.Close)
	return c
}

// newWarmFixture returns a new owner of three runs, each with records of 50 accounts, that has
// warmed its metadata.
func newWarmFixture(tb testing.TB) (f *fixture, revisions map[string]record.Position) {
	f, revisions = newFixture(tb, 1, storage.Config{IdleDelay: time.Hour}), map[string]record.Position{}
	for run := range 3 {
		for account := range 50 {
			f.fill(fmt.Sprint("account-", account), 60*run, 60)
			revisions[fmt.Sprint("account-", account)] = f.log[len(f.log)-1].Position()
		}
		f.checkpoint()
	}
	f.config.Cache = newCache(tb, cache.Config{MemoryLimitBytes: 64 << 20})
	f.takeOver()
	f.advance(5 * time.Second)
	return f, revisions
}

func TestWarmShardNeedsFewRequests(t *testing.T) {
	f, revisions := newWarmFixture(t)
	pendingCount := 0
	for account, revision := range revisions {
		operation := newPut("0000030-new", nil)
		operation.IfAbsent = true
		header := record.WriteHeader{ID: newRequestID(f.getWallTimeMs(), f.random), Account: []byte(account), HasIfAccountRevision: true, IfAccountRevision: revision}
		if f.shard.Evaluate(encodeWrite(t, header, operation), nil).Kind != storage.VerdictAccept {
			pendingCount++
		}
	}
	if pendingCount > 2 {
		t.Errorf("%d of %d conditional writes need a data block", pendingCount, len(revisions))
	}

	getCount := f.bucket.getCount
	for account := range 25 {
		query := newGet(fmt.Sprint("account-", account), "0000010")
		_, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		if _, _, pending := f.shard.Read(&query, nil); pending != nil {
			t.Error("a repeated read needs a task")
		}
	}
	if getCount = f.bucket.getCount - getCount; getCount > 30 {
		t.Errorf("25 cold point reads made %d GETs", getCount)
	}

	for account := 25; account < 50; account++ {
		start := f.now
		page, _ := f.read(record.Query{
			Kind: record.QueryRecords, Account: fmt.Append(nil, "account-", account), Collection: []byte("posts"), Limit: 100, Reverse: account%2 == 0,
		})
		// Two rounds take at least 2 x maxLatency.
		if elapsed := f.now - start; len(page.Rows) != 100 || elapsed > 2*f.bucket.maxLatency+2*time.Millisecond {
			t.Errorf("a cold list returned %d rows after %v, expected 100 after one round", len(page.Rows), elapsed)
		}
	}
}

func TestDiskCacheServesOwnTablesAndSurvivesDamage(t *testing.T) {
	directory := t.TempDir()
	c := newCache(t, cache.Config{MemoryLimitBytes: 8 << 20, DiskLimitBytes: 64 << 20, Directory: directory})
	f := newFixture(t, 1, storage.Config{Cache: c})
	f.bucket.hasInstantGets = true
	f.fill("alice", 0, 200)
	f.checkpoint()
	for id := loadFirstTableID(f); c.ReadDisk(t.Context(), cache.Key{Table: id}, 1) == nil; {
		runtime.Gosched()
	}
	countGets := func(key int) int {
		getCount := f.bucket.getCount
		page, failure := f.read(newGet("alice", fmt.Sprintf("%07d", key)))
		if expectCode(t, failure, record.CodeOK); !bytes.HasSuffix(f.log[key], page.Rows[0].Value) {
			t.Errorf("record %d has another value", key)
		}
		return f.bucket.getCount - getCount
	}
	if getCount := countGets(0); getCount != 0 {
		t.Errorf("a read of a table that was just written made %d GETs", getCount)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	for _, path := range paths {
		if err := os.WriteFile(path, make([]byte, 1<<20), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if getCount := countGets(100); getCount != 1 {
		t.Errorf("a read of a damaged cache file made %d GETs, expected 1", getCount)
	}
}

func loadFirstTableID(f *fixture) table.ID {
	id, _ := table.ParseObjectKey(f.listTables()[0])
	return id
}

// BenchmarkCachedRead measures reads of three runs that finish on the event loop.
func BenchmarkCachedRead(b *testing.B) {
	f, _ := newWarmFixture(b)
	for name, query := range map[string]record.Query{
		"record":  newGet("account-7", "0000010"),
		"account": {Kind: record.QueryAccount, Account: []byte("account-7")},
		"list_20": {Kind: record.QueryRecords, Account: []byte("account-7"), Collection: []byte("posts"), Limit: 20, Reverse: true},
	} {
		_, failure := f.read(query)
		expectCode(b, failure, record.CodeOK)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for page := []byte(nil); b.Loop(); {
				if page, _, _ = f.shard.Read(&query, page[:0]); page == nil {
					b.Fatal("the read did not finish on the loop")
				}
			}
		})
	}
}
