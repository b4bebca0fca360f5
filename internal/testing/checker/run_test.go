package checker

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestRandomFaultsOnRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	result, err := Run(t.Context(), Config{
		Scenario: "random", Duration: 10 * time.Second, WarmUp: 2 * time.Second, RebalanceWait: 3 * time.Second, Binary: clustertest.GetBinary(t), Directory: t.TempDir(), Output: t.Output(),
		NodeCount: 6, RackCount: 6, FeedCount: 3, ShardCount: 32, CommitPolicy: PolicyInSync, BucketLatencyMs: [2]float64{2, 10},
		Load: Load{Rate: 200, ReadRatio: 1, ValueBytes: 256, HistoryRate: 200, ConsumerCount: 2, Seed: 1}, DiscountsStalls: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range result.Violations {
		t.Error(violation.Text)
	}
}
