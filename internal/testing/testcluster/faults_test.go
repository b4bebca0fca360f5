package testcluster

import (
	"io"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestSignalNodesReturnsOnceAllThreadsHaveStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster")
	}
	options := &Options{
		Binary: clustertest.GetBinary(t), Dir: t.TempDir(), CommitPolicy: PolicyInSync,
		NodeCount: 3, RackCount: 3, FeedCount: 3, ShardCount: 3, BucketLatencyMs: []float64{2, 10}, GetsPerNode: -1,
	}
	_, err := Run(t.Context(), options, Setup{Name: "pause", Output: io.Discard}, func(c *Cluster) error {
		pid := c.Processes.Nodes[0].PID
		for index := range 200 {
			if c.SignalNodes(syscall.SIGCONT, 0); !hasRunningThread(pid) {
				t.Errorf("no thread runs after SIGCONT %d", index)
			}
			if c.SignalNodes(syscall.SIGSTOP, 0); hasRunningThread(pid) {
				t.Errorf("a thread runs after SIGSTOP %d", index)
			}
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
