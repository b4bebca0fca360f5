package e2e

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/longtest"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const smallestMemoryLimitBytes, longLogRecordCount = 96 << 20, 460

// startWithLongLog returns large nodes that have flushed 46 MB of one shard's log.
func startWithLongLog(t *testing.T) *fixture {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("the peak memory is read from /proc")
	}
	config := backupSourceConfig
	config.MemoryLimitBytes = 4 << 30
	f, value := startFixture(t, config), make([]byte, 100_000)
	for index := range longLogRecordCount {
		rand.Read(value)
		_, err := f.client.Put(clustertest.NewContext(t), "alice", "blobs", fmt.Sprint(index), value)
		requireSuccess(t, err)
	}
	f.waitForFlush()
	return f
}

// checkSmallestNodes serves that shard from bucketURL, and returns an error if a node exceeds its memory limit.
func (f *fixture) checkSmallestNodes(bucketURL string) (excess error) {
	t := f.t
	small := clustertest.Start(t, devcluster.Config{
		NodeCount: 3, RackCount: 3, ShardCount: backupSourceConfig.ShardCount,
		MemoryLimitBytes: smallestMemoryLimitBytes,
		NodeArguments:    []string{"--bucket", bucketURL, "--bucket-endpoint", f.Bucket.URL},
	})
	c := newClient(t, small.GetEndpoints())
	clustertest.WaitUntil(t, func() error {
		_, err := c.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte("text"))
		return err
	})
	for _, index := range []int{0, longLogRecordCount - 1} {
		_, err := c.Get(clustertest.NewContext(t), "alice", "blobs", fmt.Sprint(index))
		requireSuccess(t, err)
	}
	return checkPeakMemory(t, small.Nodes)
}

// checkPeakMemory returns an error if one of nodes has exceeded smallestMemoryLimitBytes.
func checkPeakMemory(t *testing.T, nodes []devcluster.NodeDescription) (excess error) {
	for _, node := range nodes {
		peakBytes, err := testcluster.ReadPeakMemoryBytes(node.PID)
		requireSuccess(t, err)
		t.Logf("the peak of %s is %d MiB", node.ID, peakBytes>>20)
		if peakBytes > smallestMemoryLimitBytes {
			excess = fmt.Errorf("%s used %d MiB, which exceeds its memory limit", node.ID, peakBytes>>20)
		}
	}
	return excess
}

func TestLongRestoredLogFitsSmallestNodes(t *testing.T) {
	longtest.Require(t)
	const backupURL = "s3://qshard/large-log"
	f := startWithLongLog(t)
	f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL,
		"--to", backupURL).expectSuccess()
	f.runCommand("", "restore", "--to", restoredURL, "--from-endpoint", f.Bucket.URL,
		"--from", backupURL).expectSuccess()
	requireSuccess(t, f.checkSmallestNodes(restoredURL))
}

func TestLongInheritedLogFitsSmallestNodes(t *testing.T) {
	longtest.Require(t)
	f := startWithLongLog(t)
	for _, node := range f.Nodes {
		f.signalNode(node.ID, syscall.SIGTERM)
	}
	for index := range f.Nodes {
		requireSuccess(t, f.WaitForExit(clustertest.NewContext(t), index))
	}
	requireSuccess(t, f.checkSmallestNodes(f.Bucket.Location))
}

// Only a table reaches the disk cache. Without the flag, the first checkpoint would follow 30 s without a write.
func TestLogLimitStartsCheckpoints(t *testing.T) {
	const maxDelay = 25 * time.Second
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--log-limit=100"}})
	marker, writtenAt := f.putMarkedRecord("alice"), time.Now()
	f.waitForCache(f.getPlacement("alice").Owner, marker, true)
	if delay := time.Since(writtenAt); delay > maxDelay {
		t.Errorf("the checkpoint followed after %v, expected at most %v", delay, maxDelay)
	}
}
