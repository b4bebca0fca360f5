package checker

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestScenariosOnRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts clusters")
	}
	// The storm needs 12 nodes to lose five.
	for scenario, nodeCount := range map[string]int{"backlog": 6, "correlated-loss": 6, "recovery-storm": 12, "random": 6} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			result, err := Run(t.Context(), Config{
				Scenario: scenario, Binary: clustertest.GetBinary(t), Directory: t.TempDir(), Output: t.Output(),
				Duration: 10 * time.Second, WarmUp: 2 * time.Second, RebalanceWait: 3 * time.Second,
				NodeCount: nodeCount, RackCount: 6, FeedCount: 3, ShardCount: 32, CommitPolicy: PolicyInSync,
				BucketLatencyMs: [2]float64{2, 10}, DiscountsStalls: true,
				Load: Load{Rate: 200, ReadRatio: 1, ValueBytes: 256, HistoryRate: 200, ConsumerCount: 2, Seed: 1},
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, violation := range result.Violations {
				t.Error(violation.Text)
			}
		})
	}
}
