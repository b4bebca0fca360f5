package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestNewOwnerListsNewestRecordsFromSmallDisk(t *testing.T) {
	const accountCount, runCount, recordCount, tableBytes = 20, 3, 100, 128 << 10
	f := newFixture(t, 1, storage.Config{TableBytes: tableBytes})
	f.setClusterVersion(clusterversion.V2)
	for run := range runCount {
		for account := range accountCount {
			f.fill(fmt.Sprint("account-", account), recordCount*run, recordCount)
		}
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	m, err := manifest.Load(t.Context(), f.getAuditClient(), 0)
	if err != nil || len(m.Heads) == 0 || len(m.Heads) > 4 {
		t.Fatalf("loading the manifest returned %v and %+v, expected heads in 1 to 4 tables", err, m)
	}
	f.config.Cache = newCache(t, cache.Config{
		DiskLimitBytes: m.ComputeTotals().SizeBytes / 10,
		ChunkBytes:     cachetest.HoleBytes, FileSystem: new(cachetest.FileSystem),
	})
	f.takeOver()
	f.advance(2 * time.Second)
	f.bucket.isDown = true
	for account := range accountCount {
		page, failure := f.read(record.Query{
			Kind: record.QueryRecords, Account: fmt.Append(nil, "account-", account), Collection: []byte("posts"),
			Limit: 10, Reverse: true,
		})
		expectCode(t, failure, record.CodeOK)
		if len(page.Rows) != 10 || string(page.Rows[9].Key) != "0000290" || !page.HasMore {
			t.Fatalf("account %d lists %d rows, with HasMore %v", account, len(page.Rows), page.HasMore)
		}
	}
}

func TestHeadsAreWrittenAcrossTakeoversAndErasures(t *testing.T) {
	const accountCount, recordCount = 150, 60
	f := newFixture(t, 1, storage.Config{
		TableBytes: 64 << 10, MergeRangeBytes: 128 << 10, BlockBytes: 2 << 10, CheckpointAge: time.Minute,
		ErasureDelay: 4 * time.Minute,
	})
	f.setClusterVersion(clusterversion.V2)
	marker := generateBytes(f.random, 1000)
	f.write("aaron", newPut("1", marker))
	for account := range accountCount {
		f.fill(fmt.Sprint("account-", account), 0, recordCount)
	}
	f.checkpoint()
	f.waitUntil("the heads have begun", func() bool {
		f.advance(100 * time.Millisecond)
		return len(f.loadManifest().NextHeads.Run) > 1
	})
	f.bucket.maxLatency = 2 * time.Second
	progress := f.loadManifest().NextHeads
	f.write("aaron")
	f.takeOver()
	f.markDurable()
	f.advance(4 * time.Minute)
	next := f.loadManifest().NextHeads
	if next.Index != progress.Index || len(next.Run) <= len(progress.Run) || next.Run[1].ID != progress.Run[1].ID {
		t.Fatalf("NextHeads has %d tables for index %d, expected it to extend the %d for index %d",
			len(next.Run), next.Index, len(progress.Run), progress.Index)
	}
	if f.hasStoredBytes(marker[:100]) {
		t.Fatal("the bucket still has the deleted account")
	}
	f.bucket.maxLatency = 50 * time.Millisecond
	f.advance(5 * time.Minute)
	m, report := f.loadManifest(), f.verify()
	if m.HeadsIndex == 0 || len(report.Problems) > 0 || report.OrphanCount > 0 {
		t.Fatalf("HeadsIndex is %d, and the report is %+v", m.HeadsIndex, report)
	}
	for account := range accountCount {
		page, failure := f.read(record.Query{
			Kind: record.QueryRecords, Account: fmt.Append(nil, "account-", account), Collection: []byte("posts"),
			Limit: 100, Reverse: true,
		})
		expectCode(t, failure, record.CodeOK)
		if len(page.Rows) != recordCount {
			t.Fatalf("account %d lists %d rows, expected %d", account, len(page.Rows), recordCount)
		}
	}
}

func TestResidentTablesOfBusyShardFitDiskCache(t *testing.T) {
	const diskLimitBytes = 2 << 20
	f := newFixture(t, 1, storage.Config{
		TableBytes: 128 << 10,
		Cache:      newCache(t, cache.Config{DiskLimitBytes: diskLimitBytes, FileSystem: new(cachetest.FileSystem)}),
	})
	f.setClusterVersion(clusterversion.V2)
	for round := range 50 {
		f.fill("alice", 100*round, 100)
		f.checkpoint()
		f.advance(5 * time.Second)
		if stats := f.owner.engine.GetStats(); stats.ResidentBytes > diskLimitBytes {
			t.Fatalf("ResidentBytes is %d after %v, expected at most %d", stats.ResidentBytes, f.now, diskLimitBytes)
		}
	}
}

func TestOnlyASmallDiskHasHeads(t *testing.T) {
	const accountCount, recordCount = 100, 50
	f := newFixture(t, 1, storage.Config{TableBytes: 1 << 20})
	for account := range accountCount {
		f.fill(fmt.Sprint("account-", account), 0, recordCount)
	}
	f.checkpoint()
	sizeBytes := f.loadManifest().ComputeTotals().SizeBytes
	// Heads have a fifth of the records. A disk for 65% changes nothing in either direction.
	for _, step := range []struct {
		diskPercent int64
		hasHeads    bool
	}{{65, false}, {50, true}, {65, true}, {80, false}} {
		f.config.Cache = newCache(t, cache.Config{
			DiskLimitBytes: sizeBytes * step.diskPercent / 100, FileSystem: new(cachetest.FileSystem),
		})
		f.takeOver()
		f.markDurable()
		f.advance(3 * time.Minute)
		if hasHeads := len(f.loadManifest().Heads) > 0; hasHeads != step.hasHeads {
			t.Fatalf("with a disk for %d%%, hasHeads is %t", step.diskPercent, hasHeads)
		}
	}
}

// The fixture fails the test if the refresh commits a manifest with the tables that were just removed.
func TestRefreshWaitsForRemovalOfUnfinishedHeads(t *testing.T) {
	f := newFixture(t, 1, storage.Config{TableBytes: 64 << 10, MergeRangeBytes: 128 << 10, CheckpointAge: time.Minute})
	for account := range 50 {
		f.fill(fmt.Sprint("account-", account), 0, 60)
	}
	f.checkpoint()
	// Like a small disk, an earlier version needs heads, and it can change at a chosen moment.
	f.setClusterVersion(clusterversion.V2)
	f.waitUntil("the heads have begun", func() bool { return len(f.loadManifest().NextHeads.Run) > 0 })
	f.setClusterVersion(clusterversion.V3)
	f.bucket.maxLatency = 2 * time.Second
	f.bucket.checkWrite = func(_ string, data []byte, _ string) {
		if next, err := manifest.Decode(0, bucket.Object{Data: data}); err == nil && next.NextHeads.Index == 0 {
			f.setClusterVersion(clusterversion.V2)
		}
	}
	f.waitUntil("the heads are removed", func() bool { return f.clusterVersion == clusterversion.V2 })
	f.advance(10 * time.Minute)
	if m, report := f.loadManifest(), f.verify(); m.HeadsIndex == 0 || len(report.Problems) > 0 {
		t.Errorf("HeadsIndex is %d, and the report is %+v", m.HeadsIndex, report)
	}
}

func TestSmallDiskGetsFirstHeadsWithoutTakeoverDelay(t *testing.T) {
	f := newFixture(t, 1, storage.Config{TableBytes: 1 << 20})
	for account := range 100 {
		f.fill(fmt.Sprint("account-", account), 0, 50)
	}
	f.checkpoint()
	f.config.Cache = newCache(t, cache.Config{
		DiskLimitBytes: f.loadManifest().ComputeTotals().SizeBytes / 10, FileSystem: new(cachetest.FileSystem),
	})
	f.takeOver()
	f.markDurable()
	f.advance(3 * time.Second)
	if len(f.loadManifest().Heads) == 0 {
		t.Error("the shard has no heads 3 s after the takeover")
	}
}
