package cache

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// maxTargetCount bounds the blocks of a merge's output that inherit from one of its input. A block of a far smaller run
// spans many accounts, and does not tell which was read. That account has heat in the larger runs too.
const maxTargetCount = 8

// inheritHeat gives each block of output, and its values, the heat of the blocks of inputs whose keys overlap it.
func (c *Cache) inheritHeat(ctx context.Context, output *table.Metadata, inputs []*table.Info) {
	d := c.getDisk()
	heats := make([]uint8, divideRoundingUp(getFileBytes(output.Info), d.chunkBytes))
	for _, info := range inputs {
		chunks := d.copyReadChunks(info)
		if chunks == nil {
			continue
		}
		if input, err := table.ParseMetadata(info, c.ScanDisk(ctx, info, info.GetMetadataLocation())); err == nil {
			d.addInputHeat(heats, output, input, chunks)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t := d.findTable(output.Info); t != nil {
		d.changeTable(t, func() {
			for equal, heat := range iterateEqual(heats) {
				d.raiseHeat(t, equal, heat)
			}
		})
	}
}

// copyReadChunks returns the chunks of a table, or nil if none was read.
func (d *diskCache) copyReadChunks(info *table.Info) chunkMap {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.findTable(info)
	if t == nil || !slices.ContainsFunc(t.chunks, func(e extent) bool { return e.getChunk().getHeat() > nearHeat }) {
		return nil
	}
	return slices.Clone(t.chunks)
}

// addInputHeat raises heats, which has one for each chunk of output, by those of the chunks of input.
func (d *diskCache) addInputHeat(heats []uint8, output, input *table.Metadata, chunks chunkMap) {
	raiseHeat := func(part table.Location, heat uint8) {
		raised := d.getOverlappingChunks(part)
		for index := raised.start; index < raised.end && heat > nearHeat; index++ {
			heats[index] = max(heats[index], heat)
		}
	}
	bounds := output.Info.GetRange()
	for index, end := input.FindBlocks(&bounds); index < end; index++ {
		entry := input.GetEntry(index)
		blockHeat, valueHeat := d.findMaxHeat(chunks, entry.Location), d.findMaxHeat(chunks, entry.Values)
		if max(blockHeat, valueHeat) <= nearHeat {
			continue
		}
		keys := row.Range{Start: input.Info.First, End: input.GetLastKey(index)}
		if index > 0 {
			keys.Start = input.GetLastKey(index - 1)
			keys.Start.Name = row.GetNextName(keys.Start.Name)
		}
		first, targetEnd := output.FindBlocks(&keys)
		for targetIndex := first; targetIndex < targetEnd && targetEnd-first <= maxTargetCount; targetIndex++ {
			target := output.GetEntry(targetIndex)
			// Rows that have left the first page are no longer read with it.
			if input.Info.HasSections && input.Info.IsHot(entry.Values) && !output.Info.IsHot(target.Values) {
				continue
			}
			raiseHeat(target.Location, blockHeat)
			raiseHeat(target.Values, valueHeat)
		}
	}
}

func (d *diskCache) findMaxHeat(chunks chunkMap, part table.Location) (heat uint8) {
	for _, c := range chunks.iterate(d.getOverlappingChunks(part)) {
		heat = max(heat, c.getHeat())
	}
	return heat
}
