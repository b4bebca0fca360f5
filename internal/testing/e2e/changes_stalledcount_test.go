package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// waitForStalledShardCount waits until every shard serves or waits, and a caught-up page counts those that wait.
func (f *fixture) waitForStalledShardCount(endpoint string, hasWaitingShards bool) {
	f.t.Helper()
	// A wrong count is a failure after this long with settled shards, and not only after clustertest.Timeout.
	const timeout = 30 * time.Second
	var deadline time.Time
	clustertest.WaitUntil(f.t, func() error {
		shards := f.getStatus().Shards
		if shards.Serving+shards.Waiting != shards.Total || (shards.Waiting > 0) != hasWaitingShards {
			deadline = time.Time{}
			return fmt.Errorf("the shards are %+v", shards)
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		request, err := http.NewRequestWithContext(clustertest.NewContext(f.t), http.MethodPost,
			endpoint+"/v1/changes", strings.NewReader(fmt.Sprintf(`{"since":%q}`, beforeAllWrites)))
		requireSuccess(f.t, err)
		statusCode, _, body := clustertest.SendWithRetries(f.t, http.DefaultTransport, request)
		var page struct {
			HasMore           bool `json:"has_more"`
			StalledShardCount int  `json:"stalled_shard_count"`
		}
		requireSuccess(f.t, json.Unmarshal([]byte(body), &page))
		if statusCode != http.StatusOK || page.HasMore || page.StalledShardCount != shards.Waiting {
			err = fmt.Errorf("the reply is %d %s, expected %d stalled shards", statusCode, body, shards.Waiting)
			if time.Now().After(deadline) {
				f.t.Fatal(err)
			}
		}
		return err
	})
}

// With the quorum policy, a shard waits once its owner and a follower are silent.
func TestStalledShardCountEqualsWaitingShards(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--commit-policy=quorum"}})
	shard := f.getPlacement("alice")
	replicas := []int{f.FindNode(shard.Owner), f.FindNode(shard.Followers[0])}
	endpoint := f.Nodes[f.FindNode(shard.Followers[1])].HTTPURL
	f.waitForStalledShardCount(endpoint, false)
	endFault := f.refusals.BeginFault()
	defer endFault()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, index := range replicas {
			requireSuccess(t, f.Signal(index, signal))
		}
		f.waitForStalledShardCount(endpoint, signal == syscall.SIGSTOP)
	}
}
