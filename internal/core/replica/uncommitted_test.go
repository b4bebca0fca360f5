package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestDuplicateWaitsForCommitAlthoughOwnerIsConfirmed(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	write := f.encodeWrite("a", 1)
	f.sendWrite(write)
	// Replies leave in order, so the duplicate would otherwise wait behind its original.
	f.host.shards[0].owner.popWaiter()
	f.sendWrite(write)
	f.confirm(3)
	f.expectReplies()
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)
}

func TestRejectionIsLoggedAndOutlastsItsCause(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	write := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: newRequestID(testTimeMs, 100), Account: []byte("a"), OperationCount: 1,
	})
	write = record.AppendOperation(write, &record.Operation{Collection: []byte("c"), Key: []byte("k"), IfAbsent: true})
	deletion := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: newRequestID(testTimeMs, 101), Account: []byte("a"), DeleteAccount: true,
	})
	f.advance(0)
	f.executor.RunTasks()
	for _, encoded := range [][]byte{f.encodeWrite("a", 1), write, deletion} {
		f.sendWrite(encoded)
	}
	f.expectLogEnd(at(1, 3))
	f.acknowledge(2)
	f.expectReplies(record.CodeOK, record.CodeConditionFailed, record.CodeOK)
	f.sendWrite(write)
	f.confirm(2)
	f.expectReplies(record.CodeConditionFailed)
}

func TestFlushedEntryIsCheckpointedOnlyOnceItCommits(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	o := f.host.shards[0].owner
	runStorage := func() {
		for range 20 {
			f.executor.Time += time.Minute
			f.host.Engine.Tick(0)
			f.executor.RunTasks()
		}
	}
	f.sendWrite(f.encodeWrite("a", 1))
	f.advance(f.host.Stream.GetOwnerDelay())
	f.executor.RunTasks()
	if runStorage(); o.flushedIndex != 1 || !o.checkpoint.Position.IsZero() {
		t.Fatalf("index %d is flushed and %v checkpointed, expected 1 and none", o.flushedIndex, o.checkpoint.Position)
	}
	f.acknowledge(2)
	if runStorage(); o.checkpoint.Position != at(1, 1) {
		t.Errorf("the checkpoint is at %v after the commit, expected index 1", o.checkpoint.Position)
	}
}
