package replica

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const slowPutLatency = 3 * time.Second

func (f *fixture) flushEmptySegment(latency time.Duration) {
	f.host.Stream.Submit(logstream.Batch{OnFlushed: func() {}})
	f.executor.Time += latency
	f.executor.RunTasks()
}

func newHoldingFixture(t *testing.T) *fixture {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.flushEmptySegment(slowPutLatency)
	if err := f.host.HandleFrame(f.host.Peers.Get(2), wire.FrameBrownout, nil); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestBrownoutHoldsAcknowledgementsButNoReads(t *testing.T) {
	f := newHoldingFixture(t)
	first := f.encodeWrite("a", 1)
	f.sendWrite(first)
	if index := protocol.ReadAppend(f.takeLast(3, wire.FrameAppend), nil).FirstHeldIndex; index != 1 {
		t.Errorf("FirstHeldIndex is %d, expected 1", index)
	}
	f.acknowledge(2)
	f.expectReplies()
	f.sendRead("a")
	f.confirm(2)
	f.expectReplies(record.CodeOK)

	// The retry of the first write waits for its flush, but not for that of the second.
	f.advance(f.host.Stream.GetOwnerDelay())
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	f.sendWrite(first)
	f.confirm(2)
	f.expectReplies()
	f.executor.RunTasks()
	f.expectReplies(record.CodeOK, record.CodeOK)

	f.advance(logstream.MaxHeldAge + time.Millisecond)
	f.expectReplies(record.CodeOutcomeUnknown)
	if sizeBytes := f.host.responder.heldReplyBytes; sizeBytes != 0 {
		t.Errorf("heldReplyBytes is %d, expected 0", sizeBytes)
	}
}

func TestHeldReplyDoesNotWaitForFlushOfNextEpoch(t *testing.T) {
	f := newHoldingFixture(t)
	first := f.encodeWrite("a", 1)
	f.sendWrite(first)
	f.acknowledge(2)
	f.advance(f.host.Stream.GetOwnerDelay())
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	f.beginEpoch(processes{1, 2, 4}, processes{})
	f.acknowledge(2)
	f.expectReplies()
	// The only PUT in flight has the first write, but neither the second nor the start entry.
	f.executor.RunTasks()
	f.expectReplies(record.CodeOK)
	f.sendWrite(first)
	f.confirm(2)
	f.expectReplies(record.CodeOK)
}

func TestOwnerThatIsSlowAloneHoldsNothing(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.flushEmptySegment(slowPutLatency)
	f.advance(0)
	f.sendWrite(f.encodeWrite("a", 1))
	f.acknowledge(2)
	f.expectReplies(record.CodeOK)
}

func TestHeldRetriesAreBoundedByBuffer(t *testing.T) {
	f := newHoldingFixture(t)
	write := f.encodeWrite("a", 1)
	f.sendWrite(write)
	f.acknowledge(2)
	for range testBufferBytes / heldReplyOverheadBytes {
		f.sendWrite(write)
		f.confirm(2)
	}
	f.expectReplies()
	f.sendWrite(write)
	f.confirm(2)
	f.sendWrite(f.encodeWrite("b", 1))
	f.expectReplies(record.CodeOutcomeUnknown, record.CodeBufferFull)
}

func TestFollowerLeavesOnlyHeldEntriesToOwner(t *testing.T) {
	const step, followerDelay = 50 * time.Millisecond, 1750 * time.Millisecond
	for name, test := range map[string]struct {
		latency time.Duration
		// firstHeldIndexes has the field of each append. All carry the same two entries.
		firstHeldIndexes []uint64
		isNewEpoch       bool
		expectedAge      time.Duration
	}{
		"all are held":        {slowPutLatency, []uint64{1}, false, logstream.MaxHeldAge},
		"none is held":        {slowPutLatency, []uint64{0}, false, followerDelay},
		"the onset":           {slowPutLatency, []uint64{2}, false, step},
		"a delayed append":    {slowPutLatency, []uint64{0, 1}, false, followerDelay},
		"in an earlier epoch": {slowPutLatency, []uint64{1}, true, followerDelay},
		"own PUTs are fast":   {time.Second, []uint64{1}, false, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, processes{2, 1, 3}, processes{})
			f.flushEmptySegment(test.latency)
			for _, index := range test.firstHeldIndexes {
				f.receive(2, wire.FrameAppend, &protocol.Append{
					Header: f.getHeader(), Fragment: newFragment(at(0, 0), 1, 1), FirstHeldIndex: index,
				})
			}
			if test.isNewEpoch {
				f.beginEpoch(processes{2, 1, 4}, processes{})
			}
			var age time.Duration
			for ; f.host.Stats.FollowerFlushCount == 0 && age < time.Minute; age += step {
				f.advance(step)
			}
			if age != test.expectedAge {
				t.Errorf("the follower flushed after %v, expected %v", age, test.expectedAge)
			}
		})
	}
}

func TestFlushBeforeStoredAnswerIncludesHeldEntries(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.flushEmptySegment(slowPutLatency)
	f.receive(2, wire.FrameAppend, &protocol.Append{
		Header: f.getHeader(), Fragment: newFragment(at(0, 0), 1, 1), FirstHeldIndex: 1,
	})
	if f.host.flusher.flushAll(func() {}); f.host.shards[0].submittedIndex != 2 {
		t.Errorf("submittedIndex is %d, expected 2", f.host.shards[0].submittedIndex)
	}
}

func TestFollowerAnnouncesBrownoutFromClusterVersion6(t *testing.T) {
	for version, expected := range map[clusterversion.Version]bool{clusterversion.V5: false, clusterversion.V6: true} {
		f := newFixture(t, processes{2, 1, 3}, processes{})
		f.changeMap(func(m *clustermap.Map) { m.ClusterVersion = version })
		f.flushEmptySegment(slowPutLatency)
		f.advance(0)
		if isAnnounced := f.takeLast(2, wire.FrameBrownout) != nil; isAnnounced != expected {
			t.Errorf("at cluster version %d, the brownout is announced: %v", version, isAnnounced)
		}
	}
}

// A process that gets its first shard must know of the brownout before its first write.
func TestReplicaAnnouncesBrownoutToEveryPossibleOwner(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.changeMap(func(m *clustermap.Map) { m.Controller, m.Shards[0].Current().Learners = 2, processes{4} })
	f.flushEmptySegment(slowPutLatency)
	f.advance(0)
	for process, expected := range map[clustermap.Incarnation]bool{2: true, 3: true, 4: true, 5: false} {
		if isAnnounced := f.takeLast(process, wire.FrameBrownout) != nil; isAnnounced != expected {
			t.Errorf("the brownout is announced to process %d: %v", process, isAnnounced)
		}
	}
}

// The frame has the number and the layout that an owner of cluster version 5 sends.
func TestDeliveryOfClusterVersion5IsIgnored(t *testing.T) {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	header := f.getHeader()
	payload := append(record.AppendPosition(header.AppendTo(nil), at(1, 1)), 0)
	if err := f.host.HandleFrame(f.host.Peers.Get(2), 52, payload); err != nil {
		t.Error(err)
	}
}

func TestUnfinalizedBrownoutSparesOnlyThePreviousRelease(t *testing.T) {
	f := newFixture(t, processes{1, 2, 3}, processes{})
	f.changeMap(func(m *clustermap.Map) {
		m.ClusterVersion = clusterversion.V5
		m.FindMember(2).Version = clusterversion.TagBuild("", clusterversion.V6)
		m.FindMember(3).Version = clusterversion.TagBuild("", clusterversion.V5)
	})
	f.flushEmptySegment(slowPutLatency)
	f.advance(0)
	if f.takeLast(2, wire.FrameBrownout) == nil || f.takeLast(3, wire.FrameBrownout) != nil {
		t.Error("expected an announcement to process 2 alone")
	}
	if err := f.host.HandleFrame(f.host.Peers.Get(2), wire.FrameBrownout, nil); err != nil {
		t.Fatal(err)
	}
	f.sendWrite(f.encodeWrite("a", 1))
	for process, expected := range map[clustermap.Incarnation]uint64{2: 1, 3: 0} {
		if index := protocol.ReadAppend(f.takeLast(process, wire.FrameAppend), nil).FirstHeldIndex; index != expected {
			t.Errorf("FirstHeldIndex for process %d is %d, expected %d", process, index, expected)
		}
	}
}
