package reader

import (
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// plan adds the blocks of a scan to a round, until it has rowCount rows or sizeBytes.
type plan struct {
	*scan
	readsAhead bool
	rowCount   int
	sizeBytes  int64
	round      round
}

// plannedLayer is a layer's next block, and the rows of the previous one that have yet to count.
type plannedLayer struct {
	cursor         blockCursor
	hasNext        bool
	next           part
	keys           row.Range
	rowCount       int
	pendingCount   int
	pendingThrough row.Key
}

func (l *plannedLayer) advance() (err error) {
	l.pendingCount, l.pendingThrough = l.pendingCount+l.rowCount, *l.keys.GetOrigin(!l.cursor.isReverse)
	l.hasNext, err = l.cursor.hasNext()
	if l.hasNext {
		var index int
		l.next, index = l.cursor.takeNext()
		l.keys, l.rowCount = l.cursor.getBlockKeys(index), l.cursor.countRows(&l.next, index)
	}
	return err
}

func isBefore(a, b *row.Key, isReverse bool) bool {
	if isReverse {
		return a.Compare(b) > 0
	}
	return a.Compare(b) < 0
}

// addBlocks simulates the merge on the block indexes. A block's rows count once no block that is left
// begins before its end.
func (p *plan) addBlocks(rest *row.Range) error {
	layers := make([]plannedLayer, len(p.layers))
	for index := range layers {
		layers[index].cursor = newBlockCursor(p.scan, &p.layers[index], rest)
		if err := layers[index].advance(); err != nil {
			return err
		}
	}
	for {
		var first *plannedLayer
		for index := range layers {
			l := &layers[index]
			if l.hasNext && (first == nil ||
				isBefore(l.keys.GetOrigin(p.isReverse), first.keys.GetOrigin(p.isReverse), p.isReverse)) {
				first = l
			}
		}
		for index := 0; index < len(layers) && first != nil; index++ {
			if l := &layers[index]; !isBefore(first.keys.GetOrigin(p.isReverse), &l.pendingThrough, p.isReverse) {
				p.rowCount, l.pendingCount = p.rowCount-l.pendingCount, 0
			}
		}
		if first == nil || p.rowCount <= 0 || p.sizeBytes <= 0 {
			return nil
		}
		p.addBlock(first)
		if err := first.advance(); err != nil {
			return err
		}
	}
}

func (p *plan) addBlock(l *plannedLayer) {
	var values table.Location
	// A GET of keys from several stripes takes the values between them too.
	if info := l.next.info; p.round.needsValues || info.IsHot(l.next.Location) == info.IsHot(l.next.values) {
		values = l.next.values
	}
	if p.readsAhead {
		p.sizeBytes -= int64(l.next.StoredBytes + values.StoredBytes)
	} else {
		p.sizeBytes -= int64(l.next.DecodedBytes + values.DecodedBytes)
	}
	p.round.addBlock(&l.next, l.cursor.partition)
}
