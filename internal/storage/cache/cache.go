// Package cache keeps parts of tables in memory and on a disposable disk. Tables are immutable and
// their IDs are never reused, so an entry is never stale. In both tiers metadata has priority over
// data blocks, because one missing piece of it adds a round of GETs to many reads.
//
// A nil *Cache stores nothing and uses no goroutine or lock, as the simulator requires.
package cache

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// Config configures a Cache.
type Config struct {
	MemoryLimitBytes, DiskLimitBytes int64
	// Directory holds the disk cache, which is off if Directory is empty or DiskLimitBytes is 0.
	Directory string
	Logger    *slog.Logger
}

// Class is the priority of an entry.
type Class uint8

// The classes.
const (
	ClassData Class = iota
	ClassMetadata
	classCount
)

// selectVictimClass returns the class to evict from. Metadata may fill three quarters of a tier.
func selectVictimClass(usedBytes *[classCount]int64, limitBytes int64) Class {
	if usedBytes[ClassData] == 0 || usedBytes[ClassMetadata] > getMetadataLimit(limitBytes) {
		return ClassMetadata
	}
	return ClassData
}

func getMetadataLimit(limitBytes int64) int64 { return limitBytes / 4 * 3 }

// Key names the part of a table that starts at Offset.
type Key struct {
	Table  table.ID
	Offset int64
}

// Cache is safe for concurrent use.
type Cache struct {
	memory *memoryCache
	// disk is nil without a usable directory.
	disk *diskCache

	flightsMutex sync.Mutex
	flights      map[flightKey]*flight
}

// diskIndexDivisor gives the disk cache's index its share of MemoryLimitBytes.
const diskIndexDivisor = 8

// New opens a cache and removes the files of earlier processes. A directory that cannot be used
// is logged and leaves only the memory cache.
func New(config Config) (*Cache, error) {
	if config.MemoryLimitBytes < 0 || config.DiskLimitBytes < 0 {
		return nil, fmt.Errorf("the cache limits are %d bytes of memory and %d bytes of disk, expected neither to be negative",
			config.MemoryLimitBytes, config.DiskLimitBytes)
	}
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Cache{flights: map[flightKey]*flight{}}
	if config.Directory != "" && config.DiskLimitBytes > 0 {
		indexBytes := config.MemoryLimitBytes / diskIndexDivisor
		var err error
		if c.disk, err = openDiskCache(config.Directory, config.DiskLimitBytes, indexBytes, logger); err != nil {
			logger.Warn("the disk cache is off", "directory", config.Directory, "error", err)
		} else {
			config.MemoryLimitBytes -= indexBytes
		}
	}
	c.memory = newMemoryCache(config.MemoryLimitBytes)
	return c, nil
}

// Close stops the disk writer and removes the cache's files.
func (c *Cache) Close() {
	if c.HasDisk() {
		c.disk.close()
	}
}

// HasDisk reports whether there is a disk tier.
func (c *Cache) HasDisk() bool { return c != nil && c.disk != nil }

// Get returns a value from memory, or nil.
func (c *Cache) Get(key Key) any {
	if c == nil {
		return nil
	}
	return c.memory.get(key)
}

// MaxPeekCount is the most keys that Peek takes.
const MaxPeekCount = 16

// Peek returns the value in memory, or nil, of each key. It does not count as a use of them.
func (c *Cache) Peek(keys []Key) (values [MaxPeekCount]any) {
	if c == nil {
		return values
	}
	return c.memory.peek(keys)
}

// Put stores an immutable value in memory.
func (c *Cache) Put(key Key, class Class, value any, sizeBytes int64) {
	if c != nil {
		c.memory.put(key, class, value, sizeBytes)
	}
}

// ReadDisk returns length bytes at key from disk, or nil. The caller must verify them. ctx only
// selects their allocator.
func (c *Cache) ReadDisk(ctx context.Context, key Key, length int64) []byte {
	if !c.HasDisk() {
		return nil
	}
	return c.disk.read(ctx, key, length)
}

// WriteDisk stores data at key in the background, unless the disk is behind. It calls release, if
// not nil, once it no longer reads data.
func (c *Cache) WriteDisk(key Key, class Class, data []byte, release func()) {
	if release == nil {
		release = func() {}
	}
	if !c.HasDisk() || !c.disk.enqueue(diskWrite{key, class, data, release}) {
		release()
	}
}

// DiskLimitBytes returns the capacity of the disk tier.
func (c *Cache) DiskLimitBytes() int64 {
	if !c.HasDisk() {
		return 0
	}
	return c.disk.limitBytes
}

// Forget frees the memory of a replaced table's metadata. Its other entries age out.
func (c *Cache) Forget(info *table.Info) {
	if c != nil {
		c.memory.remove(Key{info.ID, info.DataBytes})
	}
}

// HasMetadataRoom reports whether a tier can take sizeBytes of metadata without evicting metadata.
func (c *Cache) HasMetadataRoom(sizeBytes int64) bool {
	return c != nil && (c.memory.hasMetadataRoom(sizeBytes) || c.disk != nil && c.disk.hasMetadataRoom(sizeBytes))
}

// GetCounts returns the number of calls of Get that found a value, and of those that did not.
func (c *Cache) GetCounts() (hitCount, missCount int64) {
	if c == nil {
		return 0, 0
	}
	return c.memory.getCounts()
}

type flightKey struct {
	Key
	length int64
}

type flight struct {
	done  chan struct{}
	value any
	err   error
}

// Share merges concurrent loads of the length bytes at key. If the shared load fails, each waiter
// runs its own, because the failure may come from the first caller's context.
func Share[T any](c *Cache, key Key, length int64, load func() (T, error)) (T, error) {
	if c == nil {
		return load()
	}
	id := flightKey{key, length}
	c.flightsMutex.Lock()
	shared, isRunning := c.flights[id]
	if !isRunning {
		shared = &flight{done: make(chan struct{})}
		c.flights[id] = shared
	}
	c.flightsMutex.Unlock()

	if isRunning {
		<-shared.done
		if value, isValid := shared.value.(T); isValid && shared.err == nil {
			return value, nil
		}
		return load()
	}
	value, err := load()
	shared.value, shared.err = value, err
	c.flightsMutex.Lock()
	delete(c.flights, id)
	c.flightsMutex.Unlock()
	close(shared.done)
	return value, err
}
