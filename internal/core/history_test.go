package core

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestErasureQueriesShareListingsThatBeginAfterThem(t *testing.T) {
	const queryCount = 50
	f := newFixture(t)
	f.core.history.wasDown = true
	query := record.Query{Kind: record.QueryErasure, Account: findAccount(followedShard), Deletion: record.Position{Epoch: 1, Index: 1}, MapVersion: f.core.GetMap().Version}
	for range queryCount {
		if err := f.sendRequest(wire.FrameQuery, record.AppendQuery(nil, &query)); err != nil {
			t.Fatal(err)
		}
	}
	for _, expectedCount := range []int{1, queryCount - 1} {
		if count := f.executor.CountTasks(); count != 1 {
			t.Fatalf("%d listings are running, expected 1", count)
		}
		f.executor.RunTask(0)
		frames := f.client.TakeFrames()
		if len(frames) != expectedCount {
			t.Fatalf("a listing answered %d queries, expected %d", len(frames), expectedCount)
		}
		for _, frame := range frames {
			if state := record.ErasureState(frame.Payload[len(frame.Payload)-1]); state != record.ErasedFromStream {
				t.Fatalf("the state is %d, expected ErasedFromStream", state)
			}
		}
	}
}
