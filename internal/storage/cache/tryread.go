package cache

import "github.com/wuhollow/qshard/internal/storage/table"

// TryReadDisk is ReadDisk into dst, for the event loop and its workers. It returns false if that would have to wait.
// It takes no lock, so wrong bytes may be those of a concurrent eviction, and are no reason to Reject.
func (c *Cache) TryReadDisk(info *table.Info, part table.Location, dst []byte) bool {
	if !c.isDiskUsable() {
		return false
	}
	d := c.disk
	t, chunks := d.findStoredPart(info, part)
	if t == nil {
		return false
	}
	t.markRead(chunks)
	stored := storedPart{t.fileName, part.Offset, d.listOverflowChunks(t, chunks)}
	return stored.copyTo(dst[:part.StoredBytes], func(_ string, dst []byte, offset int64) bool {
		return d.tryReadTable(t, dst, offset)
	})
}

// findStoredPart is findPart for a part whose chunks are all stored.
func (d *diskCache) findStoredPart(info *table.Info, part table.Location) (*cachedTable, chunkRange) {
	recent := &d.recentTables[info.MetadataChecksum%recentTableCount]
	if t, chunks := d.findChunks(recent.Load(), part); t.isTable(info) && t.isStored(chunks) {
		return t, chunks
	}
	t, chunks := d.findPart(info, part)
	if t == nil || !t.isStored(chunks) {
		return nil, chunkRange{}
	}
	recent.Store(t)
	return t, chunks
}

// tryReadTable is TryReadAt, without the directory's lookup of the name while the file stays open.
func (d *diskCache) tryReadTable(t *cachedTable, dst []byte, offset int64) bool {
	if d.directory == nil {
		return d.files.TryReadAt(t.fileName, dst, offset)
	}
	previous := t.openFile.Load()
	if tryReadFile(previous, dst, offset) {
		return true
	}
	file := d.directory.findOpenFile(t.fileName)
	if file == previous {
		return false
	}
	t.openFile.Store(file)
	return tryReadFile(file, dst, offset)
}
