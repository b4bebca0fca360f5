package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

// newIntervalFixture returns shards with one interval of three writes each. The node has memory for one interval.
func newIntervalFixture(t *testing.T, shardCount int) (f *fixture, shards []*storage.Shard) {
	return newIntervalFixtureWithLimit(t, shardCount, 16<<20)
}

func newIntervalFixtureWithLimit(t *testing.T, shardCount int, limitBytes int64) (f *fixture, shards []*storage.Shard) {
	f = newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes, HistoryRetention: 24 * time.Hour})
	for id := range record.ShardID(shardCount) {
		shard := f.owner.engine.Open(id+1, 1, record.Checkpoint{}, func(record.Checkpoint) {})
		for index := range uint64(3) {
			shard.SetDurable(shard.AppendWrite(record.Position{Epoch: 1, Index: index + 1},
				f.newWrite("alice", newPut("1", generateBytes(f.random, 1<<20)))).Position())
		}
		shards = append(shards, shard)
		f.advance(5 * time.Minute)
	}
	return f, shards
}

// countFirstChanges is one request for the first change of each shard.
func (f *fixture) countFirstChanges(shards ...*storage.Shard) (changeCount int) {
	var demand changelog.Demand
	for _, shard := range shards {
		page, failure := shard.ReadChanges(changelog.Query{MaxCount: 1, Demand: &demand})
		expectCode(f.tb, failure, record.CodeOK)
		changeCount += len(page.Entries)
	}
	demand.Submit()
	return changeCount
}

func TestConsumersThatStayWithinIntervalsBlockNoOther(t *testing.T) {
	f, shards := newIntervalFixture(t, 3)
	for range 3 {
		changeCounts := make([]int, len(shards))
		for end := f.now + 5*time.Second; f.now < end; f.advance(100 * time.Millisecond) {
			for index, shard := range shards {
				changeCounts[index] += f.countFirstChanges(shard)
			}
		}
		if min(changeCounts[0], changeCounts[1], changeCounts[2]) == 0 {
			t.Fatalf("the consumers got %v changes in 5 s, expected some for each", changeCounts)
		}
	}
}

func TestSlowConsumerDoesNotDisplaceItsOwnInterval(t *testing.T) {
	f, shards := newIntervalFixture(t, 3)
	f.waitUntil("an interval is loaded", func() bool { return f.countFirstChanges(shards...) > 0 })
	for end := f.now + time.Minute; f.now < end; f.advance(10 * time.Millisecond) {
		if changeCount := f.countFirstChanges(shards...); changeCount != 1 {
			t.Fatalf("%d intervals are loaded, expected 1", changeCount)
		}
	}
}

func TestIntervalStaysLoadedForPeriodicConsumer(t *testing.T) {
	f, shards := newIntervalFixture(t, 1)
	f.countFirstChanges(shards...)
	f.advance(10 * time.Minute)
	if f.countFirstChanges(shards...) == 0 {
		t.Error("the second request got no change")
	}
}

// One consumer has had two intervals, and asks no more. The node has no memory for a third.
func TestWaitingConsumerDisplacesAbandonedIntervals(t *testing.T) {
	f, shards := newIntervalFixtureWithLimit(t, 4, 64<<20)
	f.waitUntil("two intervals are loaded", func() bool { return f.countFirstChanges(shards[:2]...) == 2 })
	startedAt := f.now
	f.waitUntil("two others are loaded", func() bool { return f.countFirstChanges(shards[2:]...) == 2 })
	if duration := f.now - startedAt; duration > 5*time.Second {
		t.Errorf("the second consumer has waited for %v", duration)
	}
}

// readAhead is one request of a consumer that will go on.
func (f *fixture) readAhead(afterIndex uint64) changelog.Page {
	demand := changelog.Demand{ReadsAhead: true}
	page, failure := f.shard.ReadChanges(changelog.Query{AfterIndex: afterIndex, MaxCount: 1, Demand: &demand})
	expectCode(f.tb, failure, record.CodeOK)
	demand.Submit()
	return page
}

func TestConsumerOfOneShardWaitsOnlyForItsFirstInterval(t *testing.T) {
	const intervalCount = 20
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 32 << 20, HistoryRetention: time.Hour})
	for range intervalCount {
		f.write("alice", newPut("1", generateBytes(f.random, 128<<10)))
		f.checkpoint()
	}
	f.waitUntil("the first interval is loaded", func() bool { return !f.readAhead(0).IsLoading })
	for index := range uint64(intervalCount) {
		f.advance(100 * time.Millisecond)
		if page := f.readAhead(index); len(page.Entries) != 1 || page.Entries[0].Position().Index != index+1 {
			t.Fatalf("after index %d there are %d entries and IsLoading=%t", index, len(page.Entries), page.IsLoading)
		}
	}
}

func TestCompressibleIntervalInflatesNoLaterReservation(t *testing.T) {
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 64 << 20, HistoryRetention: time.Hour})
	for _, value := range [][]byte{make([]byte, 1<<20), generateBytes(f.random, 1<<20)} {
		f.write("alice", newPut("1", value))
		f.checkpoint()
	}
	for index := range uint64(len(f.log)) {
		f.waitUntil("the change arrives", func() bool {
			page, _ := f.shard.ReadChanges(changelog.Query{AfterIndex: index, MaxCount: 1})
			if excessBytes := f.owner.engine.CountExcessBufferBytes(); excessBytes > 0 {
				t.Fatalf("the load of 1 MiB takes %d bytes from writes", excessBytes)
			}
			return len(page.Entries) > 0
		})
	}
}

func TestChangesHaveMoreUntilLastInterval(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	for range 3 {
		f.fill("alice", 0, 10)
		f.checkpoint()
		f.advance(2 * time.Second)
	}
	query, entryCount := changelog.Query{MaxCount: 1000, MaxBytes: 1 << 20}, 0
	f.waitUntil("a page has no more", func() bool {
		page, failure := f.shard.ReadChanges(query)
		if failure != nil {
			t.Fatal(failure)
		}
		if !page.IsLoading {
			query.AfterIndex, entryCount = page.EndIndex, entryCount+len(page.Entries)
		}
		return !page.IsLoading && !page.HasMore
	})
	if entryCount != 30 {
		t.Errorf("HasMore is false after %d entries, expected 30", entryCount)
	}
}

func TestConsumerIsNotCaughtUpWhileAnOldWriteIsUnflushed(t *testing.T) {
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 16 << 20, HistoryRetention: 24 * time.Hour})
	shard := f.owner.engine.Open(1, 1, record.Checkpoint{}, func(record.Checkpoint) {})
	entry := shard.AppendWrite(record.Position{Epoch: 1, Index: 1}, f.newWrite("alice", newPut("1", nil)))
	expectStall := func(expected bool) {
		t.Helper()
		page, failure := shard.ReadChanges(changelog.Query{MaxCount: 1, Filter: &change.Filter{}})
		if failure != nil || page.IsStalled != expected {
			t.Errorf("the page is %+v with the failure %v, expected IsStalled %t", page, failure, expected)
		}
	}
	f.advance(change.MaxUnflushedAge - time.Second)
	expectStall(false)
	f.advance(2 * time.Second)
	expectStall(true)
	shard.SetDurable(entry.Position())
	expectStall(false)
}
