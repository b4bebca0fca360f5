package e2e

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/longtest"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// The load exceeds what the nodes accept, so it fills every budget. One node is killed meanwhile.
func TestLongSmallestNodesStayWithinMemoryLimit(t *testing.T) {
	longtest.Require(t)
	const limitBytes = 96 << 20
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 4, MemoryLimitBytes: limitBytes})
	checkPeak := func(node *devcluster.NodeDescription) {
		peakBytes, err := testcluster.ReadPeakMemoryBytes(node.PID)
		requireSuccess(t, err)
		t.Logf("%s used %d MiB", node.ID, peakBytes>>20)
		if peakBytes > limitBytes {
			t.Errorf("%s used %d bytes, expected at most %d", node.ID, peakBytes, limitBytes)
		}
	}
	var output strings.Builder
	load := newCommand(t, clustertest.GetBinary(t), "bench", "--json", "--rate=3000", "--value-size=10000",
		"--read-ratio=1", "--duration=20s", "--in-flight-limit=64MiB",
		"--endpoint", strings.Join(cluster.GetEndpoints(), ","))
	load.Stdout = &output
	requireSuccess(t, load.Start())
	time.Sleep(12 * time.Second)
	checkPeak(&cluster.Nodes[0])
	requireSuccess(t, cluster.Restart(0))
	exitCode := waitForExitCode(t, load)
	var report struct{ Acknowledged, Refused, Wrong int }
	if err := json.Unmarshal([]byte(output.String()), &report); err != nil ||
		report.Acknowledged == 0 || report.Wrong > 0 {
		t.Fatalf("bench exited with %d and %s, expected acknowledged writes and no wrong answer", exitCode, &output)
	}
	t.Logf("%+v", report)
	for index := range cluster.Nodes {
		checkPeak(&cluster.Nodes[index])
	}
}
