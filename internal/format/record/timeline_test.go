package record_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestRevisionsRoundTripAndSortByPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Make[record.Revision]().Draw(t, "a"), rapid.Make[record.Revision]().Draw(t, "b")
		parsed, err := record.ParseRevision(a.String())
		expectSame(t, []any{parsed, err}, []any{a, nil})
		expectSame(t, a.String()[:24], fmt.Sprintf("%08x%016x", uint32(a.Position.Epoch), a.Position.Index))
		if a.Position != b.Position {
			expectSame(t, strings.Compare(a.String(), b.String()), a.Position.Compare(b.Position))
		}
	})
	position := record.Position{Epoch: 1, Index: 2}.String()
	for _, suffix := range []string{"1", "00000001", "0000000000000000", "000000000000000g", "000000000000000001"} {
		if _, err := record.ParseRevision(position + suffix); getCode(err) != record.CodeInvalidArgument {
			t.Errorf("the suffix %q gave %v, expected invalid_argument", suffix, err)
		}
	}
}

func TestEpochKeepsItsTimelineUntilThatIsDropped(t *testing.T) {
	var timelines record.Timelines
	for number := range record.Epoch(record.MaxTimelineCount + 1) {
		timelines = timelines.Extend(record.Timeline{FirstEpoch: 10 * (number + 1), ID: record.TimelineID(number + 1)})
	}
	for epoch, expected := range map[record.Epoch]record.TimelineID{
		9: 0, 10: 0, 19: 0, 20: 2, 29: 2, 30: 3, 1 << 31: record.MaxTimelineCount + 1,
	} {
		id := timelines.FindID(epoch)
		if id != expected || timelines.IsForeign(epoch, 0) || !timelines.IsForeign(epoch, 1) {
			t.Errorf("epoch %d has the timeline %v, expected %v", epoch, id, expected)
		}
	}
}

func TestChangeOmitsTheTimelinesOfConditions(t *testing.T) {
	encodeWrite := func(accountTimeline, recordTimeline record.TimelineID) []byte {
		position, name := record.Position{Epoch: 5, Index: 1}, []byte("n")
		encoded := record.AppendWriteHeader(nil, &record.WriteHeader{
			ID: record.RequestID{6: 0x70, 8: 0x80}, Account: name, OperationCount: 1,
			HasIfAccountRevision: true, IfAccountRevision: position, IfAccountTimeline: accountTimeline,
		})
		return record.AppendOperation(encoded, &record.Operation{
			Collection: name, Key: name, Value: name,
			HasIfRevision: true, IfRevision: position, IfTimeline: recordTimeline,
		})
	}
	for ids, expected := range map[[2]record.TimelineID][]any{
		{7, 7}: {0, false}, {0, 7}: {0, false}, {8, 0}: {record.NoOperation, true}, {7, 8}: {0, true},
	} {
		write, err := record.ParseWrite(encodeWrite(ids[0], ids[1]))
		if err != nil || !bytes.Equal(write.EncodeAsChange(), encodeWrite(0, 0)) {
			t.Errorf("the timelines %v give the error %v and the change %x", ids, err, write.EncodeAsChange())
		}
		index, isForeign := write.FindForeignCondition(record.Timelines{{FirstEpoch: 5, ID: 7}})
		expectSame(t, []any{index, isForeign}, expected)
	}
}

func FuzzReadTimelines(f *testing.F) {
	f.Add(record.AppendTimelines(nil, record.Timelines{{FirstEpoch: 2, ID: 9}, {FirstEpoch: 5, ID: 3}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		d := codec.NewDecoder(encoded)
		timelines := record.ReadTimelines(&d)
		if d.Finish() != nil {
			return
		}
		d = codec.NewDecoder(record.AppendTimelines(nil, timelines))
		isMissed := func(timeline record.Timeline) bool { return timelines.FindID(timeline.FirstEpoch) != timeline.ID }
		if !slices.Equal(record.ReadTimelines(&d), timelines) || slices.ContainsFunc(timelines, isMissed) {
			t.Errorf("the timelines %v do not round-trip, or are out of order", timelines)
		}
	})
}
