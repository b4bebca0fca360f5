package cache

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// findChunks returns the chunks of t that overlap part. It accepts a nil t.
func (d *diskCache) findChunks(t *cachedTable, part table.Location) (_ chunkRange, isValid bool) {
	if t == nil || part.Offset < 0 || part.StoredBytes <= 0 || part.End() > t.sizeBytes {
		return chunkRange{}, false
	}
	return d.getOverlappingChunks(part), true
}

func (c *Cache) isDiskUsable() bool { return c.HasDisk() && !c.getDisk().timedFiles.isStalled() }

// findStoredPart returns a table and its chunks that overlap part, or nil unless all are stored. It takes no lock.
func (c *Cache) findStoredPart(info *table.Info, part table.Location) (*cachedTable, chunkRange) {
	if !c.isDiskUsable() {
		return nil, chunkRange{}
	}
	t := c.getDisk().findTable(info)
	if chunks, isValid := c.getDisk().findChunks(t, part); isValid && t.isStored(chunks) {
		return t, chunks
	}
	return nil, chunkRange{}
}

// HasOnDisk reports, without I/O, whether the disk should hold part.
func (c *Cache) HasOnDisk(info *table.Info, part table.Location) bool {
	t, _ := c.findStoredPart(info, part)
	return t != nil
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
	t, chunks := c.findStoredPart(info, part)
	if t == nil {
		return nil
	}
	d := c.getDisk()
	if addsHeat {
		d.reads.addChunks(t, chunks)
	}
	data := bucket.Allocate(ctx, part.StoredBytes)
	if err := d.files.ReadAt(d.formatFileName(t.tableIdentity), data, part.Offset); err != nil {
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
	d := c.getDisk()
	d.mutex.Lock()
	defer d.unlock()
	t := d.findTable(info)
	if chunks, isValid := d.findChunks(t, part); isValid && t.isStored(chunks) {
		d.clearFile(t)
		d.delayDownloads(t)
	}
}

// CanStoreMetadata reports whether WriteDisk would keep all metadata of a table.
func (c *Cache) CanStoreMetadata(info *table.Info) bool {
	if !c.isDiskUsable() {
		return false
	}
	d := c.getDisk()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	claimed, isKnown := d.findClaimedTable(info)
	if t := d.findTable(info); t != nil {
		claimed.rank, isKnown = t.rank, true
	}
	return isKnown && info.MetadataBytes <= d.getFillBudget(claimed.getPriority(classMetadata))
}

// AlignFetch widens part to whole chunks, so that WriteDisk can keep all of it. The event loop may call it.
func (c *Cache) AlignFetch(info *table.Info, part table.Location) table.Location {
	if !c.HasDisk() || part.End() > getFileBytes(info) {
		return part
	}
	return c.getDisk().getLocation(c.getDisk().getOverlappingChunks(part), getFileBytes(info))
}

// WriteDisk stores the chunks within a part that a read has fetched, if they outrank others.
func (c *Cache) WriteDisk(info *table.Info, part table.Location, data []byte) {
	if !c.HasDisk() || len(data) != part.StoredBytes {
		return
	}
	d := c.getDisk()
	var reserved reservation
	d.mutex.Lock()
	t := d.findOrAddClaimedTable(info)
	if _, isValid := d.findChunks(t, part); isValid {
		chunks := d.getContainedChunks(t, part)
		d.raiseHeat(t, chunks, nearHeat)
		reserved = d.reserve(t, chunks, d.getReplacementBudget)
	}
	d.unlock()
	d.write(reserved, part, data)
}

// RecordMiss counts the read of a part that came from the bucket, within the bytes of fetched. That may
// earn it the space that WriteDisk has not given it.
func (c *Cache) RecordMiss(info *table.Info, part, fetched table.Location, data []byte) {
	if !c.HasDisk() {
		return
	}
	d := c.getDisk()
	d.mutex.Lock()
	t := d.findOrAddClaimedTable(info)
	if chunks, isValid := d.findChunks(t, part); isValid {
		d.changeTable(t, func() {
			d.recordRead(t, chunks)
			t.missCount = min(t.missCount+1, math.MaxInt32-1)
		})
		d.missedBytes += int64(part.StoredBytes)
	}
	d.unlock()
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
	d, info, whole := c.getDisk(), added.Info, table.Location{StoredBytes: len(added.Object)}
	d.mutex.Lock()
	t := d.findOrAddTable(info)
	if !t.isClaimed {
		d.changeTable(t, func() { t.rank = rank{role: RoleOwner, isRecent: len(added.Inputs) == 0} })
	}
	needsInspection := d.isSpaceLow && t.isUninspected
	d.mutex.Unlock()
	if needsInspection || len(added.Inputs) > 0 {
		metadata, err := table.ParseMetadata(info, whole.Slice(added.Object, info.GetMetadataLocation()))
		if needsInspection {
			d.predictColdKeys(info, metadata)
		}
		if err == nil {
			c.inheritHeat(ctx, metadata, added.Inputs)
		}
	}
	d.mutex.Lock()
	var reserved []reservation
	if parts := d.divideChunks(info); d.findTable(info) == t {
		for _, predicted := range slices.Backward(parts[:]) {
			reserved = append(reserved, d.reserve(t, predicted.chunkRange, d.getReplacementBudget))
		}
	}
	d.unlock()
	for _, r := range reserved {
		d.write(r, whole, added.Object)
	}
}
