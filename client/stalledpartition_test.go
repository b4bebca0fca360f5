package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestStalledPartitionDelaysNoOtherCheckOfTime(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		cluster := wiretest.StartOn(t, 2, 4096, network.listen)
		cluster.Announce(cluster.AssignShards(0, 1))
		nodes := cluster.Nodes
		c := network.newClient(t, client.Options{Endpoints: []string{nodes[0].Address}})
		nodes[1].Stop()
		checkTime := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_ = c.CheckPastTime(ctx, time.Now())
			time.Sleep(time.Millisecond)
			return ctx.Err()
		}
		expectError(t, checkTime())
		ctx, cancel := context.WithCancel(t.Context())
		var poll sync.WaitGroup
		defer poll.Wait()
		defer cancel()
		poll.Go(func() {
			_, _ = c.ReadChanges(ctx, client.ChangeOptions{Since: time.Now(), Partition: 1, PartitionCount: 2})
		})
		time.Sleep(time.Second)
		expectError(t, checkTime())
	})
}
