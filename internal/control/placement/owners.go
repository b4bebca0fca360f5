package placement

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// A shard's owner is alone on its feed. Copysets spare a small feed its replicas, and so leave it alone in each, where
// it must own every shard. An owner costs more than two followers, so the other nodes then get copysets in which they
// are alone. See journal/decisions/weights.md.

// getOwnedLimit returns overloadPercent of the node's share of shardCount, rounded up.
func (s shares) getOwnedLimit(node, shardCount int) int {
	return (shardCount*s.weights[node]*overloadPercent + 100*s.totalWeight - 1) / (100 * s.totalWeight)
}

func (p *targetPlanner) hasOverloadedOwner() bool {
	return slices.ContainsFunc(p.candidates, func(node int) bool {
		return p.ownedCounts[node] > p.getOwnedLimit(node, len(p.Shards))
	})
}

// addOwnerCopysets adds a variant of each copyset whose first node may not own its shards, and reports whether there
// is any.
func (p *targetPlanner) addOwnerCopysets() (hasAdded bool) {
	for owner, copyset := range p.Copysets[:len(p.Nodes)] {
		replicas, witnesses := nodeSet(copyset.Replicas), nodeSet(copyset.Witnesses)
		// The map has space for as many variants as nodes.
		if p.mayOwn(replicas, owner) || len(p.Copysets) == 2*len(p.Nodes) {
			continue
		}
		slot := 1 + toPenalty(p.feeds[replicas[1]] != p.feeds[owner])
		displaced := replicas[slot]
		replicas[slot] = chooseNode(p.candidates, replicas, emptySet, func(node int) rank {
			return rank{
				p.getSpread(replicas.withSlot(slot, node), owner).getShortfall(fullSpread),
				p.scale(node, p.followedWeights[node], p.weights[owner]), hashPair(owner, node),
			}
		})
		if replicas[slot] == noNode || p.findCopyset(replicas) != owner ||
			p.getSpread(replicas, owner).getShortfall(p.getBestSpread(copyset.Replicas)) > 0 {
			continue
		}
		if index := slices.Index(witnesses[:], replicas[slot]); index >= 0 {
			witnesses[index] = displaced
		}
		p.followedWeights[replicas[slot]] += p.weights[owner]
		p.Copysets, hasAdded = append(p.Copysets, clustermap.Copyset{Replicas: replicas, Witnesses: witnesses}), true
	}
	return hasAdded
}
