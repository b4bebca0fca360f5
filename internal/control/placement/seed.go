package placement

import "math"

// seedShards places shards that have no live replica on new copysets of equal size.
func (p *planner) seedShards(shards []int) {
	if len(shards) == 0 {
		return
	}
	clusterCopysetCount := (p.availableCount*copysetsPerNode + replicaCount - 1) / replicaCount
	if p.usableFeedCount == 2 {
		// Each copyset has one eligible owner, so balance needs a whole number per node.
		clusterCopysetCount = p.availableCount
	}
	copysetCount := min(len(shards), (clusterCopysetCount*len(shards)+len(p.Shards)-1)/len(p.Shards))
	for i := range copysetCount {
		portion := shards[i*len(shards)/copysetCount : (i+1)*len(shards)/copysetCount]
		p.addShards(p.chooseSeedMembers(portion[0], len(portion)), portion...)
	}
	if len(shards) == len(p.Shards) {
		p.refineSeededReplicas()
	}
	for _, c := range p.copysets {
		for _, shard := range c.shards {
			if p.drafts[shard].replicas == emptySet {
				p.drafts[shard].replicas = c.members
			}
		}
	}
}

// chooseSeedMembers returns a replica set of lightly loaded nodes that are not
// yet peers. Loads are compared in units of shardCount, to ignore rounding.
func (p *planner) chooseSeedMembers(salt, shardCount int) nodeSet {
	members := emptySet
	for slot := range min(replicaCount, p.availableCount) {
		members[slot] = p.chooseNode(members, func(node int, best rank) rank {
			load := p.usage[node].replicas
			violation := p.getViolation(members.replace(NoNode, node))
			if p.usableFeedCount == 2 && slot == 0 {
				load = p.usage[node].ownerShare
			} else if p.usableFeedCount == 2 && p.feeds[node] == p.feeds[members[0]] {
				violation++
			}
			r := rank{float64(violation), math.Round(load / float64(shardCount)), 0, hashChoice(salt, node)}
			if r[0] <= best[0] {
				r[2] = float64(p.countPeers(node, members))
			}
			return r
		})
	}
	return members
}

// refineSeededReplicas makes at once the transfers that later calls would make in
// steps. A new cluster has no data, so they are free.
func (p *planner) refineSeededReplicas() {
	for range maximumRounds {
		transfers := p.findTransfers()
		if len(transfers) == 0 {
			return
		}
		for _, t := range transfers {
			p.addShards(t.destination, p.takeShards(t.source, t.shardCount)...)
		}
	}
}

// refineSeededOwners does the same for ownership.
func (p *planner) refineSeededOwners() {
	p.levelOwnership(func(int) bool { return true }, p.setOwner)
}
