package garbage

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

// testShard is an Owner whose guards permit no version above storedSequence.
type testShard struct {
	Owner
	storedSequence uint64
	added          []queuedTable
}

type testGuard struct {
	shard   *testShard
	version manifest.Marker
}

func (g testGuard) Prepare(context.Context, bucket.Client) (Permit, error) {
	if g.version.Sequence > g.shard.storedSequence {
		return Permit{Version: manifest.Marker{Sequence: g.shard.storedSequence}}, errors.New("injected failure")
	}
	return Permit{Version: g.version}, nil
}

func (testGuard) Finish(bool) {}

type recordingStore struct {
	*memstore.Store
	isDeleted    map[string]bool
	requestCount int
}

func (s *recordingStore) Delete(_ context.Context, keys []string) error {
	s.requestCount++
	for _, key := range keys {
		s.isDeleted[key] = true
	}
	return nil
}

func newTestQueue(shardCount int) (*Queue, *tasktest.Executor, *recordingStore, []*testShard) {
	executor, store := &tasktest.Executor{}, &recordingStore{Store: memstore.New(), isDeleted: map[string]bool{}}
	shards := make([]*testShard, shardCount)
	for index := range shards {
		s := &testShard{}
		s.GetState = func() OwnerState { return OwnerCurrent }
		s.NewGuard = func(version manifest.Marker) Guard { return testGuard{s, version} }
		shards[index] = s
	}
	return &Queue{
		Executor: executor, Client: bucket.Client{Store: store, Runtime: executor},
		Logger: slog.New(slog.DiscardHandler), Delay: 8 * time.Second,
	}, executor, store, shards
}

func addTestTable(q *Queue, shards []*testShard, index int, isUncommitted bool) {
	s := shards[index]
	s.Version.Sequence++
	id := table.ID{Shard: record.ShardID(index), Epoch: 1, Number: s.Version.Sequence}
	s.added = append(s.added, queuedTable{id: id, version: s.Version, isUncommitted: isUncommitted})
	q.AddTable(&s.Owner, id, isUncommitted)
}

func TestOwnersShareOneDelete(t *testing.T) {
	q, executor, store, shards := newTestQueue(3 * maxParallelCount)
	for index, s := range shards {
		s.storedSequence = 1
		addTestTable(q, shards, index, false)
	}
	executor.Time = q.Delay
	q.Tick(executor.Time)
	if count := executor.CountTasks(); count != maxParallelCount {
		t.Errorf("%d guards run, expected %d", count, maxParallelCount)
	}
	if executor.RunTasks(); store.requestCount != 1 || len(store.isDeleted) != len(shards) {
		t.Errorf("%d requests have deleted %d tables, expected 1 and %d",
			store.requestCount, len(store.isDeleted), len(shards))
	}
}

// More owners fail than can retry at once, and tasks end in any order.
func TestQueueDeletesExactlyThePermittedTables(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		q, executor, store, shards := newTestQueue(3 * maxParallelCount)
		runSteps := func(addedCount int) {
			for range 300 {
				for range addedCount {
					addTestTable(q, shards, random.IntN(len(shards)), random.IntN(3) == 0)
				}
				executor.Time += 300 * time.Millisecond
				q.Tick(executor.Time)
				for count := random.IntN(200); count > 0 && executor.CountTasks() > 0; count-- {
					executor.RunTask(random.IntN(executor.CountTasks()))
				}
			}
		}
		for _, storedSequenceCount := range []uint64{20, 1} {
			for _, s := range shards {
				s.storedSequence += random.Uint64N(storedSequenceCount)
			}
			runSteps(3)
			runSteps(0)
			checkDeletions(t, store, shards)
			for _, s := range shards {
				s.storedSequence = 1000
			}
		}
		if err := q.GetStats().Err; err != nil {
			t.Errorf("Stats.Err is %v after all owners have recovered", err)
		}
	}
}

func checkDeletions(t *testing.T, store *recordingStore, shards []*testShard) {
	t.Helper()
	for _, s := range shards {
		expected := Counts{Queued: uint64(len(s.added)), Deleted: uint64(len(s.added))}
		for index, added := range s.added {
			isPermitted := added.isUncommitted || added.version.Sequence <= s.storedSequence
			if key := added.id.ObjectKey(); store.isDeleted[key] != isPermitted {
				t.Fatalf("%s is deleted: %t, expected %t", key, !isPermitted, isPermitted)
			}
			if !isPermitted {
				expected.Deleted = min(expected.Deleted, uint64(index))
			}
		}
		if s.Counts != expected {
			t.Fatalf("Counts is %+v, expected %+v", s.Counts, expected)
		}
	}
}
