package cache

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// growthDelay is how long the cache does not grow after a failed write.
const growthDelay = time.Minute

// findTable requires the mutex.
func (d *diskCache) findTable(info *table.Info) *cachedTable {
	if t := d.tables[info.ID]; t != nil && t.checksum == info.MetadataChecksum {
		return t
	}
	return nil
}

// findFile returns the file that may hold part, or nil.
func (d *diskCache) findFile(info *table.Info, part table.Location) *cacheFile {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.findTable(info)
	if t == nil {
		return nil
	}
	for _, file := range t.files {
		if file != nil && file.lengthBytes > 0 && file.kind.getSection(info).Contains(part) {
			d.queues[file.priority].MoveToBack(file.element)
			return file
		}
	}
	return nil
}

// ReadDisk returns a part of a table from disk, or nil. The caller must verify the bytes, and call
// Reject if they are wrong. ctx only selects their allocator.
func (c *Cache) ReadDisk(ctx context.Context, info *table.Info, part table.Location) []byte {
	if !c.HasDisk() {
		return nil
	}
	file := c.disk.findFile(info, part)
	if file == nil {
		return nil
	}
	data := bucket.Allocate(ctx, part.StoredBytes)
	if c.disk.files.ReadAt(file.name, data, part.Offset-file.kind.getSection(info).Offset) != nil {
		c.Reject(info, part)
		return nil
	}
	return data
}

// Reject discards the file in which part is damaged, so that it is downloaded again. A sparse file
// stays: it most likely never held the part, and the next write repairs it.
func (c *Cache) Reject(info *table.Info, part table.Location) {
	if file := c.disk.findFile(info, part); file != nil && file.kind != kindSparse {
		c.disk.discard(file)
	}
}

// discard evicts a file that is damaged or could not be filled. Repeated failures delay its next
// download ever longer, because the object itself may be damaged.
func (d *diskCache) discard(file *cacheFile) {
	const maxDoublingCount = 8
	d.mutex.Lock()
	defer d.unlock()
	if t := file.owner; file.isCurrent() {
		d.evict(file)
		t.retryAt, t.failureCount = d.now+time.Second<<t.failureCount-time.Second, min(t.failureCount+1, maxDoublingCount)
	}
}

// CanStoreMetadata reports whether WriteDisk would keep all metadata of a table.
func (c *Cache) CanStoreMetadata(info *table.Info) bool {
	if !c.HasDisk() {
		return false
	}
	c.disk.mutex.Lock()
	defer c.disk.mutex.Unlock()
	t := c.disk.findTable(info)
	return t != nil && c.disk.hasRoom(t.getPriority(kindMetadata), roundToPages(int(info.MetadataBytes)))
}

// WriteDisk stores blocks of a table, or all of its metadata, if there is room.
func (c *Cache) WriteDisk(info *table.Info, part table.Location, data []byte) {
	kind := kindSparse
	if part.Contains(info.GetMetadataLocation()) {
		kind = kindMetadata
	}
	section := kind.getSection(info)
	if !c.HasDisk() || !section.Contains(part) || len(data) != part.StoredBytes {
		return
	}
	var file *cacheFile
	c.disk.mutex.Lock()
	if t := c.disk.findTable(info); t != nil {
		file = c.disk.reserve(t, kind, len(data))
	}
	if c.disk.unlock(); file != nil {
		c.disk.write(file, data, part.Offset-section.Offset)
	}
}

// write fills a reservation.
func (d *diskCache) write(file *cacheFile, data []byte, offset int64) {
	d.mutex.Lock()
	if !file.isCurrent() {
		d.mutex.Unlock()
		return
	}
	file.userCount++
	d.mutex.Unlock()
	err := d.files.WriteAt(file.name, data, offset)
	d.lastErr.Store(&err)
	d.mutex.Lock()
	defer d.unlock()
	file.userCount--
	switch {
	case !file.isCurrent():
	case err != nil:
		if d.now >= d.growsAt {
			d.logger.Warn("a write to the disk cache failed", "error", err)
		}
		d.evict(file)
		d.growsAt, d.loweredLimitBytes = d.now+growthDelay, d.totalBytes.Load()
	default:
		file.lengthBytes = int64(len(data))
	}
}

// AddTable stores a table that was just written, and that a manifest is about to name.
func (c *Cache) AddTable(info *table.Info, object []byte, isResident bool) {
	d := c.disk
	download := Download{Info: info, Range: table.Location{StoredBytes: len(object)}, disk: d}
	d.mutex.Lock()
	t := d.addTable(info.ID, info.MetadataChecksum)
	if t.shard == nil {
		t.isNew, t.isResident = true, isResident
	}
	download.files[kindMetadata] = d.reserve(t, kindMetadata, int(info.MetadataBytes))
	// A merge of history must not displace the blocks that reads have asked for.
	if t.isResident || d.totalBytes.Load()+info.DataBytes <= d.getLimitBytes() {
		download.files[kindData] = d.reserve(t, kindData, int(info.DataBytes))
	}
	d.unlock()
	download.Finish(object)
}
