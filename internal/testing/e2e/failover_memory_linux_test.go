package e2e

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

func TestLongSecondFailoverFitsSmallestNodes(t *testing.T) {
	longtest.Require(t)
	const pausedIndex, killedIndex = 1, 3
	cluster := clustertest.Start(t, devcluster.Config{
		NodeCount: 4, RackCount: 4, ShardCount: 4096, MemoryLimitBytes: smallestMemoryLimitBytes,
		NodeArguments:   []string{"--processors=2"},
		BucketArguments: []string{"--put-latency-ms=50,500", "--get-latency-ms=50,500"},
	})
	for _, node := range cluster.Nodes {
		pinToTwoCPUs(t, node.PID)
	}
	load := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "bench", "--rate", "400",
		"--duration", "1h", "--endpoint", strings.Join(cluster.GetEndpoints(), ","))
	requireSuccess(t, load.Start())
	t.Cleanup(func() { _ = load.Wait() }) // The context's end kills it.
	time.Sleep(30 * time.Second)
	requireSuccess(t, cluster.Signal(killedIndex, syscall.SIGKILL))
	time.Sleep(4 * time.Second)
	requireSuccess(t, cluster.Signal(pausedIndex, syscall.SIGSTOP))
	time.Sleep(6 * time.Second)
	requireSuccess(t, cluster.Signal(pausedIndex, syscall.SIGCONT))
	time.Sleep(15 * time.Second)
	requireSuccess(t, checkPeakMemory(t, cluster.Nodes[:killedIndex]))
}
