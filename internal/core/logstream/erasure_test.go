package logstream

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

func (f *fixture) expectMayHoldEntries(shard record.ShardID, throughIndex uint64, expected bool) {
	f.Helper()
	actual, err := f.reader.MayHoldEntries(f.Context(), shard, record.Position{Epoch: 1, Index: throughIndex})
	if actual != expected || err != nil {
		f.Errorf("MayHoldEntries(%d, %d) = %v, %v; expected %v", shard, throughIndex, actual, err, expected)
	}
}

func TestStreamDelaysOnlyErasuresOfItsOwnEntries(t *testing.T) {
	f := newFixture(t)
	f.expectMayHoldEntries(0, 1, false)
	f.submitted[1] = 10
	f.flush(0, 1, 0)
	first, _ := f.store.Get(t.Context(), getSlotKey(testStreamID, 0), bucket.Range{})
	f.expectMayHoldEntries(0, 1, true)
	f.expectMayHoldEntries(1, 10, false)
	f.expectMayHoldEntries(1, 11, true)
	f.expectMayHoldEntries(2, 100, false)

	// Shard 1 keeps the segment with the checkpointed index 2 of shard 0.
	f.release(0, 2)
	f.executor.RunTasks()
	f.expectMayHoldEntries(0, 1, false)
	f.flush(1)
	f.expectMayHoldEntries(0, 1, false)
	f.expectMayHoldEntries(0, 2, true)
	// Only the next trim's listing shows that the deleted segment is gone.
	f.trimAsWriter(time.Minute)
	if f.writer.HoldsEntries(0, record.Position{Epoch: 1, Index: 1}) ||
		!f.writer.HoldsEntries(0, record.Position{Epoch: 1, Index: 2}) {
		t.Error("expected the writer to hold shard 0 from index 2 on")
	}

	// A segment beyond a gap is not flushed, but its bytes are stored.
	f.submit(1)
	f.submit(2)
	f.executor.RunTask(1)
	f.expectMayHoldEntries(2, 1, true)

	if _, err := f.store.Put(t.Context(), getSlotKey(testStreamID, 0), first.Data, ""); err != nil {
		t.Fatal(err)
	}
	f.expectMayHoldEntries(0, 1, true)
}

func TestSegmentWithoutLowestPositionsMayHoldAnyEntry(t *testing.T) {
	f := newFixture(t)
	f.flush(0)
	f.damage(getSlotKey(testStreamID, 0), func([]byte) []byte {
		return AppendSegment(nil, &Segment{Stream: testStreamID})
	})
	f.expectMayHoldEntries(2, 1, true)
}

func TestSweepDeletesOnlyLateSegments(t *testing.T) {
	f := newFixture(t)
	createLateAndSweep := func(sequences ...Sequence) {
		t.Helper()
		for _, sequence := range sequences {
			err := f.reader.Client.Create(t.Context(),
				getSlotKey(testStreamID, sequence), AppendSegment(nil, &Segment{}))
			if err != nil {
				t.Fatal(err)
			}
		}
		if _, err := Sweep(t.Context(), f.reader.Client, &clustermap.Map{}); err != nil {
			t.Fatal(err)
		}
	}
	f.flush(0, 1)
	f.release(0, 1)
	f.executor.RunTasks()
	// Slot 3 becomes part of the stream if the writer fills slot 2.
	createLateAndSweep(0, 3)
	f.expectSlots(1, 3)

	f.release(1, 1)
	f.sealCleanly()
	createLateAndSweep(1)
	f.expectSlots(2)
}

func TestSweepDeletesAnswersOnlyOfSealedStreamThatNoShardNeeds(t *testing.T) {
	f, key := newFixture(t), GetAnswersKey(testStreamID)
	expectAnswersAfterSweep := func(m *clustermap.Map, isExpected bool) {
		t.Helper()
		if _, err := Sweep(t.Context(), f.reader.Client, m); err != nil {
			t.Fatal(err)
		}
		if _, err := f.reader.Client.Get(t.Context(), key, bucket.Range{}); (err == nil) != isExpected {
			t.Fatalf("reading the answers gives the error %v; expected them to exist: %t", err, isExpected)
		}
	}
	if err := f.reader.Client.Create(t.Context(), key, make([]byte, 100)); err != nil {
		t.Fatal(err)
	}
	var stored clustermap.Stored
	storeMap := func(members []clustermap.Member, configs ...clustermap.Config) *clustermap.Map {
		t.Helper()
		m := &clustermap.Map{Members: members, Shards: []clustermap.Shard{{Configs: configs}}}
		m.IndexMembers()
		var err error
		if stored, err = clustermap.Swap(t.Context(), f.reader.Client, m, stored.ETag); err != nil {
			t.Fatal(err)
		}
		return m
	}
	beforeJoin := storeMap(nil)
	expectAnswersAfterSweep(beforeJoin, true)
	f.sealCleanly()
	members := []clustermap.Member{{Identity: clustermap.Identity{Incarnation: testStreamID}}}
	beforeRole := storeMap(slices.Clone(members))
	members[0].State = clustermap.Dead
	config := clustermap.Config{Epoch: 1, Replicas: [3]clustermap.Incarnation{testStreamID}, IsActive: true}
	expectAnswersAfterSweep(storeMap(members, config), true)
	// A paused or replaced controller sweeps with a stale map.
	expectAnswersAfterSweep(beforeJoin, true)
	expectAnswersAfterSweep(beforeRole, true)
	expectAnswersAfterSweep(storeMap(nil, clustermap.Config{Epoch: 2, IsActive: true}), false)
}

func TestAbandonedEntryPrecedesLowerIndexOfLaterEpoch(t *testing.T) {
	f, deletion := newFixture(t), record.Position{Epoch: 2}
	f.flush(0)
	mayHold, err := f.reader.MayHoldEntries(t.Context(), 0, deletion)
	if !mayHold || err != nil || !f.writer.HoldsEntries(0, deletion) {
		t.Errorf("MayHoldEntries = %v, %v and HoldsEntries = %v; expected both to find the entry",
			mayHold, err, f.writer.HoldsEntries(0, deletion))
	}
	if !holdsRelocatedLog([]relocatedLog{{firstEpoch: 1, firstIndex: 1}}, 0, deletion) {
		t.Error("expected holdsRelocatedLog to find the entry")
	}
}
