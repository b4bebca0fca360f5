package placement

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/nodereport"
)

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
