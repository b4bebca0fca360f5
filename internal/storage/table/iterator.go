package table

import "github.com/wuhollow/qshard/internal/storage/row"

// IterateRows returns the rows within bounds of the blocks that loadNext returns, until that is nil.
// Account rows are not in blocks.
func IterateRows(bounds *row.Range, isReverse bool, loadNext func() (*Block, error)) row.Iterator {
	return &rowIterator{bounds: bounds, isReverse: isReverse, loadNext: loadNext}
}

type rowIterator struct {
	bounds    *row.Range
	isReverse bool
	loadNext  func() (*Block, error)
	block     *Block
	rows      row.Interval
	current   row.Row
}

func (i *rowIterator) Next() (_ *row.Row, err error) {
	for i.rows.IsEmpty() {
		if i.block, err = i.loadNext(); i.block == nil || err != nil {
			return nil, err
		}
		i.rows = i.block.searchRange(i.bounds)
	}
	i.block.readRow(i.rows.TakeNext(i.isReverse), &i.current)
	return &i.current, nil
}
