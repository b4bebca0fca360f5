package replica

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

// listCountingStore counts the listings of streams.
type listCountingStore struct {
	bucket.Store
	listCount int
}

func (s *listCountingStore) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	if strings.HasPrefix(prefix, logstream.KeyPrefix) {
		s.listCount++
	}
	return s.Store.List(ctx, prefix)
}

// answerWithoutEntries answers for shard 0 as a follower that has dropped its durable entries.
func (f *fixture) answerWithoutEntries(from clustermap.Incarnation, index uint64) {
	end := at(1, index)
	f.receive(from, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), Base: end, End: end, Durable: end})
}

// beginRecoveryWithoutMemory takes over from process 2, whose stream alone has the entries.
func (f *fixture) beginRecoveryWithoutMemory(entryCount uint64) {
	f.setRecoveryLimit(0)
	f.host.memory.unindexedBytes++
	f.setStates(clustermap.Down, 2)
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.answerWithoutEntries(3, entryCount)
	f.answerWithoutEntries(4, entryCount)
}

func TestQueuedRecoveryListsItsStreamAgainOnlyIfEntriesAreMissing(t *testing.T) {
	const entryCount = 10
	for _, listedCount := range []uint64{entryCount, entryCount / 2} {
		f := newFixture(t, processes{2, 3, 4}, processes{})
		config, store := f.host.Config, &listCountingStore{Store: f.host.Bucket.Store}
		config.Bucket.Store = store
		f.host = NewHost(config, 1)
		f.writeStream(2, listedCount, 1000)
		// No memory is free, but checkpoints will free some.
		f.beginRecoveryWithoutMemory(entryCount)
		f.runFor(time.Second)
		if report := f.host.ListShardReports()[0]; !report.IsQueued || store.listCount != 1 {
			t.Fatalf("got %+v after %d listings, expected a queued recovery", report, store.listCount)
		}
		f.writeStream(2, entryCount, 1000)
		f.setRecoveryLimit(1 << 20)
		f.runFor(500 * time.Millisecond)
		if listedCount < entryCount {
			f.answerWithoutEntries(3, entryCount)
			f.answerWithoutEntries(4, entryCount)
			f.runFor(500 * time.Millisecond)
		} else if store.listCount != 1 {
			t.Errorf("streams were listed %d times, expected once", store.listCount)
		}
		f.expectLogEnd(at(2, entryCount+1))
	}
}

func TestWritesLeaveMemoryForLogThatIsNotMeasuredYet(t *testing.T) {
	const valueBytes = 100_000
	f := newShardedFixture(t, 2, processes{1, 3, 4}, processes{})
	for _, account := range []string{"a", "b", "c", "d", "e", "f"} {
		f.sendWrite(f.encodeWrite(account, valueBytes))
	}
	f.setStates(clustermap.Down, 2)
	for _, replicas := range []processes{{2, 3, 4}, {1, 3, 4}} {
		f.changeMap(func(m *clustermap.Map) {
			shard := &m.Shards[0]
			shard.Configs = append(slices.Clone(shard.Configs),
				clustermap.Config{Epoch: shard.Current().Epoch + 1, Replicas: replicas, IsActive: true})
		})
	}
	f.answerWithoutEntries(3, 100)
	f.answerWithoutEntries(4, 100)
	f.advance(100 * time.Millisecond)
	if f.host.recoveries.CountStreamReads() == 0 {
		t.Fatalf("got %+v, expected a stream read", f.host.ListShardReports())
	}
	if reservedBytes := f.host.memory.recoveryBytes; reservedBytes < valueBytes/2 {
		t.Errorf("writes leave %d bytes for the recovery, expected at least %d", reservedBytes, valueBytes/2)
	}
}

func TestRecoveryBorrowsBlockCacheUntilItsLogFitsWithout(t *testing.T) {
	const entryCount, cacheBytes = 10, 1 << 20
	f := newFixture(t, processes{2, 3, 4}, processes{})
	blockCache, err := cache.New(cache.Config{MemoryLimitBytes: cacheBytes})
	if err != nil {
		t.Fatal(err)
	}
	config := f.host.Config
	config.Engine = storage.NewEngine(storage.Config{Cache: blockCache}, &f.executor, config.Bucket)
	f.host = NewHost(config, 1)
	f.writeStream(2, entryCount, 1000)
	// No memory is free, and the checkpoints that would free some never end.
	f.beginRecoveryWithoutMemory(entryCount)
	f.runFor(2 * time.Second)
	f.expectLogEnd(at(2, entryCount+1))
	if lentBytes := cacheBytes - blockCache.GetDataCapacity(); lentBytes < entryCount*1000 {
		t.Errorf("the cache has lent %d bytes, expected the size of the log", lentBytes)
	}
	f.setRecoveryLimit(cacheBytes)
	f.runFor(time.Second)
	if f.host.memory.borrowedBytes != 0 {
		t.Errorf("%d bytes are still borrowed", f.host.memory.borrowedBytes)
	}
}

func TestWritesLeaveMemoryForLogOfSuspectedOwner(t *testing.T) {
	const valueBytes = 100_000
	f := newShardedFixture(t, 2, processes{1, 3, 4}, processes{})
	for _, account := range []string{"a", "b", "c", "d", "e", "f"} {
		f.sendWrite(f.encodeWrite(account, valueBytes))
	}
	f.changeMap(func(m *clustermap.Map) {
		m.Shards[0].Configs = append(slices.Clone(m.Shards[0].Configs),
			clustermap.Config{Epoch: 2, Replicas: processes{2, 1, 3}, IsActive: true})
	})
	f.receiveAppend(2, newFragment(at(2, 100)), at(2, 100))
	if f.advance(0); f.host.memory.recoveryBytes != 0 {
		t.Errorf("writes leave %d bytes while the owner is responsive, expected none", f.host.memory.recoveryBytes)
	}
	f.host.Peers.Watch(2, "")
	f.executor.Time += peer.SilenceTimeout + time.Millisecond
	f.host.Peers.Tick(0)
	if f.advance(0); f.host.memory.recoveryBytes < valueBytes/2 {
		t.Errorf("writes leave %d bytes, expected at least %d", f.host.memory.recoveryBytes, valueBytes/2)
	}
}
