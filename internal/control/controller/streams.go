package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// streamCheckInterval separates the checks of one absent member's stream.
	streamCheckInterval = 4 * time.Second
	// maxStreamReadCount bounds the checks that run at once and download a segment.
	maxStreamReadCount = 4
)

// streamCheck is the state of the log stream of a member that is not up.
type streamCheck struct {
	membership.StreamState
	isRunning   bool
	nextCheckAt time.Duration
	err         error
}

func (c *Controller) getStreamState(member clustermap.Incarnation) membership.StreamState {
	if check := c.streams[member]; check != nil {
		return check.StreamState
	}
	return membership.StreamState{}
}

// forgetStreams drops what is known of streams that may be written again, or that need no more checks.
func (c *Controller) forgetStreams() {
	maps.DeleteFunc(c.streams, func(id clustermap.Incarnation, _ *streamCheck) bool {
		member := c.current.FindMember(id)
		return !c.IsActing() || member == nil || member.State == clustermap.Up || member.IsCollected
	})
}

// checkStreams deletes the streams of absent members that no shard needs, and looks for the clean
// seal of a member that stopped without the controller hearing.
func (c *Controller) checkStreams() {
	now, current := c.executor.Now(), c.current.Map
	for index := range current.Members {
		member := &current.Members[index]
		if member.State == clustermap.Up || member.IsCollected {
			continue
		}
		id, isDead := member.Incarnation, member.State == clustermap.Dead
		if c.streams[id] == nil {
			c.streams[id] = &streamCheck{nextCheckAt: now + streamCheckInterval/2}
		}
		check := c.streams[id]
		if check.IsCollected && (check.IsSealed || !isDead) || check.isRunning || now < check.nextCheckAt || c.streamReadCount >= maxStreamReadCount {
			continue
		}
		check.nextCheckAt = now + streamCheckInterval
		switch {
		case !current.IsReferenced(member.Incarnation):
			c.startStreamCheck(id, 1, func(ctx context.Context, stream logstream.Stream) (membership.StreamState, error) {
				isCollected, err := stream.Collect(bucket.WithPriority(ctx, bucket.PriorityBackground), current)
				return membership.StreamState{IsSealed: isCollected && isDead, IsCollected: isCollected}, err
			})
		case check.IsSealed || !current.IsNeeded(id):
			check.err = nil
		case isDead:
			// A process that was wrongly declared dead stops at the seal, even if no shard can recover yet.
			c.startStreamCheck(id, 1, func(ctx context.Context, stream logstream.Stream) (membership.StreamState, error) {
				contents, err := stream.Read(bucket.WithPriority(ctx, bucket.PriorityBackground), &logstream.Request{ShouldSeal: true})
				return membership.StreamState{IsSealed: contents.IsSealed}, err
			})
		default:
			c.startStreamCheck(id, 0, func(ctx context.Context, stream logstream.Stream) (membership.StreamState, error) {
				isSealed, err := stream.HasSeal(bucket.WithPriority(ctx, bucket.PriorityRecovery))
				return membership.StreamState{IsSealed: isSealed}, err
			})
		}
	}
}

type streamInspection func(context.Context, logstream.Stream) (membership.StreamState, error)

// startStreamCheck runs inspect, which downloads readCount segments, in a task.
func (c *Controller) startStreamCheck(member clustermap.Incarnation, readCount int, inspect streamInspection) {
	check := c.streams[member]
	check.isRunning, c.streamReadCount = true, c.streamReadCount+readCount
	c.executor.Spawn(func(ctx context.Context) func() {
		state, err := inspect(ctx, logstream.Stream{Client: c.config.Bucket.WithMaxAttempts(maxAttemptCount), ID: member})
		return func() {
			c.streamReadCount -= readCount
			*check = streamCheck{StreamState: state, nextCheckAt: c.executor.Now() + streamCheckInterval, err: err}
			if err != nil {
				c.config.Logger.Warn("checking a log stream failed", "stream", member, "error", err)
			}
		}
	})
}

func (c *Controller) listStreamFailures() (failures []status.Failure) {
	for _, id := range slices.Sorted(maps.Keys(c.streams)) {
		if err := c.streams[id].err; err != nil {
			failure := status.Failure{Job: status.JobCollection, Shard: status.NoShard, Message: fmt.Sprintf("checking the log stream %v failed: %v", id, err)}
			if damage, ok := errors.AsType[*record.Error](err); ok {
				failure.Object = damage.ObjectKey
			}
			failures = append(failures, failure)
		}
	}
	return failures
}
