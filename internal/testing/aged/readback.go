package aged

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

const (
	// A read-back takes concurrentShardCount shards at a time, so that their waits for the bucket overlap.
	concurrentShardCount = 4
	readsPerShard        = 1024
)

// Writes has every record that a load has tried to create or delete. The zero value is empty.
type Writes struct {
	Shape   dataset.Shape
	Entries []entry
}

// GetWrites requires that no phase runs.
func (l *Load) GetWrites() Writes {
	writes := Writes{Shape: l.config.Shape}
	for _, expected := range l.ledgers {
		writes.Entries = append(writes.Entries, expected.written.Items()...)
		writes.Entries = slices.AppendSeq(writes.Entries, maps.Values(expected.unacknowledged))
	}
	return writes
}

// groupByShard returns the indexes of each shard's entries. The largest group is first, because it takes the longest.
func (w Writes) groupByShard() [][]int {
	groups, shard := make([][]int, w.Shape.CountShards()), 0
	for index, e := range w.Entries {
		if index == 0 || e.CollectionID != w.Entries[index-1].CollectionID {
			shard = w.Shape.GetShard(w.Shape.GetCollection(e.CollectionID).AccountIndex)
		}
		groups[shard] = append(groups[shard], index)
	}
	slices.SortFunc(groups, func(a, b []int) int { return cmp.Compare(len(b), len(a)) })
	return groups
}

// ReadBack is like that of bench.Ledger, but stops at the first read that fails.
func (w Writes) ReadBack(
	ctx context.Context, cluster *client.Client, timeout time.Duration, onMismatch func(bench.Mismatch),
) bench.Counts {
	load, expected := &Load{verified: newVerifiedRecords(1)}, newLedger(dataset.Revisions{}, false)
	for _, e := range w.Entries {
		expected.written.Set(e)
	}
	expected.clock.Store(uint32(never - 1))
	expected.highestTimeKey.Store(uint64(dataset.MaxKey))
	var mutex sync.Mutex
	counts := bench.Counts{Unverified: int64(len(w.Entries))}
	readRecord := func(ctx context.Context, index int) error {
		e := &w.Entries[index]
		c := w.Shape.GetCollection(e.CollectionID)
		r := &request{
			Load: load, worker: new(worker), ticket: ticket{caller: cluster, kind: kindOldGet}, ledger: expected,
			account: c.GetAccountName(), collection: c, key: e.Key,
		}
		r.scheduledAt, r.span = time.Now(), expected.beginSpan()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err := r.get(ctx)
		if isFailure(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		counts.Unverified--
		if err != nil {
			counts.Wrong++
			onMismatch(r.newMismatch(err))
		} else {
			counts.Verified++
		}
		return nil
	}
	groups := w.groupByShard()
	readShard := func(ctx context.Context, groupIndex int) error {
		group := groups[groupIndex]
		readMember := func(ctx context.Context, index int) error { return readRecord(ctx, group[index]) }
		return task.Goroutines{}.RunParallel(ctx, len(group), readsPerShard, readMember)
	}
	_ = task.Goroutines{}.RunParallel(ctx, len(groups), concurrentShardCount, readShard) // See counts.Unverified.
	return counts
}
