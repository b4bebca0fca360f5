package cache_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

func TestTryReadDiskSucceedsDuringUpdates(t *testing.T) {
	c, info := newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)}), newInfo(1)
	claim := newClaim(cache.RoleOwner, info)
	// Each table lengthens the time for which an Update holds the catalog's mutex.
	for number := range uint64(2000) {
		claim.Manifest.Runs[0] = append(claim.Manifest.Runs[0], newInfo(2+number))
	}
	fill(c, 0, newClaim(cache.RoleOwner, info))
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for index := range 4 {
		readers.Go(func() {
			expected, actual := getContent(info.ID, getChunk(index)), make([]byte, chunkBytes)
			for !isDone.Load() {
				if !c.TryReadDisk(info, getChunk(index), actual) || !bytes.Equal(actual, expected) {
					t.Errorf("TryReadDisk did not return the stored chunk %d", index)
					return
				}
			}
		})
	}
	for range 20 {
		c.Update(0, []cache.Claim{claim}, retention)
	}
	isDone.Store(true)
	readers.Wait()
}

func TestTryReadDiskAddsHeatLikeReadDisk(t *testing.T) {
	info := newInfo(1)
	encodeHeatAfter := func(readChunk func(c *cache.Cache, index int)) []byte {
		c := newCache(t, cache.Config{FileSystem: new(cachetest.FileSystem)})
		fill(c, 0, newClaim(cache.RoleOwner, info))
		for _, indexes := range [][]int{{1, 1, 5}, {}, {5, 8}} {
			for _, index := range indexes {
				readChunk(c, index)
			}
			c.Update(0, nil, retention)
		}
		return c.EncodeHeat(0, 1000)
	}
	expected := encodeHeatAfter(func(c *cache.Cache, index int) { c.ReadDisk(t.Context(), info, getChunk(index)) })
	actual := encodeHeatAfter(func(c *cache.Cache, index int) {
		c.TryReadDisk(info, getChunk(index), make([]byte, chunkBytes))
	})
	unread := encodeHeatAfter(func(*cache.Cache, int) {})
	if !bytes.Equal(actual, expected) || len(actual) <= len(unread) {
		t.Errorf("the encoded heat is %x, expected %x", actual, expected)
	}
}

func TestHasFreeMemoryFollowsTheEntries(t *testing.T) {
	c := newCache(t, cache.Config{MemoryLimitBytes: 100_000})
	count := 0
	for ; c.HasFreeMemory() && count < 100; count++ {
		c.Put(getKey(count), cache.ClassData, count, 2000)
	}
	if c.Get(getKey(0)) == nil || count < 35 {
		t.Errorf("HasFreeMemory held for %d entries, expected nearly all that fit without an eviction", count)
	}
	if fill(c, 0); !c.HasFreeMemory() {
		t.Error("HasFreeMemory is false after all tables were removed")
	}
}
