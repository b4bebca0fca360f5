package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/placement"
)

const (
	// joinDelay batches the nodes that are added together into one change of the target.
	joinDelay = 3 * time.Second
	// A cold start waits after each arrival for the absent nodes' share of arrivalTimeout.
	arrivalTimeout = 10 * time.Second
	// absenceTimeout is how long a node stays in the target while it is away.
	absenceTimeout = 10 * time.Minute
	// The target changes for load only if that would have lowered the busiest node's by minLoadGain
	// throughout loadGainPeriod, because each move costs a warm cache.
	minLoadGain    = 0.15
	loadGainPeriod = time.Minute
	// It also changes if an owner has under minUsageRatio of what it would get. The former owner of a hot shard
	// has few others, and spreading them raises the peak too little for minLoadGain.
	minUsageRatio = 0.75
)

// targetTracker decides when the target assignment changes.
type targetTracker struct {
	initialNodeCount int
	// lastJoinAt omits the members that only return, which show no start of the cluster.
	lastArrivalAt, lastJoinAt time.Duration
	// departureTimes has, by node ID, since when each node of the target is away.
	departureTimes map[string]time.Duration
	// proposal was planned for the loads at proposedAt, and has been a gain ever since. It may be empty.
	proposal   clustermap.Target
	proposedAt time.Duration
}

func (t *targetTracker) recordDepartures(now time.Duration, m *clustermap.Map) {
	maps.DeleteFunc(t.departureTimes, func(id string, _ time.Duration) bool {
		return m.Target.FindNode(id) == clustermap.NoNode
	})
	for member := range m.NewestMembers() {
		if _, isKnown := t.departureTimes[member.ID]; member.IsAvailable() && !member.IsQuarantined {
			delete(t.departureTimes, member.ID)
		} else if !isKnown {
			t.departureTimes[member.ID] = now
		}
	}
}

// listNodes returns the nodes that the target of m should have, and how many of them are away.
func (t *targetTracker) listNodes(now time.Duration, m *clustermap.Map) (nodes []clustermap.Node, absentCount int) {
	isFirst, areNodesJoining := len(m.Target.Nodes) == 0, now-t.lastArrivalAt < joinDelay
	var members []*clustermap.Member
	for member := range m.NewestMembers() {
		departedAt, hasDeparted := t.departureTimes[member.ID]
		stays := (isFirst || m.Target.FindNode(member.ID) != clustermap.NoNode) &&
			(!hasDeparted || now-departedAt < absenceTimeout)
		isAdded := member.IsAvailable() && !member.IsQuarantined && !areNodesJoining
		if member.IsDecommissioned || !stays && !isAdded {
			continue
		}
		members = append(members, member)
		if !member.IsAvailable() {
			absentCount++
		}
	}
	nodes = placement.ListNodes(members)
	// The shards of a restored cluster are with decommissioned members.
	owner := m.FindMember(m.Shards[0].Current().Owner())
	isNewCluster := isFirst && (owner == nil || owner.IsDecommissioned)
	if len(nodes) < placement.MinReplicaCount ||
		isNewCluster && (len(nodes)-absentCount < t.initialNodeCount || t.initialNodeCount == 0 && areNodesJoining) {
		return m.Target.Nodes, 0
	}
	return nodes, absentCount
}

// prepareUpdate tells u which target to use or to plan.
func (t *targetTracker) prepareUpdate(now time.Duration, u *update) {
	nodes, absentCount := t.listNodes(now, u.next)
	u.targetNodes = nodes
	u.isAwaitingNodes = (now-t.lastJoinAt)*time.Duration(len(nodes)) < arrivalTimeout*time.Duration(absentCount)
	isGain := len(nodes) > 0 && slices.Equal(t.proposal.Nodes, nodes) && t.isProposalGain(u)
	hasLasted := now-t.proposedAt >= loadGainPeriod
	switch {
	case !isGain:
		t.proposal = clustermap.Target{}
		u.shouldPropose = hasLasted && !u.isUrgent &&
			(placement.HasHotShard(u.loads) || placement.GetLeastUsage(u.next.Target, u.loads) < minUsageRatio)
		if u.shouldPropose {
			t.proposedAt = now
		}
	case hasLasted:
		u.next.Target, u.hasNewTarget = t.proposal, true
	}
}

func (t *targetTracker) isProposalGain(u *update) bool {
	current := u.next.Target
	if placement.HasHotShard(u.loads) {
		peak, proposedPeak := placement.GetPeakLoad(current, u.loads), placement.GetPeakLoad(t.proposal, u.loads)
		if proposedPeak < (1-minLoadGain)*peak {
			return true
		}
		// Otherwise the two rules could undo each other's targets.
		if peak < (1-minLoadGain)*proposedPeak {
			return false
		}
	}
	return placement.GetLeastUsage(current, u.loads) < minUsageRatio*placement.GetLeastUsage(t.proposal, u.loads)
}
