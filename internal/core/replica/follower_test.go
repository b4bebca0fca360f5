package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// receiveAppend returns the follower's reply, or nil.
func (f *fixture) receiveAppend(
	from clustermap.Incarnation, fragment record.Fragment, durable record.Position,
) *protocol.AppendReply {
	f.Helper()
	f.receive(from, wire.FrameAppend, &protocol.Append{Header: f.getHeader(), Durable: durable, Fragment: fragment})
	if d := f.takeLast(from, wire.FrameAppendReply); d != nil {
		return new(protocol.ReadAppendReply(d))
	}
	return nil
}

func TestFollowerAcceptsOnlyContiguousEntriesOfCurrentOwner(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	if reply := f.receiveAppend(2, newFragment(at(0, 0), 1, 1), at(0, 0)); !reply.IsAccepted || reply.End != at(1, 2) {
		t.Errorf("got %+v, expected an acceptance through index 2", reply)
	}
	if reply := f.receiveAppend(2, newFragment(at(1, 3), 1), at(0, 0)); reply.IsAccepted || reply.End != at(1, 2) {
		t.Errorf("got %+v after a gap, expected a rejection", reply)
	}
	if reply := f.receiveAppend(3, newFragment(at(1, 2), 1), at(0, 0)); reply != nil {
		t.Errorf("a follower's append got the reply %+v", reply)
	}
	stale := &protocol.Append{Header: f.getHeader(), Fragment: newFragment(at(1, 2), 1)}
	f.beginEpoch(processes{2, 1, 4}, processes{})
	f.receive(2, wire.FrameAppend, stale)
	if f.takeLast(2, wire.FrameAppendReply) != nil {
		t.Error("an append of an older epoch got a reply")
	}
	f.expectLogEnd(at(1, 2))
}

func TestFollowerTruncatesOnlyAtConflictAndFlushesReplacement(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.receiveAppend(2, newFragment(at(0, 0), 1, 1, 1, 1), at(0, 0))
	f.advance(f.host.Stream.GetFollowerDelay())
	f.executor.RunTasks()
	if !f.host.IsFlushed() {
		t.Fatal("the follower has not flushed entries that the owner did not")
	}
	f.beginEpoch(processes{3, 1, 4}, processes{})
	if reply := f.receiveAppend(3, newFragment(at(0, 0), 1), at(0, 0)); reply.End != at(1, 1) {
		t.Errorf("acknowledged %v, beyond what the new owner sent", reply.End)
	}
	f.expectLogEnd(at(1, 4))
	f.receiveAppend(3, newFragment(at(1, 1), 1, 2), at(0, 0))
	f.expectLogEnd(at(2, 3))
	if f.host.IsFlushed() {
		t.Error("an entry that replaced a flushed one counts as flushed")
	}
}

func TestFollowerFlushesOnceMapShowsOwnerAsDown(t *testing.T) {
	for _, replicas := range []processes{{1, 3, 4}, {3, 1, 4}} {
		f := newFixture(t, processes{2, 1, 3}, processes{})
		f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
		f.beginEpoch(replicas, processes{})
		f.changeMap(func(m *clustermap.Map) { m.FindMember(2).State = clustermap.Down })
		f.advance(promptFlushDelay)
		f.executor.RunTasks()
		if !f.host.IsFlushed() {
			t.Errorf("with the replicas %v, the entry is not flushed after %v", replicas, promptFlushDelay)
		}
	}
}

func TestFullFollowerResumesUnderContinuousLoad(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	large := record.NewEntry(at(1, 1), record.EntryStart, make([]byte, 2*testBufferBytes))
	f.receiveAppend(2, record.Fragment{Entries: []record.Entry{large}}, at(0, 0))
	f.advance(time.Millisecond)
	if reply := f.receiveAppend(2, newFragment(at(1, 1), 1, 1), at(0, 0)); reply != nil {
		t.Fatalf("a follower with a full buffer replied %+v", reply)
	}
	// The other follower commits, so the durable point passes this log but trails the owner's.
	f.receiveAppend(2, newFragment(at(1, 3), 1), at(1, 2))
	f.advance(time.Millisecond)
	reply := f.receiveAppend(2, newFragment(at(1, 4), 1), at(1, 2))
	if reply == nil || reply.IsAccepted || reply.End != at(1, 2) {
		t.Fatalf("got %+v, expected a request for the entries after the durable point", reply)
	}
}

func TestStoppedFollowerFlushesAndOnlyAnswersNewOwners(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
	f.host.Stop()
	if reply := f.receiveAppend(2, newFragment(at(1, 1), 1), at(0, 0)); reply != nil {
		t.Errorf("a stopped follower replied %+v", reply)
	}
	f.advance(promptFlushDelay)
	f.executor.RunTasks()
	if !f.host.IsFlushed() {
		t.Error("a stopped follower has not flushed")
	}
	f.beginEpoch(processes{3, 4, 5}, processes{})
	f.receive(3, wire.FrameLogQuery, f.getHeader())
	if answer := protocol.ReadLogAnswer(f.takeLast(3, wire.FrameLogAnswer), f.getHeader()); answer.End != at(1, 1) {
		t.Errorf("the answer ends at %v, expected index 1", answer.End)
	}
}
