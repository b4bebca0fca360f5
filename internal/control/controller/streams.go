package controller

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

const (
	// streamCheckInterval separates the checks of one absent member's stream.
	streamCheckInterval = 4 * time.Second
	maxStreamAttempts   = 5
)

// IsNeeded is clustermap.Map.IsNeeded.
func IsNeeded(m *clustermap.Map, member clustermap.Incarnation) bool { return m.IsNeeded(member) }

// maintainStreams checks the streams of members that are not up. It deletes those that no
// shard needs, and looks for the clean seal of a member that stopped without the controller hearing.
func (c *Controller) maintainStreams() {
	now, current := c.executor.Now(), c.current.Map
	for _, member := range current.Members {
		h := c.getHistory(member.Incarnation)
		if member.State == clustermap.Up {
			h.isCollected, h.nextStreamCheckAt = false, now+streamCheckInterval/2
			continue
		}
		isDone := member.IsCollected || h.isCollected && (h.isSealed || member.State == clustermap.Down)
		if isDone || h.isStreamBusy || now < h.nextStreamCheckAt {
			continue
		}
		h.nextStreamCheckAt = now + streamCheckInterval
		switch {
		case !current.IsReferenced(member.Incarnation):
			c.inspectStream(member.Incarnation, func(ctx context.Context, stream logstream.Stream) (bool, bool, error) {
				isCollected, err := stream.Collect(bucket.WithPriority(ctx, bucket.PriorityBackground), current)
				return isCollected && member.State == clustermap.Dead, isCollected, err
			})
		case member.State == clustermap.Dead && !h.isSealed && IsNeeded(current, member.Incarnation):
			// A process that was wrongly declared dead stops at the seal, even if no shard can recover yet.
			c.inspectStream(member.Incarnation, func(ctx context.Context, stream logstream.Stream) (bool, bool, error) {
				contents, err := stream.Read(bucket.WithPriority(ctx, bucket.PriorityBackground), &logstream.Request{ShouldSeal: true})
				return contents.IsSealed, false, err
			})
		case member.State == clustermap.Down && IsNeeded(current, member.Incarnation):
			c.inspectStream(member.Incarnation, func(ctx context.Context, stream logstream.Stream) (bool, bool, error) {
				isSealed, err := stream.HasSeal(bucket.WithPriority(ctx, bucket.PriorityRecovery))
				return isSealed, false, err
			})
		}
	}
}

type streamInspection func(context.Context, logstream.Stream) (isSealed, isCollected bool, err error)

func (c *Controller) inspectStream(member clustermap.Incarnation, inspect streamInspection) {
	h := c.getHistory(member)
	h.isStreamBusy = true
	c.executor.Spawn(func(ctx context.Context) func() {
		isSealed, isCollected, err := inspect(ctx, logstream.Stream{Client: c.config.Bucket.WithMaxAttempts(maxStreamAttempts), ID: member})
		return func() {
			h.isStreamBusy, h.isSealed, h.isCollected = false, isSealed, isCollected
			if err != nil {
				c.config.Logger.Warn("checking a log stream failed", "stream", member, "error", err)
			}
		}
	})
}
