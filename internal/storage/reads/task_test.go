package reads_test

import (
	"maps"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

// mergingStore finds each missing table to be replaced, after a second.
type mergingStore struct {
	reads.Store
	executor *tasktest.Executor
	node     *reads.Node
}

func (mergingStore) GetState() reads.State { return reads.State{HasOwnManifest: true} }

func (s mergingStore) ResolveMissingTable(_ table.ID, done func(*record.Error)) {
	s.executor.Time += time.Second
	s.node.Tick(s.executor.Time)
	done(nil)
}

func (mergingStore) DescribeFailure(err error) *record.Error {
	if err == nil {
		return nil
	}
	return record.Errorf(record.CodeUnavailable, "%v", err)
}

func TestReadRestartsAfterMergesUntilItsTimeout(t *testing.T) {
	for mergeCount, expectedAttemptCount := range map[int]int{8: 9, 100: 10} {
		executor := new(tasktest.Executor)
		node := reads.NewNode(reads.Config{Executor: executor, Limits: reader.Limits{ColdCount: 1}})
		shard := node.NewShard(0, mergingStore{executor: executor, node: node})
		attemptCount, hasSucceeded := 0, false
		read := func(*reader.Source) error {
			attemptCount++
			if attemptCount <= mergeCount {
				return new(reader.MissingTableError)
			}
			return nil
		}
		shard.StartTask(&reads.Task{
			Prepare: func() (reads.TableRead, *record.Error) { return read, nil },
			Done:    func(failure *record.Error) { hasSucceeded = failure == nil },
		}, nil, 10*time.Second)
		executor.RunTasks()
		if attemptCount != expectedAttemptCount || hasSucceeded != (attemptCount > mergeCount) {
			t.Errorf("with %d merges, the read made %d attempts, expected %d; hasSucceeded is %t",
				mergeCount, attemptCount, expectedAttemptCount, hasSucceeded)
		}
	}
}

func TestOverloadedBucketRefusesOnlyExcessOfAccountWithBufferFull(t *testing.T) {
	executor := new(tasktest.Executor)
	node := reads.NewNode(reads.Config{Executor: executor, Limits: reader.Limits{ColdCount: 100}})
	shard := node.NewShard(0, mergingStore{executor: executor, node: node})
	read := func(*reader.Source) error { return bucket.ErrOverloaded }
	// The second round shows that finished tasks no longer count.
	for round := range 2 {
		bufferFullCounts := map[string]int{}
		for account, taskCount := range map[string]int{"flooding": 20, "light": 4, "": 20} {
			for range taskCount {
				shard.StartTask(&reads.Task{
					Prepare: func() (reads.TableRead, *record.Error) { return read, nil },
					Done: func(failure *record.Error) {
						if failure.Code == record.CodeBufferFull && failure.Cause == record.CauseBucket {
							bufferFullCounts[account]++
						}
					},
				}, []byte(account), time.Second)
			}
		}
		executor.RunTasks()
		if expected := map[string]int{"flooding": 16}; !maps.Equal(bufferFullCounts, expected) {
			t.Errorf("round %d: the counts of CodeBufferFull are %v, expected %v", round, bufferFullCounts, expected)
		}
	}
}
