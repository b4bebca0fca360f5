package controller

import (
	"context"
	"maps"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/placement"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/settings"
)

// A process that the map shows as down renews its registration in the bucket, which proves that it is
// alive to a controller that cannot hear it. The controller renews its own before each read of the
// others, and counts their silence in those renewals. A bucket that is slow or rejects PUTs therefore
// delays a declaration as much as it delays the proof. See journal/automatic-declaration.md.
const (
	renewalInterval = time.Second
	// A member counts as running until it has missed renewals for maxRenewalGap.
	maxRenewalGap = 3 * renewalInterval
	// A process that has not joined after joinerRenewalDelay renews too, so that no sweep deletes its registration.
	joinerRenewalDelay = logstream.SweepInterval / 2
	// MinDeclareDeadAfter is the least Config.DeclareDeadAfter other than 0.
	MinDeclareDeadAfter = settings.MinDeclareDeadAfter
)

// liveness has this process's renewals, and what it has read of those of the members that are down.
type liveness struct {
	etag         string
	renewalCount uint64
	isRenewing   bool
	// answersUntil ends the renewals that answer a challenge.
	answersUntil  time.Duration
	nextRenewalAt time.Duration
	registrations map[clustermap.Incarnation]*registration
	// unused is the result of the last sweep, which ended at sweptAt.
	unused     clustermap.UnusedRegistrations
	sweptAt    time.Duration
	isSweeping bool
}

// registration is a version of a member's registration.
type registration struct {
	clustermap.Registration
	isReading bool
	// readStartedAt is the start of the last read, which may be running or have failed.
	readStartedAt time.Duration
	// wasActive says that the process showed a sign of life when this silence began, and isChallenged that
	// a challenge preceded it.
	wasActive, isChallenged bool
	// readCount reads have found this version. The first ended at firstReadAt, and the last began at lastReadAt.
	readCount               int
	firstReadAt, lastReadAt time.Duration
}

func (r *registration) restartSilence(now time.Duration) { r.readCount, r.firstReadAt = 1, now }

// getSilence returns for how long r, which may be nil, has not been renewed.
func (r *registration) getSilence() time.Duration {
	if r == nil || r.readCount < 2 {
		return 0
	}
	return min(time.Duration(r.readCount-1)*renewalInterval, r.lastReadAt-r.firstReadAt)
}

// getBucketSilence implements membership.View.GetBucketSilence.
func (c *Controller) getBucketSilence(member clustermap.Incarnation) time.Duration {
	return c.liveness.registrations[member].getSilence()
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
	for member, known := range c.liveness.registrations {
		if known.wasActive && known.getSilence() < maxRenewalGap && c.current.GetState(member) == clustermap.Down {
			members = append(members, member)
		}
	}
	return members
}

// updateRegistrations chooses those to read: of the members that this process may come to declare dead, or may
// need answers from without having a majority, or of the controller that it challenges.
func (c *Controller) updateRegistrations() {
	registrations := c.liveness.registrations
	watchesDown := c.IsActing() &&
		(c.config.DeclareDeadAfter > 0 || !placement.HasMajority(c.current.Map, c.ListReports()))
	isWatched := func(member clustermap.Incarnation) bool {
		return watchesDown && c.current.GetState(member) == clustermap.Down ||
			c.members.NeedsChallenge() && member == c.current.Controller
	}
	maps.DeleteFunc(registrations, func(member clustermap.Incarnation, _ *registration) bool {
		return !isWatched(member)
	})
	if !watchesDown && !c.members.NeedsChallenge() {
		return
	}
	for index := range c.current.Members {
		if member := c.current.Members[index].Incarnation; isWatched(member) && registrations[member] == nil {
			registrations[member] = &registration{}
		}
	}
}

// maybeRenewRegistration also runs without Config.DeclareDeadAfter, which may differ on the controller.
func (c *Controller) maybeRenewRegistration() {
	l, now := &c.liveness, c.executor.Now()
	isNeeded := len(l.registrations) > 0 || c.current.GetState(c.config.Self) == clustermap.Down ||
		now < l.answersUntil ||
		c.current.FindMember(c.config.Self) == nil && now-c.startedAt >= joinerRenewalDelay
	if l.isRenewing || now < l.nextRenewalAt || !isNeeded {
		return
	}
	l.isRenewing, l.nextRenewalAt = true, now.Truncate(renewalInterval)+renewalInterval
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
				c.maybeReadRegistration(c.current.Members[index].Incarnation)
			}
		}
	})
}

func (c *Controller) maybeReadRegistration(member clustermap.Incarnation) {
	known, startedAt := c.liveness.registrations[member], c.executor.Now()
	if known == nil || known.isReading {
		return
	}
	known.isReading, known.readStartedAt = true, startedAt
	c.executor.Spawn(func(ctx context.Context) func() {
		found, err := clustermap.ReadRegistration(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount), member)
		return func() {
			known.isReading, c.isDue = false, true
			switch {
			case err != nil:
				c.config.Logger.Warn("reading a registration failed", "incarnation", member, "error", err)
			case known.readCount == 0 || found != known.Registration:
				*known = registration{Registration: found, wasActive: known.readCount > 0}
				known.restartSilence(c.executor.Now())
			default:
				known.readCount, known.lastReadAt = known.readCount+1, startedAt
			}
		}
	})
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
