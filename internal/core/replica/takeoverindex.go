package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/task"
)

// A follower that would take a shard over indexes its copy of the log while the owner still serves, so the
// takeover has only the last entries left. One task at a time does that work for all shards.
// See journal/decisions/restarts.md and journal/decisions/indexed-successors.md.
const (
	// takeoverIndexInterval separates the passes over all takeover indexes.
	takeoverIndexInterval = 50 * time.Millisecond
	// takeoverBatchCost is the index cost of a task. That bounds how long a takeover waits for it, and by how much
	// the indexes exceed their memory.
	takeoverBatchCost = 1000
)

// takeoverIndex is a shard that this process may come to own.
type takeoverIndex struct {
	*shard
	host *Host
	set  *takeoverIndexSet
	// isExpected says that the takeover is planned, or that the owner is late. Others get only the memory
	// that these leave.
	isExpected bool
	// store is nil while the log has a gap. It has the entries in (base, end], or a task is adding the last of them.
	store     *storage.TakeoverIndex
	base, end record.Position
	// hasCaughtUp says that store has reached the log's end once since the takeover became expected.
	hasCaughtUp bool
	// firstBaseIndex, unless 0, is the end of the first gap that the log was seen with.
	firstBaseIndex uint64
}

// takeoverIndexSet holds the takeover indexes in shard order.
type takeoverIndexSet struct {
	indexes []*takeoverIndex
	// passIndex is the next takeover index of the running pass.
	passIndex  int
	nextPassAt time.Duration
	isIndexing bool
	// freeBytes is what the indexes leave of limitBytes, and unexpectedBytes what the expected takeover indexes may
	// take from the others.
	limitBytes, freeBytes, unexpectedBytes int64
}

// PrepareTakeovers indexes the logs of the expected shards, and of those whose successor this process is, until the
// next call. Both are sorted. It returns the expected shards whose takeover would gain nothing from a further delay.
func (h *Host) PrepareTakeovers(expected, succeeded []record.ShardID) (prepared []record.ShardID) {
	set := &h.indexer.takeoverIndexes
	set.indexes = slices.DeleteFunc(set.indexes, func(b *takeoverIndex) bool {
		if b.recovery != nil {
			b.isExpected = true
			return false
		}
		_, isSucceeded := slices.BinarySearch(succeeded, b.id)
		_, b.isExpected = slices.BinarySearch(expected, b.id)
		if !b.isExpected {
			b.hasCaughtUp, b.firstBaseIndex = false, 0
		}
		return !b.isExpected && !isSucceeded || !b.receivesAppends(h.Self)
	})
	for _, id := range succeeded {
		set.ensureIndex(h, id)
	}
	for _, id := range expected {
		if b := set.ensureIndex(h, id); b != nil {
			b.isExpected = true
			if b.isPrepared() {
				prepared = append(prepared, id)
			}
		}
	}
	return prepared
}

// ensureIndex returns nil unless this process gets the shard's appends.
func (set *takeoverIndexSet) ensureIndex(h *Host, id record.ShardID) *takeoverIndex {
	s := h.shards[id]
	if s == nil || !s.receivesAppends(h.Self) {
		return nil
	}
	index, isPresent := set.findIndex(id)
	if !isPresent {
		set.indexes = slices.Insert(set.indexes, index, &takeoverIndex{shard: s, set: set, host: h})
	}
	return set.indexes[index]
}

// isPrepared accepts a later gap on a process that is short of memory, which may never be without one.
func (b *takeoverIndex) isPrepared() bool {
	if b.hasGap() {
		b.firstBaseIndex = cmp.Or(b.firstBaseIndex, b.log.Base().Index)
		return b.firstBaseIndex <= b.checkpoint.Position.Index
	}
	return b.isFollowing && (b.hasCaughtUp || !b.hasCapacity())
}

// hasCapacity leaves the logs a margin for their growth, so that an index is not built only to be dropped.
func (b *takeoverIndex) hasCapacity() bool {
	freeBytes := b.set.freeBytes
	if b.isExpected {
		freeBytes += b.set.unexpectedBytes
	}
	return freeBytes > b.host.Limits.FollowerLogBytes/marginDivisor
}

// enforceLimit drops indexes until they fit in limitBytes, those of expected takeovers last.
func (set *takeoverIndexSet) enforceLimit(limitBytes int64) {
	set.limitBytes, set.freeBytes, set.unexpectedBytes = limitBytes, limitBytes, 0
	for _, isExpected := range [...]bool{true, false} {
		for _, b := range set.indexes {
			if b.isExpected != isExpected {
				continue
			}
			b.dropOutdatedStore()
			sizeBytes := b.store.CountIndexBytes()
			if sizeBytes > set.freeBytes {
				b.store = nil
				continue
			}
			set.freeBytes -= sizeBytes
			if !isExpected {
				set.unexpectedBytes += sizeBytes
			}
		}
	}
}

func (set *takeoverIndexSet) findIndex(id record.ShardID) (index int, isPresent bool) {
	return slices.BinarySearchFunc(set.indexes, id, func(b *takeoverIndex, id record.ShardID) int {
		return int(b.id) - int(id)
	})
}

// takeoverIndexPart is the entries that a task adds to one store.
type takeoverIndexPart struct {
	store   *storage.TakeoverIndex
	entries []record.Entry
}

// maybeStartBatch continues the pass with a task, unless one is running.
func (set *takeoverIndexSet) maybeStartBatch(executor task.Executor) {
	if set.isIndexing || executor.Now() < set.nextPassAt {
		return
	}
	var parts []takeoverIndexPart
	for freeCost := takeoverBatchCost; set.passIndex < len(set.indexes); set.passIndex++ {
		b := set.indexes[set.passIndex]
		if entries, cost := b.takeEntries(freeCost); len(entries) > 0 {
			parts, freeCost = append(parts, takeoverIndexPart{b.store, entries}), freeCost-cost
		}
		if freeCost <= 0 {
			break
		}
	}
	if set.passIndex >= len(set.indexes) {
		set.passIndex, set.nextPassAt = 0, executor.Now()+takeoverIndexInterval
	}
	if set.isIndexing = len(parts) > 0; !set.isIndexing {
		return
	}
	executor.Spawn(func(context.Context) func() {
		for _, part := range parts {
			part.store.Apply(part.entries)
		}
		return func() {
			set.isIndexing = false
			set.enforceLimit(set.limitBytes)
		}
	})
}

// takeEntries returns the next batch of entries, which the caller must apply to b.store.
func (b *takeoverIndex) takeEntries(maxCost int) (entries []record.Entry, cost int) {
	h := b.host
	b.dropOutdatedStore()
	if !b.isFollowing || b.hasGap() || !b.hasCapacity() {
		return nil, 0
	}
	if b.store == nil {
		b.store, b.base, b.end =
			h.Engine.NewTakeoverIndex(b.id, b.checkpoint), b.checkpoint.Position, b.checkpoint.Position
	}
	b.log.ShareEntries()
	fragment := b.log.GetFragment(b.end.Index, b.log.End().Index)
	fragment.Entries, cost = storage.SelectIndexBatch(fragment.Entries, maxCost)
	b.end = fragment.End()
	if b.end == b.log.End() && b.isExpected && !b.hasCaughtUp {
		b.hasCaughtUp, h.needsReport = true, true
	}
	return fragment.Entries, cost
}

// dropOutdatedStore keeps only a store that indexes a prefix of the log. After a checkpoint, which
// ends that, the log is short and soon indexed again.
func (b *takeoverIndex) dropOutdatedStore() {
	if b.base != b.log.Base() || !b.log.Contains(b.end) {
		b.store = nil
	}
}

// openStore gives a new owner its store, with as much of the recovered log as its takeover index has applied.
func (set *takeoverIndexSet) openStore(o *owner) {
	if index, isPresent := set.findIndex(o.id); isPresent {
		b := set.indexes[index]
		set.indexes, b.shard = slices.Delete(set.indexes, index, index+1), o.shard
		b.dropOutdatedStore()
		if b.store != nil {
			store, applied := b.store.Open(o.config.Epoch, o.handleCheckpoint)
			o.store, o.appliedIndex = store, applied.Index
			return
		}
	}
	o.store, o.appliedIndex =
		o.host.Engine.Open(o.id, o.config.Epoch, o.checkpoint, o.handleCheckpoint), o.log.Base().Index
}
