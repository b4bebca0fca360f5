// Package controller turns the nodes' reports into new versions of the cluster map. Every node has
// a Controller, and the one that last won the map's compare-and-swap acts. Its decisions affect
// only availability: any map that it can write is safe, provided that only ended processes are
// marked dead. The package performs no I/O of its own.
package controller

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/clustermap"
	"github.com/wuhollow/qshard/internal/peer"
	"github.com/wuhollow/qshard/internal/replica"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// minorityDelay lets the larger side of a partition act first.
	minorityDelay = 3 * time.Second
	// maxOutageGrowthDelay spans the last part of the silence timeout and one heartbeat interval.
	maxOutageGrowthDelay = 700 * time.Millisecond
	// joinDelay is how long after the last join a starting cluster waits for more nodes.
	joinDelay = 3 * time.Second
	// A failover waits for any update in flight, so updates that can wait are batched.
	planInterval       = time.Second
	progressInterval   = 200 * time.Millisecond
	checkpointInterval = 10 * time.Second
	// loadWindow is the time constant of the average of each shard's request rate.
	loadWindow = 5 * time.Second
	// maxSwapAttempts keeps a decision from outliving its evidence during a bucket outage.
	maxSwapAttempts = 3
	// StallTimeout is how long a node's writes to the bucket may fail before it says so.
	StallTimeout = 6 * time.Second
)

// Config configures a Controller.
type Config struct {
	Self clustermap.Incarnation
	// IsInSync selects the commit policy of new configurations.
	IsInSync bool
	// InitialNodeCount, unless 0, is how many nodes a new cluster waits for.
	InitialNodeCount int
	// DeclareDeadAfter, unless 0, declares a node dead once it has been down that long. It trades
	// P1 and P2 for availability on the shards that wait, because the node may only be paused.
	// Turn it on only where silence proves death. See journal/commit-policy.md.
	DeclareDeadAfter time.Duration

	Bucket        bucket.Client
	Peers         *peer.Table
	GetWallTimeMs func() int64
	// OnMap receives each map that an update finds or leaves in the bucket.
	OnMap  func(clustermap.Stored)
	Logger *slog.Logger
}

// Controller decides and writes map updates. All methods run on the event loop.
type Controller struct {
	config   Config
	executor task.Executor
	current  clustermap.Stored
	// reports is sorted by sender.
	reports   []receivedReport
	histories map[clustermap.Incarnation]*history
	loads     []float64

	isDue, isUpdating bool
	// failedVersion is that of the last swap that failed. It may still be applied, with nobody
	// hearing of it, until another swap takes that version.
	failedVersion uint64
	// Each time below is 0 while its condition does not hold.
	inMinoritySince, failingSince time.Duration
	growingSince                  time.Duration
	lastJoinAt, lastPlanAt        time.Duration
	lastMoveAt, lastTrimAt        time.Duration
	lastDecayAt                   time.Duration
}

// New returns a Controller that has heard from no node.
func New(config Config, executor task.Executor, current clustermap.Stored) *Controller {
	return &Controller{
		config: config, executor: executor, current: current, lastJoinAt: executor.Now(),
		histories: map[clustermap.Incarnation]*history{}, loads: make([]float64, len(current.Shards)),
	}
}

// SetMap follows the node's map.
func (c *Controller) SetMap(current clustermap.Stored) {
	if current.Controller != c.current.Controller {
		c.lastJoinAt = c.executor.Now()
		if current.Controller != c.config.Self {
			c.inMinoritySince = 0
		}
	}
	c.current, c.isDue = current, true
}

// IsActing reports whether the map names this process as the controller.
func (c *Controller) IsActing() bool { return c.current.Controller == c.config.Self }

// IsStalled reports whether map updates have been failing for long.
func (c *Controller) IsStalled() bool { return c.hasLasted(c.failingSince, StallTimeout) }

// RecordBucketAccess notes that a request for the map has succeeded.
func (c *Controller) RecordBucketAccess() { c.failingSince = 0 }

// trackCondition starts or clears the time since which a condition has held.
func (c *Controller) trackCondition(since *time.Duration, holds bool) {
	if !holds {
		*since = 0
	} else if *since == 0 {
		*since = max(c.executor.Now(), 1)
	}
}

func (c *Controller) hasLasted(since, duration time.Duration) bool {
	return since != 0 && c.executor.Now()-since >= duration
}

// Tick expires reports and schedules a decision.
func (c *Controller) Tick() {
	now := c.executor.Now()
	c.reports = slices.DeleteFunc(c.reports, func(report receivedReport) bool { return now-report.receivedAt > reportLifetime })
	c.isDue = true
	if elapsed := now - c.lastDecayAt; elapsed >= ReportInterval && len(c.reports) > 0 {
		c.lastDecayAt = now
		for shard := range c.loads {
			c.loads[shard] *= max(1-elapsed.Seconds()/loadWindow.Seconds(), 0)
		}
	}
}

// Advance starts a map update if one is needed. isCandidate says that this process is the
// controller, or the first in the order of succession that it can reach.
func (c *Controller) Advance(isCandidate bool) {
	if !isCandidate {
		c.inMinoritySince = 0
		clear(c.histories)
		return
	}
	if !c.isDue || c.isUpdating {
		return
	}
	c.isDue = false
	supporters := c.listSupporters()
	if !c.mayAct(supporters) || c.isOutageGrowing() {
		return
	}
	members, hasMemberChanges := c.decideMembers(supporters)
	if c.IsActing() {
		c.maintainStreams()
	}
	if hasMemberChanges || !c.IsActing() || c.isPlanDue(supporters) {
		c.startUpdate(members, hasMemberChanges, supporters)
	}
}

// listSupporters returns the reports of the nodes that now rely on this process as the controller.
func (c *Controller) listSupporters() []receivedReport {
	return slices.DeleteFunc(slices.Clone(c.reports), func(report receivedReport) bool {
		isHeard := report.sender == c.config.Self || report.IsStopped || c.config.Peers.IsRecentlyHeard(report.sender)
		return !isHeard || !c.IsActing() && report.MapController != c.current.Controller
	})
}

// mayAct keeps the two sides of a partition from taking the map from each other. A process with
// more supporters than there are other live members acts at once. Any other waits, and if the
// other side has meanwhile marked it down, it leaves the map to that side's controller.
func (c *Controller) mayAct(supporters []receivedReport) bool {
	isEnded := func(member *clustermap.Member) bool {
		return member == nil || member.State == clustermap.Dead || slices.ContainsFunc(supporters, func(report receivedReport) bool {
			return slices.Contains(report.Replaces, member.Incarnation) || slices.Contains(report.DeclareDead, member.Incarnation)
		})
	}
	nonSupporterCount := 0
	for index := range c.current.Members {
		member := &c.current.Members[index]
		if member.State == clustermap.Up && findReport(supporters, member.Incarnation) == nil && !isEnded(member) {
			nonSupporterCount++
		}
	}
	c.trackCondition(&c.inMinoritySince, len(supporters) <= nonSupporterCount)
	if c.inMinoritySince == 0 {
		return true
	}
	isExcluded := c.current.GetState(c.config.Self) == clustermap.Down && !isEnded(c.current.FindMember(c.current.Controller))
	return c.hasLasted(c.inMinoritySince, minorityDelay) && !isExcluded
}

// isOutageGrowing delays updates briefly while a member has fallen silent but is not yet suspected.
// Nodes that fail together are suspected up to a heartbeat interval apart, and an update between
// them would give shards to nodes that have failed.
func (c *Controller) isOutageGrowing() bool {
	isGrowing := slices.ContainsFunc(c.current.Members, func(member clustermap.Member) bool {
		if member.State != clustermap.Up || member.Incarnation == c.config.Self {
			return false
		}
		link := c.config.Peers.Get(member.Incarnation)
		return link.IsConnected() && !link.IsSuspected() && !c.config.Peers.IsRecentlyHeard(member.Incarnation)
	})
	c.trackCondition(&c.growingSince, isGrowing)
	return isGrowing && !c.hasLasted(c.growingSince, maxOutageGrowthDelay)
}

func (c *Controller) isPlanDue(supporters []receivedReport) bool {
	interval := planInterval
	for _, report := range supporters {
		if member := c.current.FindMember(report.sender); member != nil && member.IsDraining && !member.IsDecommissioned {
			interval = min(interval, progressInterval)
		}
		for index := range report.Shards {
			if c.needsActivation(&report.Shards[index]) {
				return true
			}
			if report.Shards[index].DurableEpoch != 0 {
				interval = min(interval, progressInterval)
			}
		}
	}
	return c.executor.Now()-c.lastPlanAt >= interval
}

func (c *Controller) needsActivation(report *replica.ShardReport) bool {
	if !report.CanStart || int(report.Shard) >= len(c.current.Shards) {
		return false
	}
	config := c.current.Shards[report.Shard].Current()
	return config.Epoch == report.Epoch && (!config.IsActive || report.LossAfter != nil && !c.current.HasLossReport(report.Shard, report.Epoch))
}

// startUpdate plans and writes the next map in a task, to keep the planning off the event loop.
func (c *Controller) startUpdate(members []clustermap.Member, hasMemberChanges bool, supporters []receivedReport) {
	now, base := c.executor.Now(), c.current
	u := &update{
		next: base.Clone(), reports: supporters, loads: slices.Clone(c.loads), timeMs: c.config.GetWallTimeMs(),
		initialNodeCount: c.config.InitialNodeCount, areNodesJoining: now-c.lastJoinAt < joinDelay,
		mayMove: !hasMemberChanges && now-c.lastMoveAt >= planInterval, mayTrim: now-c.lastTrimAt >= checkpointInterval,
	}
	u.next.Version, u.next.Members, u.next.IsInSync = base.Version+1, members, c.config.IsInSync
	u.next.IndexMembers()
	u.next.Controller = c.chooseController(u.next, supporters)
	u.hasChanges = hasMemberChanges || u.next.Controller != base.Controller || u.next.IsInSync != base.IsInSync || u.next.Version == c.failedVersion
	if u.mayMove {
		c.lastMoveAt = now
	}
	c.isUpdating = true
	c.executor.Spawn(func(ctx context.Context) func() {
		var stored clustermap.Stored
		var err error
		if u.plan(); u.hasChanges {
			stored, err = clustermap.Swap(ctx, c.config.Bucket.WithMaxAttempts(maxSwapAttempts), u.next, base.ETag)
		}
		return func() { c.completeUpdate(u, stored, err) }
	})
}

// chooseController passes the role on before this process leaves.
func (c *Controller) chooseController(next *clustermap.Map, supporters []receivedReport) clustermap.Incarnation {
	if self := next.FindMember(c.config.Self); self == nil || !self.IsAvailable() {
		for _, member := range slices.Backward(next.Members) {
			if member.IsAvailable() && findReport(supporters, member.Incarnation) != nil {
				return member.Incarnation
			}
		}
	}
	return c.config.Self
}

func (c *Controller) completeUpdate(u *update, stored clustermap.Stored, err error) {
	c.isUpdating, c.lastPlanAt = false, c.executor.Now()
	if !u.hasChanges {
		return
	}
	c.trackCondition(&c.failingSince, err != nil)
	if err != nil {
		c.failedVersion = u.next.Version
		c.config.Logger.Warn("updating the cluster map failed", "version", u.next.Version, "error", err)
		return
	}
	c.lastTrimAt = c.executor.Now()
	c.config.Logger.Info("updated the cluster map", "version", stored.Version, "new_epochs", u.newEpochCount,
		"is_own", stored.Version == u.next.Version && stored.Controller == u.next.Controller)
	c.config.OnMap(stored)
}
