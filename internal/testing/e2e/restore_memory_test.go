package e2e

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/longtest"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

func TestLongRestoredLogFitsSmallestNodes(t *testing.T) {
	longtest.Require(t)
	if runtime.GOOS != "linux" {
		t.Skip("the peak memory is read from /proc")
	}
	const limitBytes, valueBytes, recordCount, backupURL = 96 << 20, 100_000, 460, "s3://qshard/large-log"
	config := backupSourceConfig
	config.MemoryLimitBytes = 4 << 30
	f, value := startFixture(t, config), make([]byte, valueBytes)
	for index := range recordCount {
		rand.Read(value)
		_, err := f.client.Put(clustertest.NewContext(t), "alice", "blobs", fmt.Sprint(index), value)
		requireSuccess(t, err)
	}
	f.waitForFlush()
	f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL,
		"--to", backupURL).expectSuccess()
	f.runCommand("", "restore", "--to", restoredURL, "--from-endpoint", f.Bucket.URL,
		"--from", backupURL).expectSuccess()
	restored := clustertest.Start(t, devcluster.Config{
		NodeCount: 3, RackCount: 3, ShardCount: config.ShardCount, MemoryLimitBytes: limitBytes,
		NodeArguments: []string{"--bucket", restoredURL, "--bucket-endpoint", f.Bucket.URL},
	})
	c := newClient(t, restored.GetEndpoints())
	clustertest.WaitUntil(t, func() error {
		_, err := c.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte("text"))
		return err
	})
	for _, index := range []int{0, recordCount - 1} {
		_, err := c.Get(clustertest.NewContext(t), "alice", "blobs", fmt.Sprint(index))
		requireSuccess(t, err)
	}
	for _, node := range restored.Nodes {
		peakBytes, err := testcluster.ReadPeakMemoryBytes(node.PID)
		requireSuccess(t, err)
		if peakBytes > limitBytes {
			t.Errorf("%s used %d MiB, which exceeds its memory limit", node.ID, peakBytes>>20)
		}
	}
}
