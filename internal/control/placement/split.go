package placement

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// splitCopysets offloads the nodes that racks and feeds have left in more copysets than their peers,
// which is a third more replicas. One of the node's copysets gets a variant with another node in its
// slot, so that each shard which the node sheds costs a single copy.
func (p *targetPlanner) splitCopysets(previousSets []nodeSet) {
	// A shared slot counts as half for both nodes.
	halfWeights := make([]int, len(p.Nodes))
	for node, weight := range p.followedWeights {
		halfWeights[node] = 2 * weight
	}
	isNew := func(replicas nodeSet) bool { return !slices.Contains(previousSets, replicas) }
	for node, followedWeight := range p.followedWeights {
		if followedWeight < len(emptySet)*p.weights[node] {
			continue
		}
		var best clustermap.Copyset
		var bestRank *rank
		for index, copyset := range p.Copysets[:len(p.Nodes)] {
			replicas := nodeSet(copyset.Replicas)
			slot := slices.Index(replicas[:], node)
			if slot <= 0 {
				continue
			}
			getRank := func(other int) rank {
				isWorse := p.getReplicaOverlap(replicas, slot, other) > p.getReplicaOverlap(replicas, slot, node)
				isAsLoaded := (halfWeights[other]+p.weights[index])*p.weights[node] >=
					halfWeights[node]*p.weights[other]
				// The shards of a new copyset need a copy in any case.
				return rank{
					toPenalty(isWorse || isAsLoaded), p.scale(other, halfWeights[other], p.weights[index]),
					toPenalty(isNew(replicas.withSlot(slot, other))), toPenalty(!isNew(replicas)),
					p.getOverlap(copyset.Witnesses, other), hashPair(index, other),
				}
			}
			other := chooseNode(p.candidates, replicas, copyset.Witnesses, getRank)
			if other == noNode {
				continue
			}
			if r := getRank(other); r[0] == 0 && (bestRank == nil || slices.Compare(r[:], bestRank[:]) < 0) {
				best = clustermap.Copyset{Replicas: replicas.withSlot(slot, other), Witnesses: copyset.Witnesses}
				bestRank = &r
			}
		}
		if bestRank != nil {
			nodeSet(p.Copysets[best.Replicas[0]].Replicas).addTo(halfWeights, -p.weights[best.Replicas[0]])
			nodeSet(best.Replicas).addTo(halfWeights, p.weights[best.Replicas[0]])
			p.Copysets = append(p.Copysets, best)
		}
	}
}

// findCopyset returns the index of the variant that has replicas, or else that of their first node's copyset.
func (p *targetPlanner) findCopyset(replicas nodeSet) int {
	for index := len(p.Nodes); index < len(p.Copysets); index++ {
		if p.Copysets[index].Replicas == replicas {
			return index
		}
	}
	return replicas[0]
}
