package nodereport

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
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
		Stats:  status.NodeStats{WriteCount: 7, CommitP99Ms: 0.25},
		Health: Health{PutLatency: time.Second, Failures: []status.Failure{{Message: "timeout"}}},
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

func TestReportOfMostWaitingShardsFitsInFrame(t *testing.T) {
	report := &Report{Shards: make([]Shard, 65536)}
	for index := range report.Shards {
		report.Shards[index] = Shard{
			Shard: record.ShardID(index), Epoch: 1000, IsRecovering: true, Cause: strings.Repeat("c", 40),
			WaitingFor: slices.Repeat([]clustermap.Incarnation{math.MaxUint64}, 5), CanStart: index == 65535,
		}
	}
	encoded, err := Encode(report)
	if err != nil || len(encoded) > wire.MaxPayloadBytes {
		t.Fatalf("the report has %d bytes, with the error %v", len(encoded), err)
	}
	decoded, err := Decode(encoded)
	if err != nil {
		t.Fatal(err)
	}
	if first, last := decoded.Shards[0], decoded.Shards[len(decoded.Shards)-1]; first.Cause == "" || !last.CanStart {
		t.Errorf("the shards are %+v to %+v, expected the first cause and the shard that can start", first, last)
	}
}
