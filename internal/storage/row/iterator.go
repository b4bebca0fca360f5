package row

import (
	"bytes"
	"slices"
)

// Iterator yields rows with distinct keys, in ascending or descending order.
type Iterator interface {
	// Next returns nil after the last row. The row and its bytes are valid until the next call.
	Next() (*Row, error)
}

// Concatenate returns the rows of count iterators, one after another. It calls open for each
// only when the previous one has ended.
func Concatenate(count int, open func(index int) (Iterator, error)) Iterator {
	return &concatenation{count: count, open: open}
}

type concatenation struct {
	count, nextIndex int
	open             func(index int) (Iterator, error)
	current          Iterator
}

func (c *concatenation) Next() (*Row, error) {
	for {
		if c.current != nil {
			if next, err := c.current.Next(); next != nil || err != nil {
				return next, err
			}
		}
		if c.nextIndex == c.count {
			return nil, nil
		}
		var err error
		c.current, err = c.open(c.nextIndex)
		if err != nil {
			return nil, err
		}
		c.nextIndex++
	}
}

// Merge returns the newest row of each key in inputs, which all have the direction isReverse.
// An account row gets the highest DeletionIndex among its versions.
func Merge(inputs []Iterator, isReverse bool) Iterator {
	if len(inputs) == 1 {
		return inputs[0]
	}
	return new(Merger).Start(inputs, isReverse, false)
}

// Start is Merge in the memory of m. isOneCollection promises that all rows have the same account and collection.
func (m *Merger) Start(inputs []Iterator, isReverse, isOneCollection bool) Iterator {
	if len(inputs) == 1 {
		return inputs[0]
	}
	*m = Merger{inputs, slices.Grow(m.heap[:0], len(inputs)), isReverse, isOneCollection}
	return m
}

// Release drops the references to the inputs.
func (m *Merger) Release() {
	clear(m.heap[:cap(m.heap)])
	m.unstarted, m.heap = nil, m.heap[:0]
}

type cursor struct {
	row   *Row
	input Iterator
}

// Merger is a binary heap whose root is the row returned last. An input advances only when the
// next row is requested, so a reader that stops never loads a block that it does not need.
type Merger struct {
	unstarted                  []Iterator
	heap                       []cursor
	isReverse, isOneCollection bool
}

// Next implements Iterator.
func (m *Merger) Next() (*Row, error) {
	var err error
	if m.unstarted != nil {
		err = m.start()
	} else if len(m.heap) > 0 {
		err = m.advance(0)
	}
	if err != nil || len(m.heap) == 0 {
		return nil, err
	}
	newest := m.heap[0].row
	for child := min(2, len(m.heap)-1); child > 0; child-- {
		for child < len(m.heap) && m.compare(m.heap[child].row, newest) == 0 {
			newest.DeletionIndex = max(newest.DeletionIndex, m.heap[child].row.DeletionIndex)
			if err := m.advance(child); err != nil {
				return nil, err
			}
		}
	}
	return newest, nil
}

// PeekOther returns the next row of all inputs but that of the last row, or nil. The caller may take the rows that
// precede it from that input itself.
func (m *Merger) PeekOther() *Row {
	switch {
	case len(m.heap) < 2:
		return nil
	case len(m.heap) > 2 && m.isBefore(2, 1):
		return m.heap[2].row
	}
	return m.heap[1].row
}

func (m *Merger) start() error {
	for _, input := range m.unstarted {
		first, err := input.Next()
		if err != nil {
			return err
		}
		if first != nil {
			m.heap = append(m.heap, cursor{first, input})
		}
	}
	m.unstarted = nil
	for index := len(m.heap)/2 - 1; index >= 0; index-- {
		m.siftDown(index)
	}
	return nil
}

// advance moves the input at index, which is the root or one of its children.
func (m *Merger) advance(index int) error {
	next, err := m.heap[index].input.Next()
	if err != nil {
		return err
	}
	m.heap[index].row = next
	if next == nil {
		last := len(m.heap) - 1
		m.heap[index] = m.heap[last]
		m.heap = m.heap[:last]
	}
	m.siftDown(index)
	return nil
}

func (m *Merger) siftDown(index int) {
	for child := 2*index + 1; child < len(m.heap); index, child = child, 2*child+1 {
		if child+1 < len(m.heap) && m.isBefore(child+1, child) {
			child++
		}
		if !m.isBefore(child, index) {
			return
		}
		m.heap[index], m.heap[child] = m.heap[child], m.heap[index]
	}
}

func (m *Merger) compare(a, b *Row) int {
	if m.isOneCollection {
		return bytes.Compare(a.Name, b.Name)
	}
	return a.Compare(&b.Key)
}

func (m *Merger) isBefore(i, j int) bool {
	a, b := m.heap[i].row, m.heap[j].row
	if order := m.compare(a, b); order != 0 {
		return order < 0 != m.isReverse
	}
	return a.Revision.Index > b.Revision.Index
}
