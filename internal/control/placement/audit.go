package placement

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// CountMisplaced counts the shards with two replicas in one rack, or whose owner shares a feed with a follower.
func CountMisplaced(m *clustermap.Map) (count int) {
	for index := range m.Shards {
		replicas := m.Shards[index].Current().Replicas
		if slices.ContainsFunc([][2]int{{0, 1}, {0, 2}, {1, 2}}, func(slots [2]int) bool {
			first, second := m.FindMember(replicas[slots[0]]), m.FindMember(replicas[slots[1]])
			return first != nil && second != nil && (first.Rack == second.Rack ||
				slots[0] == 0 && first.Feed == second.Feed)
		}) {
			count++
		}
	}
	return count
}

// CountPendingReturns counts the shards that nodes which have returned or joined will own, but do not own yet.
// It omits degraded nodes, whose return has no deadline.
func CountPendingReturns(m *clustermap.Map) (count int) {
	available := make([]*clustermap.Member, len(m.Target.Nodes))
	for member := range m.NewestMembers() {
		switch node := m.Target.FindNode(member.ID); {
		case !member.IsAvailable() || member.IsDegraded:
		case node == noNode:
			count += len(m.Target.Shards) / (len(m.Target.Nodes) + 1)
		default:
			available[node] = member
		}
	}
	for index, assignment := range m.Target.Shards {
		config, owner := m.Shards[index].Current(), available[assignment.Owner]
		count += toPenalty(owner != nil && config.Owner() != owner.Incarnation &&
			(config.NextOwner == owner.Incarnation || owner.IsQuarantined))
	}
	return count
}

// ListOverloaded returns the nodes to which racks and feeds force target to give over maxActingShare times their
// share of the owners or the replicas.
func ListOverloaded(target clustermap.Target) (overloaded []clustermap.Node) {
	ownedCounts, replicaCounts := make([]int, len(target.Nodes)), make([]int, len(target.Nodes))
	for _, assignment := range target.Shards {
		ownedCounts[assignment.Owner]++
		nodeSet(target.Copysets[assignment.Copyset].Replicas).addTo(replicaCounts, 1)
	}
	s := newShares(target.Nodes)
	exceedsShare := func(counts []int, roleCount int) []bool {
		exceeds := make([]bool, len(counts))
		for node, limits := range s.listLimits(roleCount) {
			exceeds[node] = counts[node] > max(limits.overload, maxActingShare*roleCount*s.weights[node]/s.totalWeight)
		}
		return exceeds
	}
	ownsExcess := exceedsShare(ownedCounts, len(target.Shards))
	holdsExcess := exceedsShare(replicaCounts, len(emptySet)*len(target.Shards))
	for index, node := range target.Nodes {
		if ownsExcess[index] || holdsExcess[index] {
			overloaded = append(overloaded, node)
		}
	}
	return overloaded
}
