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
	// Reports is from the nodes that the controller hears. RecentReports also has those that have just failed.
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

	// blockedCount counts the moves that wait only for room on their next owner, unless isExchanging admits them.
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
	// Nothing else can make room for the blocked moves. Together they take each member to its goal.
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

func (p *configPlanner) needsRepair(s *shardState) bool {
	replicas := s.current.replicas
	switch {
	case replicas[0] == noNode ||
		slices.ContainsFunc(replicas[:], func(node int) bool { return node != noNode && !p.isServing(node) }):
		return true
	case p.isStuck(s) && p.avoidOverload(s, replicas) != replicas[0]:
		return true
	case !s.Current().IsActive:
		// A new epoch starts a recovery again from nothing, which pays only if it waits behind many others.
		isDelayed := s.report != nil && s.report.IsQueued ||
			p.initialOwnedCounts[replicas[0]] > p.ownedLimits[replicas[0]].excess+1
		return isDelayed && !p.holdsLog(s, replicas[0]) && p.getGoal(s, false).replicas[0] != replicas[0]
	}
	lacksReplica := replicas.contains(noNode) &&
		slices.ContainsFunc(p.available, func(node int) bool { return !replicas.contains(node) })
	lacksWitness := s.current.witnesses.countNodes() < p.witnessCount ||
		slices.ContainsFunc(s.current.witnesses[:], func(node int) bool {
			return node != noNode && !p.Map.Members[node].IsAvailable()
		})
	return (lacksReplica || lacksWitness) && (s.report == nil || !s.report.IsRecovering)
}

// shouldKeepDrainingWitnesses lets a drain change a shard's witnesses only once the owner has reported during that
// drain. A silence is noticed later than a drain, and the recovery from a silent pair needs those witnesses.
func (p *configPlanner) shouldKeepDrainingWitnesses(s *shardState) bool {
	isStillDraining := func(node int) bool { return p.isDraining(node) && p.isServing(node) }
	if !slices.ContainsFunc(s.current.witnesses[:], isStillDraining) || !p.isServing(s.current.replicas[0]) {
		return false
	}
	report := p.Reports.Find(s.Current().Owner())
	return report == nil || report.ReceivedAt < p.DrainStartedAt
}

func (p *configPlanner) isDraining(node int) bool {
	return node != noNode && p.Map.Members[node].IsDraining
}

func (p *configPlanner) holdsLog(s *shardState, node int) bool {
	return node != noNode && s.LastActive().HasReplica(p.Map.Members[node].Incarnation)
}

// repair keeps the surviving replicas and fills the other slots. A shard whose log no survivor holds starts
// at its goal.
func (p *configPlanner) repair(s *shardState) (next roles, isPossible bool) {
	survivors := s.current.replicas
	for slot, node := range survivors {
		if !p.isServing(node) {
			survivors[slot] = noNode
		}
	}
	switch {
	case !p.mayStartEpoch(s):
		return next, false
	case slices.ContainsFunc(survivors[:], func(node int) bool { return p.holdsLog(s, node) }):
		next = s.current
		next.replicas = p.fillReplicas(s,
			survivors.withFirst(p.chooseSuccessor(s, survivors)), p.listCandidates(s, sampleCount))
		next.replicas = p.replaceOverloadedOwner(s, next.replicas)
		next.witnesses = p.chooseWitnesses(s, next.replicas)
	case p.IsAwaitingNodes && s.Current().Epoch > 0 &&
		s.target.replicas.countNodes() < min(len(survivors), len(p.Map.Target.Nodes)):
		return next, false
	default:
		next = p.chooseGoal(s)
		// As in admitHandoff, which would otherwise move the shard back at once.
		replicas := p.replaceOverloadedOwner(s, next.replicas)
		if p.witnessCount > 0 || p.mayOwn(replicas, replicas[0]) {
			next.replicas = replicas
		}
		next.witnesses = p.chooseWitnesses(s, next.replicas)
	}
	next.replicas = p.addDrainingMembers(next.replicas)
	return next, next.replicas.countNodes() >= MinReplicaCount
}

// addDrainingMembers gives a shard that would otherwise wait its replicas from the members that
// drain, but do not stop.
func (p *configPlanner) addDrainingMembers(replicas nodeSet) nodeSet {
	for node := 0; node < len(p.Map.Members) && replicas.countNodes() < MinReplicaCount; node++ {
		report := p.findReport(node)
		if report != nil && !report.IsStopping && p.isServing(node) && !replicas.contains(node) {
			replicas[replicas.countNodes()] = node
		}
	}
	return replicas
}

// isOverloaded reports whether one more shard would take node beyond maxActingShare.
func (p *configPlanner) isOverloaded(node int) bool {
	return p.actingCounts[node] >= p.maxOwnedCounts[node]
}

func (p *configPlanner) getActingShare(node int) int { return p.scale(node, p.actingCounts[node], 1) }

// isStuck reports whether the shard's recovery waits for the memory of an owner that is above its share.
func (p *configPlanner) isStuck(s *shardState) bool {
	return s.report != nil && s.report.IsQueued && p.isOverloaded(s.current.replicas[0])
}

// avoidOverload returns the first of replicas, unless it is overloaded and has yet to take over. It
// then returns the one with the fewest shards, which may have to fetch the whole log.
func (p *configPlanner) avoidOverload(s *shardState, replicas nodeSet) int {
	if replicas[0] == noNode || !p.isOverloaded(replicas[0]) || replicas[0] == s.current.replicas[0] && !p.isStuck(s) {
		return replicas[0]
	}
	return chooseNode(replicas[:], emptySet, emptySet, func(node int) rank {
		isUnfit := p.isUnfitToOwn(node)
		return rank{toPenalty(isUnfit), toPenalty(isUnfit && node != replicas[0]), p.getActingShare(node)}
	})
}

func (p *configPlanner) isUnfitToOwn(node int) bool {
	return p.isOverloaded(node) || !p.Map.Members[node].IsAvailable() || p.Map.Members[node].IsQuarantined
}

// replaceOverloadedOwner applies avoidOverload. If no survivor has room, the slot of a new replica goes to the
// member with the fewest shards, which takes over. All idle members then share the logs that must be fetched.
func (p *configPlanner) replaceOverloadedOwner(s *shardState, replicas nodeSet) nodeSet {
	owner := p.avoidOverload(s, replicas)
	isNew := func(node int) bool { return node == noNode || !s.current.replicas.contains(node) }
	isSettled := owner == noNode || owner == s.current.replicas[0] ||
		!p.isOverloaded(owner) && (owner == replicas[0] || !isNew(owner))
	replicas = replicas.withFirst(owner)
	slot := slices.IndexFunc(replicas[:], isNew)
	if isSettled || slot < 0 {
		return replicas
	}
	others := replicas.withSlot(slot, noNode)
	candidates := slices.DeleteFunc(p.listCandidates(s, sampleCount), p.isUnfitToOwn)
	owner = chooseNode(candidates, others, emptySet, func(node int) rank {
		return rank{p.getReplicaOverlap(others, slot, node), p.getActingShare(node)}
	})
	if owner == noNode {
		return replicas
	}
	return replicas.withSlot(slot, owner).withFirst(owner)
}

// mayStartEpoch keeps a controller on the small side of a partition from disturbing the shards that
// it could not recover. With half of the nodes no side is larger, and the new epoch makes cut-off replicas answer
// through the bucket. So it does if they have seen this controller's map and left it in place, which a larger side
// would not.
func (p *configPlanner) mayStartEpoch(s *shardState) bool {
	return p.nodeLead >= 0 || p.Reports.MayRecover(p.Map, s.LastActive(), p.Renewing...)
}

// isPromotion implements Change.IsPromotion. A controller without a majority may be the one that is cut off.
func (p *configPlanner) isPromotion(s *shardState, owner int) bool {
	if p.isServing(s.current.replicas[0]) || !s.Current().IsActive || !p.holdsLog(s, owner) {
		return false
	}
	return p.nodeLead > 0 && p.rankDistance(s, owner) == 0 && p.Reports.CanRecover(p.Map, s.Current())
}

// chooseSuccessor returns the owner if it has survived, and otherwise the follower that can serve
// soonest. Among those with the whole log, that is the target's successor, whose cache is warm. Even a degraded one
// is faster than a cold cache, and hands the shard on once the other follower is warm.
func (p *configPlanner) chooseSuccessor(s *shardState, survivors nodeSet) int {
	if survivors[0] != noNode {
		return survivors[0]
	}
	return chooseNode(survivors[:], emptySet, emptySet, func(node int) rank {
		return rank{
			toPenalty(!p.holdsLog(s, node)), p.getQuarantinePenalty(node),
			toPenalty(p.isOverloaded(node)), p.rankDistance(s, node), toPenalty(!s.keepsTablesOn(node)),
			toPenalty(p.isDegraded(node)), toPenalty(node != s.target.replicas[0]),
			toPenalty(node != s.target.replicas[1]), p.getActingShare(node),
		}
	})
}

// keepsTablesOn reports whether node has the shard's tables on its disk before any move names it.
func (s *shardState) keepsTablesOn(node int) bool {
	return node == s.target.replicas[0] || node == s.target.replicas[1]
}

// rankDistance is 0 for a follower that has the whole log, and rises with what it would have to fetch
// before it could take over. Without a word from the owner, that is judged by the epochs that it missed.
func (p *configPlanner) rankDistance(s *shardState, follower int) (penalty int) {
	switch config := s.Current(); {
	case s.recentReport != nil && !s.recentReport.IsRecovering:
		return int(s.recentReport.GapBytes[slices.Index(s.current.replicas[1:], follower)])
	case s.DurableEpoch == config.Epoch && p.RecentReports.Find(config.Owner()) != nil:
		return 0
	}
	for index := range s.Configs {
		penalty += toPenalty(!s.Configs[index].HasReplica(p.Map.Members[follower].Incarnation))
	}
	return penalty
}

// isCaughtUp reports whether the current epoch is durable, and the owner and new replicas of goal have its log.
func (p *configPlanner) isCaughtUp(s *shardState, goal roles) bool {
	report := s.report
	if report == nil {
		report = &nodereport.Shard{}
	}
	if s.DurableEpoch != s.Current().Epoch || p.findReport(s.current.replicas[0]) == nil ||
		report.IsRecovering || report.HasLaggingFollower {
		return false
	}
	return !slices.ContainsFunc(goal.replicas[:], func(node int) bool {
		switch {
		case node == noNode || node == s.current.replicas[0]:
			return false
		case s.current.replicas.contains(node):
			return p.findReport(node) == nil || node == goal.replicas[0] && p.rankDistance(s, node) > 0
		}
		return p.findReport(node) == nil || !s.current.learners.contains(node) ||
			!slices.Contains(report.ReadyLearners, p.Map.Members[node].Incarnation)
	})
}

// isMoveDeferred leaves the processors of the shard's owner, and of its next one, to the recoveries. A drain goes on.
func (p *configPlanner) isMoveDeferred(s *shardState, goal roles) bool {
	isSaturated := func(node int) bool {
		return node != noNode && p.findReport(node) != nil && p.findReport(node).IsSaturatedInFailover
	}
	return p.hasRecoveries && (isSaturated(s.current.replicas[0]) || isSaturated(goal.replicas[0])) &&
		!slices.ContainsFunc(s.current.replicas[:], p.isDraining)
}

// isHandoffUrgent reports whether the shard is on one feed, or on an overloaded or degraded owner.
func (p *configPlanner) isHandoffUrgent(s *shardState) bool {
	return p.isAtRisk(s) || p.isDegraded(s.current.replicas[0])
}

// isAtRisk reports whether the shard is on one feed, or on an overloaded owner.
func (p *configPlanner) isAtRisk(s *shardState) bool {
	return !p.mayOwn(s.current.replicas, s.current.replicas[0]) || p.isOverloaded(s.current.replicas[0])
}

// admitHandoff lets nextOwner take over once it has indexed the log and warmed its cache, or sooner if that is urgent.
func (p *configPlanner) admitHandoff(s *shardState, nextOwner int) bool {
	isWarm := slices.Contains(p.findReport(nextOwner).WarmShards, s.id)
	maxHandoffCount := p.ownedLimits[nextOwner].excess / handoffRoundCount
	// A degraded owner delays requests by far less than a cold cache does.
	maySkipWarming := p.isAtRisk(s) || p.isDegraded(s.current.replicas[0]) && s.keepsTablesOn(nextOwner)
	if !isWarm && (!maySkipWarming || p.handoffCounts[nextOwner] > maxHandoffCount) {
		return false
	}
	// Without witnesses, an owner that shares its feed with a follower is a greater risk than an overload.
	isOnOneFeed := s.current.witnesses.countNodes() == 0 && !p.mayOwn(s.current.replicas, s.current.replicas[0])
	if p.isOverloaded(nextOwner) && !isOnOneFeed && !p.isExchanging {
		// It first hands off the shards that it holds for others.
		p.blockedCount++
		return false
	}
	p.handoffCounts[nextOwner] += toPenalty(!isWarm)
	return true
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
