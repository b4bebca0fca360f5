package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// defaultReadAheadBytes is the size of a GET that a scan did not plan.
	defaultReadAheadBytes = 256 << 10
	// maxReadAheadBytes is the limit for a scan that keeps needing more, and for an export.
	maxReadAheadBytes = 2 << 20
)

// scan is a pass over a range of one account's records.
type scan struct {
	source    *Source
	bounds    row.Range
	isReverse bool
	// expectedRowCount is how many rows the caller will take, unless their bytes fill a page.
	expectedRowCount int
	// isSequential says that the caller will ask for the following rows next.
	isSequential bool
}

// open returns the account's records and tombstones within the bounds.
func (c *scan) open(v *View) (row.Iterator, error) {
	inputs := make([]row.Iterator, 0, len(v.Memtables)+8)
	// The newest part tends to fill the page. The last expected row only shows that there are more.
	for index, expectedCount := 0, c.expectedRowCount-1; index < len(v.Memtables); index, expectedCount = index+1, 0 {
		inputs = append(inputs, v.Memtables[index].IterateRows(&c.bounds, c.isReverse, expectedCount))
	}
	origin := &c.bounds.Start
	if c.isReverse {
		origin = &c.bounds.End
	}
	spans := make([]Span, 0, cache.MaxPeekCount)
	err := v.visitRuns(c.source, origin, nil, func(run manifest.Run, metadata *table.Metadata, _ row.Row) (bool, error) {
		span := NewSpan(metadata, &c.bounds)
		if inputs = append(inputs, c.iterateTables(run.FindTables(&c.bounds), span)); span.Start < span.End {
			spans = append(spans, span)
		}
		return false, nil
	})
	switch {
	case err != nil || len(spans) == 0:
	case c.source.canBlock():
		err = c.loadExpectedBlocks(spans)
	default:
		c.source.prefetchBlocks(spans, c.isReverse)
	}
	return row.Merge(inputs, c.isReverse), err
}

// iterateTables returns the rows of consecutive tables. known is the span of the bounds in any table.
func (c *scan) iterateTables(tables manifest.Run, known Span) row.Iterator {
	if len(tables) == 1 && tables[0].ID == known.Metadata.Info.ID {
		return c.iterateSpan(known)
	}
	return row.Concatenate(len(tables), func(index int) (row.Iterator, error) {
		if c.isReverse {
			index = len(tables) - 1 - index
		}
		loaded, err := c.source.LoadMetadata(tables[index])
		if err != nil {
			return nil, err
		}
		return c.iterateSpan(NewSpan(loaded[0], &c.bounds)), nil
	})
}

func (c *scan) iterateSpan(span Span) row.Iterator {
	blockCount := 0
	return table.IterateRows(span.Start, span.End, &c.bounds, c.isReverse, func(blockIndex int) (table.Block, error) {
		rest := Span{span.Metadata, blockIndex, span.End}
		if c.isReverse {
			rest = Span{span.Metadata, span.Start, blockIndex + 1}
		}
		// A scan through many tombstones needs fewer rounds as its GETs grow.
		blockCount++
		block, err := c.source.loadBlock(rest, c.isReverse, min(defaultReadAheadBytes*(1+blockCount/8), maxReadAheadBytes))
		if err != nil {
			return table.Block{}, err
		}
		return *block, nil
	})
}

// loadExpectedBlocks loads, in one round, the blocks of non-empty spans that the expected rows are in.
func (c *scan) loadExpectedBlocks(spans []Span) error {
	var missing []Span
	for index, blockCount := range c.planBlockCounts(spans) {
		span := c.source.trimCached(spans[index].limitCount(blockCount, c.isReverse))
		if span.Start == span.End {
			continue
		}
		if c.isSequential && c.source.cache != nil && blockCount > 1 {
			span.End = max(span.End, Span{span.Metadata, span.Start, spans[index].End}.limitBytes(maxReadAheadBytes, false).End)
		}
		missing = append(missing, span)
	}
	return c.source.loadSpans(missing...)
}

// planBlockCounts simulates the merge on the block indexes, and returns how many blocks it takes
// from each span. The span whose blocks run out first gets another, until the blocks that are
// certainly consumed hold the expected rows.
func (c *scan) planBlockCounts(spans []Span) []int {
	blockCounts := slices.Repeat([]int{1}, len(spans))
	for rowCount, sizeBytes := 0, 0; ; {
		next := c.findFirstExhausted(spans, blockCounts)
		if next < 0 {
			return blockCounts
		}
		// A span's first block may lie mostly outside the bounds, so it does not count.
		if consumedCount := blockCounts[next]; consumedCount > 1 {
			location := spans[next].Metadata.GetLocation(spans[next].getBlockIndex(consumedCount-1, c.isReverse))
			rowCount, sizeBytes = rowCount+location.RowCount, sizeBytes+location.DecodedBytes
		}
		if rowCount >= c.expectedRowCount || sizeBytes > record.MaxPageBytes {
			return blockCounts
		}
		blockCounts[next]++
	}
}

// findFirstExhausted returns the span that the merge would need another block of first, or -1.
func (c *scan) findFirstExhausted(spans []Span, blockCounts []int) int {
	first, firstKey := -1, row.Key{}
	for index, span := range spans {
		if blockCounts[index] == span.End-span.Start {
			continue
		}
		boundary := span.Start + blockCounts[index] - 1
		if c.isReverse {
			boundary = span.End - blockCounts[index] - 1
		}
		if key := span.Metadata.GetLastKey(boundary); first < 0 || key.Compare(&firstKey) < 0 != c.isReverse {
			first, firstKey = index, key
		}
	}
	return first
}
