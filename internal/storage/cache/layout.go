package cache

import (
	"bytes"
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A few large collections hold most bytes, and most of those are never read again. So a row's rank, counted
// from the highest key of its collection in the table, predicts its reads before any has happened.
const (
	// A collection adds topRankScore to the chunks of its highest record, and half of that at halfScoreRank.
	topRankScore, halfScoreRank = 100, 10
	maxPageRank                 = record.DefaultPageLimit - 1
	minDeepRank                 = 400
)

func scoreRank(rank int) int { return topRankScore * halfScoreRank / (halfScoreRank + rank) }

// classifyScore takes the sum over the collections in a chunk of values.
func classifyScore(score int) chunkClass {
	const shortPageRank, mediumPageRank = 10, 40
	switch {
	case score >= scoreRank(0)+scoreRank(mediumPageRank):
		return classSeveralPages
	case score >= scoreRank(shortPageRank):
		return classShortPage
	case score >= scoreRank(mediumPageRank):
		return classMediumPage
	case score > 0:
		return classLongPage
	default:
		return classCold
	}
}

// layout is what the keys of a table say about its chunks.
type layout struct {
	// pages has the value blocks of each collection's rows through maxPageRank, from the table's end to its start.
	pages []pageBlock
	// deepKeys has the ranges of key blocks with no row below minDeepRank. They do not count as index.
	deepKeys []table.Location
	// inherited has the value blocks whose rows were read in the inputs of a merge.
	inherited []readPart
}

// pageBlock is a value block, and the lowest rank that a collection has in it.
type pageBlock struct {
	table.Location
	rank int
}

type readPart struct {
	table.Location
	heat uint8
}

type readKey struct {
	row.Key
	heat uint8
}

// canBeInspected reports whether the disk has the keys of a claimed table whose layout is unknown.
func (t *cachedTable) canBeInspected() bool {
	return t.isUninspected && t.isClaimed && t.missingBytes[classIndex]+t.reservedBytes == 0
}

func (d *diskCache) queueForLayout(t *cachedTable) {
	var q *tableQueue
	switch {
	case t.isRemoved:
	case t.demotedBytes > 0:
		q = &d.demoted
	case t.canBeInspected():
		q = &d.uninspected
	}
	t.setQueue(kindLayout, q, int64(t.number))
}

// InspectLayouts ranks the chunks of tables with about maxBytes of keys. It reports whether any table needed that.
func (c *Cache) InspectLayouts(ctx context.Context, maxBytes int64) (hasInspected bool) {
	if !c.isDiskUsable() {
		return false
	}
	d := c.disk
	var tables []*table.Info
	d.mutex.Lock()
	// Only a scarce disk has to choose among the chunks of a table.
	for index := 0; d.isScarce && maxBytes > 0 && index < d.uninspected.Len(); index++ {
		info := d.uninspected.items[index].table.info
		tables, maxBytes = append(tables, info), maxBytes-info.KeyBytes
	}
	d.mutex.Unlock()
	for _, info := range tables {
		index := info.GetKeyLocation().Cover(info.GetMetadataLocation())
		if stored := c.ScanDisk(ctx, info, index); stored != nil {
			d.applyLayout(info, findLayout(info, index, stored, nil))
		}
	}
	return len(tables) > 0
}

func (d *diskCache) applyLayout(info *table.Info, found *layout) {
	scores := d.scorePages(info, found.pages)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.findTable(info)
	if t == nil || t.demotedBytes > 0 {
		return
	}
	values, _ := d.splitChunks(info)
	d.changeTable(t, func() {
		t.isUninspected = false
		for equal, score := range iterateEqual(scores[:values.end]) {
			d.predictClass(t, equal, classifyScore(score))
		}
		for _, keys := range found.deepKeys {
			d.predictClass(t, d.getContainedChunks(t, keys), classDeepKeys)
		}
		for _, part := range found.inherited {
			d.raiseHeat(t, d.getOverlappingChunks(part.Location), part.heat)
		}
	})
}

// scorePages returns the score of each chunk, in which a collection counts once.
func (d *diskCache) scorePages(info *table.Info, pages []pageBlock) []int {
	scores := make([]int, divideRoundingUp(getFileBytes(info), d.chunkBytes))
	scoredStart := 0
	for _, page := range pages {
		chunks := d.getOverlappingChunks(page.Location)
		if page.rank == 0 {
			scoredStart = len(scores)
		}
		if page.StoredBytes == 0 {
			continue
		}
		for index := chunks.start; index < min(chunks.end, scoredStart); index++ {
			scores[index] += scoreRank(page.rank)
		}
		scoredStart = min(scoredStart, chunks.start)
	}
	return scores
}

// decodeKeys reports false for damage, which the next read of those keys repairs.
func decodeKeys(info *table.Info, entry *table.BlockEntry, stored []byte, dst *table.Block) bool {
	return stored != nil && table.VerifyBlock(info, entry.Location, stored) == nil && dst.Decode(entry, stored) == nil
}

// findLayout takes the bytes of a part that covers the table's keys and metadata. readKeys must be sorted.
func findLayout(info *table.Info, part table.Location, stored []byte, readKeys []readKey) *layout {
	scan := &layoutScan{readKeys: readKeys}
	metadata, err := table.ParseMetadata(info, part.Slice(stored, info.GetMetadataLocation()))
	if err != nil {
		return &scan.layout
	}
	var block table.Block
	for index := metadata.BlockCount() - 1; index >= 0; index-- {
		entry := metadata.GetEntry(index)
		if decodeKeys(info, &entry, part.Slice(stored, entry.Location), &block) {
			scan.addBlock(&block, entry.Location)
		}
	}
	return &scan.layout
}

// layoutScan passes over the rows of a table from the highest key down.
type layoutScan struct {
	layout
	readKeys            []readKey
	account, collection []byte
	// rank counts the collection's records so far.
	rank int
}

func (s *layoutScan) addBlock(block *table.Block, location table.Location) {
	var current row.Row
	isDeep := true
	for rows := block.SearchRange(&row.Everything); !rows.IsEmpty(); {
		index := rows.TakeNext(true)
		block.ReadRow(index, &current)
		if !bytes.Equal(current.Account, s.account) || !bytes.Equal(current.Collection, s.collection) {
			s.account = append(s.account[:0], current.Account...)
			s.collection, s.rank = append(s.collection[:0], current.Collection...), 0
		}
		isDeep = isDeep && s.rank >= minDeepRank
		if !current.IsTombstone && len(current.Account) > 0 && !current.IsVersion() {
			s.addRecord(&current.Key, block.LocateValue(index).Block)
			s.rank++
		}
	}
	switch last := len(s.deepKeys) - 1; {
	case isDeep && last >= 0 && s.deepKeys[last].Offset == location.End():
		s.deepKeys[last] = s.deepKeys[last].Cover(location)
	case isDeep:
		s.deepKeys = append(s.deepKeys, location)
	}
}

func (s *layoutScan) addRecord(key *row.Key, values table.Location) {
	if s.rank == 0 || s.rank <= maxPageRank && s.pages[len(s.pages)-1].Location != values {
		s.pages = append(s.pages, pageBlock{values, s.rank})
	}
	for last := len(s.readKeys) - 1; last >= 0 && s.readKeys[last].Compare(key) >= 0; last-- {
		if s.readKeys[last].Compare(key) == 0 {
			s.inherited = append(s.inherited, readPart{values, s.readKeys[last].heat})
		}
		s.readKeys = s.readKeys[:last]
	}
}

// listReadKeys returns, in order, the first and last key of each value block within bounds that reads have used.
func (c *Cache) listReadKeys(ctx context.Context, tables []*table.Info, bounds *row.Range) (keys []readKey) {
	var block table.Block
	for _, info := range tables {
		stored := c.ScanDisk(ctx, info, info.GetMetadataLocation())
		if stored == nil {
			continue
		}
		metadata, err := table.ParseMetadata(info, stored)
		if err != nil {
			continue
		}
		for index, end := metadata.FindBlocks(bounds); index < end; index++ {
			entry := metadata.GetEntry(index)
			_, heat := c.disk.measureHeat(info, entry.Values)
			if heat > nearHeat && decodeKeys(info, &entry, c.ScanDisk(ctx, info, entry.Location), &block) {
				keys = c.disk.appendReadKeys(keys, info, &block)
			}
		}
	}
	slices.SortStableFunc(keys, func(a, b readKey) int { return a.Compare(&b.Key) })
	return keys
}

func (d *diskCache) appendReadKeys(keys []readKey, info *table.Info, block *table.Block) []readKey {
	var current row.Row
	rows := block.SearchRange(&row.Everything)
	for !rows.IsEmpty() {
		first := rows.TakeNext(false)
		last, values := first, block.LocateValue(first).Block
		for !rows.IsEmpty() && block.LocateValue(rows.Start).Block == values {
			last = rows.TakeNext(false)
		}
		if heat, _ := d.measureHeat(info, values); heat > nearHeat {
			for _, index := range [...]int{first, last} {
				block.ReadRow(index, &current)
				keys = append(keys, readKey{current.Clone(), heat})
			}
		}
	}
	return keys
}

// measureHeat returns the range of heat among the chunks of part.
func (d *diskCache) measureHeat(info *table.Info, part table.Location) (lowest, highest uint8) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	t := d.findTable(info)
	chunks, isValid := d.findChunks(t, part)
	if !isValid {
		return 0, 0
	}
	lowest = maxHeat
	for _, c := range t.chunks.iterate(chunks) {
		lowest, highest = min(lowest, c.getHeat()), max(highest, c.getHeat())
	}
	return lowest, highest
}
