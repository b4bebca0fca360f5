package reader

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxPlannedBytes bounds the decoded blocks of one round, unless it reads ahead.
	maxPlannedBytes = 2 * record.MaxPageBytes
	// A scan that needs another round has met tombstones, and plans for roundGrowthFactor times the rows.
	roundGrowthFactor  = 32
	maxPlannedRowCount = 1 << 22
)

// scan is a pass over a range of one account's rows. It loads a block when the merge reaches it. If
// that takes a GET, it plans from the metadata which blocks follow, and fetches them in the same round.
type scan struct {
	source    *Source
	layers    []layer
	bounds    row.Range
	isReverse bool
	// expectedRowCount is how many more rows the caller will take, unless their bytes fill a page.
	expectedRowCount int
	// isSequential says that the caller will ask for further pages of pageRowCount rows.
	isSequential bool
	pageRowCount int
	// plannedRowCount is that of the last round.
	plannedRowCount int
}

// open returns the records and tombstones within the bounds. Tombstones without a revision stand for
// no row, and may be just outside the bounds.
func (c *scan) open(memtables []memtable.Account) row.Iterator {
	inputs := make([]row.Iterator, 0, len(memtables)+len(c.layers))
	// The newest part tends to fill the page. The last expected row only shows that there are more.
	for index, expectedCount := 0, c.expectedRowCount-1; index < len(memtables); index, expectedCount = index+1, 0 {
		inputs = append(inputs, memtables[index].IterateRows(&c.bounds, c.isReverse, expectedCount))
	}
	iterators := make([]layerIterator, len(c.layers))
	for index := range iterators {
		iterators[index].scan, iterators[index].cursor = c, newBlockCursor(c.source, &c.layers[index], &c.bounds, c.isReverse)
		inputs = append(inputs, &iterators[index])
	}
	return row.Merge(inputs, c.isReverse)
}

type layerIterator struct {
	scan   *scan
	cursor blockCursor
	// placeholder precedes the layer's rows, so that a merge which ends before it loads no block.
	placeholder row.Row
	rows        row.Iterator
}

func (i *layerIterator) Next() (*row.Row, error) {
	if c := i.scan; i.rows == nil {
		if hasNext, err := i.cursor.hasNext(); !hasNext {
			return nil, err
		}
		if origin := i.cursor.keys.GetOrigin(c.isReverse); !i.placeholder.IsTombstone && origin.Compare(c.bounds.GetOrigin(c.isReverse)) != 0 {
			i.placeholder.Key, i.placeholder.IsTombstone = *origin, true
			return &i.placeholder, nil
		}
		i.rows = table.IterateRows(&c.bounds, c.isReverse, i.loadNextBlock)
	}
	return i.rows.Next()
}

func (i *layerIterator) loadNextBlock() (*table.Block, error) {
	if hasNext, err := i.cursor.hasNext(); !hasNext {
		return nil, err
	}
	c, blockType := i.scan, &blocks
	if c.isSequential {
		blockType = &transientBlocks
	}
	block, index := i.cursor.takeNext()
	return blockType.load(c.source, block, func() error {
		// The merge has returned every row before the block.
		rest, keys := c.bounds, i.cursor.getBlockKeys(index)
		*rest.GetOrigin(c.isReverse) = *keys.GetOrigin(c.isReverse)
		return c.fetchRound(block, &rest)
	})
}

// fetchRound fetches the block missing, and those that hold the expected rows within rest.
func (c *scan) fetchRound(missing extent, rest *row.Range) error {
	p := plan{scan: c, rowCount: max(c.expectedRowCount, min(roundGrowthFactor*c.plannedRowCount, maxPlannedRowCount)), sizeBytes: maxPlannedBytes}
	c.plannedRowCount, c.isSequential = p.rowCount, c.isSequential || p.rowCount > roundGrowthFactor*record.MaxPageLimit
	if c.isSequential {
		if windowBytes := c.source.reserveReadAhead(); windowBytes > 0 {
			p.readsAhead, p.rowCount, p.sizeBytes = true, max(p.rowCount, readAheadPageCount*c.pageRowCount), windowBytes
		}
	}
	p.addExtent(missing)
	if err := p.addBlocks(rest); err != nil {
		return err
	}
	if !p.readsAhead {
		return c.source.fetchToDisk(p.extents...)
	}
	err := c.source.fetchAhead(p.extents)
	if _, isRetained := c.source.findFetched(missing); err == nil && !isRetained {
		// The block spans two of the GETs.
		return c.source.fetchToDisk(missing)
	}
	return err
}
