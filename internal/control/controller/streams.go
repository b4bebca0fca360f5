package controller

import (
	"cmp"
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
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// streamCheckInterval separates the checks of one absent member's stream.
	streamCheckInterval = 4 * time.Second
	// maxStreamTrimCount bounds the trims that run at once.
	maxStreamTrimCount = 8
	// minSweepInterval bounds the listings of an idle cluster.
	minSweepInterval = time.Minute
)

// streamCheck is the state of the log stream of a member that is not up.
type streamCheck struct {
	membership.StreamState
	// noticedAt is when this controller first saw the member absent.
	noticedAt time.Duration
	// isReferenced is Map.IsReferenced at mapVersion, which scans all shards.
	isReferenced bool
	mapVersion   uint64
	// A trim can take long, and must not delay the discovery of a seal.
	sealing, trimming streamJob
}

// streamJob is a recurring task on one stream.
type streamJob struct {
	isRunning bool
	// endedAt is 0 before the first run.
	endedAt time.Duration
	err     error
}

func (j *streamJob) isDue(now, interval time.Duration) bool {
	return !j.isRunning && (j.endedAt == 0 || now-j.endedAt >= interval)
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

// getSweepInterval is at most the checkpoint age, and so within the erasure delay. Only a member that is absent, and
// so may have PUTs in flight that it never trims, takes it below minSweepInterval.
func (c *Controller) getSweepInterval() time.Duration {
	interval := min(logstream.SweepInterval, cmp.Or(c.config.GetExpiry().CheckpointAge, logstream.SweepInterval))
	if len(c.streams) == 0 {
		return max(interval, minSweepInterval)
	}
	return interval
}

func (c *Controller) isSweepDue() bool {
	now, interval := c.executor.Now(), c.getSweepInterval()
	if c.sweep.err != nil {
		interval = min(interval, c.config.TrimInterval, streamCheckInterval)
	}
	// A new process does not know when the last sweep ran, and restarts must not postpone the next for ever.
	return now-c.startedAt >= min(interval, minSweepInterval) && c.sweep.isDue(now, interval)
}

// checkStreams seals and trims the streams of absent members, and sweeps all streams and registrations.
func (c *Controller) checkStreams() {
	c.maybeSweepRegistrations()
	now := c.executor.Now()
	if c.isSweepDue() {
		c.startSweep()
		// A late PUT can also extend a stream that has no seal.
		for _, check := range c.streams {
			check.IsCollected = check.IsCollected && check.IsSealed
		}
	}
	var absent []*clustermap.Member
	for index := range c.current.Members {
		member := &c.current.Members[index]
		if member.State == clustermap.Up || member.IsCollected {
			continue
		}
		if c.streams[member.Incarnation] == nil {
			c.streams[member.Incarnation] = &streamCheck{noticedAt: now}
		}
		if check := c.streams[member.Incarnation]; now-check.noticedAt >= streamCheckInterval/2 {
			c.maybeCheckSeal(member, check)
			absent = append(absent, member)
		}
	}
	// The least recently trimmed stream is first, since a round of trims can outlast their interval.
	slices.SortStableFunc(absent, func(a, b *clustermap.Member) int {
		return cmp.Compare(c.streams[a.Incarnation].trimming.endedAt, c.streams[b.Incarnation].trimming.endedAt)
	})
	for _, member := range absent {
		c.maybeTrimStream(member, c.streams[member.Incarnation])
	}
}

// maybeCheckSeal looks for the clean seal of a member that stopped without the controller noticing. It seals
// the stream of a dead one, so that a false declaration stops the process even if no shard can recover yet.
func (c *Controller) maybeCheckSeal(member *clustermap.Member, check *streamCheck) {
	now := c.executor.Now()
	if !check.sealing.isDue(now, streamCheckInterval) {
		return
	}
	if check.IsSealed || !c.current.IsNeeded(member.Incarnation) {
		check.sealing = streamJob{endedAt: now}
		return
	}
	hasFlushed := c.current.HasFlushed(member.Incarnation)
	c.startStreamJob(&check.sealing, func(ctx context.Context, client bucket.Client) (bool, error) {
		stream := logstream.Stream{Client: client, ID: member.Incarnation, HasFlushed: hasFlushed}
		if member.State != clustermap.Dead {
			return stream.HasSeal(bucket.WithPriority(ctx, bucket.PriorityRecovery))
		}
		contents, err := stream.Read(bucket.WithPriority(ctx, bucket.PriorityBackground),
			&logstream.Request{ShouldSeal: true})
		return contents.IsSealed, err
	}, func(isSealed bool) { check.IsSealed = check.IsSealed || isSealed })
}

// maybeTrimStream trims about as often as the member itself did, and sooner once no shard refers to the member.
func (c *Controller) maybeTrimStream(member *clustermap.Member, check *streamCheck) {
	now, current, isDead := c.executor.Now(), c.current.Map, member.State == clustermap.Dead
	if check.IsCollected && (check.IsSealed || !isDead) ||
		!check.trimming.isDue(now, streamCheckInterval) || c.streamTrimCount >= maxStreamTrimCount {
		return
	}
	if check.mapVersion != current.Version {
		check.mapVersion, check.isReferenced = current.Version, current.IsReferenced(member.Incarnation)
	}
	isReferenced := check.isReferenced
	if isReferenced && check.trimming.err == nil && !check.trimming.isDue(now, c.config.TrimInterval/2) {
		return
	}
	expiry := c.getTrimExpiry()
	c.streamTrimCount++
	c.startStreamJob(&check.trimming, func(ctx context.Context, client bucket.Client) (bool, error) {
		ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
		isCollected, err := logstream.Stream{Client: client, ID: member.Incarnation}.Collect(ctx, current, expiry)
		return isCollected, cmp.Or(err, recovery.PruneAnswers(ctx, client, member.Incarnation, current))
	}, func(isCollected bool) {
		c.streamTrimCount--
		if isCollected && !isReferenced {
			check.StreamState = membership.StreamState{IsSealed: isDead, IsCollected: true}
		}
	})
}

func (c *Controller) getTrimExpiry() logstream.Expiry {
	expiry := c.config.GetExpiry()
	// After a long stop of the cluster all segments have expired, but their shards are about to be checkpointed.
	if c.executor.Now()-c.startedAt < expiry.GetMargin() {
		return logstream.Expiry{}
	}
	return expiry
}

// startStreamJob runs work in a task, and then onEnd with its result, which is false after an error.
func (c *Controller) startStreamJob(
	job *streamJob, work func(context.Context, bucket.Client) (bool, error), onEnd func(bool),
) {
	job.isRunning = true
	c.executor.Spawn(func(ctx context.Context) func() {
		result, err := work(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount))
		return func() {
			*job = streamJob{endedAt: c.executor.Now(), err: err}
			onEnd(result && err == nil)
			if err != nil {
				c.config.Logger.Warn("checking a log stream failed", "error", err)
			}
		}
	})
}

func (c *Controller) listStreamFailures() (failures []status.Failure) {
	for _, id := range slices.Sorted(maps.Keys(c.streams)) {
		if err := cmp.Or(c.streams[id].sealing.err, c.streams[id].trimming.err); err != nil {
			failures = append(failures, describeStreamFailure(fmt.Sprint("checking the log stream ", id), err))
		}
	}
	if c.sweep.err != nil && c.IsActing() {
		failures = append(failures, describeStreamFailure("sweeping the log streams", c.sweep.err))
	}
	return failures
}

func describeStreamFailure(action string, err error) status.Failure {
	failure := status.Failure{
		Job: status.JobCollection, Shard: status.NoShard, Message: fmt.Sprintf("%s failed: %v", action, err),
	}
	if damage, ok := errors.AsType[*record.Error](err); ok {
		failure.Object = damage.ObjectKey
	}
	return failure
}
