package placement

import (
	"slices"
)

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
	return node != noNode && s.GetLastActive().HasReplica(p.Map.Members[node].Incarnation)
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
			survivors.withFirst(p.chooseNextOwner(s, survivors)), p.listCandidates(s, sampleCount))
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
		isIneligible := p.isIneligibleToOwn(node)
		return rank{toPenalty(isIneligible), toPenalty(isIneligible && node != replicas[0]), p.getActingShare(node)}
	})
}

func (p *configPlanner) isIneligibleToOwn(node int) bool {
	return p.isOverloaded(node) || !p.Map.Members[node].IsAvailable() || p.Map.Members[node].IsQuarantined
}

// replaceOverloadedOwner applies avoidOverload. If no survivor has capacity, the slot of a new replica goes to the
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
	candidates := slices.DeleteFunc(p.listCandidates(s, sampleCount), p.isIneligibleToOwn)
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
	return p.nodeLead >= 0 || p.Reports.MayRecover(p.Map, s.GetLastActive(), p.Renewing...)
}

// isPromotion implements Change.IsPromotion. A controller without a majority may be the one that is cut off.
func (p *configPlanner) isPromotion(s *shardState, owner int) bool {
	if p.isServing(s.current.replicas[0]) || !s.Current().IsActive || !p.holdsLog(s, owner) {
		return false
	}
	return p.nodeLead > 0 && p.rankDistance(s, owner) == 0 && p.Reports.CanRecover(p.Map, s.Current())
}

// chooseNextOwner returns the owner if it has survived, and otherwise the follower that can serve
// soonest. Among those with the whole log, that is the target's successor, whose cache is warm. Even a degraded one
// is faster than a cold cache, and hands the shard on once the other follower is warm.
func (p *configPlanner) chooseNextOwner(s *shardState, survivors nodeSet) int {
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
// before it could take over. Without a report from the owner, that is inferred from the epochs that it missed.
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
