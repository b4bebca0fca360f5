package placement

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maximumRounds bounds the searches for transfers in one call.
	maximumRounds = 64
	// maximumSearchedCopysets ends the rounds of a call that already has moves to
	// emit, which bounds its duration in a large cluster.
	maximumSearchedCopysets = 400
	// minimumGain keeps rounding errors from looking like improvements.
	minimumGain = 1e-6
	// candidatesPerDomain is the number of least loaded nodes, for each pair of rack
	// and feed, that a search considers as new members.
	candidatesPerDomain = 3
)

// transfer moves shards to a copyset that differs in one member. See getFirstStep.
type transfer struct {
	source          *copyset
	destination     nodeSet // sorted
	shardCount      int
	violationChange int
	cost            float64
}

func compareTransfers(a, b transfer) int {
	return cmp.Or(cmp.Compare(a.violationChange, b.violationChange), cmp.Compare(a.cost, b.cost))
}

// rebalanceReplicas makes the transfers that lower the layout's violations or cost
// the most. A transfer that MoveBudget interrupts has an even higher gain in the
// next call, so it is resumed without any record of it.
func (p *planner) rebalanceReplicas() {
	budgetBefore := p.MoveBudget
	for round := 0; round < maximumRounds && p.MoveBudget > 0; round++ {
		if p.MoveBudget < budgetBefore && round*len(p.copysets) > maximumSearchedCopysets {
			return
		}
		transfers := p.findTransfers()
		if len(transfers) == 0 {
			return
		}
		for _, t := range transfers {
			p.startTransfer(t)
		}
	}
}

// startTransfer drafts the first step of t for the shards that can move. The layout
// records all of t, so that other transfers do not compensate for the remainder.
func (p *planner) startTransfer(t transfer) {
	step := p.getFirstStep(t.source.members, t.destination)
	leaving, joining := findDifference(t.source.members, step), findDifference(step, t.source.members)
	getReluctance := func(shard int) int {
		switch {
		case p.isPinned(shard):
			return 3
		case !p.canMove(shard):
			return 2
		case p.drafts[shard].owner == leaving:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(t.source.shards, func(a, b int) int { return getReluctance(a) - getReluctance(b) })
	shards := p.takeShards(t.source, t.shardCount)
	destination := p.addShards(t.destination, shards...)
	destination.hasNewShards = true
	witnesses := p.chooseTransferWitnesses(destination, shards)
	hasLoneSuccessor := p.hasLoneMember(step, t.source.members)
	for _, shard := range shards {
		if !p.canMove(shard) {
			continue
		}
		p.chargeMove(shard)
		d := &p.drafts[shard]
		d.replicas = d.replicas.replace(leaving, joining)
		if p.MayMoveWitnesses {
			d.witnesses = witnesses
		}
		if d.owner == leaving || hasLoneSuccessor && !p.getEligibleOwners(d.replicas).contains(d.owner) {
			p.chooseOwner(shard)
		}
	}
}

// getFirstStep returns the next replica set of shards that go from source to destination, or
// emptySet if no step keeps them spread, with an owner that is alone on its feed.
//
// A new member has no data and cannot own at once. To replace the member that is alone on its feed,
// it first replaces a follower, which leaves the other follower alone on its feed, as the owner.
// The second step is then the most attractive transfer of a later call.
func (p *planner) getFirstStep(source, destination nodeSet) nodeSet {
	if p.hasLoneMember(destination, source) || !p.hasLoneMember(source, source) {
		return destination
	}
	leaving, joining := findDifference(source, destination), findDifference(destination, source)
	// The two followers of the first step may share a rack only if ownership cannot move otherwise.
	if p.racks[leaving] == p.racks[joining] && p.hasOtherRackOnFeed(joining) {
		return emptySet
	}
	followers := source.replace(leaving, NoNode).compact()
	dropped := followers[0]
	if p.ownership.getWeight(followers[1], 0, 0) > p.ownership.getWeight(dropped, 0, 0) {
		dropped = followers[1]
	}
	if step := source.replace(dropped, joining); p.hasLoneMember(step, source) && p.hasLoneMember(destination, step) {
		return step
	}
	return emptySet
}

// hasOtherRackOnFeed reports whether an Available node has the feed of node and another rack.
func (p *planner) hasOtherRackOnFeed(node int) bool {
	for other := range p.Nodes {
		if p.hasState(other, Available) && p.feeds[other] == p.feeds[node] && p.racks[other] != p.racks[node] {
			return true
		}
	}
	return false
}

// findDifference returns the first node of set that is not in other.
func findDifference(set, other nodeSet) int {
	return set[slices.IndexFunc(set[:], func(node int) bool { return !other.contains(node) })]
}

// isOneStep reports whether two different complete sets differ in a single member.
func isOneStep(set, other nodeSet) bool {
	return set.replace(findDifference(set, other), findDifference(other, set)).sort() == other
}

// findTransfers returns improving transfers, best first. No two involve the same
// node, so their gains are independent.
func (p *planner) findTransfers() []transfer {
	var transfers []transfer
	candidates := p.listCandidates(func(node int) float64 {
		usage := &p.usage[node]
		return usage.replicas + replicaCount*(usage.ownerShare+usage.maximumHotShare)
	})
	for _, c := range p.copysets {
		if !p.isTransferable(c) {
			continue
		}
		if t := p.findBestTransfer(c, candidates); t.shardCount > 0 {
			transfers = append(transfers, t)
		}
	}
	if len(transfers) == 0 {
		return nil
	}
	slices.SortStableFunc(transfers, compareTransfers)
	// A transfer that is passed over still reserves its nodes: a worse transfer
	// must not take what it would use in the next round.
	isReserved := make([]bool, len(p.Nodes))
	return slices.DeleteFunc(transfers, func(t transfer) bool {
		hasConflict := false
		for slot := range replicaCount {
			hasConflict = hasConflict || isReserved[t.source.members[slot]] || isReserved[t.destination[slot]]
		}
		for slot := range replicaCount {
			isReserved[t.source.members[slot]], isReserved[t.destination[slot]] = true, true
		}
		return hasConflict
	})
}

// isTransferable reports whether optional moves may start from c.
func (p *planner) isTransferable(c *copyset) bool {
	return len(c.shards) > 0 && !c.hasNewShards && p.countInState(c.members, Available) == replicaCount
}

// listCandidates returns the least loaded Available nodes of each rack and feed.
func (p *planner) listCandidates(getLoad func(node int) float64) []int {
	nodes := make([]int, 0, p.availableCount)
	for node := range p.Nodes {
		if p.Nodes[node].State == Available {
			nodes = append(nodes, node)
		}
	}
	compareDomains := func(a, b int) int { return cmp.Or(p.racks[a]-p.racks[b], p.feeds[a]-p.feeds[b]) }
	slices.SortFunc(nodes, func(a, b int) int {
		return cmp.Or(compareDomains(a, b), cmp.Compare(getLoad(a), getLoad(b)), a-b)
	})
	candidates := nodes[:0]
	for _, node := range nodes {
		if count := len(candidates); count < candidatesPerDomain || compareDomains(candidates[count-candidatesPerDomain], node) != 0 {
			candidates = append(candidates, node)
		}
	}
	return candidates
}

// findBestTransfer considers replacing each member of source with each candidate,
// and moving shards to each copyset that shares two members with source. The
// result has a shardCount of 0 if none is an improvement.
func (p *planner) findBestTransfer(source *copyset, candidates []int) transfer {
	best := transfer{cost: -minimumGain}
	violation := p.getViolation(source.members)
	consider := func(destination nodeSet) {
		violationChange := p.getViolation(destination) - violation
		if violationChange > best.violationChange || violationChange == 0 && p.ExpectsReturn {
			return
		}
		if t, isAllowed := p.proposeTransfer(source, destination, violationChange); isAllowed && compareTransfers(t, best) < 0 {
			best = t
		}
	}
	for _, member := range source.members {
		for _, node := range candidates {
			if !source.members.contains(node) {
				consider(source.members.replace(member, node))
			}
		}
		for _, other := range p.usage[member].copysets {
			if other == source || !isOneStep(source.members, other.members) || p.countInState(other.members, Available) < replicaCount {
				continue
			}
			consider(other.members)
			if p.usableFeedCount == 2 {
				// The second step of a transfer from other brings back a node that may be no candidate.
				for _, leaving := range source.members {
					consider(source.members.replace(leaving, findDifference(other.members, source.members)))
				}
			}
		}
	}
	return best
}

// proposeTransfer returns the cheapest transfer from source to destination, if any is allowed.
//
// Plans would cycle if a later call undid a first step. So a transfer of two steps pays for both
// copies, fits in MoveBudget, and never serves to lower a violation.
func (p *planner) proposeTransfer(source *copyset, destination nodeSet, violationChange int) (t transfer, isAllowed bool) {
	step := p.getFirstStep(source.members, destination)
	if step == emptySet || step != destination && violationChange != 0 {
		return t, false
	}
	t = transfer{source: source, destination: destination.sort(), violationChange: violationChange}
	price, shardLimit := p.priceTransfer(source, t.destination), len(source.shards)
	if step != destination {
		price.linear += movementCost / p.meanReplicas
		shardLimit = p.MoveBudget
	}
	t.chooseShardCount(price, shardLimit)
	return t, true
}

// chooseShardCount sets the cheapest shardCount up to shardLimit, and its cost. A transfer that
// changes the violation always takes every shard.
func (t *transfer) chooseShardCount(price transferPrice, shardLimit int) {
	size := len(t.source.shards)
	t.shardCount, t.cost = size, price.getCost(size)
	if t.violationChange != 0 {
		return
	}
	if t.source.pinnedCount > 0 || size > shardLimit {
		t.shardCount, t.cost = 0, 0
	}
	optimum := min(shardLimit, size-max(1, t.source.pinnedCount), int(math.Round(-price.linear/(2*price.quadratic))))
	if optimum > 0 && price.getCost(optimum) < t.cost {
		t.shardCount, t.cost = optimum, price.getCost(optimum)
	}
}
