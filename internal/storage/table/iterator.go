package table

import "github.com/wuhollow/qshard/internal/storage/row"

// IterateRows returns the rows within bounds of the blocks [start, end) of a table. Account rows
// are not in blocks. It calls loadBlock as it reaches each block.
func IterateRows(start, end int, bounds *row.Range, isReverse bool, loadBlock func(blockIndex int) (Block, error)) row.Iterator {
	return &rowIterator{bounds: bounds, isReverse: isReverse, loadBlock: loadBlock, blocks: interval{start, end}}
}

// interval is the indexes [start, end) that an iterator has not visited.
type interval struct{ start, end int }

func (i *interval) isEmpty() bool { return i.start >= i.end }

func (i *interval) takeNext(isReverse bool) int {
	if isReverse {
		i.end--
		return i.end
	}
	i.start++
	return i.start - 1
}

type rowIterator struct {
	bounds       *row.Range
	isReverse    bool
	loadBlock    func(blockIndex int) (Block, error)
	blocks, rows interval
	block        Block
	current      row.Row
}

func (i *rowIterator) Next() (_ *row.Row, err error) {
	for i.rows.isEmpty() {
		if i.blocks.isEmpty() {
			return nil, nil
		}
		if i.block, err = i.loadBlock(i.blocks.takeNext(i.isReverse)); err != nil {
			return nil, err
		}
		i.rows.start, i.rows.end = i.block.searchRange(i.bounds)
	}
	i.block.readRow(i.rows.takeNext(i.isReverse), &i.current)
	return &i.current, nil
}
