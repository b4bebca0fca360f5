package core

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/lease"
)

const (
	pollInterval = time.Second
	maxPollCount = int(lease.Duration / pollInterval)
	// controllerAttemptCount keeps sporadic errors from failing the polls of a controller or its candidate. Each failed
	// one is a gap, which delays updates by several round trips. The delays between these attempts total about 2 s,
	// well below clustermap.LateReplyDelay, so the poll shows as much as a slow one.
	controllerAttemptCount = 8
)

// mapPoller schedules the reads of the map from the bucket.
type mapPoller struct {
	pollCount              int
	lastPollAt, nextPollAt time.Duration
	// lastGapAt is when a failed poll was last reported to the controller.
	lastGapAt     time.Duration
	hasPollFailed bool
	// failingSince is the start of the first poll that has failed since one succeeded.
	failingSince time.Duration
	sealCheck    sealCheck
	// adoptionCount counts the running tasks of startAdoption.
	adoptionCount int
}

func (c *Core) readClocks() lease.Instant {
	return lease.Instant{Monotonic: c.config.Executor.Now(), WallMs: c.config.GetWallTimeMs()}
}

// maybePollMap reads the map from the bucket on the controller, and on any other node while peers
// may be unable to deliver it, or to renew the lease.
func (c *Core) maybePollMap() {
	s, target, now := &c.poller, c.succession.target, c.config.Executor.Now()
	c.controller.RecordGapDuration(c.lease.GetTickInterval())
	isRolledBack := c.controller.HasFoundRollback()
	c.lease.SetRolledBack(isRolledBack)
	c.maybeCheckSeal()
	needsLease := !isRolledBack && !c.lease.NeedsSealCheck() && c.lease.Check() != nil &&
		c.current.GetState(c.self) == clustermap.Up
	isDue := s.pollCount == 0 && (now >= s.nextPollAt || needsLease && !s.hasPollFailed && s.adoptionCount == 0)
	isLate := c.isAdmitted && c.lease.NeedsRead() || c.permits.NeedsRead()
	// A revalidation counts from the start of its poll, so slow ones must overlap.
	needsRevalidation := isLate && now-s.lastPollAt >= pollInterval && s.pollCount < maxPollCount
	if !isDue && !needsRevalidation {
		return
	}
	interval := c.config.Executor.Jitter(pollInterval)
	if c.isAdmitted && target == c.current.Controller && !c.requests.NeedsMapRead() && !isLate &&
		!c.controller.IsStalled() && !c.peers.IsSlow(c.peers.Get(target)) && !c.lease.IsDivergent() {
		if target != c.self {
			// Otherwise the controller's death would make every node read the map at the same moment.
			s.nextPollAt = now + interval
			s.hasPollFailed = false
			c.controller.SetPollFailing(false)
			return
		}
		// A process that the controller has never learned of can replace it from behind a partition.
		interval = pollInterval // A single process needs no jitter.
	}
	s.lastPollAt = now
	attemptCount := 1
	if target == c.self {
		attemptCount = controllerAttemptCount
	}
	c.startPoll(interval, func(ctx context.Context, known *clustermap.Map) (clustermap.Stored, bool, error) {
		return c.guard.PollMap(ctx, known, attemptCount)
	})
}

// loadNewestMap has the results of bucketguard.Guard.PollMap. It is task code.
func (c *Core) loadNewestMap(ctx context.Context, known *clustermap.Map) (_ clustermap.Stored, isNewest bool, _ error) {
	stored, err := clustermap.LoadDescendant(ctx, c.bucket.WithMaxAttempts(1), known)
	return stored, true, err
}

// startPoll runs read, and schedules the next poll after interval.
func (c *Core) startPoll(
	interval time.Duration, read func(context.Context, *clustermap.Map) (_ clustermap.Stored, isNewest bool, _ error),
) {
	s := &c.poller
	s.pollCount++
	readStart, bucketStartMs, known := c.readClocks(), c.config.GetBucketTimeMs(), c.current.Map
	var isNewest bool
	poll := func(ctx context.Context) (stored clustermap.Stored, err error) {
		// A map that is foreign or was rolled back can hide a declaration, so it counts as a failed read.
		stored, isNewest, err = read(ctx, known)
		return stored, err
	}
	client := c.bucket.WithMaxAttempts(1)
	clustermap.SpawnRead(c.config.Executor, client, known, poll, func(stored clustermap.Stored, err error) {
		if !s.hasPollFailed {
			s.failingSince = readStart.Monotonic
		}
		s.pollCount, s.hasPollFailed = s.pollCount-1, err != nil
		if s.hasPollFailed {
			interval = c.config.Executor.Jitter(pollInterval)
		} else {
			c.controller.SetPollFailing(false)
		}
		s.nextPollAt = c.config.Executor.Now() + interval
		if err == nil && isNewest {
			c.permits.RecordRead(bucketStartMs, stored.Version)
		}
		switch {
		case err != nil:
			c.lease.RecordFailedRead(readStart, stored.Map)
			c.maybeRecordPollGap(readStart.Monotonic)
			c.config.Logger.Warn("reading the cluster map failed", "error", err)
		case stored.Version > c.current.Version && !c.current.HasNumberedNextVersion() && isNewest:
			c.startAdoption(stored, readStart)
		case !isNewest:
			// A later version may exist, so this read renews no lease.
			if c.current.HasNumberedNextVersion() {
				c.adoptMap(stored)
			}
			c.startPoll(interval, c.loadNewestMap)
		default:
			c.completePoll(stored, readStart)
		}
	})
}

// maybeRecordPollGap follows a failed poll. One that hung until after an outage says nothing new, and would only make
// the controller repeat its checks.
func (c *Core) maybeRecordPollGap(startedAt time.Duration) {
	if s := &c.poller; startedAt >= s.lastGapAt || startedAt >= c.lease.GetReadTime() {
		s.lastGapAt = c.config.Executor.Now()
		c.controller.SetPollFailing(true)
		c.controller.RecordPollGap()
		c.controller.RecordGapDuration(s.lastGapAt - max(s.failingSince, c.lease.GetReadTime()))
	}
}

func (c *Core) completePoll(stored clustermap.Stored, readStart lease.Instant) {
	c.adoptMap(stored)
	c.lease.RecordRead(readStart)
	c.maybeCheckSeal()
}
