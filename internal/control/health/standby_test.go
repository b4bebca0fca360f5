package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func TestStandbyStateAndProblems(t *testing.T) {
	for name, scenario := range map[string]struct {
		report   *nodereport.Standby
		expected status.Standby
		kind     status.Kind
		cause    string
	}{
		"no report": {expected: status.Standby{State: status.StandbyUnknown, UnknownShardCount: 1}},
		"following": {
			report: &nodereport.Standby{ShardCount: 1, Lag: time.Second, LossTimeMs: 5},
			expected: status.Standby{
				State: status.StandbyFollowing, LagMs: 1000, LastSourceLoss: time.UnixMilli(5).UTC(),
			},
		},
		"copying": {
			report:   &nodereport.Standby{ShardCount: 1, Lag: time.Hour, IncompleteCount: 1},
			expected: status.Standby{State: status.StandbyCopying, LagMs: 3_600_000, CopyingShardCount: 1},
			kind:     status.KindStandbyCopying,
		},
		"behind": {
			report: &nodereport.Standby{
				ShardCount: 1, Lag: time.Minute, Failure: "silent", FailureCode: record.CodeUnavailable,
			},
			expected: status.Standby{
				State: status.StandbyFollowing, LagMs: 60_000, Failure: "shard 0: unavailable: silent",
			},
			kind: status.KindStandbyBehind, cause: "silent",
		},
		"stopped in its copy": {
			report: &nodereport.Standby{
				ShardCount: 1, IncompleteCount: 1, StoppedCount: 1,
				Failure: "gone", FailureCode: record.CodeCursorExpired,
			},
			expected: status.Standby{
				State: status.StandbyStopped, CopyingShardCount: 1, StoppedShardCount: 1,
				Failure: "shard 0: cursor_expired: gone",
			},
			kind: status.KindStandbyStopped, cause: "gone",
		},
	} {
		v := newView()
		v.Map.Source.ClusterID, scenario.expected.SourceClusterID = "source", "source"
		v.Reports[0].Standby = scenario.report
		cluster := v.GetCluster()
		if *cluster.Standby != scenario.expected {
			t.Errorf("%s: the standby is %+v, expected %+v", name, cluster.Standby, scenario.expected)
		}
		hasProblem := slices.ContainsFunc(cluster.Problems, func(problem status.Problem) bool {
			return problem.Kind == scenario.kind && strings.Contains(problem.Summary, scenario.cause)
		})
		if !hasProblem && (scenario.kind != "" || len(cluster.Problems) > 0) {
			t.Errorf("%s: the problems are %+v, expected the kind %q", name, cluster.Problems, scenario.kind)
		}
	}
}
