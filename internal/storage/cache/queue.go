package cache

import "container/heap"

// queueKind divides the queues so that an entry is in at most one of each kind.
type queueKind uint8

const (
	// kindFill is for the fill's queues, diskCache.delayed, and each shard's unclaimed entries.
	kindFill queueKind = iota
	kindEviction
	// kindLayout is for diskCache.uninspected.
	kindLayout
	// kindHeat is for each shard's entries that may have heat.
	kindHeat
	queueKindCount
)

// queuePositions says where an entry is queued.
type queuePositions struct {
	queues  [queueKindCount]*tableQueue
	indexes [queueKindCount]int32
}

type queueItem struct {
	key   int64
	table *cachedTable
}

// tableQueue is a heap with the lowest key first. Its exported methods belong to heap.Interface.
type tableQueue struct {
	kind  queueKind
	items []queueItem
}

func (q *tableQueue) Len() int           { return len(q.items) }
func (q *tableQueue) Less(a, b int) bool { return q.items[a].key < q.items[b].key }

func (q *tableQueue) Swap(a, b int) {
	q.items[a], q.items[b] = q.items[b], q.items[a]
	q.items[a].table.queues.indexes[q.kind], q.items[b].table.queues.indexes[q.kind] = int32(a), int32(b)
}

func (q *tableQueue) Push(added any) {
	t := added.(*cachedTable)
	t.queues.queues[q.kind], t.queues.indexes[q.kind] = q, int32(len(q.items))
	q.items = append(q.items, queueItem{table: t})
}

func (q *tableQueue) Pop() any {
	const minShrunkCapacity = 64
	last := len(q.items) - 1
	t := q.items[last].table
	t.queues.queues[q.kind], q.items[last] = nil, queueItem{}
	q.items = q.items[:last]
	// All of a node's tables can pass through each queue.
	if cap(q.items) > max(4*last, minShrunkCapacity) {
		q.items = append(make([]queueItem, 0, 2*last), q.items...)
	}
	return t
}

// getFirst returns nil if the queue is empty.
func (q *tableQueue) getFirst() *cachedTable {
	if len(q.items) == 0 {
		return nil
	}
	return q.items[0].table
}

// setQueue moves t to a queue of that kind, or with nil out of any.
func (t *cachedTable) setQueue(kind queueKind, q *tableQueue, key int64) {
	if previous := t.queues.queues[kind]; previous != q {
		if previous != nil {
			heap.Remove(previous, int(t.queues.indexes[kind]))
		}
		if q != nil {
			q.Push(t)
		}
	} else if q != nil && q.items[t.queues.indexes[kind]].key == key {
		return
	}
	if q != nil {
		q.items[t.queues.indexes[kind]].key = key
		heap.Fix(q, int(t.queues.indexes[kind]))
	}
}
