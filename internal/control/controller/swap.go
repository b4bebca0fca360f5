package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/control/membership"
)

const (
	// maxAttemptCount keeps a decision from outliving its evidence during a bucket outage.
	maxAttemptCount = 3
	// urgentCommitCount identical PUTs run at once, so that a failover takes the shortest of their
	// latencies. The others fail their condition, and then read back the same map.
	urgentCommitCount = 5
	// trimInterval delays an update that only drops old configurations.
	trimInterval = 10 * time.Second
)

var errCommitLost = errors.New("the bucket has lost the version that it had just stored")

// newUpdate returns an update of the current map that has yet to be planned.
func (c *Controller) newUpdate(view membership.View, decision membership.Decision, isUrgent bool) *update {
	base := c.current
	u := &update{
		next: base.Clone(), reports: view.Supporters, recentReports: slices.Clone(c.reports),
		reasons: decision.Reasons, loads: slices.Clone(c.loads), renewing: c.listRenewing(),
		clusterTimeMs: c.config.Peers.GetClusterTimeMs(), running: c.listRunning(),
		bucketTimeMs: c.config.GetBucketTimeMs(), followsLongGap: view.Now < c.longGapUntil,
		isUrgent: isUrgent, mayTrim: view.Now-c.lastStoreAt >= trimInterval,
	}
	u.isHeld = c.isSlowFailover() && !isUrgent &&
		c.hasUnavailableShard(view.Supporters) && !hasStoppingNode(view.Supporters)
	u.next.Version, u.next.Members, u.next.IsInSync = base.Version+1, decision.Members, c.config.IsInSync
	u.next.IndexMembers()
	u.updateDrains()
	u.next.Controller = election.ChooseController(c.config.Self, u.next, view.Supporters)
	u.hasChanges = u.hasChanges || !slices.Equal(u.next.Members, base.Members) ||
		u.next.Controller != base.Controller || u.next.IsInSync != base.IsInSync || u.next.Version == c.failedVersion
	if hasNewDrain(base.Map, u.next) {
		c.drainStartedAt = view.Now
	}
	u.drainStartedAt = c.drainStartedAt
	u.maybeRecordUnplacedStart(base.Map)
	c.maybeFinalize(u)
	u.updateIdentities()
	c.updateSettings(u)
	u.updateStop()
	c.updateEarlierQuorums(u)
	c.target.prepareUpdate(view.Now, u)
	return u
}

func hasNewDrain(previous, next *clustermap.Map) bool {
	return slices.ContainsFunc(next.Members, func(member clustermap.Member) bool {
		earlier := previous.FindMember(member.Incarnation)
		return member.IsDraining && earlier != nil && !earlier.IsDraining
	})
}

// startUpdate plans u in a task, to keep that off the event loop, and then writes it. It competes
// with any update that is still in flight: both replace the same version, so at most one is stored.
func (c *Controller) startUpdate(u *update) {
	c.pending, u.startedAt = u, c.executor.Now()
	c.executor.Spawn(func(context.Context) func() {
		u.plan()
		return func() {
			if u.shouldPropose {
				c.target.proposal = u.proposal
			}
			if c.pending == u {
				c.batch.recordPlan(c.executor.Now(), u.readyCount)
			}
			switch {
			case c.pending != u:
			case u.hasChanges || c.isBatchDue(u):
				c.storeUpdate(u)
			default:
				c.endPending()
			}
		}
	})
}

func (c *Controller) endPending() {
	if c.pending != nil {
		c.pending, c.lastPlanAt = nil, c.executor.Now()
	}
}

// RecordPollGap notes a pause or a failed read of the map, in which an update may have been committed.
func (c *Controller) RecordPollGap() { c.pollGapCount++ }

// storeUpdate writes u. If this process may have missed an update, it first looks for any trace of one, so that the
// loss or rollback of a single object gives no version a second content.
func (c *Controller) storeUpdate(u *update) {
	c.unstoredSwaps.Update(c.executor.Now(), true)
	if u.awaitsMapCheck {
		c.endPending()
		return
	}
	if c.pollGapCount == c.checkedPollGapCount {
		c.startCommits(u)
		return
	}
	c.loadMissed(u, func() {
		if c.pending == u {
			c.startCommits(u)
		}
	})
}

// loadMissed ends u if the bucket has its version or a later one, and otherwise calls onNone.
func (c *Controller) loadMissed(u *update, onNone func()) {
	known, gapCount, client := c.current, c.pollGapCount, c.config.Bucket.WithMaxAttempts(maxAttemptCount)
	read := func(ctx context.Context) (clustermap.Stored, error) { return clustermap.LoadMissed(ctx, client, known) }
	clustermap.SpawnRead(c.executor, client, known.Map, read, func(stored clustermap.Stored, err error) {
		if err != nil {
			c.failUpdate(u, err)
			return
		}
		c.checkedPollGapCount = max(c.checkedPollGapCount, gapCount)
		if stored.Version >= u.next.Version {
			c.completeUpdate(u, stored)
		} else {
			onNone()
		}
	})
}

// startCommits writes u, which ends once a request has found a newer map, or the last has failed.
func (c *Controller) startCommits(u *update) {
	client, count := c.config.Bucket.WithMaxAttempts(maxAttemptCount), 1
	base, next := c.current.Map, u.next.WithSharedEncoding()
	if u.isUrgent {
		count = urgentCommitCount
	}
	if !base.HasNumberedNextVersion() {
		c.startSwaps(u, client, next, count)
		return
	}
	startedAt, runningCount, isEnded := c.executor.Now(), count, false
	for range count {
		c.executor.Spawn(func(ctx context.Context) func() {
			stored, err := clustermap.Commit(ctx, client, base, next)
			return func() {
				runningCount--
				if isEnded || err != nil && runningCount > 0 {
					return
				}
				isEnded = true
				switch {
				case err != nil:
					c.failUpdate(u, err)
				case c.executor.Now()-startedAt >= clustermap.LateReplyDelay:
					// By now another writer may have committed this number, and the bucket may have lost that object.
					c.loadMissed(u, func() { c.failUpdate(u, errCommitLost) })
				default:
					c.completeUpdate(u, stored)
				}
			}
		})
	}
}

func (c *Controller) completeUpdate(u *update, stored clustermap.Stored) {
	if c.pending == u {
		c.endPending()
	}
	if stored.Version > c.current.Version {
		c.lastStoreAt, c.hold.swapDuration = c.executor.Now(), c.executor.Now()-u.startedAt
		c.logUpdate(u, stored.Map)
	}
	c.config.OnMap(stored)
}

// logUpdate logs the changes of u, if they are the ones that were stored.
func (c *Controller) logUpdate(u *update, stored *clustermap.Map) {
	if stored.Version != u.next.Version || stored.Controller != u.next.Controller ||
		!slices.Equal(stored.Members, u.next.Members) {
		c.config.Logger.Info("another update of the cluster map was stored first", "version", stored.Version)
		return
	}
	c.config.Logger.Info("updated the cluster map", "version", stored.Version, "new_epochs", u.newEpochCount,
		"has_new_target", u.hasNewTarget, "duration", (c.executor.Now() - u.startedAt).Round(time.Millisecond))
	if u.isClockImplausible {
		c.config.Logger.Error("the clock is implausible, so this cold start skips no epochs",
			"cluster_time", time.UnixMilli(u.getEpochTimeMs()))
	}
	for _, member := range stored.Members {
		if reason, isChanged := u.reasons[member.Incarnation]; isChanged {
			c.config.Logger.Info("changed a member's state", "member", member.ID,
				"incarnation", member.Incarnation, "state", member.State, "reason", reason)
		}
	}
}

func (c *Controller) failUpdate(u *update, err error) {
	if c.pending == u {
		c.endPending()
	}
	if u.next.Version > c.current.Version {
		c.failedVersion, c.swapError = u.next.Version, err
		c.config.Logger.Warn("updating the cluster map failed", "version", u.next.Version, "error", err)
	}
}
