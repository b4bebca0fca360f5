package storage

import (
	"cmp"
	"fmt"
)

// GetBufferReservation returns the memory that an engine needs beside its memtables, for the tables that
// it writes, merges, downloads and reads.
func GetBufferReservation(memtableLimitBytes int64) int64 { return memtableLimitBytes / 2 }

// getReadLimit returns the memory of all reads from tables.
func (c *Config) getReadLimit() int64 {
	limitBytes := max(c.MemtableLimitBytes/4, minReadBudgetBytes)
	return min(limitBytes, cmp.Or(c.MaxReadBytes, limitBytes))
}

// CountExcessBufferBytes returns by how much the buffers exceed their reservation. Each kind has its own
// limit, so that none waits for another. When many are near theirs, the caller must free capacity.
func (e *Engine) CountExcessBufferBytes() int64 {
	// A lone read may exceed its share. It may wait for the bucket, and no checkpoint frees its memory, so it
	// must not stop writes.
	reservedBytes := GetBufferReservation(e.config.MemtableLimitBytes)
	readBytes := min(e.reads.GetBufferBytes(), e.config.getReadLimit(), reservedBytes)
	usedBytes := e.pipelines.CheckpointWindow.GetUsedBytes() + e.pipelines.CompactionWindow.GetUsedBytes() + readBytes +
		e.warming.sumDownloadBytes() + e.warming.writeBytes + e.changelog.GetBufferBytes()
	return max(usedBytes-reservedBytes, 0)
}

// CountExcessCatalogBytes returns the memory of the cache's catalog for which the caller must free capacity. No
// checkpoint frees it, so it must not stop writes.
func (e *Engine) CountExcessCatalogBytes() int64 {
	return min(e.config.Cache.GetExcessBytes(), e.config.MemtableLimitBytes/2)
}

// BorrowCacheMemory is cache.Cache.YieldMemory.
func (e *Engine) BorrowCacheMemory(sizeBytes int64) int64 {
	return e.config.Cache.YieldMemory(sizeBytes)
}

// checkCatalogMemory returns an error if the node has more tables than its memory has capacity to describe.
func (e *Engine) checkCatalogMemory() error {
	excessBytes := e.config.Cache.GetExcessBytes() - e.CountExcessCatalogBytes()
	if excessBytes <= 0 {
		return nil
	}
	return fmt.Errorf("the descriptions of the node's tables take %d bytes more than its memory has room for; "+
		"raise --memory-limit or add nodes", excessBytes)
}
