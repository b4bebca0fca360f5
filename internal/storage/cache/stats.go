package cache

import "cmp"

// Warmth is the size of some tables, and the part of it that is on disk.
type Warmth struct{ TotalBytes, StoredBytes int64 }

// GetRatio returns the stored share, which is 1 without tables.
func (w Warmth) GetRatio() float64 {
	if w.TotalBytes == 0 {
		return 1
	}
	return float64(w.StoredBytes) / float64(w.TotalBytes)
}

// DiskStats describes the disk as of the last Update.
type DiskStats struct {
	DiskBytes, DiskLimitBytes int64
	// Successor also covers the shards that are moving to the node.
	Owned, Successor Warmth
	// IndexBytes is the size of the owned shards' keys and metadata.
	IndexBytes int64
	// WorkingSetBytes is the size of their metadata, their hot sections, and what is read often.
	WorkingSetBytes int64
	// IsFilling says that the fill has more to store.
	IsFilling bool
}

// Stats is a snapshot of a Cache's gauges and cumulative counters.
type Stats struct {
	// MemoryHits and MemoryMisses sum the HitCounters.
	MemoryHits, MemoryMisses int64
	// CatalogBytes is the memory of the catalog and its claims' manifests.
	CatalogBytes int64
	DiskStats
}

// GetStats returns the current statistics. The event loop may call it.
func (c *Cache) GetStats() Stats {
	if c == nil {
		return Stats{}
	}
	stats := Stats{DiskStats: *cmp.Or(c.getDisk().stats.Load(), &DiskStats{}), CatalogBytes: c.catalogBytes.Load()}
	for index := range c.hitCounters {
		stats.MemoryHits += c.hitCounters[index].hitCount.Load()
		stats.MemoryMisses += c.hitCounters[index].missCount.Load()
	}
	return stats
}

// publishStats requires the mutex.
func (d *diskCache) publishStats() {
	budget := d.measureFillBudget()
	d.stats.Store(&DiskStats{
		DiskBytes: d.sumUsedBytes(0), DiskLimitBytes: d.limitBytes, Owned: d.owned.Warmth, Successor: d.followed,
		IndexBytes: d.owned.indexBytes, WorkingSetBytes: d.owned.workingSetBytes,
		IsFilling: d.isFilling(&budget),
	})
}
