package core

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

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
	const excessCount = 5
	f := newFixture(t)
	f.sendErasureQueries(followedShard, maxRelocatedLogQueryCount+excessCount)
	f.expectErasureRefusals(excessCount)
	for _, expectedCount := range []int{1, maxRelocatedLogQueryCount - 1} {
		f.runOnlyTask()
		f.expectErasureReplies(expectedCount, record.ErasedFromStream)
	}
}

func TestOwnerSharesListingOfRelocatedLogs(t *testing.T) {
	const queryCount = 10
	f := newFixture(t)
	f.sendErasureQueries(followedShard, 1)
	for range queryCount {
		f.sendErasureQueries(ownedShard, 1)
		// Task 0 is the listing. The others check the absent members and then the tables.
		for f.executor.CountTasks() > 1 {
			f.executor.RunTask(1)
		}
	}
	f.runOnlyTask()
	f.expectErasureReplies(1, record.ErasedFromStream)
	f.runOnlyTask()
	f.expectErasureReplies(queryCount, record.ErasedByOwner)
}

func TestOwnerRefusesErasureQueriesThatItDoesNotCheck(t *testing.T) {
	const excessCount = 3
	f := newFixture(t)
	f.sendErasureQueries(ownedShard, maxErasureCheckCount+excessCount)
	f.expectErasureRefusals(excessCount)
	f.executor.RunTasks()
	f.expectErasureReplies(maxErasureCheckCount, record.ErasedByOwner)
}

func TestOwnerSharesSweepsThatBeginAfterItsQueries(t *testing.T) {
	const queryCount = 10
	f := newFixture(t)
	f.sendErasureQueries(ownedShard, 1)
	for f.core.history.erasureCheckCount > 0 {
		f.runOnlyTask()
	}
	for range queryCount {
		f.sendErasureQueries(ownedShard, 1)
		// Task 0 is the first query's sweep.
		for f.executor.CountTasks() > 1 {
			f.executor.RunTask(1)
		}
	}
	f.expectErasureReplies(0, record.ErasedByOwner)
	// Listings of the owner's own stream follow each sweep.
	f.runOnlyTask()
	f.executor.RunTask(0)
	f.expectErasureReplies(1, record.ErasedByOwner)
	for _, expectedCount := range []int{0, 1, queryCount - 1} {
		f.runOnlyTask()
		f.expectErasureReplies(expectedCount, record.ErasedByOwner)
	}
}
