package cache

import (
	"context"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// maxShallowRowCount bounds the rows of classShallowKeys before each hot block.
const maxShallowRowCount = 600

// predictedRange is chunks of one table that have the same class until they are read.
type predictedRange struct {
	chunkRange
	class chunkClass
}

// divideChunks returns what the manifest says about the chunks of a table, the least important first. The keys of
// format version 3 are all in one section, of which first pages are only a part.
func (d *diskCache) divideChunks(info *table.Info) [3]predictedRange {
	metadata := d.getOverlappingChunks(info.GetMetadataLocation())
	hot := predictedRange{chunkRange{int(info.GetHotLocation().Offset / d.chunkBytes), metadata.start}, classHotSection}
	if !info.HasSections {
		hot.class = classShallowKeys
	}
	return [...]predictedRange{{chunkRange{0, hot.start}, classCold}, hot, {metadata, classMetadata}}
}

// hasColdKeys reports whether a table has keys that only its metadata tells from values.
func hasColdKeys(info *table.Info) bool { return info.HasSections && info.HotBytes < info.DataBytes }

// canBeInspected reports whether the disk has the metadata of a claimed table whose cold keys are unknown.
func (t *cachedTable) canBeInspected() bool {
	return t.isUninspected && t.isClaimed && t.missingBytes[classMetadata]+t.reservedBytes == 0
}

func (d *diskCache) queueForLayout(t *cachedTable) {
	var q *tableQueue
	if !t.isRemoved && t.canBeInspected() {
		q = &d.uninspected
	}
	t.setQueue(kindLayout, q, int64(t.number))
}

// InspectLayouts finds the cold keys of tables with about maxBytes of metadata. It reports whether any needed that.
func (c *Cache) InspectLayouts(ctx context.Context, maxBytes int64) (hasInspected bool) {
	if !c.isDiskUsable() {
		return false
	}
	d := c.getDisk()
	var tables []*table.Info
	d.mutex.Lock()
	// Only a disk with little free space has to choose among the cold chunks of a table.
	for index := 0; d.isSpaceLow && maxBytes > 0 && index < d.uninspected.Len(); index++ {
		info := d.uninspected.items[index].table.info
		tables, maxBytes = append(tables, info), maxBytes-info.MetadataBytes
	}
	d.mutex.Unlock()
	for _, info := range tables {
		if stored := c.ScanDisk(ctx, info, info.GetMetadataLocation()); stored != nil {
			// Damaged metadata leaves all keys cold, and the next read repairs it.
			metadata, _ := table.ParseMetadata(info, stored)
			d.predictColdKeys(info, metadata)
		}
	}
	return len(tables) > 0
}

// predictColdKeys accepts nil metadata.
func (d *diskCache) predictColdKeys(info *table.Info, metadata *table.Metadata) {
	classes := make([]chunkClass, d.divideChunks(info)[0].end)
	for index, rowCount := countBlocks(metadata)-1, 0; index >= 0; index-- {
		entry, class := metadata.GetEntry(index), classDeepKeys
		if info.IsHot(entry.Values) {
			rowCount = 0
			continue
		}
		if rowCount < maxShallowRowCount {
			class = classShallowKeys
		}
		rowCount += entry.RowCount
		chunks := d.getOverlappingChunks(entry.Location)
		for chunkIndex := chunks.start; chunkIndex < min(chunks.end, len(classes)); chunkIndex++ {
			classes[chunkIndex] = max(classes[chunkIndex], class)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t := d.findTable(info); t != nil {
		d.changeTable(t, func() {
			t.isUninspected = false
			for equal, class := range iterateEqual(classes) {
				d.predictClass(t, equal, class)
			}
		})
	}
}

func countBlocks(metadata *table.Metadata) int {
	if metadata == nil {
		return 0
	}
	return metadata.BlockCount()
}
