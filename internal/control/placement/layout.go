package placement

import "slices"

// The layout's cost is a sum over nodes. Balance terms are squares of a node's
// load divided by the mean, so evening out two nodes that differ by the fraction
// d of the mean gains d*d/2. The constants below are in the same unit;
// journal/placement.md has the measurements that chose them.
const (
	// copysetsPerNode gives each node about twice as many replica peers.
	copysetsPerNode = 4
	// membershipCost is paid for each copyset that a node is a member of.
	membershipCost = 0.003
	// membershipDeviationCost is paid per squared deviation from copysetsPerNode.
	membershipDeviationCost = 0.001
	// movementCost is the gain required for copying one node's share of the
	// replicas. It is the hysteresis of replica moves.
	movementCost = 0.06
)

// copyset is a replica set and the shards that use it.
type copyset struct {
	members nodeSet // sorted
	shards  []int
	// ownerShares is the result of getOwnerShares for members.
	ownerShares [replicaCount]float64
	// hasNewShards is true once this call has transferred shards to the copyset.
	// They cannot take a second step, so it is not a source of further transfers.
	hasNewShards bool
	// pinnedCount is the number of shards that only a violation may transfer.
	pinnedCount int
}

// nodeUsage is one node's part of a layout.
type nodeUsage struct {
	replicas float64
	// ownerShare is the number of shards that the node would own if each copyset
	// divided its shards evenly among its eligible owners.
	ownerShare float64
	// minimumHotShare and maximumHotShare bound the load of hot shards that counts
	// toward ownerShare. Prices use the bound that makes a transfer less attractive.
	minimumHotShare, maximumHotShare float64
	copysets                         []*copyset // those with at least one shard
}

// layout groups the shards by replica set and prices transfers between the groups.
type layout struct {
	topology
	usage []nodeUsage // by node index
	// copysets is in order of creation, and includes those that lost all shards.
	copysets []*copyset
	// meanReplicas is the number of replicas of an Available node at perfect balance.
	meanReplicas float64
}

func (l *layout) newCopyset(members nodeSet) *copyset {
	return &copyset{members: members, ownerShares: l.getOwnerShares(members)}
}

// findCopyset returns the copyset in use with the sorted members, or nil.
func (l *layout) findCopyset(members nodeSet) *copyset {
	for _, c := range l.usage[members[0]].copysets {
		if c.members == members {
			return c
		}
	}
	return nil
}

// addShards records shards under the non-empty set members.
func (l *layout) addShards(members nodeSet, shards ...int) *copyset {
	members = members.sort()
	c := l.findCopyset(members)
	if c == nil {
		c = l.newCopyset(members)
		l.copysets = append(l.copysets, c)
		for _, node := range members[:members.count()] {
			l.usage[node].copysets = append(l.usage[node].copysets, c)
		}
	}
	c.shards = append(c.shards, shards...)
	l.addUsage(c, len(shards))
	return c
}

// takeShards removes the first count shards of c and returns them.
func (l *layout) takeShards(c *copyset, count int) []int {
	taken := c.shards[:count]
	c.shards = c.shards[count:]
	l.addUsage(c, -count)
	if len(c.shards) == 0 {
		for _, node := range c.members[:c.members.count()] {
			usage := &l.usage[node]
			usage.copysets = slices.DeleteFunc(usage.copysets, func(other *copyset) bool { return other == c })
		}
	}
	return taken
}

func (l *layout) addUsage(c *copyset, shardCount int) {
	for slot, node := range c.members {
		if node != NoNode {
			l.usage[node].replicas += float64(shardCount)
			l.usage[node].ownerShare += float64(shardCount) * c.ownerShares[slot]
		}
	}
}

// getOwnerShares returns, by slot, the fraction of a copyset's shards that each member owns.
func (l *layout) getOwnerShares(members nodeSet) (shares [replicaCount]float64) {
	eligible := l.getEligibleOwners(members)
	share := 1 / float64(eligible.count())
	for slot, node := range eligible {
		if node != NoNode {
			shares[slot] = share
		}
	}
	return shares
}

// countPeers returns the number of nodes in set that share a copyset with node.
func (l *layout) countPeers(node int, set nodeSet) int {
	count := 0
	for _, other := range set {
		if other != NoNode && slices.ContainsFunc(l.usage[node].copysets, func(c *copyset) bool { return c.members.contains(other) }) {
			count++
		}
	}
	return count
}

// transferPrice is the change in cost of moving k shards from one copyset to
// another: linear*k + quadratic*k*k, plus the change in memberships.
type transferPrice struct {
	linear, quadratic float64
	// partial and complete are the change in membership cost if the source keeps
	// some shards, and if it keeps none.
	partial, complete float64
	sourceSize        int
}

func (t transferPrice) getCost(shardCount int) float64 {
	memberships := t.partial
	if shardCount == t.sourceSize {
		memberships = t.complete
	}
	k := float64(shardCount)
	return t.linear*k + t.quadratic*k*k + memberships
}

// priceTransfer prices moving shards from source to the sorted set destination.
func (l *layout) priceTransfer(source *copyset, destination nodeSet) transferPrice {
	price := transferPrice{sourceSize: len(source.shards)}
	joined := 0
	if l.findCopyset(destination) == nil {
		joined = 1
	}
	sourceShares, destinationShares := source.ownerShares, l.getOwnerShares(destination)
	for slot, node := range source.members {
		if node != NoNode && !destination.contains(node) {
			l.addNodePrice(&price, node, -1, -sourceShares[slot], 0, 1)
		}
	}
	for slot, node := range destination {
		if node == NoNode {
			continue
		}
		if sourceSlot := slices.Index(source.members[:], node); sourceSlot >= 0 {
			l.addNodePrice(&price, node, 0, destinationShares[slot]-sourceShares[sourceSlot], joined, 1)
		} else {
			l.addNodePrice(&price, node, 1, destinationShares[slot], joined, 0)
			price.linear += movementCost / l.meanReplicas
		}
	}
	return price
}

// addNodePrice adds the terms of one node. For each shard transferred, its usage
// changes by replicas and ownerShare. It joins joined copysets, and a complete
// transfer removes it from left copysets.
func (l *layout) addNodePrice(price *transferPrice, node int, replicas, ownerShare float64, joined, left int) {
	usage := &l.usage[node]
	// Replica and owner balance weigh half each, relative to their own means.
	replicaWeight := 0.5 / (l.meanReplicas * l.meanReplicas)
	ownerWeight := replicaWeight * replicaCount * replicaCount
	owned := usage.ownerShare + usage.minimumHotShare
	if ownerShare > 0 {
		owned = usage.ownerShare + usage.maximumHotShare
	}
	price.linear += 2 * (replicaWeight*usage.replicas*replicas + ownerWeight*owned*ownerShare)
	price.quadratic += replicaWeight*replicas*replicas + ownerWeight*ownerShare*ownerShare

	count := len(usage.copysets)
	price.partial += getMembershipCost(count+joined) - getMembershipCost(count)
	price.complete += getMembershipCost(count+joined-left) - getMembershipCost(count)
}

func getMembershipCost(copysetCount int) float64 {
	deviation := float64(copysetCount - copysetsPerNode)
	return membershipCost*float64(copysetCount) + membershipDeviationCost*deviation*deviation
}
