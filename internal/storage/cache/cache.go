// Package cache keeps immutable parts of bucket objects in memory and on a disposable disk.
package cache

import "log/slog"

// Config configures a Cache. An empty Directory disables the disk cache.
type Config struct {
	MemoryLimitBytes, DiskLimitBytes int64
	Directory                        string
	Logger                           *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct{}

// New opens a cache.
func New(Config) (*Cache, error) { return &Cache{}, nil }

// Close releases the cache's files.
func (*Cache) Close() {}
