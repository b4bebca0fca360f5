package cache

import (
	"context"
	"errors"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// findPart returns a table and its chunks that overlap part, or nil.
func (d *diskCache) findPart(info *table.Info, part table.Location) (*cachedTable, chunkRange) {
	return d.findChunks(d.findTable(info), part)
}

func (d *diskCache) findChunks(t *cachedTable, part table.Location) (*cachedTable, chunkRange) {
	if t == nil || part.Offset < 0 || part.StoredBytes <= 0 || part.End() > t.sizeBytes {
		return nil, chunkRange{}
	}
	return t, d.getOverlappingChunks(part)
}

// locatePart returns where part is stored.
func (d *diskCache) locatePart(info *table.Info, part table.Location, addsHeat bool) (_ storedPart, isStored bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t, chunks := d.findPart(info, part)
	if t == nil || !t.isStored(chunks) {
		return storedPart{}, false
	}
	if addsHeat {
		d.recordRead(t, chunks)
	}
	return storedPart{t.fileName, part.Offset, d.listOverflowChunks(t, chunks)}, true
}

func (c *Cache) isDiskUsable() bool { return c.HasDisk() && !c.disk.timedFiles.isStalled() }

// HasOnDisk reports, without I/O, whether the disk should hold part.
func (c *Cache) HasOnDisk(info *table.Info, part table.Location) bool {
	if !c.isDiskUsable() {
		return false
	}
	t, chunks := c.disk.findPart(info, part)
	return t != nil && t.isStored(chunks)
}

// ReadDisk returns a part of a table from disk, or nil. The caller must verify the bytes, and call
// Reject if they are wrong. ctx only selects their allocator.
func (c *Cache) ReadDisk(ctx context.Context, info *table.Info, part table.Location) []byte {
	return c.readDisk(ctx, info, part, true)
}

// ScanDisk is ReadDisk for a pass over a table, which says nothing about later reads.
func (c *Cache) ScanDisk(ctx context.Context, info *table.Info, part table.Location) []byte {
	return c.readDisk(ctx, info, part, false)
}

func (c *Cache) readDisk(ctx context.Context, info *table.Info, part table.Location, addsHeat bool) []byte {
	if !c.isDiskUsable() {
		return nil
	}
	stored, isStored := c.disk.locatePart(info, part, addsHeat)
	if !isStored {
		return nil
	}
	data := bucket.Allocate(ctx, part.StoredBytes)
	var err error
	readFile := func(name string, dst []byte, offset int64) bool {
		err = c.disk.files.ReadAt(name, dst, offset)
		return err == nil
	}
	if !stored.copyTo(data, readFile) {
		if !errors.Is(err, errStalled) {
			c.Reject(info, part)
		}
		return nil
	}
	return data
}

// Reject discards the file in which part is damaged, so that it is downloaded again. A part that was
// evicted during its read is no sign of damage.
func (c *Cache) Reject(info *table.Info, part table.Location) {
	d := c.disk
	d.mutex.Lock()
	defer d.unlock()
	if t, chunks := d.findPart(info, part); t != nil && t.isStored(chunks) {
		d.clearFile(t)
		d.delayDownloads(t)
	}
}

// CanStoreMetadata reports whether WriteDisk would keep all metadata of a table.
func (c *Cache) CanStoreMetadata(info *table.Info) bool {
	if !c.isDiskUsable() {
		return false
	}
	c.disk.mutex.Lock()
	defer c.disk.mutex.Unlock()
	t := c.disk.findTable(info)
	return t != nil && info.MetadataBytes <= c.disk.getFillRoom(t.getPriority(classIndex))
}

// AlignFetch widens part to whole chunks, so that WriteDisk can keep all of it. The event loop may call it.
func (c *Cache) AlignFetch(info *table.Info, part table.Location) table.Location {
	if !c.HasDisk() || part.End() > getFileBytes(info) {
		return part
	}
	return c.disk.getLocation(c.disk.getOverlappingChunks(part), getFileBytes(info))
}

// WriteDisk stores the chunks within a part that a read has fetched, if they outrank others.
func (c *Cache) WriteDisk(info *table.Info, part table.Location, data []byte) {
	if !c.HasDisk() || len(data) != part.StoredBytes {
		return
	}
	d := c.disk
	var reserved reservation
	d.mutex.Lock()
	if t, _ := d.findPart(info, part); t != nil {
		chunks := d.getContainedChunks(t, part)
		d.raiseHeat(t, chunks, nearHeat)
		reserved = d.reserve(t, chunks, d.getReplacementRoom)
	}
	d.unlock()
	d.write(reserved, part, data)
}

// RecordMiss counts the read of a part that came from the bucket, within the bytes of fetched. That may
// earn it the room that WriteDisk has not given it.
func (c *Cache) RecordMiss(info *table.Info, part, fetched table.Location, data []byte) {
	if !c.HasDisk() {
		return
	}
	c.disk.mutex.Lock()
	if t, chunks := c.disk.findPart(info, part); t != nil {
		c.disk.recordRead(t, chunks)
		t.missCount++
		c.disk.missedBytes += int64(part.StoredBytes)
	}
	c.disk.mutex.Unlock()
	if aligned := c.AlignFetch(info, part); fetched.Contains(aligned) {
		c.WriteDisk(info, aligned, fetched.Slice(data, aligned))
	}
}

// NewTable is a table that was just written, and that a manifest is about to name.
type NewTable struct {
	Info   *table.Info
	Object []byte
	// Inputs are the tables that were merged into it. A checkpoint has none.
	Inputs []*table.Info
}

// AddTable stores as much of a new table as its priorities allow. It inherits the heat of its inputs.
func (c *Cache) AddTable(ctx context.Context, added NewTable) {
	d, whole := c.disk, table.Location{StoredBytes: len(added.Object)}
	d.mutex.Lock()
	t := d.findOrAddTable(added.Info)
	if t.shard == nil && len(added.Inputs) == 0 {
		d.setRank(t, RoleOwner, ageNewest)
	} else if t.shard == nil {
		d.setRank(t, RoleOwner, ageOld)
	}
	if d.isScarce && t.uninspected != nil {
		d.mutex.Unlock()
		readKeys := c.listReadKeys(ctx, added.Inputs, new(added.Info.GetRange()))
		d.applyLayout(added.Info, findLayout(added.Info, whole, added.Object, readKeys))
		d.mutex.Lock()
	}
	if d.findTable(added.Info) != t {
		d.unlock()
		return
	}
	index := d.reserve(t, chunkRange{t.indexStart, len(t.chunks)}, d.getReplacementRoom)
	values := d.reserve(t, chunkRange{0, t.indexStart}, d.getReplacementRoom)
	d.unlock()
	d.write(index, whole, added.Object)
	d.write(values, whole, added.Object)
}
