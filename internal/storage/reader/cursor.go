package reader

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// blockCursor visits the blocks of a layer that may hold keys within bounds. It reads only metadata.
type blockCursor struct {
	scan      *scan
	layer     *layer
	bounds    *row.Range
	isReverse bool

	tables                                       manifest.Run
	tableIndexes, partitionIndexes, blockIndexes row.Interval
	info                                         *table.Info
	root                                         *table.Root
	partition                                    *table.Partition
	partitionIndex                               int
	// keys is bounds, narrowed to the partition's summary.
	keys row.Range
	// rowCount is the number of the partition's rows within bounds, or 0 if that is unknown.
	rowCount int
	// allBlockIndexes is blockIndexes before the first block of the partition.
	allBlockIndexes row.Interval
}

func newBlockCursor(s *scan, l *layer, bounds *row.Range) blockCursor {
	c := blockCursor{scan: s, layer: l, bounds: bounds, isReverse: s.isReverse}
	if l.account.IsConfined {
		c.info, c.partition = l.info, l.partition
		c.selectBlocks()
	} else {
		c.tables = l.run.FindTables(bounds)
		c.tableIndexes.End = len(c.tables)
	}
	return c
}

// hasNext moves to the partition of the next block, if there is one.
func (c *blockCursor) hasNext() (_ bool, err error) {
	for c.blockIndexes.IsEmpty() && err == nil {
		switch {
		case !c.partitionIndexes.IsEmpty():
			c.partitionIndex = c.partitionIndexes.TakeNext(c.isReverse)
			err = c.openPartition()
		case !c.tableIndexes.IsEmpty():
			c.info = c.tables[c.tableIndexes.TakeNext(c.isReverse)]
			c.root, err = c.scan.source.loadRoot(c.info, c.listUpcomingTables)
			if err == nil {
				c.partitionIndexes = c.root.SearchRange(c.bounds)
			}
		default:
			return false, nil
		}
	}
	return err == nil, err
}

// listUpcomingTables returns the other tables of all layers that one round of blocks can reach. A round for the
// metadata of each small table could take so long that a merge replaces them before every attempt ends.
func (c *blockCursor) listUpcomingTables() []*table.Info {
	upcoming := c.appendReachableTables(nil, c.tables[c.tableIndexes.Start:c.tableIndexes.End], c.info.SizeBytes())
	for index := range c.scan.layers {
		if l := &c.scan.layers[index]; l != c.layer && !l.account.IsConfined {
			upcoming = c.appendReachableTables(upcoming, l.run.FindTables(c.bounds), 0)
		}
	}
	return upcoming
}

func (c *blockCursor) appendReachableTables(dst []*table.Info, run manifest.Run, precedingBytes int64) []*table.Info {
	indexes, maxCount := row.Interval{End: len(run)}, len(dst)+maxParallelGetCount-1
	for !indexes.IsEmpty() && precedingBytes < maxPlannedBytes && len(dst) < maxCount {
		info := run[indexes.TakeNext(c.isReverse)]
		dst = append(dst, info)
		precedingBytes += info.SizeBytes()
	}
	return dst
}

func (c *blockCursor) openPartition() (err error) {
	c.partition, err = c.scan.source.loadPartition(c.info, c.root.GetLocation(c.partitionIndex))
	if err == nil {
		c.selectBlocks()
	}
	return err
}

// selectBlocks sets the blocks of a new partition.
func (c *blockCursor) selectBlocks() {
	account := c.layer.account
	if c.partition != c.layer.partition && !c.partition.FindAccount(c.bounds.Start.Account, &account) {
		return
	}
	c.keys, c.rowCount = *c.bounds, 0
	if bytes.Equal(c.bounds.Start.Collection, c.bounds.End.Collection) {
		if summary, isKnown := account.FindSummary(c.bounds.Start.Collection); isKnown {
			c.narrowKeys(summary)
		}
	}
	if !c.keys.IsEmpty() && !c.doKeysPrecedePartition() {
		c.blockIndexes = c.partition.SearchRange(&c.keys)
		c.allBlockIndexes = c.blockIndexes
	}
}

// doKeysPrecedePartition detects the summary of another collection with the same hash, in a partition without rows
// within bounds. A reverse scan would take the end of keys for a limit of the previous partition's rows too.
func (c *blockCursor) doKeysPrecedePartition() bool {
	if c.partitionIndex == 0 {
		return false
	}
	previousKey := c.root.GetLastKey(c.partitionIndex - 1)
	return c.keys.End.Compare(&previousKey) <= 0
}

func (c *blockCursor) narrowKeys(summary table.Summary) {
	startsWithin := bytes.Compare(c.keys.Start.Name, summary.Below) <= 0
	endsWithin := bytes.Compare(summary.Above, c.keys.End.Name) <= 0
	if startsWithin {
		c.keys.Start.Name = summary.Below
	}
	if endsWithin {
		c.keys.End.Name = summary.Above
	}
	if startsWithin && endsWithin {
		c.rowCount = summary.RowCount
	}
}

// takeNext returns the next block and its index in the partition. It requires hasNext.
func (c *blockCursor) takeNext() (part, int) {
	index := c.blockIndexes.TakeNext(c.isReverse)
	return newBlockPart(c.info, c.partition.GetEntry(index)), index
}

// getBlockKeys returns inclusive limits of the keys within bounds that a block of the partition holds.
func (c *blockCursor) getBlockKeys(index int) row.Range {
	keys := row.Range{Start: c.info.First, End: c.partition.GetLastKey(index)}
	if index > 0 {
		keys.Start = c.partition.GetLastKey(index - 1)
	} else if c.partitionIndex > 0 {
		keys.Start = c.root.GetLastKey(c.partitionIndex - 1)
	}
	return keys.Intersect(&c.keys)
}

// countRows returns how many more rows within bounds the blocks through the one that was just taken
// certainly hold.
func (c *blockCursor) countRows(block *part, index int) int {
	switch {
	case c.blockIndexes.IsEmpty():
		return max(c.rowCount, 0)
	case index == c.allBlockIndexes.Start || index == c.allBlockIndexes.End-1:
		return 0
	}
	c.rowCount -= block.RowCount
	return block.RowCount
}
