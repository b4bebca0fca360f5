package placement

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CountMisplaced counts the shards with two replicas in one rack although the cluster has several
// racks, or whose owner shares a feed with a follower although it has several feeds. Nodes count in
// every state, so an outage is reported.
func CountMisplaced(m *clustermap.Map) (count int) {
	racks, feeds := map[string]bool{}, map[string]bool{}
	for index := range m.Members {
		if m.IsNewest(index) {
			racks[m.Members[index].Rack], feeds[m.Members[index].Feed] = true, true
		}
	}
	for index := range m.Shards {
		replicas := m.Shards[index].Current().Replicas
		if slices.ContainsFunc([][2]int{{0, 1}, {0, 2}, {1, 2}}, func(slots [2]int) bool {
			first, second := m.FindMember(replicas[slots[0]]), m.FindMember(replicas[slots[1]])
			return first != nil && second != nil && (len(racks) > 1 && first.Rack == second.Rack || len(feeds) > 1 && slots[0] == 0 && first.Feed == second.Feed)
		}) {
			count++
		}
	}
	return count
}

// CountPendingReturns counts the shards whose owner in the target is available, but does not own them yet.
func CountPendingReturns(m *clustermap.Map) (count int) {
	available := map[string]clustermap.Incarnation{}
	for index := range m.Members {
		if member := &m.Members[index]; member.IsAvailable() {
			available[member.ID] = member.Incarnation
		}
	}
	for index := range m.Target.Shards {
		if owner := available[m.Target.GetOwnerID(record.ShardID(index))]; owner != 0 && owner != m.Shards[index].Current().Owner() {
			count++
		}
	}
	return count
}

// GetWitnessCount returns how many witnesses a shard has under the in-sync policy.
func GetWitnessCount(nodeCount int) int {
	if nodeCount < 2*replicaCount {
		return 0
	}
	return replicaCount
}
