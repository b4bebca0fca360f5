package cache

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/wuhollow/qshard/internal/storage/table"
)

func newTestCache(t *testing.T, config Config) *Cache {
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func newKey(number int) Key { return Key{Table: table.ID{Number: uint64(number)}} }

func writeAndWait(c *Cache, key Key, class Class, data []byte) {
	done := make(chan struct{})
	c.WriteDisk(key, class, data, func() { close(done) })
	<-done
}

func TestMemoryPrefersMetadataAndReusedBlocks(t *testing.T) {
	const limitBytes = 100_000
	c := newTestCache(t, Config{MemoryLimitBytes: limitBytes})
	c.Put(newKey(0), ClassMetadata, "metadata", 1000)
	for number := 1; number < 1000; number++ {
		c.Put(newKey(number), ClassData, "block", 1000)
		c.Get(newKey(1))
	}
	if c.Get(newKey(0)) == nil || c.Get(newKey(1)) == nil || c.Get(newKey(2)) != nil {
		t.Error("expected the metadata and the reused block to stay, and the unused block to go")
	}
	for number := 1000; number < 2000; number++ {
		c.Put(newKey(number), ClassMetadata, "metadata", 1000)
	}
	if used := c.memory.usedBytes; used[ClassData]+used[ClassMetadata] > limitBytes || used[ClassData] < limitBytes/5 {
		t.Errorf("the classes use %v of %d bytes", used, limitBytes)
	}
}

func TestDiskStaysWithinLimit(t *testing.T) {
	const limitBytes = 1 << 20
	directory := t.TempDir()
	c := newTestCache(t, Config{DiskLimitBytes: limitBytes, Directory: directory})
	writeAndWait(c, newKey(0), ClassMetadata, []byte("metadata"))
	for number := 1; number <= 200; number++ {
		writeAndWait(c, newKey(number), ClassData, bytes.Repeat([]byte{byte(number)}, 20_000))
	}
	var usedBytes int64
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		info, _ := entry.Info()
		usedBytes += info.Size()
	}
	if usedBytes > limitBytes || usedBytes < limitBytes/2 {
		t.Errorf("the files have %d bytes, the limit is %d", usedBytes, limitBytes)
	}
	inner := Key{newKey(200).Table, 19_998}
	if string(c.ReadDisk(t.Context(), newKey(0), 8)) != "metadata" || !bytes.Equal(c.ReadDisk(t.Context(), inner, 2), []byte{200, 200}) {
		t.Error("the metadata or the newest data is missing")
	}
	if c.ReadDisk(t.Context(), newKey(1), 1) != nil || c.ReadDisk(t.Context(), inner, 3) != nil {
		t.Error("an evicted or partly stored range was returned")
	}
}

func TestToleratesAnyDirectory(t *testing.T) {
	directory := t.TempDir()
	stale, foreign := filepath.Join(directory, "qshard-1.cache"), filepath.Join(directory, "notes.txt")
	if err := errors.Join(os.WriteFile(stale, nil, 0o600), os.WriteFile(foreign, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	c := newTestCache(t, Config{DiskLimitBytes: 1 << 20, Directory: directory})
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || entries[0].Name() != "notes.txt" {
		t.Errorf("the directory has %v, expected only the file that is not the cache's", entries)
	}
	if newTestCache(t, Config{DiskLimitBytes: 1 << 20, Directory: foreign}).HasDisk() {
		t.Error("a regular file was accepted as the directory")
	}
	if err := os.RemoveAll(directory); err != nil {
		t.Fatal(err)
	}
	if writeAndWait(c, newKey(1), ClassData, []byte("data")); c.ReadDisk(t.Context(), newKey(1), 4) != nil {
		t.Error("a write to a removed directory was indexed")
	}
}

func TestShareMergesLoadsButNotFailures(t *testing.T) {
	for firstErr, expectedCount := range map[error]int64{nil: 1, errors.New("cancelled"): 5} {
		synctest.Test(t, func(t *testing.T) {
			c, release := newTestCache(t, Config{}), make(chan struct{})
			var loadCount, successCount atomic.Int64
			var callers sync.WaitGroup
			for range 5 {
				callers.Go(func() {
					value, err := Share(c, newKey(1), 10, func() (string, error) {
						if loadCount.Add(1) > 1 {
							return "value", nil
						}
						<-release
						return "value", firstErr
					})
					if err == nil && value == "value" {
						successCount.Add(1)
					}
				})
			}
			synctest.Wait()
			close(release)
			if callers.Wait(); loadCount.Load() != expectedCount || successCount.Load() < 4 {
				t.Errorf("%d loads served %d callers, expected %d loads", loadCount.Load(), successCount.Load(), expectedCount)
			}
		})
	}
}

func TestPeekFindsValuesWithoutCountingThem(t *testing.T) {
	c, err := New(Config{MemoryLimitBytes: 8 << 10})
	if err != nil {
		t.Fatal(err)
	}
	// The entries share a few buckets.
	var keys []Key
	for number := range MaxPeekCount {
		keys = append(keys, Key{Offset: int64(number)})
		c.Put(keys[number], ClassMetadata, number, 1)
	}
	const removedNumber = 5
	c.Forget(&table.Info{DataBytes: removedNumber})
	for number, value := range c.Peek(keys) {
		if (value == nil) != (number == removedNumber) || value != nil && value != number {
			t.Errorf("key %d has the value %v", number, value)
		}
	}
	if hitCount, missCount := c.GetCounts(); hitCount+missCount != 0 {
		t.Errorf("got %d hits and %d misses, expected none", hitCount, missCount)
	}
}
