package limiter

import "github.com/wuhollow/qshard/internal/prefetch"

// FIFO is a queue that reuses its array. The zero value is empty.
type FIFO[T any] struct {
	items []T
	head  int
}

// Len returns the number of items.
func (q *FIFO[T]) Len() int { return len(q.items) - q.head }

// Push appends item.
func (q *FIFO[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		count := copy(q.items, q.items[q.head:])
		clear(q.items[count:])
		q.items, q.head = q.items[:count], 0
	}
	q.items = append(q.items, item)
}

// PrefetchNext loads the memory that the next Push writes.
func (q *FIFO[T]) PrefetchNext() { prefetch.LoadNext(q.items) }

// Peek returns the oldest item, or nil. The pointer is valid until the next Push or Pop.
func (q *FIFO[T]) Peek() *T {
	if q.head == len(q.items) {
		return nil
	}
	return &q.items[q.head]
}

// Pop removes the oldest item, which must exist.
func (q *FIFO[T]) Pop() {
	clear(q.items[q.head : q.head+1])
	q.head++
	if q.head == len(q.items) {
		q.items, q.head = q.items[:0], 0
	}
}
