package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// receiveAppend returns the follower's reply, or nil.
func (f *fixture) receiveAppend(from clustermap.Incarnation, run record.Run, durable record.Position) *appendReply {
	f.Helper()
	f.receive(from, wire.FrameAppend, &appendMessage{header: f.getHeader(), durable: durable, run: run})
	if d := f.takeLast(from, wire.FrameAppendReply); d != nil {
		return new(readAppendReply(d))
	}
	return nil
}

func TestFollowerAcceptsOnlyContiguousEntriesOfCurrentOwner(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	if reply := f.receiveAppend(2, newRun(at(0, 0), 1, 1), at(0, 0)); !reply.isAccepted || reply.end != at(1, 2) {
		t.Errorf("got %+v, expected an acceptance through index 2", reply)
	}
	if reply := f.receiveAppend(2, newRun(at(1, 3), 1), at(0, 0)); reply.isAccepted || reply.end != at(1, 2) {
		t.Errorf("got %+v after a gap, expected a rejection", reply)
	}
	if reply := f.receiveAppend(3, newRun(at(1, 2), 1), at(0, 0)); reply != nil {
		t.Errorf("a follower's append got the reply %+v", reply)
	}
	stale := &appendMessage{header: f.getHeader(), run: newRun(at(1, 2), 1)}
	f.beginEpoch(processes{2, 1, 4}, processes{})
	if f.receive(2, wire.FrameAppend, stale); f.takeLast(2, wire.FrameAppendReply) != nil {
		t.Error("an append of an older epoch got a reply")
	}
	f.expectLogEnd(at(1, 2))
}

func TestFollowerTruncatesOnlyAtConflictAndFlushesReplacement(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.receiveAppend(2, newRun(at(0, 0), 1, 1, 1, 1), at(0, 0))
	f.advance(f.host.Stream.GetFollowerDelay())
	if f.executor.RunTasks(); !f.host.IsFlushed() {
		t.Fatal("the follower has not flushed entries that the owner did not")
	}
	f.beginEpoch(processes{3, 1, 4}, processes{})
	if reply := f.receiveAppend(3, newRun(at(0, 0), 1), at(0, 0)); reply.end != at(1, 1) {
		t.Errorf("acknowledged %v, beyond what the new owner sent", reply.end)
	}
	f.expectLogEnd(at(1, 4))
	f.receiveAppend(3, newRun(at(1, 1), 1, 2), at(0, 0))
	if f.expectLogEnd(at(2, 3)); f.host.IsFlushed() {
		t.Error("an entry that replaced a flushed one counts as flushed")
	}
}

func TestFullFollowerResumesUnderContinuousLoad(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	large := record.NewEntry(at(1, 1), record.EntryStart, make([]byte, 2*testBufferBytes))
	f.receiveAppend(2, record.Run{Entries: []record.Entry{large}}, at(0, 0))
	f.advance(time.Millisecond)
	if reply := f.receiveAppend(2, newRun(at(1, 1), 1, 1), at(0, 0)); reply != nil {
		t.Fatalf("a follower with a full buffer replied %+v", reply)
	}
	// The other follower commits, so the durable point passes this log but trails the owner's.
	f.receiveAppend(2, newRun(at(1, 3), 1), at(1, 2))
	f.advance(time.Millisecond)
	if reply := f.receiveAppend(2, newRun(at(1, 4), 1), at(1, 2)); reply == nil || reply.isAccepted || reply.end != at(1, 2) {
		t.Fatalf("got %+v, expected a request for the entries after the durable point", reply)
	}
}

func TestStoppedFollowerFlushesAndOnlyAnswersNewOwners(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.receiveAppend(2, newRun(at(0, 0), 1), at(0, 0))
	f.host.Stop()
	if reply := f.receiveAppend(2, newRun(at(1, 1), 1), at(0, 0)); reply != nil {
		t.Errorf("a stopped follower replied %+v", reply)
	}
	f.advance(promptFlushDelay)
	if f.executor.RunTasks(); !f.host.IsFlushed() {
		t.Error("a stopped follower has not flushed")
	}
	f.beginEpoch(processes{3, 4, 5}, processes{})
	f.receive(3, wire.FrameLogQuery, f.getHeader())
	if answer := readLogAnswer(f.takeLast(3, wire.FrameLogAnswer)); answer.end != at(1, 1) {
		t.Errorf("the answer ends at %v, expected index 1", answer.end)
	}
}

func TestWitnessKeepsHighestCounterUntilSuperseded(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{1, 5, 6})
	first := f.getHeader()
	f.receive(2, wire.FrameMark, &markMessage{first, 1, 3})
	f.receive(2, wire.FrameMark, &markMessage{first, 1, 2})
	f.beginEpoch(processes{3, 4, 5}, processes{})
	f.receive(2, wire.FrameMark, &markMessage{first, 0, 1})
	f.receive(3, wire.FrameLogQuery, f.getHeader())
	if marks := readLogAnswer(f.takeLast(3, wire.FrameLogAnswer)).marks; len(marks) != 1 || marks[0] != (storedMarks{1, [2]uint32{0, 3}}) {
		t.Errorf("the witness holds %v, expected only counter 3 of follower 1", marks)
	}
	if f.changeMap(func(m *clustermap.Map) { m.Shards[0].DurableEpoch = 2 }); len(f.host.held) != 0 {
		t.Error("the witness still holds a superseded epoch")
	}
}
