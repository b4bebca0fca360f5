package controller

import (
	"context"
	"maps"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// A process that the map shows as down renews its registration in the bucket, which proves that it is
// alive to a controller that cannot hear it. The controller renews its own before each read of the
// others, and counts their silence in those renewals. A bucket that is slow or rejects PUTs therefore
// delays a declaration as much as it delays the proof. See journal/automatic-declaration.md.
const (
	renewalInterval = time.Second
	// A process that has not joined after joinerRenewalDelay renews too, so that no sweep deletes its registration.
	joinerRenewalDelay = logstream.SweepInterval / 2
	// MinDeclareDeadAfter covers a process's next poll of the map and its first renewal.
	MinDeclareDeadAfter = 10 * time.Second
)

// liveness has this process's renewals, and what it has read of those of the members that are down.
type liveness struct {
	etag          string
	renewalCount  uint64
	isRenewing    bool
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
	// readCount reads have found this version. The first ended at firstReadAt, and the last began at lastReadAt.
	readCount               int
	firstReadAt, lastReadAt time.Duration
}

// getSilence returns for how long r, which may be nil, has not been renewed.
func (r *registration) getSilence() time.Duration {
	if r == nil || r.readCount < 2 {
		return 0
	}
	return min(time.Duration(r.readCount-1)*renewalInterval, r.lastReadAt-r.firstReadAt)
}

// GetLeaseDuration returns clustermap.Registration.LeaseDuration of this process.
func (c *Controller) GetLeaseDuration() time.Duration { return c.config.DeclareDeadAfter }

// getBucketSilence implements membership.View.GetBucketSilence. Silence counts only once the member's own
// lease has expired. A member without a lease might serve on, so its node must also have a newer process.
func (c *Controller) getBucketSilence(member clustermap.Incarnation) time.Duration {
	found := c.liveness.registrations[member]
	silence := found.getSilence()
	if silence == 0 || silence < found.LeaseDuration ||
		found.LeaseDuration == 0 && c.current.IsNewest(c.current.GetMemberIndex(member)) {
		return 0
	}
	return silence
}

// isWatchingRegistration reports whether this process may come to declare member dead.
func (c *Controller) isWatchingRegistration(member clustermap.Incarnation) bool {
	return c.config.DeclareDeadAfter > 0 && c.IsActing() && c.current.GetState(member) == clustermap.Down
}

// updateRegistrations follows the map after previous.
func (c *Controller) updateRegistrations(previous *clustermap.Map) {
	registrations := c.liveness.registrations
	if c.current.Version > previous.Version+1 {
		clear(registrations) // A member may have been up, and renewed its lease, in a map between.
	}
	maps.DeleteFunc(registrations, func(member clustermap.Incarnation, _ *registration) bool {
		return !c.isWatchingRegistration(member)
	})
	for index := range c.current.Members {
		member := c.current.Members[index].Incarnation
		if c.isWatchingRegistration(member) && registrations[member] == nil {
			registrations[member] = &registration{}
		}
	}
}

// maybeRenewRegistration also runs without Config.DeclareDeadAfter, which may differ on the controller.
// The first renewal announces the lease.
func (c *Controller) maybeRenewRegistration() {
	l, now := &c.liveness, c.executor.Now()
	isNeeded := len(l.registrations) > 0 || c.current.GetState(c.config.Self) == clustermap.Down ||
		c.GetLeaseDuration() > 0 && l.etag == "" ||
		c.current.FindMember(c.config.Self) == nil && now-c.startedAt >= joinerRenewalDelay
	if l.isRenewing || now < l.nextRenewalAt || !isNeeded {
		return
	}
	l.isRenewing, l.nextRenewalAt = true, now.Truncate(renewalInterval)+renewalInterval
	l.renewalCount++
	renewalCount, expectedETag := l.renewalCount, l.etag
	c.executor.Spawn(func(ctx context.Context) func() {
		etag, err := clustermap.RenewRegistration(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount),
			c.config.Self, renewalCount, c.GetLeaseDuration(), expectedETag)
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
	known.isReading = true
	c.executor.Spawn(func(ctx context.Context) func() {
		found, err := clustermap.ReadRegistration(ctx, c.config.Bucket.WithMaxAttempts(maxAttemptCount), member)
		return func() {
			known.isReading = false
			switch {
			case err != nil:
				c.config.Logger.Warn("reading a registration failed", "incarnation", member, "error", err)
			case known.readCount == 0 || found != known.Registration:
				*known = registration{Registration: found, readCount: 1, firstReadAt: c.executor.Now()}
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
