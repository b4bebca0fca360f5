package placement

import (
	"math"
	"slices"
)

// rank orders candidates lexicographically; the lowest is the best.
type rank [5]float64

func (r rank) compare(other rank) int {
	return slices.Compare(r[:], other[:])
}

// toPenalty turns a condition into an element of a rank.
func toPenalty(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// chooseNode returns the Available node outside excluded with the lowest rank, or
// NoNode. getRank receives the best rank so far, so that it can reject a node cheaply.
func (p *planner) chooseNode(excluded nodeSet, getRank func(node int, best rank) rank) int {
	bestNode, best := NoNode, rank{math.Inf(1)}
	for node := range p.Nodes {
		if p.Nodes[node].State != Available || excluded.contains(node) {
			continue
		}
		if candidate := getRank(node, best); candidate.compare(best) < 0 {
			bestNode, best = node, candidate
		}
	}
	return bestNode
}

// hashChoice breaks ties without favouring low node indexes, which would
// partition the cluster into isolated groups. It is the SplitMix64 finalizer.
func hashChoice(salt, node int) float64 {
	x := uint64(salt)<<32 + uint64(node) + 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return float64((x ^ x>>31) >> 11)
}
