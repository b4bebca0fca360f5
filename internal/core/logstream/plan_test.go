package logstream

import (
	"testing"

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
