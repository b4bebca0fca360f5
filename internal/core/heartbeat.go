package core

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
)

// maxHeartbeatPutCount PUTs may be in flight. They expect the same ETag, so one that hangs does not stop the counter.
const maxHeartbeatPutCount = 8

// heartbeatWriter is the state of the heartbeats that this process stores as the controller.
type heartbeatWriter struct {
	etag         string
	storeCount   uint64
	runningCount int
	nextStoreAt  time.Duration
	hasFailed    bool
}

// maybeStoreHeartbeat bypasses the monitor of the bucket, because no request of a client depends on a heartbeat.
func (c *Core) maybeStoreHeartbeat() {
	w, startedAt := &c.heartbeats, c.config.Executor.Now()
	if !c.controller.IsActing() || c.guard.GetMapFault() != nil ||
		startedAt < w.nextStoreAt || w.runningCount == maxHeartbeatPutCount {
		return
	}
	w.storeCount, w.runningCount, w.nextStoreAt = w.storeCount+1, w.runningCount+1, startedAt+heartbeat.Interval
	client := bucket.Client{Store: c.config.Store, Runtime: c.config.Executor, MaxAttempts: bucket.JobAttemptCount}
	running, nonce, expectedETag := c.listRunning(), uint64(c.self)+w.storeCount, w.etag
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		etag, err := heartbeat.Store(bucket.WithPriority(ctx, bucket.PriorityMap), client, running, nonce, expectedETag)
		return func() {
			w.runningCount--
			if c.config.Executor.Now()-startedAt > c.stream.GetBrownoutLatency() {
				c.stream.SuspectBrownout()
			}
			hasFailed := err != nil && etag == expectedETag
			if hasFailed && !w.hasFailed {
				c.config.Logger.Warn("storing the heartbeat failed", "error", err)
			}
			w.hasFailed = hasFailed
			if w.etag != expectedETag || etag == expectedETag {
				return
			}
			// The later PUTs in flight will fail. So does the first of a new controller, which gives it the ETag.
			if w.etag, w.nextStoreAt = etag, startedAt; err == nil {
				w.nextStoreAt += heartbeat.Interval
			}
		}
	})
}

func (c *Core) listRunning() (running []clustermap.Incarnation) {
	for _, report := range c.controller.ListReports() {
		if !report.IsStopped && !report.IsFlushOverdue {
			running = append(running, report.Sender)
		}
	}
	return running
}
