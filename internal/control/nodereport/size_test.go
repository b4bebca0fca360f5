package nodereport

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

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
