// Package controller turns the nodes' reports into new versions of the cluster map. Every node has
// a Controller, and the one that committed the last version acts. Its decisions affect
// only availability: any map that it can write is safe, provided that only ended processes are
// marked dead. The package performs no I/O of its own.
package controller

import (
	"log/slog"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// planInterval batches the updates that can wait, because every node adopts every version.
	planInterval = 250 * time.Millisecond
	// StallTimeout is how long a node's requests to the bucket may fail before it says so.
	StallTimeout = 6 * time.Second
)

// Config configures a Controller.
type Config struct {
	Self clustermap.Incarnation
	// IsInSync selects the commit policy of new configurations.
	IsInSync bool
	// InitialNodeCount, unless 0, is how many nodes a new cluster waits for.
	InitialNodeCount int
	// SilenceTimeout raises membership.MinSilenceTimeout. That slows each failover from a silent node by
	// the difference. Set it where nodes pause for 0.6 to 1 s too rarely for the controller to learn
	// of it. See journal/decisions/failover-time.md.
	SilenceTimeout time.Duration
	// DeclareDeadAfter, unless 0, declares a fenced node dead once it has reached neither the controller nor
	// the bucket for that long, and for at least MinDeclareDeadAfter. It trades the unflushed writes of paused
	// replicas for availability on the shards that wait. See journal/decisions/one-lease.md.
	DeclareDeadAfter time.Duration
	// See membership.View.
	DeclarationDelay time.Duration
	// TrimInterval and GetExpiry apply to the log streams of absent members. See logstream.WriterConfig.
	TrimInterval time.Duration
	GetExpiry    func() logstream.Expiry

	Bucket bucket.Client
	Peers  *peer.Table
	// GetBucketTimeMs returns a lower bound of the Unix time on the bucket's clock, or 0.
	GetBucketTimeMs func() int64
	// GetResumeTime returns when the machine's last suspension ended, or 0.
	GetResumeTime func() time.Duration
	// OnMap receives each map that an update finds or leaves in the bucket.
	OnMap func(clustermap.Stored)
	// OnFatal ends a process that has not joined, and must not start the cluster.
	OnFatal func(error)
	Logger  *slog.Logger
}

// Controller decides and writes map updates. All methods run on the event loop.
type Controller struct {
	config          Config
	executor        task.Executor
	startedAt       time.Duration
	current         clustermap.Stored
	reports         nodereport.Set
	members         *membership.Tracker
	election        *election.Election
	target          targetTracker
	streams         map[clustermap.Incarnation]*streamCheck
	streamTrimCount int
	sweep           streamJob
	mapCheck        mapCheck
	liveness        liveness
	batch           batch
	hold            hold
	// loads has each shard's average requests a second.
	loads         []float64
	failoverCount uint64
	// recentFailureUntil is failoverDeadline after a map last showed a member fail or die.
	recentFailureUntil time.Duration

	// finalizeUntil is when the last RequestFinalization expires.
	finalizeUntil  time.Duration
	settingsChange settingsChange

	isDue bool
	// pending is the newest update of the current map that has not ended, or nil.
	pending *update
	// failedVersion is that of the last swap that failed. It may still be applied, with nobody
	// learning of it, until another swap takes that version.
	failedVersion uint64
	swapError     error
	// unstoredSwaps runs from the first swap of the current map, until this process has long stopped trying.
	unstoredSwaps                        membership.Timer
	mayEvictStalled                      bool
	lastPlanAt, lastStoreAt, lastDecayAt time.Duration
	// drainStartedAt is when this process last planned an update that begins a drain.
	drainStartedAt time.Duration
	// The bucket had swappedVersion by swappedAt. With cluster version 4, its adoption can wait for a copy.
	swappedVersion uint64
	swappedAt      time.Duration
	// pollGapCount counts the calls of RecordPollGap, of which checkedPollGapCount preceded a clustermap.LoadMissed.
	pollGapCount, checkedPollGapCount uint64
	// longGapUntil ends update.followsLongGap.
	longGapUntil time.Duration
}

// New returns a Controller that has received reports from no node.
func New(config Config, executor task.Executor, current clustermap.Stored) *Controller {
	members := membership.NewTracker(config.Self)
	members.RaiseSilenceTimeout(config.SilenceTimeout)
	return &Controller{
		config: config, executor: executor, startedAt: executor.Now(), current: current, members: members,
		election: election.New(config.Self),
		target: targetTracker{
			initialNodeCount: config.InitialNodeCount, lastArrivalAt: executor.Now(), lastJoinAt: executor.Now(),
			departureTimes: map[string]time.Duration{},
		},
		streams: map[clustermap.Incarnation]*streamCheck{}, loads: make([]float64, len(current.Shards)),
		liveness: liveness{counters: map[clustermap.Incarnation]*watchedCounter{}},
	}
}

// SetMap follows the node's map.
func (c *Controller) SetMap(current clustermap.Stored) {
	now := c.executor.Now()
	storedAt := now
	if current.Version == c.swappedVersion {
		storedAt = c.swappedAt
	}
	c.members.RecordDownMembers(storedAt, c.current.Map, current.Map)
	if c.members.RecordArrivals(now, c.current.Map, current.Map) {
		c.target.lastArrivalAt = now
		if slices.ContainsFunc(current.Members, func(member clustermap.Member) bool {
			return c.current.FindMember(member.Incarnation) == nil
		}) {
			c.target.lastJoinAt = now
		}
	}
	if count := countFailovers(c.current.Map, current.Map); count > 0 {
		c.failoverCount, c.hold.failedAt = c.failoverCount+count, now
	}
	if hasFailure(c.current.Map, current.Map) {
		c.recentFailureUntil = now + failoverDeadline
	}
	c.target.recordDepartures(now, current.Map)
	previous := c.current.Map
	if current.Controller == c.config.Self && current.Timelines.GetCurrentID() != previous.Timelines.GetCurrentID() {
		c.longGapUntil = 0
	}
	// A later map ends no need for a check, because versions after it may have been lost.
	c.mapCheck.err = nil
	c.current, c.isDue, c.batch = current, true, batch{}
	c.unstoredSwaps.Update(now, false)
	c.hold.urgent.Update(now, false)
	c.forgetStreams()
	// A member may have been up in a skipped map, and then renewed no registration.
	if c.IsActing() && current.Version > previous.Version+1 || current.Controller != previous.Controller {
		clear(c.liveness.counters)
	}
	c.updateCounters()
	c.observeUpdate(previous)
	c.endPending()
}

// IsActing reports whether the map names this process as the controller.
func (c *Controller) IsActing() bool { return c.current.Controller == c.config.Self }

// IsStalled reports whether this process has long been trying in vain to replace the current map.
func (c *Controller) IsStalled() bool {
	return c.unstoredSwaps.HasLasted(c.executor.Now(), StallTimeout)
}

// SetStallEviction says whether the bucket is known to work here, so that stalled members may be evicted.
func (c *Controller) SetStallEviction(mayEvictStalled bool) { c.mayEvictStalled = mayEvictStalled }

// ListFailures returns the map update and the checks of log streams whose last attempt failed.
func (c *Controller) ListFailures() (failures []status.Failure) {
	if c.swapError != nil && c.failedVersion > c.current.Version {
		failures = append(failures, status.Failure{
			Job: status.JobMap, Shard: status.NoShard,
			Message: "updating the cluster map failed: " + c.swapError.Error(),
		})
	}
	if err := c.mapCheck.err; err != nil {
		failures = append(failures, status.Failure{
			Job: status.JobMap, Shard: status.NoShard, Object: clustermap.Key, Message: err.Error(),
		})
	}
	return append(failures, c.listStreamFailures()...)
}

// Tick expires reports and schedules a decision.
func (c *Controller) Tick() {
	c.expireReports()
	c.decayLoads()
	if now := c.executor.Now(); c.pending == nil && now-c.lastPlanAt > StallTimeout {
		c.unstoredSwaps.Update(now, false)
	}
	c.updateCounters()
	c.maybeRenewRegistration()
	c.isDue = true
}

// Advance starts a map update if one is needed. isCandidate says that this process is the
// controller, or the first in the order of succession that it can reach.
func (c *Controller) Advance(isCandidate bool) {
	if !c.isDue || c.pending != nil && c.pending.isUrgent {
		return
	}
	c.isDue = false
	view := membership.View{
		Now: c.executor.Now(), Map: c.current.Map, Supporters: c.ListReports(),
		IsResponsive: c.config.Peers.IsResponsive,
		GetStream:    c.getStreamState, GetBucketSilence: c.getBucketSilence, LateTimeout: c.getLateTimeout(),
		DeclarationDelay: c.config.DeclarationDelay, DeclareDeadAfter: c.config.DeclareDeadAfter,
		IsBucketUnconfirmed: !c.mayEvictStalled,
	}
	// A majority also succeeds a controller that this process still receives messages from. A slow link can deliver the
	// frames of a failed one for as long as they were queued.
	if !isCandidate && (c.IsActing() || view.Supporters.CountVotes(view.Map).Lead <= 0) {
		c.election.Reset()
		c.members.ResetTimers()
		c.swapError = nil
		return
	}
	// The check runs while the election waits.
	mayUpdate := c.advanceMapCheck(view.Supporters)
	c.members.UpdateSilences(view)
	if !c.election.MayAct(election.View{
		Now: view.Now, Map: view.Map, Supporters: view.Supporters, IsControllerSilent: c.isControllerSilent(),
		Stalled: c.config.Peers.ListStalled(),
	}) {
		c.watchController(mayUpdate)
		return
	}
	if c.members.IsOutageGrowing(view) {
		return
	}
	decision := c.members.Decide(view)
	if !mayUpdate && !c.mayStallOnMapCheck() {
		return
	}
	if mayUpdate && c.IsActing() {
		c.checkStreams()
	}
	c.maybePostponeCleanup(view.Supporters, &decision)
	// Shards may be unavailable until an urgent update is stored.
	isUrgent := !c.IsActing() || !slices.Equal(decision.Members, c.current.Members) ||
		slices.ContainsFunc(view.Supporters, c.hasPendingActivation)
	if c.maybeHoldUrgentUpdate(view, decision, isUrgent) {
		return
	}
	if isUrgent || c.pending == nil && view.Now-c.lastPlanAt >= planInterval {
		u := c.newUpdate(view, decision, isUrgent)
		u.awaitsMapCheck = !mayUpdate
		c.startUpdate(u)
	}
}

func (c *Controller) hasPendingActivation(report nodereport.Received) bool {
	return slices.ContainsFunc(report.Shards, func(shard nodereport.Shard) bool {
		if !shard.CanStart || int(shard.Shard) >= len(c.current.Shards) {
			return false
		}
		config := c.current.Shards[shard.Shard].Current()
		return config.Epoch == shard.Epoch &&
			(!config.IsActive ||
				shard.LossAfter != nil && !c.current.MatchesLoss(shard.Shard, shard.Epoch, *shard.LossAfter))
	})
}
