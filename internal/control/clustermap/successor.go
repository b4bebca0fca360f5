package clustermap

import (
	"math/bits"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// slotOrders has every permutation of a copyset's slots.
var slotOrders = [...][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}

// OrderReplicas returns the replicas in the order in which they should own shard: owner, its
// successor, and the other follower. Unused slots are last.
//
// The order follows from a hash of shard, so it is not stored, and must be the same in every release.
// The hash ranks slots rather than nodes, so the replacement of one follower leaves the other its role.
func (c Copyset) OrderReplicas(shard record.ShardID, owner int) [3]int {
	hash := (uint64(shard) + 1) * 0x9e3779b97f4a7c15
	orderIndex, _ := bits.Mul64((hash^hash>>32)*0xbf58476d1ce4e5b9, uint64(len(slotOrders)))
	ordered, count := [3]int{owner, NoNode, NoNode}, 1
	for _, slot := range slotOrders[orderIndex] {
		if node := c.Replicas[slot]; node != owner && node != NoNode && count < len(ordered) {
			ordered[count] = node
			count++
		}
	}
	return ordered
}

// ListReplicas returns the indexes in Nodes of shard's owner, its successor and its other follower.
// The target must not be empty.
func (t Target) ListReplicas(shard record.ShardID) [3]int {
	assignment := t.Shards[shard]
	return t.Copysets[assignment.Copyset].OrderReplicas(shard, assignment.Owner)
}

// GetSuccessorID returns the ID of the node that is meant to own shard while the node GetOwnerID is away, or "".
func (t Target) GetSuccessorID(shard record.ShardID) string {
	if len(t.Shards) == 0 {
		return ""
	}
	if successor := t.ListReplicas(shard)[1]; successor != NoNode {
		return t.Nodes[successor].ID
	}
	return ""
}

// GetSuccessor returns the current follower of shard that is preferred as its next owner: the first
// in the order of Target.ListReplicas. It returns 0 if both followers are substitutes.
func (m *Map) GetSuccessor(shard record.ShardID) Incarnation {
	if len(m.Target.Shards) == 0 {
		return 0
	}
	followers := m.Shards[shard].Current().Followers()
	for _, node := range m.Target.ListReplicas(shard) {
		slot := slices.IndexFunc(followers[:], func(follower Incarnation) bool {
			member := m.FindMember(follower)
			return node != NoNode && member != nil && member.ID == m.Target.Nodes[node].ID
		})
		if slot >= 0 {
			return followers[slot]
		}
	}
	return 0
}
