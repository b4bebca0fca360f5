package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestRepliesWaitForCommitAndFreshConfirmation(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	write := f.encodeWrite("a", 1)
	f.sendWrite(write)
	f.expectReplies()
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)

	f.sendRead("a")
	delayed := protocol.ReadConfirmation(f.takeLast(3, wire.FrameConfirm))
	f.confirm(2)
	f.expectReplies(record.CodeOK)

	f.sendRead("a")
	f.sendRead("absent")
	f.sendWrite(write)
	f.receive(3, wire.FrameConfirmReply, &delayed)
	f.expectReplies()
	f.confirm(3)
	f.expectReplies(record.CodeOK, record.CodeNotFound, record.CodeOK)
	f.expectLogEnd(at(1, 1))
}

func TestAppendedWriteIsNeverReportedAsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*fixture)
		readCode  record.Code
	}{
		"timeout":   {func(f *fixture) { f.advance(waiterTimeout + time.Millisecond) }, record.CodeUnavailable},
		"new owner": {func(f *fixture) { f.beginEpoch(processes{2, 3, 4}, processes{}) }, record.CodeNotOwner},
		"stop":      {func(f *fixture) { f.host.Stop() }, record.CodeNotOwner},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, processes{1, 2, 3}, processes{})
			f.sendWrite(f.encodeWrite("a", 1))
			f.sendRead("a")
			test.interrupt(f)
			f.expectReplies(record.CodeOutcomeUnknown, test.readCode)
			if f.host.responder.resultBytes != 0 {
				t.Errorf("%d bytes of requests are still held", f.host.responder.resultBytes)
			}
		})
	}
}

func TestDurablePointNeedsCommitAndFlush(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	s := f.host.shards[0]
	f.sendWrite(f.encodeWrite("a", 1))
	f.advance(f.host.Stream.GetOwnerDelay())
	f.executor.RunTasks()
	if !s.durable.IsZero() {
		t.Errorf("the uncommitted entry %v is durable", s.durable)
	}
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	if s.durable != at(1, 1) {
		t.Errorf("the durable point is %v, expected the flushed index 1", s.durable)
	}
}

func TestNewOwnerServesOnlyAfterSufficientAnswersAndStartEntry(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.sendRead("a")
	if f.takeLast(4, wire.FrameAppend) != nil {
		t.Fatal("the epoch started on one follower's log alone")
	}
	f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader(), End: at(1, 3)})
	request := protocol.ReadFetch(f.takeLast(3, wire.FrameFetch))
	f.receive(3, wire.FrameFetchReply, &protocol.Fetch{
		Header: f.getHeader(), Last: request.Last, Fragment: newFragment(at(1, 1), 1, 1),
	})
	f.expectLogEnd(at(2, 4))
	f.confirm(4)
	f.receive(3, wire.FrameAppendReply, &protocol.AppendReply{
		Header: f.getHeader(), Round: 1, IsAccepted: true, End: at(1, 3),
	})
	f.expectReplies()
	if f.host.shards[0].owner.commitIndex != 0 {
		t.Error("inherited entries committed before the start entry")
	}
	f.acknowledge(3)
	f.expectReplies(record.CodeNotFound)
}

func TestRecoveryWithoutDeadPairWaitsForLossReport(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	setPairState := func(state clustermap.MemberState) {
		f.changeMap(func(m *clustermap.Map) { m.FindMember(2).State, m.FindMember(3).State = state, state })
	}
	f.receiveAppend(2, newFragment(at(0, 0), 1), at(0, 0))
	setPairState(clustermap.Down)
	f.beginEpoch(processes{1, 4, 5}, processes{})
	f.advance(protocol.ResendInterval)
	f.executor.RunTasks()
	f.sendRead("a")
	f.expectReplies(record.CodeUnavailable)
	if report := f.host.ListShardReports()[0]; len(report.WaitingFor) != 2 || report.CanStart {
		t.Fatalf("got %+v, expected to wait for both silent processes", report)
	}

	setPairState(clustermap.Dead)
	f.executor.RunTasks()
	report := f.host.ListShardReports()[0]
	if !report.CanStart || report.LossAfter == nil || *report.LossAfter != at(1, 1) {
		t.Fatalf("got %+v, expected a possible loss after index 1", report)
	}
	f.expectLogEnd(at(1, 1))
	f.changeMap(func(m *clustermap.Map) { m.LossReports = []clustermap.LossReport{{Epoch: 2, LastPosition: at(1, 1)}} })
	f.expectLogEnd(at(2, 2))
}

func TestDuplicateOfCommittedWriteWaitsForFreshConfirmation(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	write := f.encodeWrite("a", 1)
	f.sendWrite(write)
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)
	f.sendWrite(write)
	f.receive(3, wire.FrameAppendReply, &protocol.AppendReply{
		Header: f.getHeader(), Round: 1, IsAccepted: true, End: at(1, 1),
	})
	f.expectReplies()
	f.confirm(2)
	f.expectReplies(record.CodeOK)
	f.expectLogEnd(at(1, 1))
}
