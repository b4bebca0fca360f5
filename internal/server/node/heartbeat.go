package node

import (
	"context"
	"math/rand/v2"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/task"
)

// storeHeartbeats runs outside the core and its monitor of the bucket, because no node depends on a heartbeat.
func (n *node) storeHeartbeats(ctx context.Context) func() {
	client, etag := bucket.Client{Store: n.store, Runtime: task.Goroutines{}, MaxAttempts: bucket.JobAttemptCount}, ""
	ctx = bucket.WithPriority(ctx, bucket.PriorityRecovery)
	for delay, hasFailed := heartbeat.Interval, false; client.Runtime.Sleep(ctx, delay) == nil; {
		var running []clustermap.Incarnation
		var err error
		if n.loop.Call(func() { running = n.core.ListRunning() }) && len(running) > 0 {
			etag, err = heartbeat.Store(ctx, client, running, rand.Uint64(), etag)
		}
		// The first PUT of a new controller fails, and gives it the ETag.
		if delay = heartbeat.Interval; err != nil && !hasFailed {
			delay = 0
		}
		hasFailed = err != nil
	}
	return nil
}
