package table

import (
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// Compression is most of the cost of a rewrite. An erasure keeps nearly all value blocks whole, and so does a merge of
// runs that have many records of each collection. A Builder that gets all values of a compressed block in succession
// therefore stores the block as it was. See journal/decisions/rewrite-window.md.

const (
	// A block below minCopiedDivisor of the usual size is not copied, so that it can join its neighbors.
	minCopiedDivisor = 2
	// The open value block waits for the end of a copied one up to maxOpenFactor times the usual size.
	maxOpenFactor = 3
)

// blockCopier finds the blocks to copy. Rows are numbered from 1, and reach the open block in order, but later.
type blockCopier struct {
	addedCount, appendedCount int
	// firstRow, unless 0, began the block at blockOffset of origin, whose values have been added up to valueOffset.
	firstRow, valueOffset int
	origin                *row.ValueOrigin
	blockOffset           int64
	// complete has the blocks whose last row has been added, but not appended.
	complete     limiter.FIFO[copiedBlock]
	spareBuffers [][]byte
}

type copiedBlock struct {
	firstRow, lastRow, decodedBytes int
	// encoded is the stored block without its checksum.
	encoded []byte
}

// trackOrigin sees each row when it is added.
func (b *Builder) trackOrigin(next *row.Row) {
	c, origin := &b.copier, next.Origin
	c.addedCount++
	switch {
	case len(next.Value) == 0:
		return
	case origin != nil && origin.ValueOffset == 0 && b.canCopy(origin):
		c.firstRow, c.origin, c.blockOffset = c.addedCount, origin, origin.BlockOffset
	case c.firstRow == 0 || origin != c.origin || origin.BlockOffset != c.blockOffset ||
		origin.ValueOffset != c.valueOffset:
		c.firstRow = 0
		return
	}
	if c.valueOffset = origin.ValueOffset + len(next.Value); c.valueOffset < origin.DecodedBytes {
		return
	}
	var buffer []byte
	if last := len(c.spareBuffers) - 1; last >= 0 {
		buffer, c.spareBuffers = c.spareBuffers[last][:0], c.spareBuffers[:last]
	}
	const checksumBytes = blockTrailerBytes - 1
	buffer = append(buffer, origin.Stored[:len(origin.Stored)-checksumBytes]...)
	c.complete.Push(copiedBlock{c.firstRow, c.addedCount, origin.DecodedBytes, buffer})
	c.firstRow, c.origin = 0, nil
}

// canCopy requires the encoding that the Builder would choose.
func (b *Builder) canCopy(origin *row.ValueOrigin) bool {
	if !b.separatesKeys() || origin.DecodedBytes < b.blockBytes/valueBlockDivisor/minCopiedDivisor {
		return false
	}
	c := &b.compressor
	switch origin.Stored[len(origin.Stored)-blockTrailerBytes] {
	case encodingPacked:
		return c.allowsPacked
	case encodingZstd:
		return !c.allowsPacked || !isPackedAcceptable(c.selector.packedBytes, c.selector.zstdBytes)
	}
	return false
}

// maybeFinishValueBlock follows each row that is appended to the open block.
func (b *Builder) maybeFinishValueBlock() {
	c, limitBytes := &b.copier, b.blockBytes/valueBlockDivisor
	c.appendedCount++
	firstRow := c.firstRow
	if copied := c.complete.Peek(); copied != nil && copied.lastRow == c.appendedCount {
		b.appendCopy(copied)
		c.spareBuffers = append(c.spareBuffers, copied.encoded)
		c.complete.Pop()
	} else if copied != nil {
		firstRow = copied.firstRow
	}
	if firstRow != 0 && firstRow <= c.appendedCount {
		limitBytes *= maxOpenFactor
	}
	if b.valueRowCount > 0 && b.blocks.getSizeBytes() >= limitBytes {
		b.finishValueBlock()
	}
}

// appendCopy replaces the last values of the open block, unless an earlier block has taken some of those of copied.
func (b *Builder) appendCopy(copied *copiedBlock) {
	w, earlierRowCount := &b.blocks, b.valueRowCount-(copied.lastRow-copied.firstRow+1)
	if earlierRowCount < 0 {
		return
	}
	w.data = w.data[:len(w.data)-copied.decodedBytes]
	if w.getSizeBytes() > 0 {
		b.addValueBlock(b.sealBlock(earlierRowCount))
	}
	w.data = append(w.data, copied.encoded...)
	b.addValueBlock(b.appendChecksum(Location{
		Offset: int64(w.start), DecodedBytes: copied.decodedBytes, RowCount: b.valueRowCount,
	}))
}
