package nodereport

import (
	"reflect"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func encodeAndDecode(t *testing.T, report *Report) *Report {
	t.Helper()
	payload, err := Encode(report)
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := Decode(payload)
	if err != nil {
		t.Fatal(err)
	}
	clear(payload)
	return decoded
}

func TestReportRoundTrips(t *testing.T) {
	expected := &Report{
		Join:          &clustermap.Identity{Incarnation: 1<<64 - 1, ID: "n1"},
		MapController: 1<<63 + 1, RequestCounts: [][2]uint32{{1, 9}},
		Shards: []Shard{
			{Shard: 1, Epoch: 2, CanStart: true, LossAfter: &record.Position{}}, {GapBytes: [2]int64{0, 5}},
		},
		Figures: status.Figures{WriteCount: 7, CommitP99Ms: 0.25},
		Health:  Health{PutLatency: time.Second, Failures: []status.Failure{{Message: "timeout"}}},
	}
	if actual := encodeAndDecode(t, expected); !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, expected %+v", actual, expected)
	}
}

func TestEncodeReplacesInvalidUTF8(t *testing.T) {
	actual := encodeAndDecode(t, &Report{Shards: []Shard{{Failure: "a\xff"}}}).Shards[0].Failure
	if actual != "a\uFFFD" {
		t.Errorf("Failure is %q, expected a replacement character", actual)
	}
}
