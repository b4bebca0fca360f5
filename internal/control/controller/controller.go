// Package controller turns the nodes' reports into new versions of the cluster map. Every node has
// a Controller, and the one that last won the map's compare-and-swap acts. Its decisions affect
// only availability: any map that it can write is safe, provided that only ended processes are
// marked dead. The package performs no I/O of its own.
package controller

import (
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// minorityDelay lets the larger side of a partition act first.
	minorityDelay = 3 * time.Second
	// maxOutageGrowthDelay spans the last part of the silence timeout and one heartbeat interval.
	maxOutageGrowthDelay = 700 * time.Millisecond
	// joinDelay is how long after the last join a starting cluster waits for more nodes.
	joinDelay = 3 * time.Second
	// Every node adopts every version, so updates that can wait are batched.
	planInterval       = time.Second
	drainInterval      = 200 * time.Millisecond
	checkpointInterval = 10 * time.Second
	// returnTimeout is how long rebalancing waits for a node that has failed or stopped.
	returnTimeout = time.Minute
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

	isDue bool
	// pending is the newest update of the current map that has not ended, or nil.
	pending *update
	// failedVersion is that of the last swap that failed. It may still be applied, with nobody
	// hearing of it, until another swap takes that version.
	failedVersion uint64
	// Each time below is 0 while its condition does not hold.
	inMinoritySince, failingSince time.Duration
	growingSince                  time.Duration
	lastJoinAt, lastPlanAt        time.Duration
	lastMoveAt, lastTrimAt        time.Duration
	lastDecayAt, lastDepartureAt  time.Duration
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
	c.trackDepartures(current.Map)
	previous, interrupted := c.current, c.pending
	c.current, c.isDue = current, true
	c.endPending()
	// A decision about members has ended the delays that led to it, so it must outlive losing to a routine update.
	isRoutine := c.IsActing() && previous.Controller == current.Controller && slices.Equal(previous.Members, current.Members)
	if isRoutine && interrupted != nil && !slices.Equal(interrupted.next.Members, current.Members) {
		c.startUpdate(c.newUpdate(interrupted.next.Members, c.listSupporters()))
	}
}

// trackDepartures notes when a node that may return becomes unavailable. A node that becomes
// available ends the wait, because it needs shards.
func (c *Controller) trackDepartures(next *clustermap.Map) {
	hasArrival := false
	for index := range next.Members {
		member := &next.Members[index]
		previous := c.current.FindMember(member.Incarnation)
		wasAvailable := previous != nil && previous.IsAvailable()
		hasArrival = hasArrival || member.IsAvailable() && !wasAvailable
		if wasAvailable && !member.IsAvailable() && !member.IsDecommissioned {
			c.lastDepartureAt = max(c.executor.Now(), 1)
		}
	}
	if hasArrival {
		c.lastDepartureAt = 0
	}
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
	now, lifetime := c.executor.Now(), reportLifetimeIntervals*c.GetReportInterval()
	c.reports = slices.DeleteFunc(c.reports, func(report receivedReport) bool { return now-report.ReceivedAt > lifetime })
	c.isDue = true
	if elapsed := now - c.lastDecayAt; elapsed >= minReportInterval {
		c.lastDecayAt = now
		factor := max(1-elapsed.Seconds()/c.getLoadWindow().Seconds(), 0)
		for shard := range c.loads {
			c.loads[shard] *= factor
		}
	}
}

// Advance starts a map update if one is needed. isCandidate says that this process is the
// controller, or the first in the order of succession that it can reach.
func (c *Controller) Advance(isCandidate bool) {
	if !c.isDue {
		return
	}
	if !isCandidate && !c.isChosenByMajority() {
		c.isDue, c.inMinoritySince, c.growingSince = false, 0, 0
		clear(c.histories)
		return
	}
	if c.pending != nil && c.pending.isUrgent {
		return
	}
	c.isDue = false
	supporters := c.listSupporters()
	if !c.mayAct(supporters) || c.isOutageGrowing(supporters) {
		return
	}
	members, hasMemberChanges := c.decideMembers(supporters)
	if c.IsActing() {
		c.maintainStreams()
	}
	if c.isUrgent(hasMemberChanges, supporters) || c.pending == nil && c.isPlanDue(supporters) {
		c.startUpdate(c.newUpdate(members, supporters))
	}
}

// isUrgent reports whether shards may be unavailable until the next update is stored.
func (c *Controller) isUrgent(hasMemberChanges bool, supporters []receivedReport) bool {
	return hasMemberChanges || !c.IsActing() || slices.ContainsFunc(supporters, c.hasPendingActivation)
}

// listSupporters returns the reports of the nodes that now rely on this process as the controller.
func (c *Controller) listSupporters() []receivedReport {
	return slices.DeleteFunc(slices.Clone(c.reports), func(report receivedReport) bool {
		isHeard := report.Sender == c.config.Self || report.IsStopped || c.config.Peers.IsRecentlyHeard(report.Sender)
		return !isHeard || !c.IsActing() && report.MapController != c.current.Controller
	})
}

// mayAct keeps the two sides of a partition from taking the map from each other. A process with
// more supporters than there are other live members acts at once. Any other leaves the map to a
// controller that has marked it down, and first waits if a larger side can exist. Between equal
// sides, the compare-and-swap decides.
func (c *Controller) mayAct(supporters []receivedReport) bool {
	nonSupporterCount := c.countNonSupporters(supporters)
	c.trackCondition(&c.inMinoritySince, len(supporters) <= nonSupporterCount)
	if c.inMinoritySince == 0 {
		return true
	}
	isExcluded := c.current.GetState(c.config.Self) == clustermap.Down && !isEnded(c.current.FindMember(c.current.Controller), listEnded(supporters))
	return !isExcluded && (len(supporters) == nonSupporterCount || c.hasLasted(c.inMinoritySince, minorityDelay))
}

// isChosenByMajority lets a process succeed a controller that it still hears, but most members do
// not. A slow link can deliver the frames of a failed controller for as long as they were queued.
func (c *Controller) isChosenByMajority() bool {
	supporters := c.listSupporters()
	return !c.IsActing() && len(supporters) > 0 && len(supporters) > c.countNonSupporters(supporters)
}

// countNonSupporters counts the members that are up, and that neither support this process nor have ended.
func (c *Controller) countNonSupporters(supporters []receivedReport) (count int) {
	ended := listEnded(supporters)
	for index := range c.current.Members {
		member := &c.current.Members[index]
		if member.State == clustermap.Up && findReport(supporters, member.Incarnation) == nil && !isEnded(member, ended) {
			count++
		}
	}
	return count
}

// listEnded returns the processes that reports replace or declare dead.
func listEnded(reports []receivedReport) (ended []clustermap.Incarnation) {
	for _, report := range reports {
		ended = append(append(ended, report.Replaces...), report.DeclareDead...)
	}
	return ended
}

func isEnded(member *clustermap.Member, ended []clustermap.Incarnation) bool {
	return member == nil || member.State == clustermap.Dead || slices.Contains(ended, member.Incarnation)
}

// isOutageGrowing delays updates briefly while a member is not heard, but most of its peers do not
// suspect it yet. Nodes that fail together are suspected up to a heartbeat interval apart, and an
// update between them would give shards to nodes that have failed.
func (c *Controller) isOutageGrowing(supporters []receivedReport) bool {
	isGrowing := slices.ContainsFunc(c.current.Members, func(member clustermap.Member) bool {
		id := member.Incarnation
		return member.State == clustermap.Up && id != c.config.Self && !c.config.Peers.IsRecentlyHeard(id) && !isWidelySuspected(supporters, id)
	})
	c.trackCondition(&c.growingSince, isGrowing)
	return isGrowing && !c.hasLasted(c.growingSince, maxOutageGrowthDelay)
}

func (c *Controller) isPlanDue(supporters []receivedReport) bool {
	interval := planInterval
	if slices.ContainsFunc(supporters, func(report receivedReport) bool {
		member := c.current.FindMember(report.Sender)
		return member != nil && member.IsDraining && IsNeeded(c.current.Map, report.Sender)
	}) {
		interval = drainInterval
	}
	return c.executor.Now()-c.lastPlanAt >= interval
}

func (c *Controller) hasPendingActivation(report receivedReport) bool {
	return slices.ContainsFunc(report.Shards, c.needsActivation)
}

func (c *Controller) needsActivation(report nodereport.Shard) bool {
	if !report.CanStart || int(report.Shard) >= len(c.current.Shards) {
		return false
	}
	config := c.current.Shards[report.Shard].Current()
	return config.Epoch == report.Epoch && (!config.IsActive || report.LossAfter != nil && !c.current.HasLossReport(report.Shard, report.Epoch))
}
