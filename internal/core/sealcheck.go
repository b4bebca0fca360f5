package core

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// sealCheck schedules the requests that an expired lease waits for. See lease.Lease.NeedsSealCheck.
type sealCheck struct {
	runningCount int
	nextStartAt  time.Duration
}

// maybeCheckSeal lets checks overlap, so that one which hangs delays the lease by only pollInterval.
func (c *Core) maybeCheckSeal() {
	check, start := &c.poller.sealCheck, c.readClocks()
	if !c.lease.NeedsSealCheck() || start.Monotonic < check.nextStartAt {
		return
	}
	if check.runningCount == maxPollCount {
		c.lease.RecordFailedSealCheck(start)
		return
	}
	check.runningCount, check.nextStartAt = check.runningCount+1, start.Monotonic+pollInterval
	stream := logstream.Stream{Client: c.bucket.WithMaxAttempts(1), ID: c.self}
	c.config.Executor.Spawn(func(ctx context.Context) func() {
		isSealed, err := stream.ProbeSeal(bucket.WithPriority(ctx, bucket.PriorityRecovery))
		return func() {
			check.runningCount--
			switch {
			case err != nil:
				c.lease.RecordFailedSealCheck(start)
				c.config.Logger.Warn("listing this process's log stream failed", "error", err)
			case isSealed:
				c.exitAsDead()
			default:
				c.lease.RecordUnsealedStream(start)
			}
		}
	})
}
