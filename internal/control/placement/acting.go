package placement

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// handoffRoundCount spreads the unprepared takeovers of a node's share over that many maps, because
	// the new owner indexes each log before it serves.
	handoffRoundCount = 4
	// maxActingShare bounds the shards that a member owns at any time, relative to its share. It
	// outranks a complete log and a warm cache, because an overloaded owner fails too.
	maxActingShare = 2
)

// Input is everything that PlanConfigs knows about the cluster.
type Input struct {
	Map *clustermap.Map
	// Reports is from the nodes that the controller receives messages from. RecentReports also has those that have just
	// failed.
	Reports, RecentReports nodereport.Set
	// Renewing lists members that are down, but are known to run and to reach the bucket.
	Renewing []clustermap.Incarnation
	// Loads has each shard's requests a second.
	Loads []float64
	// IsAwaitingNodes says that absent nodes are expected at any moment, as in a cold start.
	IsAwaitingNodes bool
	// HasNewInput says that the members, the target or the active epochs have changed. Only then do
	// substitutes move, which rules out cycles.
	HasNewInput bool
	// DrainStartedAt is when the last drain of a member began, on the clock of the reports.
	DrainStartedAt time.Duration
}

// Change replaces a shard's current configuration. If the participants differ it needs a new epoch,
// and Config.IsActive then says that the move is planned, so that every participant is caught up.
type Change struct {
	Shard  record.ShardID
	Config clustermap.Config
	// IsDeferrable says that the change is a planned move which may wait for others.
	IsDeferrable bool
	// IsPromotion says that a follower with the whole log replaces a failed owner, and needs only
	// the answers of members that are up.
	IsPromotion bool
}

// Plan is the result of PlanConfigs.
type Plan struct {
	Changes []Change
	// PendingCount shards have a further move, which is not ready.
	PendingCount int
}

// roles is a configuration in indexes of Map.Members.
type roles struct {
	replicas, witnesses, learners nodeSet
	nextOwner                     int
}

// shardState is what the planner knows of one shard.
type shardState struct {
	*clustermap.Shard
	id      record.ShardID
	copyset int
	// report is nil if the owner has nothing to say. recentReport may be from an owner that has failed.
	report, recentReport *nodereport.Shard
	// target has the successor second, and noNode for each node that is away.
	current, target roles
}

// configPlanner is the working state of one call of PlanConfigs.
type configPlanner struct {
	Input
	selector
	// handoffCounts counts, for each member, the unprepared takeovers in this call.
	// actingCounts counts the shards that it owns, whatever their goal.
	handoffCounts, actingCounts []int
	initialOwnedCounts          []int
	memberLoads                 memberLoads

	// blockedCount counts the moves that wait only for capacity on their next owner, unless isExchanging admits them.
	// inactiveCount counts the shards that get their goal after a recovery.
	blockedCount, inactiveCount int
	isExchanging, hasRecoveries bool
	// nodeLead is the result of nodereport.Set.GetNodeLead.
	nodeLead int
}

// PlanConfigs returns the next step of each shard toward the target, in shard order. A repair
// replaces failed participants at once. Any other move first names its new replicas as learners and
// its next owner, and starts an epoch only once they are ready.
func PlanConfigs(input Input) Plan {
	if len(input.Map.Target.Shards) == 0 {
		return Plan{}
	}
	p := newConfigPlanner(input)
	plan := p.planShards()
	if p.blockedCount == 0 || p.blockedCount < plan.PendingCount || len(plan.Changes)+p.inactiveCount > 0 {
		return plan
	}
	// Nothing else can free capacity for the blocked moves. Together they take each member to its goal.
	p = newConfigPlanner(input)
	p.isExchanging = true
	return p.planShards()
}

func newConfigPlanner(input Input) *configPlanner {
	m := input.Map
	p := &configPlanner{
		Input: input, selector: newSelector(m, input.Loads), nodeLead: input.Reports.GetNodeLead(m),
		handoffCounts: make([]int, len(m.Members)), actingCounts: make([]int, len(m.Members)),
	}
	p.hasRecoveries = input.Reports.HasRecoveries()
	p.memberLoads = newMemberLoads(input.Loads, len(m.Members), p.nodeCount)
	return p
}

func (p *configPlanner) planShards() (plan Plan) {
	m := p.Map
	reports, recentReports := p.Reports.IndexShards(m), p.RecentReports.IndexShards(m)
	getState := func(id record.ShardID) shardState {
		return shardState{
			Shard: &m.Shards[id], id: id, copyset: m.Target.Shards[id].Copyset,
			report: reports[id], recentReport: recentReports[id],
			current: toRoles(m, m.Shards[id].Current()), target: p.resolveTarget(id),
		}
	}
	isAtTarget := make([]bool, len(m.Shards))
	for id := range record.ShardID(len(m.Shards)) {
		s := getState(id)
		p.addCurrentUsage(&s, 1)
		emptySet.withSlot(0, s.current.replicas[0]).addTo(p.actingCounts, 1)
		p.inactiveCount += toPenalty(!s.Current().IsActive)
		p.memberLoads.addShard(&s, p.Loads[id])
		isAtTarget[id] = s.current.isSameAs(s.target) && p.isComplete(s.current) &&
			!p.isDegraded(s.current.replicas[0])
	}
	p.initialOwnedCounts = slices.Clone(p.ownedCounts)
	for id := range record.ShardID(len(m.Shards)) {
		if isAtTarget[id] && !p.memberLoads.isCandidate(p.byTargetNode[m.Target.Shards[id].Owner], p.Loads[id]) {
			continue
		}
		s := getState(id)
		previous := s.current
		p.addCurrentUsage(&s, -1)
		emptySet.withSlot(0, previous.replicas[0]).addTo(p.actingCounts, -1)
		p.maybeOffload(&s)
		next, goal, isPlanned := p.planShard(&s)
		if next != previous {
			s.current = previous
			plan.Changes = append(plan.Changes, Change{
				Shard: id, Config: toConfig(m, next, isPlanned),
				IsDeferrable: isPlanned && !p.isHandoffUrgent(&s), IsPromotion: p.isPromotion(&s, next.replicas[0]),
			})
		}
		plan.PendingCount += toPenalty(!next.isSameAs(goal))
		p.addUsage(s.id, goal, 1)
		emptySet.withSlot(0, next.replicas[0]).addTo(p.actingCounts, 1)
	}
	return plan
}

// planShard returns the shard's next roles, and the goal that it is moving to.
func (p *configPlanner) planShard(s *shardState) (next, goal roles, isPlanned bool) {
	next = s.current
	if p.shouldKeepDrainingWitnesses(s) {
		return next, next, false
	}
	isRepaired := p.needsRepair(s)
	if isRepaired {
		next, isRepaired = p.repair(s)
		if !isRepaired {
			return s.current, s.current, false
		}
	}
	// A recovering owner has no log for learners.
	if !s.Current().IsActive || !s.current.replicas.contains(next.replicas[0]) {
		return next, next, false
	}
	s.current = next
	goal = p.getGoal(s, isRepaired)
	if goal.replicas.countNodes() < MinReplicaCount {
		goal = roles{next.replicas, next.witnesses, emptySet, noNode}
	}
	next.learners, next.nextOwner = emptySet, noNode
	for _, node := range goal.replicas {
		if !next.replicas.contains(node) {
			next.learners[next.learners.countNodes()] = node
		}
	}
	if next.learners.hasSameNodes(s.current.learners) {
		next.learners = s.current.learners
	}
	if goal.replicas[0] != next.replicas[0] {
		next.nextOwner = goal.replicas[0]
	}
	if isRepaired || next.isSameAs(goal) || !p.isCaughtUp(s, goal) || p.isMoveDeferred(s, goal) ||
		next.nextOwner != noNode && !p.admitHandoff(s, next.nextOwner) {
		return next, goal, false
	}
	return goal, goal, true
}

func (p *configPlanner) getGoal(s *shardState, isRepaired bool) roles {
	if isRepaired || p.HasNewInput || !s.target.replicas.contains(noNode) {
		return p.chooseGoal(s)
	}
	return p.restoreGoal(s)
}

// isServing reports whether a replica may stay. A stopping node gives up on a planned move that takes too long.
func (p *configPlanner) isServing(node int) bool {
	if node == noNode || p.Map.Members[node].State != clustermap.Up {
		return false
	}
	report := p.findReport(node)
	return report == nil || !report.IsHandoffOverdue
}

func (p *configPlanner) findReport(node int) *nodereport.Received {
	return p.Reports.Find(p.Map.Members[node].Incarnation)
}

func (r roles) getFutureOwner() int {
	if r.nextOwner != noNode {
		return r.nextOwner
	}
	return r.replicas[0]
}

func (r roles) isSameAs(other roles) bool {
	return r == other || r.replicas[0] == other.replicas[0] &&
		r.replicas.hasSameNodes(other.replicas) && r.witnesses.hasSameNodes(other.witnesses) &&
		r.learners == other.learners && r.nextOwner == other.nextOwner
}

func toRoles(m *clustermap.Map, config *clustermap.Config) (r roles) {
	for slot := range config.Replicas {
		r.replicas[slot], r.witnesses[slot] = m.GetMemberIndex(config.Replicas[slot]),
			m.GetMemberIndex(config.Witnesses[slot])
		r.learners[slot] = m.GetMemberIndex(config.Learners[slot])
	}
	r.nextOwner = m.GetMemberIndex(config.NextOwner)
	return r
}

func toConfig(m *clustermap.Map, r roles, isActive bool) clustermap.Config {
	toIncarnations := func(set nodeSet) (incarnations [3]clustermap.Incarnation) {
		for slot, node := range set {
			if node != noNode {
				incarnations[slot] = m.Members[node].Incarnation
			}
		}
		return incarnations
	}
	return clustermap.Config{
		Replicas:  toIncarnations(r.replicas),
		Witnesses: toIncarnations(r.witnesses), Learners: toIncarnations(r.learners),
		NextOwner: toIncarnations(emptySet.withSlot(0, r.nextOwner))[0], IsActive: isActive,
	}
}
