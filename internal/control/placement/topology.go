// Package placement decides which nodes hold each shard's replicas and witnesses, in two steps.
//
// PlanTarget chooses the target assignment, which names node IDs and changes rarely. PlanConfigs
// derives the acting configurations from it: a node that is away gets substitutes, and gets its
// roles back when it returns. Both are pure functions, so any controller continues exactly where
// its predecessor stopped.
package placement

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

const (
	noNode = clustermap.NoNode
	// MinReplicaCount is an owner and a follower.
	MinReplicaCount = 2
)

// nodeSet has the indexes of a shard's replicas or witnesses, and noNode in unused slots.
type nodeSet [3]int

var emptySet = nodeSet{noNode, noNode, noNode}

func (s nodeSet) contains(node int) bool { return s[0] == node || s[1] == node || s[2] == node }

func (s nodeSet) countNodes() int {
	return toPenalty(s[0] != noNode) + toPenalty(s[1] != noNode) + toPenalty(s[2] != noNode)
}

func (s nodeSet) hasSameNodes(other nodeSet) bool {
	slices.Sort(s[:])
	slices.Sort(other[:])
	return s == other
}

func (s nodeSet) withSlot(slot, node int) nodeSet {
	s[slot] = node
	return s
}

// withFirst returns node, followed by as many others of s as fit.
func (s nodeSet) withFirst(node int) nodeSet {
	ordered := nodeSet{node, noNode, noNode}
	for _, other := range s {
		if other != node && other != noNode && ordered.contains(noNode) {
			ordered[ordered.countNodes()] = other
		}
	}
	return ordered
}

// addTo adds delta to the count of each node in s.
func (s nodeSet) addTo(counts []int, delta int) {
	for _, node := range s {
		if node != noNode {
			counts[node] += delta
		}
	}
}

// rank orders the candidates for a role. Its penalties are compared from the first, and lower is better.
type rank [9]int

func toPenalty(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// chooseNode returns the candidate with the lowest rank that is in neither excluded set, or noNode.
func chooseNode(candidates []int, excluded, alsoExcluded nodeSet, getRank func(node int) rank) int {
	best, bestRank := noNode, rank{}
	for _, node := range candidates {
		if node == noNode || excluded.contains(node) || alsoExcluded.contains(node) {
			continue
		}
		if nodeRank := getRank(node); best == noNode || slices.Compare(nodeRank[:], bestRank[:]) < 0 {
			best, bestRank = node, nodeRank
		}
	}
	return best
}

// hashPair breaks ties in an order that differs from one copyset to the next.
func hashPair(copyset, node int) int {
	mixed := (uint64(copyset)<<32 | uint64(node)) * 0x9e3779b97f4a7c15
	return int((mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9 >> 33)
}

// GetWitnessCount returns how many witnesses a shard has under the in-sync policy. Two would
// tolerate no more failures than one.
func GetWitnessCount(nodeCount int) int {
	switch spareCount := nodeCount - len(emptySet); {
	case spareCount >= len(emptySet):
		return len(emptySet)
	case spareCount > 0:
		return 1
	}
	return 0
}

// topology numbers the racks and feeds of nodes, so that comparisons need no strings.
type topology struct{ racks, feeds []int }

func newTopology(nodes []clustermap.Node) (t topology) {
	numbers := map[string]int{}
	getNumber := func(label string) int {
		if _, isKnown := numbers[label]; !isKnown {
			numbers[label] = len(numbers)
		}
		return numbers[label]
	}
	for _, node := range nodes {
		t.racks, t.feeds = append(t.racks, getNumber(node.Rack)), append(t.feeds, getNumber(node.Feed))
	}
	return t
}

// countSharing counts the other nodes in set that have the label of node.
func countSharing(labels []int, set nodeSet, node int) (count int) {
	for _, other := range set {
		count += toPenalty(other != noNode && node != noNode && other != node && labels[other] == labels[node])
	}
	return count
}

// sharesFeed reports whether owner shares a feed with a follower, so that a write can be acknowledged on one feed.
func (t topology) sharesFeed(replicas nodeSet, owner int) bool {
	return countSharing(t.feeds, replicas, owner) > 0
}

// getOverlap ranks how many failure domains node shares with set. A rack outweighs all feeds of a shard's participants.
func (t topology) getOverlap(set nodeSet, node int) int {
	return 2*len(set)*countSharing(t.racks, set, node) + countSharing(t.feeds, set, node)
}

// getReplicaOverlap ranks node as the replica in slot: by racks, by feeds, and then by the exposure of the
// first replica.
func (t topology) getReplicaOverlap(replicas nodeSet, slot, node int) int {
	replicas[slot] = node
	return 2*t.getOverlap(replicas, node) + toPenalty(t.sharesFeed(replicas, replicas[0]))
}
