package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

func TestLongShardIsWritableSoonAfterAllReplicasRestartOnASlowBucket(t *testing.T) {
	longtest.Require(t)
	f := startFixture(t, devcluster.Config{NodeCount: 6, ShardCount: 24})
	write := func() error {
		_, err := f.client.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte("text"))
		return err
	}
	requireSuccess(t, write())
	f.waitUntilFlushed(1)
	f.setBucketSettings(`{"put_latency_ms": [2000, 2000]}`)
	defer f.refusals.BeginFault()()
	placement, killTime := f.getPlacement("alice"), time.Now()
	replicas := append([]string{placement.Owner}, placement.Followers...)
	for _, id := range replicas {
		f.signalNode(id, syscall.SIGKILL)
	}
	for _, id := range replicas {
		_ = f.WaitForExit(clustertest.NewContext(t), f.FindNode(id)) // It reports the signal.
		requireSuccess(t, f.Restart(f.FindNode(id)))
	}
	clustertest.WaitUntil(t, write)
	if outage := time.Since(killTime); outage > 15*time.Second {
		t.Errorf("the outage of %v exceeds 15 s", outage)
	}
}
