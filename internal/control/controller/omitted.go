package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/recovery"
)

// startSweep also finds the streams that a rolled-back map omits. See logstream.Stream.CollectOmitted.
func (c *Controller) startSweep() {
	current := c.current.Map
	var omitted []clustermap.Incarnation
	c.startStreamJob(&c.sweep, func(ctx context.Context, client bucket.Client) (bool, error) {
		nonMembers, sweepErr := logstream.Sweep(bucket.WithPriority(ctx, bucket.PriorityBackground), client, current)
		if len(nonMembers) == 0 {
			return false, sweepErr
		}
		// A process writes to its stream only as a member, so a map from after the listing has all that have joined.
		latest, err := clustermap.LoadDescendant(ctx, client, current)
		if err == nil {
			omitted = slices.DeleteFunc(nonMembers,
				func(process clustermap.Incarnation) bool { return latest.FindMember(process) != nil })
		}
		return false, cmp.Or(sweepErr, err)
	}, func(bool) {
		for _, process := range omitted {
			c.omittedStreams[process] = cmp.Or(c.omittedStreams[process], new(streamJob))
		}
	})
}

// maybeTrimOmittedStream trims one at a time, the least recently trimmed first.
func (c *Controller) maybeTrimOmittedStream() {
	if len(c.omittedStreams) == 0 {
		return
	}
	process := slices.MinFunc(slices.Sorted(maps.Keys(c.omittedStreams)), func(a, b clustermap.Incarnation) int {
		return cmp.Compare(c.omittedStreams[a].endedAt, c.omittedStreams[b].endedAt)
	})
	job := c.omittedStreams[process]
	if !job.isDue(c.executor.Now(), max(streamCheckInterval, c.config.TrimInterval/2)) {
		return
	}
	current, expiry := c.current.Map, c.getTrimExpiry()
	c.startStreamJob(job, func(ctx context.Context, client bucket.Client) (bool, error) {
		ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
		stream := logstream.Stream{Client: client, ID: process}
		isCollected, err := stream.CollectOmitted(ctx, current, expiry)
		isEmpty, pruneErr := recovery.PruneOmittedAnswers(ctx, stream, current)
		return isCollected && isEmpty, cmp.Or(err, pruneErr)
	}, func(isCollected bool) {
		if isCollected {
			delete(c.omittedStreams, process)
		}
	})
}
