package storage_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/task"
)

// goroutineExecutor runs tasks as a node does. The test's goroutine is the loop.
type goroutineExecutor struct {
	task.Goroutines
	now          time.Duration
	tasks        sync.WaitGroup
	completions  chan func()
	runningCount int
}

func (e *goroutineExecutor) Now() time.Duration { return e.now }

func (e *goroutineExecutor) Spawn(work func(context.Context) func()) {
	e.runningCount++
	e.tasks.Go(func() { e.completions <- work(context.Background()) })
}

// runCompletions waits until at most maxRunningCount tasks are left.
func (e *goroutineExecutor) runCompletions(maxRunningCount int) {
	for e.runningCount > maxRunningCount || len(e.completions) > 0 {
		e.runningCount--
		(<-e.completions)()
	}
}

// TestTasksShareNothingMutable is for the race detector: reads, lookups, checkpoints and merges run
// on goroutines, through both cache tiers, while the loop keeps writing.
func TestTasksShareNothingMutable(t *testing.T) {
	executor, random := &goroutineExecutor{completions: make(chan func(), 4096)}, rand.New(rand.NewPCG(1, 1))
	engine := storage.NewEngine(storage.Config{
		MemtableLimitBytes: 256 << 10, TableBytes: 16 << 10,
		BlockBytes: 1024, ErasureDelay: 10 * time.Second, ReadParallelism: 1,
		Cache: newCache(t, cache.Config{MemoryLimitBytes: 64 << 10, DiskLimitBytes: 256 << 10, Directory: t.TempDir()}),
	}, executor, bucket.Client{Store: memstore.New(), Runtime: executor})
	shard := engine.Open(0, 1, record.Checkpoint{}, func(record.Checkpoint) {})
	for index := uint64(1); index <= 4000; index++ {
		account, key := fmt.Sprint("account-", random.IntN(8)), fmt.Sprint(random.IntN(500))
		header := record.WriteHeader{ID: newRequestID(int64(index), random), Account: []byte(account)}
		operation := newPut(key, generateBytes(random, 100))
		position := record.Position{Epoch: 1, Index: index}
		shard.Apply(record.NewEntry(position, record.EntryWrite, encodeWrite(t, header, operation).Encoded))
		shard.SetDurable(position)

		query := newGet(account, key)
		query.Kind, query.Limit = record.QueryKind(random.IntN(int(record.QueryExport)+1)), 20
		startRead(t, shard, query, func(_ record.Page, failure *record.Error) {
			if failure != nil && failure.Code != record.CodeUnavailable {
				t.Errorf("query kind %d failed: %v", query.Kind, failure)
			}
		})
		header.ID, operation.IfAbsent, operation.Key =
			newRequestID(int64(index), random), true, fmt.Append(nil, random.IntN(500))
		startEvaluation(t, shard, encodeWrite(t, header, operation), func(evaluation.Verdict) {})
		executor.now += 50 * time.Millisecond
		engine.Tick(int64(index) - 100)
		executor.runCompletions(8)
	}
	executor.runCompletions(0)
	executor.tasks.Wait()
	if engine.GetStats().CompactionCount == 0 || engine.GetStats().FailureCount != 0 {
		t.Errorf("expected compactions and no failure, got %+v", engine.GetStats())
	}
}
