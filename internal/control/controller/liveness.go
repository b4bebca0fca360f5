package controller

import (
	"context"
	"maps"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// A process that the map shows as down renews its registration in the bucket, which proves that it is alive to a
// controller that cannot receive messages from it. The controller's heartbeat proves the same to a candidate. Each
// observer renews its own registration before it reads those counters. See election.Counter and
// journal/decisions/automatic-declaration.md.
const (
	// A process that has not joined after joinerRenewalDelay renews too, so that no sweep deletes its registration.
	joinerRenewalDelay = logstream.SweepInterval / 2
	// MinDeclareDeadAfter is the least Config.DeclareDeadAfter other than 0.
	MinDeclareDeadAfter = settings.MinDeclareDeadAfter
)

// liveness has this process's renewals, and what it has read of the counters of others.
type liveness struct {
	etag                  string
	renewalCount          uint64
	isRenewing, hasWarned bool
	// answersUntil ends the renewals that answer a challenge of cluster version 4.
	answersUntil  time.Duration
	nextRenewalAt time.Duration
	counters      map[clustermap.Incarnation]*watchedCounter
	// unused is the result of the last sweep, which ended at sweptAt.
	unused     clustermap.UnusedRegistrations
	sweptAt    time.Duration
	isSweeping bool
}

// watchedCounter is the registration of a member, or the controller's heartbeat.
type watchedCounter struct {
	election.Counter
	isReading, hasReadFailed bool
	// isChallenged says that a challenge preceded this silence.
	isChallenged bool
}

// getBucketSilence implements membership.View.GetBucketSilence.
func (c *Controller) getBucketSilence(member clustermap.Incarnation) time.Duration {
	if known := c.liveness.counters[member]; known != nil {
		return known.GetSilence()
	}
	return 0
}

// getControllerTimeout returns the silence of its counter after which the controller counts as absent.
func (c *Controller) getControllerTimeout() time.Duration {
	if c.needsChallenge() {
		return challengeTimeout
	}
	return election.Timeout
}

// isControllerSilent returns election.View.IsControllerSilent.
func (c *Controller) isControllerSilent() bool {
	known := c.liveness.counters[c.current.Controller]
	return known != nil && known.GetSilence() >= c.getControllerTimeout() && (known.isChallenged || !c.needsChallenge())
}

// watchController starts the first and the last read of a silence, which wait for no renewal.
func (c *Controller) watchController(mayUpdate bool) {
	c.updateCounters()
	known := c.liveness.counters[c.current.Controller]
	switch {
	case known == nil || !c.election.NeedsCounter():
	case !known.hasReadFailed && (!known.IsRead() || known.IsLastReadDue(c.executor.Now(), c.getControllerTimeout())):
		c.maybeReadCounter(c.current.Controller)
	case c.needsChallenge() && mayUpdate:
		c.maybeChallenge(known)
	}
}

// observeUpdate takes the map after previous for a sign of its controller's life.
func (c *Controller) observeUpdate(previous *clustermap.Map) {
	c.MaybeAnswerChallenge(previous, c.current.Map)
	if known := c.liveness.counters[c.current.Controller]; known != nil && known.IsRead() {
		// Any process's challenge serves all that wait for an answer.
		wasChallenged := known.isChallenged
		if known.isChallenged = isChallenge(previous, c.current.Map); !known.isChallenged || !wasChallenged {
			known.RestartSilence(c.executor.Now())
		}
	}
}

// IsFenced reports whether member is down, and can hold no lease even if it runs.
func (c *Controller) IsFenced(member clustermap.Incarnation) bool {
	return c.members.IsFenced(member, c.executor.Now(), c.config.DeclarationDelay)
}

// updateEarlierQuorums lets the removal of a quorum share an update, since only declarations of death wait for it.
func (c *Controller) updateEarlierQuorums(u *update) {
	hasRetired := u.next.UpdateEarlierQuorums(c.current.Map, func(process clustermap.Incarnation) uint64 {
		if process == c.config.Self {
			return c.current.Version
		}
		return c.config.Peers.GetAdoptedVersion(process)
	})
	if hasRetired {
		u.readyCount++
	}
}

// listRenewing returns placement.Input.Renewing.
func (c *Controller) listRenewing() (members []clustermap.Incarnation) {
	for member, known := range c.liveness.counters {
		if known.IsAdvancing() && c.current.GetState(member) == clustermap.Down {
			members = append(members, member)
		}
	}
	return members
}

// updateCounters chooses those to read: of the members that this process may come to declare dead, or may
// need answers from without having a majority, or of the controller that it may replace.
func (c *Controller) updateCounters() {
	counters := c.liveness.counters
	watchesDown := c.IsActing() &&
		(c.config.DeclareDeadAfter > 0 || c.ListReports().GetNodeLead(c.current.Map) <= 0)
	isWatched := func(member clustermap.Incarnation) bool {
		return watchesDown && c.current.GetState(member) == clustermap.Down ||
			c.election.NeedsCounter() && member == c.current.Controller
	}
	maps.DeleteFunc(counters, func(member clustermap.Incarnation, _ *watchedCounter) bool {
		return !isWatched(member)
	})
	if !watchesDown && !c.election.NeedsCounter() {
		return
	}
	for index := range c.current.Members {
		if member := c.current.Members[index].Incarnation; isWatched(member) && counters[member] == nil {
			counters[member] = &watchedCounter{}
		}
	}
}

// maybeRenewRegistration also runs without Config.DeclareDeadAfter, which may differ on the controller.
func (c *Controller) maybeRenewRegistration() {
	l, now := &c.liveness, c.executor.Now()
	isNeeded := len(l.counters) > 0 || c.current.GetState(c.config.Self) == clustermap.Down ||
		now < l.answersUntil ||
		c.current.FindMember(c.config.Self) == nil && now-c.startedAt >= joinerRenewalDelay
	if l.isRenewing || now < l.nextRenewalAt || !isNeeded {
		return
	}
	l.isRenewing, l.nextRenewalAt = true, now.Truncate(election.RenewalInterval)+election.RenewalInterval
	l.renewalCount++
	renewalCount, expectedETag := l.renewalCount, l.etag
	c.executor.Spawn(func(ctx context.Context) func() {
		etag, err := clustermap.RenewRegistration(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount),
			c.config.Self, renewalCount, expectedETag)
		return func() {
			l.isRenewing = false
			if err != nil {
				c.config.Logger.Warn("renewing the registration failed", "error", err)
				return
			}
			l.etag = etag
			for index := range c.current.Members {
				c.maybeReadCounter(c.current.Members[index].Incarnation)
			}
		}
	})
}

func (c *Controller) maybeReadCounter(member clustermap.Incarnation) {
	known, startedAt := c.liveness.counters[member], c.executor.Now()
	if known == nil || known.isReading {
		return
	}
	known.isReading = true
	key := clustermap.GetRegistrationKey(member)
	if member == c.current.Controller && !c.needsChallenge() {
		key = heartbeat.Key
	}
	c.executor.Spawn(func(ctx context.Context) func() {
		etag, err := clustermap.ReadETag(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount), key)
		return func() {
			known.isReading, known.hasReadFailed, c.isDue = false, err != nil, true
			if err != nil {
				c.config.Logger.Warn("reading the counter of a process failed", "object", key, "error", err)
			} else if hasChanged := known.RecordRead(etag, startedAt, c.executor.Now()); hasChanged {
				known.isChallenged = false
				c.maybeWarnOfIsolation(member)
			}
		}
	})
}

// maybeWarnOfIsolation follows a change of the counter of member.
func (c *Controller) maybeWarnOfIsolation(member clustermap.Incarnation) {
	if member == c.current.Controller && c.current.FindMember(c.config.Self) == nil && !c.liveness.hasWarned {
		c.liveness.hasWarned = true
		c.config.Logger.Warn("the cluster is running, but this node reaches none of its members; " +
			"check the network, --credentials-dir and --id")
	}
}

func (c *Controller) maybeSweepRegistrations() {
	l := &c.liveness
	if l.isSweeping || c.executor.Now()-max(c.startedAt, l.sweptAt) < logstream.SweepInterval {
		return
	}
	l.isSweeping = true
	earlier := l.unused
	c.executor.Spawn(func(ctx context.Context) func() {
		unused, err := clustermap.SweepRegistrations(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount), earlier)
		return func() {
			l.isSweeping, l.sweptAt, l.unused = false, c.executor.Now(), unused
			if err != nil {
				c.config.Logger.Warn("deleting unused registrations failed", "error", err)
			}
		}
	})
}
