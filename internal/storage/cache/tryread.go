package cache

import "github.com/wuhollow/qshard/internal/storage/table"

// TryReadDisk is ReadDisk into dst, for the event loop and its workers. It returns false if that would have to wait.
// Wrong bytes may be those of a concurrent eviction, and are no reason to Reject.
func (c *Cache) TryReadDisk(info *table.Info, part table.Location, dst []byte) bool {
	t, chunks := c.findStoredPart(info, part)
	if t == nil {
		return false
	}
	d := c.getDisk()
	d.reads.prefetch(t, chunks.start)
	isRead := d.tryReadTable(t, dst[:part.StoredBytes], part.Offset)
	d.reads.addChunks(t, chunks)
	return isRead
}

// RecordMemoryHit counts a read of a part that is decoded in memory. The most read parts would otherwise look unread
// to the disk, and to a successor. The event loop may call it.
func (c *Cache) RecordMemoryHit(info *table.Info, part table.Location) {
	if c.HasDisk() {
		t := c.getDisk().findTable(info)
		if chunks, isValid := c.getDisk().findChunks(t, part); isValid {
			c.getDisk().reads.addChunks(t, chunks)
		}
	}
}

// tryReadTable is TryReadAt, without the directory's lookup of the name while the file stays open.
func (d *diskCache) tryReadTable(t *cachedTable, dst []byte, offset int64) bool {
	if d.directory == nil {
		return d.files.TryReadAt(d.formatFileName(t.tableIdentity), dst, offset)
	}
	previous := t.openFile.Load()
	if tryReadFile(previous, dst, offset) {
		return true
	}
	file := d.directory.findOpenFile(d.formatFileName(t.tableIdentity))
	if file == previous {
		return false
	}
	t.openFile.Store(file)
	return tryReadFile(file, dst, offset)
}
