package cache_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	dataBytes, metadataBytes = 64 << 10, 16 << 10
	retention                = time.Minute
)

func newCache(t *testing.T, config cache.Config) *cache.Cache {
	c, err := cache.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func newInfo(number uint64) *table.Info {
	return &table.Info{ID: table.ID{Number: number}, DataBytes: dataBytes, MetadataBytes: metadataBytes}
}

func getKey(number int) cache.Key { return cache.Key{Table: table.ID{Number: uint64(number)}} }

// claim applies a claim, completes the downloads, and returns their number.
func claim(c *cache.Cache, now time.Duration, resident, history []*table.Info) int {
	c.Update(now, []cache.Claim{{Resident: resident, History: history}}, retention)
	downloads := c.ReserveDownloads(100, 1<<30)
	for _, download := range downloads {
		download.Finish(bytes.Repeat([]byte{1}, download.Range.StoredBytes))
	}
	return len(downloads)
}

func expectStored(t *testing.T, c *cache.Cache, info *table.Info, hasData, hasMetadata bool) {
	t.Helper()
	data, metadata := c.ReadDisk(t.Context(), info, info.GetDataLocation()), c.ReadDisk(t.Context(), info, info.GetMetadataLocation())
	if data != nil != hasData || metadata != nil != hasMetadata {
		t.Errorf("table %d has %d bytes of data and %d of metadata on disk, expected %v and %v", info.ID.Number, len(data), len(metadata), hasData, hasMetadata)
	}
}

func TestMemoryKeepsMetadataAndReferencedBlocks(t *testing.T) {
	c := newCache(t, cache.Config{MemoryLimitBytes: 100_000})
	c.Put(getKey(0), cache.ClassMetadata, "metadata", 5000)
	for number := 1; number < 100; number++ {
		c.Put(getKey(number), cache.ClassData, number, 5000)
		c.Get(getKey(1))
	}
	if c.Get(getKey(0)) != "metadata" || c.Get(getKey(1)) != 1 || c.Get(getKey(2)) != nil || c.Get(getKey(99)) != 99 {
		t.Error("expected the metadata, the referenced block and the newest block to stay, and an old block to go")
	}
	if claim(c, 0, []*table.Info{newInfo(1)}, nil); c.Get(getKey(1)) == nil || c.Get(getKey(99)) != nil {
		t.Error("expected only the claimed table to stay")
	}
}

func TestDiskPrefersResidentTables(t *testing.T) {
	c := newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem), DiskLimitBytes: 2 * (dataBytes + metadataBytes)})
	tables := []*table.Info{newInfo(0), newInfo(1), newInfo(2)}
	if downloadCount := claim(c, 0, tables[:1], tables[2:]); downloadCount != 2 {
		t.Errorf("two tables took %d downloads", downloadCount)
	}
	for offset := int64(0); offset < dataBytes; offset += 8192 {
		c.WriteDisk(tables[2], table.Location{Offset: offset, StoredBytes: 8192}, make([]byte, 8192))
	}
	expectStored(t, c, tables[0], true, true)
	claim(c, 0, tables[:2], tables[2:])
	expectStored(t, c, tables[1], true, true)
	expectStored(t, c, tables[2], false, false)
	if downloadCount, stats := claim(c, 0, tables[:2], tables[2:]), c.GetStats(); downloadCount != 0 || stats.DiskBytes > stats.DiskLimitBytes {
		t.Errorf("a full cache started %d downloads, with %+v", downloadCount, stats)
	}
	claim(c, 0, tables[1:2], tables[2:])
	expectStored(t, c, tables[0], false, false)
	expectStored(t, c, tables[2], false, true)
}

func TestRestartKeepsOnlyFilesOfSameClusterAndTable(t *testing.T) {
	config, info := cache.Config{Directory: t.TempDir(), DiskLimitBytes: 1 << 20, ClusterID: "a"}, newInfo(1)
	for _, name := range []string{"qshard-123.cache", "notes.txt"} {
		if err := os.WriteFile(filepath.Join(config.Directory, name), []byte("content"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	claim(newCache(t, config), 0, []*table.Info{info}, nil)
	restarted, twin := newCache(t, config), *info
	twin.MetadataChecksum++
	expectStored(t, restarted, info, true, true)
	expectStored(t, restarted, &twin, false, false)
	config.ClusterID = "b"
	expectStored(t, newCache(t, config), info, false, false)
	if entries, _ := os.ReadDir(config.Directory); len(entries) != 1 || entries[0].Name() != "notes.txt" {
		t.Errorf("the directory has %v, expected only notes.txt", entries)
	}
}

func TestUnclaimedFilesExpire(t *testing.T) {
	files := new(cachetest.FileSystem)
	claim(newCache(t, cache.Config{FileSystem: files}), 0, []*table.Info{newInfo(1)}, nil)
	c := newCache(t, cache.Config{FileSystem: files})
	c.AddTable(newInfo(2), make([]byte, dataBytes+metadataBytes), true)
	if c.Update(retention-1, nil, retention); len(files.Files) != 4 {
		t.Errorf("%d files remain within the retention, expected 4", len(files.Files))
	}
	if c.Update(retention, nil, retention); len(files.Files) != 0 {
		t.Errorf("%d files remain after the retention", len(files.Files))
	}
}

func TestFullDiskDelaysDownloads(t *testing.T) {
	files, tables := &cachetest.FileSystem{IsFull: true}, []*table.Info{newInfo(1)}
	c := newCache(t, cache.Config{FileSystem: files})
	if claim(c, 0, tables, nil); claim(c, time.Second, tables, nil) != 0 || c.IsCold(0) || c.GetDiskError() == nil {
		t.Error("expected an error, no download, and no wait for one, right after a failed write")
	}
	files.IsFull = false
	if claim(c, time.Hour, tables, nil); c.GetDiskError() != nil {
		t.Errorf("the error after a successful write is %v", c.GetDiskError())
	}
	expectStored(t, c, tables[0], true, true)
}

func TestUnusableDirectoryLeavesMemoryCache(t *testing.T) {
	if c := newCache(t, cache.Config{Directory: filepath.Join(os.DevNull, "cache")}); c.HasDisk() || c.GetDiskError() == nil {
		t.Error("expected an error and no disk cache")
	}
	if _, err := cache.New(cache.Config{DiskLimitBytes: -1}); err == nil {
		t.Error("a negative limit was accepted")
	}
}
