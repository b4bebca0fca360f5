package core

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/core/erasure"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// newErasureFixture has cluster version 4, whose checks need no watermark of the processes that the test plays.
func newErasureFixture(t *testing.T) *fixture {
	f := newFixture(t)
	m := newMap()
	m.ClusterVersion = clusterversion.V4
	f.core.erasures = f.core.newErasureChecker()
	f.core.erasures.SetMap(m)
	f.executor.Time += f.core.permits.GetSettlingTime()
	return f
}

// sendErasureQueries asks about a deletion that precedes every entry of shard.
func (f *fixture) sendErasureQueries(shard record.ShardID, queryCount int) {
	f.Helper()
	query := record.Query{
		Kind: record.QueryErasure, Account: findAccount(shard), Deletion: record.Position{Epoch: 1},
		MapVersion: f.core.GetMap().Version,
	}
	for range queryCount {
		if err := f.sendRequest(wire.FrameQuery, record.AppendQuery(nil, &query)); err != nil {
			f.Fatal(err)
		}
	}
}

func (f *fixture) expectErasureReplies(expectedCount int, expectedState record.ErasureState) {
	f.Helper()
	frames := f.client.TakeFrames()
	if len(frames) != expectedCount {
		f.Fatalf("%d queries were answered, expected %d", len(frames), expectedCount)
	}
	for _, frame := range frames {
		if state := record.ErasureState(frame.Payload[len(frame.Payload)-1]); state != expectedState {
			f.Fatalf("the state is %d, expected %d", state, expectedState)
		}
	}
}

func (f *fixture) expectErasureRefusals(expectedCount int) {
	f.Helper()
	expected := slices.Repeat([]record.Code{record.CodeUnavailable}, expectedCount)
	if codes := f.takeCodes(); !slices.Equal(codes, expected) {
		f.Fatalf("the replies have the codes %v, expected %v", codes, expected)
	}
}

func (f *fixture) runOnlyTask() {
	f.Helper()
	if count := f.executor.CountTasks(); count != 1 {
		f.Fatalf("%d tasks are running, expected 1", count)
	}
	f.executor.RunTask(0)
}

func TestErasureQueriesShareListingsThatBeginAfterThem(t *testing.T) {
	const maxWaitingCount, excessCount = 4096, 5
	f := newErasureFixture(t)
	f.sendErasureQueries(followedShard, maxWaitingCount+excessCount)
	f.expectErasureRefusals(excessCount)
	for _, expectedCount := range []int{1, maxWaitingCount - 1} {
		f.runOnlyTask()
		f.expectErasureReplies(expectedCount, record.ErasedFromStream)
	}
}

func TestOwnerRefusesErasureQueriesThatItDoesNotCheck(t *testing.T) {
	const excessCount = 3
	f := newErasureFixture(t)
	f.sendErasureQueries(ownedShard, erasure.MaxCheckCount+excessCount)
	f.expectErasureRefusals(excessCount)
	f.executor.RunTasks()
	f.expectErasureReplies(erasure.MaxCheckCount, record.ErasedByOwner)
}

func TestOwnerSharesInventoriesThatBeginAfterItsQueries(t *testing.T) {
	const queryCount = 10
	f := newErasureFixture(t)
	f.sendErasureQueries(ownedShard, 1)
	// The first query checks the tables in two steps.
	f.runOnlyTask()
	f.runOnlyTask()
	for range queryCount {
		f.sendErasureQueries(ownedShard, 1)
		// Task 0 is the first query's inventory.
		for f.executor.CountTasks() > 1 {
			f.executor.RunTask(1)
		}
	}
	for _, expectedCount := range []int{1, queryCount} {
		f.runOnlyTask()
		f.expectErasureReplies(expectedCount, record.ErasedByOwner)
	}
}
