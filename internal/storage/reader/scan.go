package reader

import (
	"bytes"
	"slices"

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
	source *Source
	layers []layer
	// merged, unless nil, stands for layers in a reverse scan.
	merged    *mergedRows
	bounds    row.Range
	isReverse bool
	// expectedRowCount is how many more rows the caller will take, unless their bytes fill a page.
	expectedRowCount int
	// isSequential says that the caller will ask for further pages of pageRowCount rows.
	isSequential bool
	pageRowCount int
	// plannedRowCount is that of the last round.
	plannedRowCount int
	// defersValues leaves values to row.Row.Loader. isKeysOnly says that the caller will load none.
	defersValues, isKeysOnly bool
}

// scanMemory is what a scan needs besides the iterators of its layers. The lists of a loopState reuse one.
type scanMemory struct {
	scan      scan
	inputs    []row.Iterator
	memtables []memtable.RowIterator
	merged    mergedIterator
	merger    row.Merger
}

// release keeps m from pinning memtables and blocks.
func (m *scanMemory) release() {
	clear(m.memtables)
	m.scan, m.merged = scan{}, mergedIterator{}
	m.merger.Release()
}

// open returns the records and tombstones within the bounds. Tombstones without a revision stand for
// no row, and may be just outside the bounds.
func (c *scan) open(memtables []memtable.Account) row.Iterator {
	return c.openIn(new(scanMemory), memtables)
}

func (c *scan) openIn(m *scanMemory, memtables []memtable.Account) row.Iterator {
	m.inputs = slices.Grow(m.inputs[:0], len(memtables)+len(c.layers))
	m.memtables = slices.Grow(m.memtables[:0], len(memtables))[:len(memtables)]
	if c.merged != nil {
		m.merged.start(c.merged, &c.bounds)
		m.inputs = append(m.inputs, &m.merged)
	}
	// The newest part tends to fill the page. The last expected row only shows that there are more.
	for index, expectedCount := 0, c.expectedRowCount-1; index < len(memtables); index, expectedCount = index+1, 0 {
		m.inputs = append(m.inputs, m.memtables[index].Start(&memtables[index], &c.bounds, c.isReverse, expectedCount))
	}
	iterators := c.source.iterators.allocate(len(c.layers))
	for index := range iterators {
		iterators[index].scan, iterators[index].cursor = c, newBlockCursor(c, &c.layers[index], &c.bounds)
		m.inputs = append(m.inputs, &iterators[index])
	}
	return m.merger.Start(m.inputs, c.isReverse, c.isWithinCollection())
}

// isWithinCollection also holds for the placeholders, which are bounds or names of a summary.
func (c *scan) isWithinCollection() bool {
	start, end := &c.bounds.Start, &c.bounds.End
	return bytes.Equal(start.Collection, end.Collection) && bytes.Equal(start.Account, end.Account)
}

type layerIterator struct {
	scan      *scan
	cursor    blockCursor
	isStarted bool
	current   row.Row

	// current is the row at rowIndex of block, which is at blockIndex of the cursor's partition.
	block                *table.Block
	blockIndex, rowIndex int
	rows                 row.Interval
	// valueBlock is the last that was loaded for block, from valueOffset.
	valueBlock  *table.ValueBlock
	valueOffset int64
}

func (i *layerIterator) Next() (*row.Row, error) {
	c := i.scan
	for i.rows.IsEmpty() {
		if hasNext, err := i.cursor.hasNext(); !hasNext {
			return nil, err
		}
		isFirst, origin := !i.isStarted, i.cursor.keys.GetOrigin(c.isReverse)
		i.isStarted = true
		if isFirst && origin.Compare(c.bounds.GetOrigin(c.isReverse)) != 0 {
			// A placeholder precedes the layer's rows, so that a merge which ends before it loads no block.
			i.current = row.Row{Key: *origin, IsTombstone: true}
			return &i.current, nil
		}
		if err := i.loadNextBlock(); err != nil {
			return nil, err
		}
	}
	i.rowIndex = i.rows.TakeNext(c.isReverse)
	i.block.ReadRow(i.rowIndex, &i.current)
	if c.defersValues || c.isKeysOnly {
		i.current.Loader = i
	} else if err := i.LoadValue(); err != nil {
		return nil, err
	}
	return &i.current, nil
}

func (i *layerIterator) loadNextBlock() (err error) {
	c := i.scan
	var block part
	block, i.blockIndex = i.cursor.takeNext()
	block.isTransient, i.valueBlock = c.isSequential, nil
	i.block, err = blocks.load(c.source, &block, func() error {
		// The merge has returned every row before the block.
		rest, keys := c.bounds, i.cursor.getBlockKeys(i.blockIndex)
		*rest.GetOrigin(c.isReverse) = *keys.GetOrigin(c.isReverse)
		return c.fetchRound(block.extent, i.cursor.partition, &rest)
	})
	if err == nil {
		i.rows = i.block.SearchRange(&c.bounds)
	}
	return err
}

// LoadValue implements row.ValueLoader.
func (i *layerIterator) LoadValue() (err error) {
	c, pointer := i.scan, i.block.LocateValue(i.rowIndex)
	if pointer.IsZero() {
		return nil
	}
	if i.valueBlock == nil || i.valueOffset != pointer.Block.Offset {
		values := part{extent: extent{i.cursor.info, pointer.Block}, isTransient: c.isSequential}
		if c.isReverse {
			values.neededBytes = pointer.GetEnd()
		}
		if c.source.canBlock() {
			values.upcoming = i.locateLastExpectedValue()
		}
		i.valueOffset = values.Offset
		i.valueBlock, err = valueBlocks.load(c.source, &values, func() error {
			rest := c.bounds
			*rest.GetOrigin(c.isReverse) = i.current.Key
			if c.isReverse {
				rest.End.Name = row.GetNextName(rest.End.Name)
			}
			return c.fetchRound(values.extent, i.cursor.partition, &rest)
		})
		if err != nil {
			return err
		}
	}
	i.current.Value = i.valueBlock.GetValue(&pointer)
	return nil
}

// locateLastExpectedValue returns the value block of the last row of block that the scan is expected to take.
func (i *layerIterator) locateLastExpectedValue() table.Location {
	distance := max(min(i.scan.expectedRowCount-1, i.rows.End-i.rows.Start), 0)
	if i.scan.isReverse {
		distance = -distance
	}
	return i.block.LocateValue(i.rowIndex + distance).Block
}

// fetchRound fetches missing, which partition covers, and the blocks that hold the expected rows within rest.
func (c *scan) fetchRound(missing extent, partition *table.Partition, rest *row.Range) error {
	p := plan{
		scan: c, round: round{source: c.source, account: c.bounds.Start.Account, needsValues: !c.isKeysOnly},
		rowCount:  max(c.expectedRowCount, min(roundGrowthFactor*c.plannedRowCount, maxPlannedRowCount)),
		sizeBytes: maxPlannedBytes,
	}
	c.plannedRowCount, c.isSequential = p.rowCount, c.isSequential || p.rowCount > roundGrowthFactor*record.MaxPageLimit
	if c.isSequential {
		if windowBytes := c.source.reserveReadAhead(); windowBytes > 0 {
			p.readsAhead = true
			p.rowCount = max(p.rowCount, readAheadPageCount*c.pageRowCount)
			p.sizeBytes = windowBytes
		}
	}
	p.round.addExtent(missing, partition)
	if err := p.addBlocks(rest); err != nil {
		return err
	}
	if !p.readsAhead {
		return p.round.fetch()
	}
	err := c.source.fetchAhead(p.round.extents)
	if _, isRetained := c.source.findFetched(missing); err == nil && !isRetained {
		// The block spans two of the GETs.
		return c.source.fetchToDisk(missing)
	}
	return err
}
