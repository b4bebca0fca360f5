package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const testRoundTrip = time.Millisecond

// newInSyncFixture returns an owner that has measured testRoundTrip to both followers, with one entry committed.
func newInSyncFixture(t *testing.T) *fixture {
	f := newFixture(t, processes{1, 2, 3}, processes{4, 5, 6})
	for _, account := range []string{"", "a"} {
		if account != "" {
			f.sendWrite(f.encodeWrite(account, 1))
		}
		f.executor.Time += testRoundTrip
		f.acknowledge(2)
		f.acknowledge(3)
	}
	f.advance(0)
	f.expectReplies(record.CodeOK)
	return f
}

// acknowledgeHedge accepts, as witness, the last hedge that the owner has sent to it.
func (f *fixture) acknowledgeHedge(witness clustermap.Incarnation) protocol.Hedge {
	f.Helper()
	d := f.takeLast(witness, wire.FrameHedge)
	if d == nil {
		f.Fatalf("no hedge was sent to process %d", witness)
	}
	hedge := protocol.ReadHedge(d, nil)
	f.receive(witness, wire.FrameHedgeReply, &protocol.AppendReply{
		Header: f.getHeader(), Round: hedge.Round, IsAccepted: true, End: hedge.Fragment.End(),
		BaseIndex: hedge.Base.Index,
	})
	return hedge
}

func (f *fixture) expectNoHedge(witnesses ...clustermap.Incarnation) {
	f.Helper()
	for _, witness := range witnesses {
		if f.takeLast(witness, wire.FrameHedge) != nil {
			f.Fatalf("process %d got a hedge", witness)
		}
	}
}

// receiveHedge returns the witness's reply to the current owner, or nil.
func (f *fixture) receiveHedge(base record.Position, fragment record.Fragment) *protocol.AppendReply {
	f.Helper()
	owner := f.current.Shards[0].Current().Owner()
	f.receive(owner, wire.FrameHedge, &protocol.Hedge{Header: f.getHeader(), Base: base, Fragment: fragment})
	if d := f.takeLast(owner, wire.FrameHedgeReply); d != nil {
		return new(protocol.ReadAppendReply(d))
	}
	return nil
}

func (f *fixture) expectWitnessFragments(expected ...protocol.WitnessFragment) {
	f.Helper()
	f.receive(2, wire.FrameLogQuery, f.getHeader())
	actual := protocol.ReadLogAnswer(f.takeLast(2, wire.FrameLogAnswer), f.getHeader()).WitnessFragments
	if !slices.Equal(actual, expected) {
		f.Fatalf("the witness holds %v, expected %v", actual, expected)
	}
}

func TestLateFollowerIsReplacedByTwoWitnesses(t *testing.T) {
	f := newInSyncFixture(t)
	f.sendWrite(f.encodeWrite("a", 1))
	f.advance(testRoundTrip)
	f.acknowledge(2)
	f.expectNoHedge(4, 5, 6)
	if deadline := f.host.Advance(time.Hour); deadline != f.executor.Time+testRoundTrip {
		t.Errorf("the hedge is due after %v, expected %v", deadline-f.executor.Time, testRoundTrip)
	}
	f.advance(testRoundTrip)
	hedge := f.acknowledgeHedge(4)
	if hedge.Base != at(1, 1) || hedge.Fragment.Previous != at(1, 1) || hedge.Fragment.End() != at(1, 2) {
		t.Errorf("got the hedge %+v, expected only what the late follower lacks", hedge)
	}
	f.expectReplies()
	f.acknowledgeHedge(5)
	f.expectReplies(record.CodeOK)
	f.expectNoHedge(6)

	// A follower that is known to be late causes no further delay, but witnesses alone commit nothing.
	f.sendWrite(f.encodeWrite("a", 1))
	if hedge := f.acknowledgeHedge(4); hedge.Base != at(1, 1) {
		t.Errorf("the base is %v, which the late follower lacks", hedge.Base)
	}
	f.acknowledgeHedge(5)
	f.expectReplies()
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)

	f.advance(f.host.Stream.GetOwnerDelay())
	f.executor.RunTasks()
	f.advance(0)
	if hedge := f.acknowledgeHedge(4); hedge.Base != at(1, 3) || len(hedge.Fragment.Entries) > 0 {
		t.Errorf("got %+v after the flush, expected the final base", hedge)
	}
}

func TestExceededBudgetHedgesOnlyOutliersUntilItDecays(t *testing.T) {
	f := newInSyncFixture(t)
	// measureHedgeDelay commits one write through the witnesses. The late follower then catches up.
	measureHedgeDelay := func() time.Duration {
		f.sendWrite(f.encodeWrite("a", 1000))
		f.acknowledge(2)
		delay := f.host.Advance(time.Hour) - f.executor.Time
		f.expectNoHedge(6)
		f.executor.Time += delay
		f.host.Advance(time.Hour)
		f.acknowledgeHedge(4)
		f.acknowledgeHedge(5)
		f.expectReplies(record.CodeOK)
		f.acknowledge(3)
		return delay
	}
	commitOnFollowers := func(writeCount int) {
		for range writeCount {
			f.sendWrite(f.encodeWrite("a", 1))
			f.advance(testRoundTrip)
			f.acknowledge(3)
			f.acknowledge(2)
			f.expectReplies(record.CodeOK)
		}
	}
	const outlierDelay = outlierFactor * testRoundTrip
	if delay := measureHedgeDelay(); delay >= outlierDelay {
		t.Errorf("the delay within the budget is %v, expected less than %v", delay, outlierDelay)
	}
	commitOnFollowers(1)
	if delay := measureHedgeDelay(); delay < outlierDelay {
		t.Errorf("the delay beyond the budget is %v, expected at least %v", delay, outlierDelay)
	}
	commitOnFollowers(8 * budgetDecayDivisor)
	if delay := measureHedgeDelay(); delay >= outlierDelay {
		t.Errorf("the delay after the deficit has expired is %v, expected less than %v", delay, outlierDelay)
	}
}

func TestLateWitnessIsReplacedByThird(t *testing.T) {
	f := newInSyncFixture(t)
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	f.advance(2 * testRoundTrip)
	f.acknowledgeHedge(4)
	f.expectNoHedge(6)
	f.advance(f.host.Advance(time.Hour) - f.executor.Time)
	f.acknowledgeHedge(6)
	f.expectReplies(record.CodeOK)
}

func TestOwnerWithTwoLateFollowersDoesNotHedge(t *testing.T) {
	f := newInSyncFixture(t)
	f.sendWrite(f.encodeWrite("a", 1))
	f.advance(100 * testRoundTrip)
	f.sendWrite(f.encodeWrite("a", 1))
	f.expectNoHedge(4, 5, 6)
}

func TestReadIsConfirmedByCommitRule(t *testing.T) {
	f := newInSyncFixture(t)
	f.sendRead("a")
	f.confirm(2)
	f.advance(2 * testRoundTrip)
	f.confirm(4)
	newer := protocol.ReadConfirmation(f.takeLast(3, wire.FrameConfirm))
	newer.MapVersion = f.current.Version + 1
	f.receive(3, wire.FrameConfirmReply, &newer)
	f.expectReplies()
	f.confirm(5)
	f.expectReplies(record.CodeOK)
}

func TestReadsOfAllShardsShareOneConfirmation(t *testing.T) {
	const shardCount = 8
	f := newShardedFixture(t, shardCount, processes{1, 2, 3}, processes{})
	f.senders[3].TakeFrames()
	for shard := range record.ShardID(shardCount) {
		f.host.HandleRequest(Call{Client: &f.client}, record.AppendQuery(nil, &record.Query{
			Kind: record.QueryAccount, Account: []byte(findAccount(shard, shardCount)),
		}))
	}
	f.host.Advance(time.Hour)
	if frames := f.senders[3].TakeFrames(); len(frames) != 1 {
		t.Errorf("a follower got %d frames, expected 1", len(frames))
	}
	f.confirm(2)
	f.expectReplies(slices.Repeat([]record.Code{record.CodeNotFound}, shardCount)...)
}

func TestAcknowledgementsAndSlotsDoNotCarryOverToNextEpoch(t *testing.T) {
	f := newInSyncFixture(t)
	f.sendRead("a")
	f.confirm(2)
	f.beginEpoch(processes{1, 6, 2}, processes{4, 5, 3})
	f.confirm(2)
	f.expectReplies()
	f.advance(protocol.ResendInterval + testRoundTrip)
	if hedge := f.acknowledgeHedge(4); !hedge.Base.IsZero() {
		t.Errorf("the base is %v, which the new follower has not acknowledged", hedge.Base)
	}
}

func TestNewFollowerHasTimeToCatchUpBeforeHedge(t *testing.T) {
	const unflushedBytes = testBufferBytes / 2
	const catchUpDelay = unflushedBytes * time.Second / catchUpBytesPerSecond
	f := newInSyncFixture(t)
	f.sendWrite(f.encodeWrite("a", unflushedBytes))
	f.beginEpoch(processes{1, 6, 2}, processes{4, 5, 3})
	f.acknowledge(2)
	f.advance(catchUpDelay * 9 / 10)
	f.expectNoHedge(3, 4, 5)
	f.advance(catchUpDelay / 5)
	f.acknowledgeHedge(4)
	f.acknowledgeHedge(5)
	f.expectReplies(record.CodeOK)
}

func TestWitnessKeepsOneContiguousFragmentForEachEpoch(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{1, 5, 6})
	f.receiveHedge(at(1, 2), newFragment(at(1, 2), 1, 1, 1))
	if reply := f.receiveHedge(at(1, 1), newFragment(at(1, 1), 1, 1)); !reply.IsAccepted || reply.End != at(1, 3) {
		t.Errorf("got %+v for a delayed hedge, expected an acceptance through index 3", reply)
	}
	if reply := f.receiveHedge(at(1, 2), newFragment(at(1, 6), 1)); reply.IsAccepted {
		t.Error("the witness accepted a gap")
	}
	f.expectWitnessFragments(protocol.WitnessFragment{Epoch: 1, Base: at(1, 2), End: at(1, 5)})
	f.receiveHedge(at(1, 5), newFragment(at(1, 5)))
	emptied := protocol.WitnessFragment{Epoch: 1, Base: at(1, 5), End: at(1, 5)}
	stale := &protocol.Hedge{Header: f.getHeader(), Fragment: newFragment(at(1, 5), 1)}

	f.beginEpoch(processes{2, 3, 5}, processes{1, 4, 6})
	f.receive(2, wire.FrameHedge, stale)
	f.receiveHedge(at(1, 4), newFragment(at(1, 4), 1, 2))
	second := protocol.WitnessFragment{Epoch: 2, Base: at(1, 4), End: at(2, 6)}
	for _, replicas := range []processes{{2, 3, 1}, {2, 3, 4}} {
		f.beginEpoch(replicas, processes{})
		f.expectWitnessFragments(emptied, second)
	}
	f.changeMap(func(m *clustermap.Map) { m.Shards[0].DurableEpoch = 4 })
	if len(f.host.held) != 0 {
		t.Error("the witness still holds superseded epochs")
	}
}

func TestFullWitnessRefusesUntilItsBaseRises(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{1, 5, 6})
	f.receiveHedge(at(0, 0), record.Fragment{
		Entries: []record.Entry{record.NewEntry(at(1, 1), record.EntryStart, make([]byte, testBufferBytes))},
	})
	if reply := f.receiveHedge(at(0, 0), newFragment(at(1, 1), 1)); reply != nil {
		t.Errorf("a full witness replied %+v", reply)
	}
	if reply := f.receiveHedge(at(1, 1), newFragment(at(1, 1), 1)); reply == nil || !reply.IsAccepted {
		t.Errorf("got %+v after the base rose, expected an acceptance", reply)
	}
}

func TestFullWitnessAcceptsEntriesThroughStartOfNextEpoch(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{1, 5, 6})
	inherited := newSizedFragment(0, 1, testBufferBytes)
	f.receiveHedge(at(0, 0), inherited)
	f.beginEpoch(processes{2, 3, 4}, processes{1, 5, 6})
	for _, fragment := range []record.Fragment{inherited, newFragment(at(1, 1), 2)} {
		if reply := f.receiveHedge(at(0, 0), fragment); reply == nil || !reply.IsAccepted {
			t.Fatalf("got %+v for entry %v, expected an acceptance", reply, fragment.End())
		}
	}
	if reply := f.receiveHedge(at(0, 0), newFragment(at(2, 2), 2)); reply != nil {
		t.Errorf("a full witness replied %+v after the start", reply)
	}
}

func TestStoppedWitnessNeitherStoresNorConfirms(t *testing.T) {
	f := newFixture(t, processes{2, 3, 4}, processes{1, 5, 6})
	f.host.Stop()
	f.receive(2, wire.FrameConfirm, &protocol.Confirmation{Round: 1})
	if f.takeLast(2, wire.FrameConfirmReply) != nil {
		t.Error("a stopped witness confirmed a read")
	}
	if reply := f.receiveHedge(at(0, 0), newFragment(at(0, 0), 1)); reply != nil {
		t.Errorf("a stopped witness replied %+v", reply)
	}
}

func TestDegradedFollowerIsHedgedAtOnceAndOutsideTheBudget(t *testing.T) {
	f := newInSyncFixture(t)
	setDegraded := func(isDegraded bool) {
		f.changeMap(func(m *clustermap.Map) { m.FindMember(3).IsDegraded = isDegraded })
		f.advance(0)
	}
	setDegraded(true)
	// A reply that is on time does not end the hedges.
	for range 2 {
		budgetBytes := f.host.transmitter.getHedgeBudget()
		f.sendWrite(f.encodeWrite("b", 1000))
		f.executor.Time += testRoundTrip
		f.acknowledge(2)
		f.acknowledgeHedge(4)
		f.acknowledgeHedge(5)
		f.expectReplies(record.CodeOK)
		f.acknowledge(3)
		if remainingBytes := f.host.transmitter.getHedgeBudget(); remainingBytes < budgetBytes {
			t.Errorf("the hedge budget has fallen from %d to %d bytes", budgetBytes, remainingBytes)
		}
	}
	setDegraded(false)
	f.sendWrite(f.encodeWrite("b", 1000))
	f.expectNoHedge(4, 5, 6)
}
