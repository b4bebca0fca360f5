package health

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestStatusWithMostLossReportsFitsInFrame(t *testing.T) {
	const reportCount = 4 * 65536
	v := newView()
	for index := range reportCount {
		v.Map.LossReports = append(v.Map.LossReports, clustermap.LossReport{
			Shard: record.ShardID(index / 4), Epoch: record.Epoch(math.MaxInt32 - 4 + index%4),
			TimeMs: int64(index), IsAcknowledged: index > 0,
		})
	}
	cluster := v.GetCluster()
	if encoded, err := json.Marshal(cluster); err != nil || len(encoded) > wire.MaxReplyBodyBytes/2 {
		t.Fatalf("the status has %d bytes, with the error %v", len(encoded), err)
	}
	first, last := cluster.LossReports[0], cluster.LossReports[len(cluster.LossReports)-1]
	if cluster.LossReportCount != reportCount || first.IsAcknowledged || last.Time.UnixMilli() != reportCount-1 {
		t.Errorf("%d reports are listed from %+v to %+v, expected the unacknowledged one and the newest",
			cluster.LossReportCount, first, last)
	}
	if reports := v.GetShard(0).LossReports; len(reports) != 4 {
		t.Errorf("shard 0 has the reports %+v, expected 4", reports)
	}
}

func TestLossProblemGivesExactTimeOfNewestReport(t *testing.T) {
	v := newView()
	v.Map.LossReports = []clustermap.LossReport{{TimeMs: 1269}}
	if summary := v.GetCluster().Problems[0].Summary; !strings.Contains(summary, "1970-01-01T00:00:01.269Z") {
		t.Errorf("the summary is %q, expected a time that acknowledges the report", summary)
	}
}
