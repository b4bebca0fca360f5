package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestRollbackKeepsWriteBeforeLateFirstAnswer(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	options, ctx := client.Options{Endpoints: cluster.GetEndpoints()}, clustertest.NewContext(t)
	user, operator, at := newClient(t, options), newClient(t, options), time.Now()
	_, err := user.Put(ctx, "alice", "posts", "bad", nil)
	expectError(t, err)
	var postErr error
	delayFirstAnswer := sync.OnceFunc(func() {
		time.Sleep(2 * time.Second)
		_, postErr = user.Put(ctx, "alice", "posts", "new", nil)
	})
	operator.SetDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		delayFirstAnswer()
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	rollbackOptions := client.RollbackOptions{At: at, StepTimeout: clustertest.Timeout}
	rollbackOptions.SaveStart = func(start string) error {
		rollbackOptions.Start = start
		return nil
	}
	// The second run resumes the first.
	for _, deletedCount := range []int{1, 0} {
		result, err := operator.RollBackAccount(ctx, "alice", rollbackOptions)
		expectError(t, err)
		expectError(t, postErr)
		if result.Deleted.Count != deletedCount || result.Conflicts.Count != 1 ||
			result.Conflicts.Names[0].Key != "new" {
			t.Errorf("the result is %+v, expected %d deletions, and a conflict for the key new", result, deletedCount)
		}
	}
}
