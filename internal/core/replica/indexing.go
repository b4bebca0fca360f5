package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/task"
)

// A new owner applies the inherited entries to its memtable in batches, one for each iteration of the
// event loop, so that its other shards go on. A batch grows with the previous iteration's duration.
// A fixed one would leave an overloaded loop almost no time for takeovers. See journal/decisions/overload.md.
// The largest takes about 200 ms on a fifth of a processor, so that the node is still responsive.
// The costs are those of storage.SelectIndexBatch.
const (
	indexCostPerMs                       = 500
	minIndexBatchCost, maxIndexBatchCost = 1000, 10_000
)

// indexer holds the owners that have inherited entries to apply, the one with the fewest bytes first.
type indexer struct {
	owners          []*owner
	lastBatchAt     time.Duration
	takeoverIndexes takeoverIndexSet
}

func (o *owner) countUnindexed() uint64 { return o.log.End().Index - o.appliedIndex }

// isIndexed reports whether the store has seen the whole log, and so can answer requests.
func (o *owner) isIndexed() bool { return o.countUnindexed() == 0 }

func (x *indexer) enqueue(o *owner, now time.Duration) {
	if len(x.owners) == 0 {
		x.lastBatchAt = now
	}
	o.queuedBytes = o.log.CountBytesAfter(o.appliedIndex)
	index := sort.Search(len(x.owners), func(index int) bool { return x.owners[index].queuedBytes > o.queuedBytes })
	x.owners = slices.Insert(x.owners, index, o)
}

// applyBatch applies one batch, and reports whether entries remain. Owners precede takeover indexes.
func (x *indexer) applyBatch(executor task.Executor) bool {
	now := executor.Now()
	budget := int(min(max((now-x.lastBatchAt).Milliseconds()*indexCostPerMs, minIndexBatchCost), maxIndexBatchCost))
	x.lastBatchAt = now
	if len(x.owners) == 0 {
		x.takeoverIndexes.maybeStartBatch(executor)
	}
	finishedCount := 0
	for ; budget > 0 && finishedCount < len(x.owners); finishedCount++ {
		o := x.owners[finishedCount]
		if o.isEnded {
			continue
		}
		batch, cost := storage.SelectIndexBatch(o.log.GetFragment(o.appliedIndex, o.log.End().Index).Entries, budget)
		for _, entry := range batch {
			o.store.Apply(entry)
		}
		count := uint64(len(batch))
		appliedBytes := o.log.CountBytes(o.appliedIndex, o.appliedIndex+count)
		o.host.memory.unindexedBytes -= appliedBytes
		o.queuedBytes -= appliedBytes
		o.appliedIndex, budget = o.appliedIndex+count, budget-cost
		if !o.isIndexed() {
			break
		}
		o.store.SetDurable(o.getCheckpointLimit())
		o.maybeFinishTakeover()
	}
	x.owners = slices.Delete(x.owners, 0, finishedCount)
	return len(x.owners) > 0
}
