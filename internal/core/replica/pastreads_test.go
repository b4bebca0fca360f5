package replica

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// newTimedFixture returns an owner whose commit times start at testTimeMs, with one write to the account "a".
func newTimedFixture(t *testing.T) *fixture {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.host.Engine.Tick(testTimeMs - record.RequestIDLifetime.Milliseconds())
	f.commitPut(1)
	return f
}

func (f *fixture) commitPut(valueBytes int) {
	f.Helper()
	f.sendWrite(f.encodeWrite("a", valueBytes))
	f.acknowledge(2)
	f.acknowledge(3)
	f.expectReplies(record.CodeOK)
}

func (f *fixture) sendPastRead(kind record.QueryKind, timeMs int64) {
	query := record.Query{Kind: kind, Account: []byte("a"), Limit: 10, AtUs: timeMs * 1000}
	f.host.HandleRequest(Call{Client: &f.client}, record.AppendQuery(nil, &query))
	f.runTasksAfter(0)
}

func (f *fixture) runTasksAfter(duration time.Duration) {
	f.advance(duration)
	f.executor.RunTasks()
	f.host.Advance(time.Hour)
}

func TestStateAtFutureTimeIncludesWritesUntilThen(t *testing.T) {
	f := newTimedFixture(t)
	f.sendPastRead(record.QueryExport, testTimeMs+1500)
	f.runTasksAfter(time.Second)
	if f.takeLast(2, wire.FrameConfirm) != nil {
		t.Fatal("the owner has read the state 500 ms before its time")
	}
	f.commitPut(2)
	f.runTasksAfter(1600 * time.Millisecond)
	// The reply waits for an EntryMinTime to commit.
	f.expectLogEnd(at(1, 3))
	f.confirm(2)
	f.expectReplies()
	f.acknowledge(3)
	frames := f.client.TakeFrames()
	if len(frames) != 1 {
		t.Fatalf("the export got %d replies, expected 1", len(frames))
	}
	reply, _ := wire.ParseReply(frames[0].Payload)
	if page, err := record.ParsePage(reply.Body, nil); err != nil || len(page.Rows[0].Value) != 2 {
		t.Errorf("the export gave %+v and the failure %v, expected the second value", page, reply.Failure)
	}
}

func TestOwnerWithoutCreationTimeRefusesTimeBeforeFirstWrite(t *testing.T) {
	f, checkCount := newTimedFixture(t), 0
	f.runTasksAfter(2 * time.Second)
	var checkErr error
	f.host.CheckPastTime = func(context.Context, time.Time) error {
		checkCount++
		return checkErr
	}
	for _, kind := range []record.QueryKind{record.QueryDifference, record.QueryExport} {
		for _, code := range []record.Code{record.CodeCursorExpired, record.CodeUnavailable} {
			checkErr = record.Errorf(code, "scripted")
			f.sendPastRead(kind, testTimeMs-2000)
			f.expectReplies(code)
		}
	}
	checkErr, checkCount = nil, 0
	f.sendPastRead(record.QueryDifference, testTimeMs-1000)
	f.confirm(2)
	f.expectReplies(record.CodeOK)
	f.sendPastRead(record.QueryDifference, testTimeMs)
	f.confirm(2)
	f.acknowledge(3)
	f.expectReplies(record.CodeOK)
	if checkCount != 1 {
		t.Errorf("an accepted time and a later one took %d checks, expected 1", checkCount)
	}
}

func TestNewRequestIDIsAcceptedBeforeFirstTickAfterPause(t *testing.T) {
	const pause = 2 * record.MaxRequestIDLead
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.executor.Time += pause
	write, id := f.encodeWrite("a", 1), newRequestID(testTimeMs+pause.Milliseconds(), 1)
	copy(write, id[:])
	f.sendWrite(write)
	f.expectReplies()
	f.expectLogEnd(at(1, 1))
}

func TestPastReadAppendsNoEntryWhileWritesAreRefused(t *testing.T) {
	f := newTimedFixture(t)
	f.runTasksAfter(2 * time.Second)
	f.host.writeRefusal = record.Errorf(record.CodeBufferFull, "scripted")
	f.sendPastRead(record.QueryExport, testTimeMs+500)
	f.expectReplies(record.CodeUnavailable)
	f.expectLogEnd(at(1, 1))

	// The refusal has not advanced the shard's time, which would spare the next read its entry.
	f.host.writeRefusal = nil
	f.sendPastRead(record.QueryExport, testTimeMs+500)
	f.expectLogEnd(at(1, 2))
}

func TestExportContinuesOnlyAtRevisionOfThisLog(t *testing.T) {
	for name, test := range map[string]struct {
		revision record.Position
		loss     clustermap.LossReport
		expected record.Code
	}{
		"kept":                {revision: at(1, 1), loss: clustermap.LossReport{Epoch: 2, LastPosition: at(1, 1)}},
		"lost":                {at(1, 1), clustermap.LossReport{Epoch: 2}, record.CodeCursorExpired},
		"beyond the log":      {revision: at(1, 9), expected: record.CodeCursorExpired},
		"from a later epoch":  {revision: at(5, 1), expected: record.CodeCursorExpired},
		"after a loss report": {revision: at(1, 1), loss: clustermap.LossReport{Epoch: 1}},
		"before a dropped report": {
			at(1, 1), clustermap.LossReport{Epoch: 3, LastPosition: at(2, 5), FollowsDropped: true},
			record.CodeCursorExpired,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTimedFixture(t)
			f.commitPut(2)
			f.changeMap(func(m *clustermap.Map) { m.LossReports = []clustermap.LossReport{test.loss} })
			query := record.Query{Kind: record.QueryExport, Account: []byte("a"), Limit: 10}
			query.SetExportRevision(test.revision, record.NewSnapshotID(1, 1, testTimeMs))
			f.host.HandleRequest(Call{Client: &f.client}, record.AppendQuery(nil, &query))
			if f.runTasksAfter(0); test.expected == record.CodeOK {
				f.confirm(2)
				f.confirm(3)
			}
			f.expectReplies(test.expected)
		})
	}
}
