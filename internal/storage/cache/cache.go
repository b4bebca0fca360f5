package cache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// Config configures a Cache.
type Config struct {
	// MemoryLimitBytes also covers the catalog and the manifests of its claims. See GetExcessBytes.
	MemoryLimitBytes int64
	// MaxLoanBytes bounds the memory that SetLoan may add.
	MaxLoanBytes int64
	// DiskLimitBytes defaults to half of the file system's free space.
	DiskLimitBytes int64
	// ChunkBytes is the unit in which the disk holds tables. The default follows the two limits.
	ChunkBytes int64
	// Directory holds the disk cache, unless FileSystem does. With neither, there is none.
	Directory  string
	FileSystem FileSystem
	// CallTimeout, unless 0, bounds each call of FileSystem in real time. A Directory always has a timeout.
	CallTimeout time.Duration
	// ClusterID is part of the files' names. Those of another cluster are removed.
	ClusterID string
	// StartupDuration is how long the process ran before New. It counts toward the retention of earlier files.
	StartupDuration time.Duration
	Logger          *slog.Logger
}

// Key names a part of a table.
type Key struct {
	Table  table.ID
	Offset int64
}

// Cache is safe for concurrent use.
type Cache struct {
	maxLoanBytes int64
	memory       memoryCache
	// disk tracks the tables even if it has no file system. One without is replaced once, by maybeReopen.
	disk atomic.Pointer[diskCache]
	// config is that of New, with the FileSystem that it has made. reopenAt belongs to Update.
	config   Config
	reopenAt time.Duration
	// catalogBytes is catalogTotals.memoryBytes as of the last Update.
	catalogBytes atomic.Int64

	_                    cacheLinePadding
	hitCounters          [hitCounterCount]HitCounter
	selectedCounterCount atomic.Uint32
}

// New opens a cache, with the files of an earlier process. A directory that cannot be used is
// logged and leaves only the memory cache, until an Update has removed its files and opened it. They count as unerased
// meanwhile.
func New(config Config) (*Cache, error) {
	if config.MemoryLimitBytes < 0 || config.DiskLimitBytes < 0 {
		return nil, fmt.Errorf(
			"the cache limits are %d bytes of memory and %d bytes of disk, expected neither to be negative",
			config.MemoryLimitBytes, config.DiskLimitBytes)
	}
	c, d := &Cache{maxLoanBytes: config.MaxLoanBytes}, newDiskCache(&config)
	c.memory.setLimit(config.MemoryLimitBytes)
	if config.FileSystem == nil && config.Directory != "" {
		d.directory = newDirectory(config.Directory)
		config.FileSystem, config.CallTimeout = d.directory, directoryCallTimeout
	}
	if config.FileSystem != nil && config.CallTimeout > 0 {
		d.timedFiles = &timedFileSystem{files: config.FileSystem, timeout: config.CallTimeout}
		config.FileSystem = d.timedFiles
	}
	if config.FileSystem != nil {
		if err := d.open(&config); err != nil {
			d.logger.Warn("the disk cache is off until its directory can be opened",
				"directory", config.Directory, "error", err)
			d.lastErr.Store(&err)
			if !errors.Is(err, errNoDirectory) {
				d.unopenedFiles = config.FileSystem
			}
		}
	}
	c.config = config
	c.disk.Store(d)
	return c, nil
}

func (c *Cache) getDisk() *diskCache { return c.disk.Load() }

// maybeReopen repeats a failed open. Reads use the chunk size and the index without a lock, and both depend on the
// disk, so a new catalog takes over the claims.
func (c *Cache) maybeReopen(now time.Duration) {
	closed := c.getDisk()
	if c.HasDisk() || c.config.FileSystem == nil || now < c.reopenAt {
		return
	}
	var claims []Claim
	closed.mutex.Lock()
	hasUnknownFiles := closed.hasUnknownFiles()
	for _, shard := range closed.shards {
		if shard.role != RoleNone {
			claims = append(claims, Claim{shard.id, shard.role, shard.manifest, shard.erasedIndex})
		}
	}
	closed.mutex.Unlock()
	if hasUnknownFiles {
		return
	}
	c.reopenAt = now + growthDelay
	d := newDiskCache(&c.config)
	d.directory, d.timedFiles, d.now = closed.directory, closed.timedFiles, now
	if err := d.open(&c.config); err != nil {
		closed.lastErr.Store(&err)
		return
	}
	for _, claim := range claims {
		d.applyClaim(claim)
	}
	c.disk.Store(d)
	d.logger.Info("the disk cache is on", "directory", c.config.Directory)
}

// RemoveFiles removes the cache files in a directory that no Cache has open. An empty directory name does nothing.
func RemoveFiles(directory string) error {
	// No cluster has the empty ID, so every file is foreign.
	c, err := New(Config{Directory: directory})
	return cmp.Or(err, c.GetDiskError())
}

// HasDisk reports whether there is a disk tier. The event loop may call it.
func (c *Cache) HasDisk() bool { return c != nil && c.getDisk().files != nil }

// GetDiskError returns why the directory could not be opened, is stalled, or its last write has failed, or nil.
// The event loop may call it.
func (c *Cache) GetDiskError() error {
	if c == nil {
		return nil
	}
	if c.getDisk().timedFiles.isStalled() {
		return errStalled
	}
	return *cmp.Or(c.getDisk().lastErr.Load(), new(error))
}

// getCatalogLimit leaves blocks a quarter of the memory, without which every read would decode its metadata.
func (c *Cache) getCatalogLimit() int64 { return c.memory.limitBytes / 4 * 3 }

// chargeMemory takes the memory of the catalog from that of decoded blocks.
func (c *Cache) chargeMemory() {
	d := c.getDisk()
	d.mutex.Lock()
	catalogBytes := d.memoryBytes
	d.mutex.Unlock()
	c.catalogBytes.Store(catalogBytes)
	c.memory.setReservedBytes(min(catalogBytes, c.getCatalogLimit()))
}

// GetExcessBytes returns the part of Stats.CatalogBytes that does not fit in Config.MemoryLimitBytes, and that the
// caller must take from elsewhere. The event loop may call it.
func (c *Cache) GetExcessBytes() int64 {
	if c == nil {
		return 0
	}
	return max(c.catalogBytes.Load()-c.getCatalogLimit(), 0)
}
