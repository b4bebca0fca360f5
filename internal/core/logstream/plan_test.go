package logstream

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestPlannedStreamWithoutItsLastSegmentIsCorrupt(t *testing.T) {
	f, plan := newFixture(t), Plan{ID: testStreamID}
	plan.AddFragment(0, newPosition(1))
	fragment := record.Fragment{Entries: []record.Entry{record.NewEntry(newPosition(1), record.EntryStart, nil)}}
	key, _ := plan.DescribeFragment(0)
	if err := f.reader.Client.Create(t.Context(), key, plan.EncodeFragment(0, fragment)); err != nil {
		t.Fatal(err)
	}
	// The last read finds the seal of the second.
	for _, shouldSeal := range []bool{false, true, false} {
		_, err := f.read(shouldSeal)
		f.expectCorruption(err, getSlotKey(testStreamID, 1))
	}
}

func TestShardWithoutCheckpointDelaysNoErasureInPlannedStream(t *testing.T) {
	f := newFixture(t)
	plan := Plan{ID: testStreamID, TimeMs: f.getExpiry().NowMs}
	fragment := record.Fragment{Entries: []record.Entry{record.NewEntry(newPosition(1), record.EntryStart, nil)}}
	for shard := range record.ShardID(2) {
		plan.AddFragment(shard, newPosition(1))
		key, _ := plan.DescribeFragment(int(shard))
		if err := f.reader.Client.Create(t.Context(), key, plan.EncodeFragment(int(shard), fragment)); err != nil {
			t.Fatal(err)
		}
	}
	if err := plan.Finish(t.Context(), f.reader.Client); err != nil {
		t.Fatal(err)
	}
	f.checkpointAge, f.released[1] = time.Minute, 1
	f.trimAsController(time.Minute)
	f.expectMayHoldEntries(1, 1, true)
	f.trimAsController(15 * time.Second)
	f.expectMayHoldEntries(0, 1, true)
	f.expectMayHoldEntries(1, 1, false)
	if contents, err := f.read(false); err != nil || len(contents.Logs[0].Fragments) != 1 {
		t.Errorf("the stream has %+v and the error %v, expected the fragment of shard 0", contents, err)
	}
}
