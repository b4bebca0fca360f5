package placement

// Ownership is balanced in units of one shard. Ordinary shards count as exactly
// one whatever their Load, so that noise on them cannot move anything; only the
// excess of hot shards adds to a node's weight.
const (
	// A shard's excess is its Load above both hotShardFactor times the mean and
	// minimumHotShardLoad requests a second.
	hotShardFactor      = 2
	minimumHotShardLoad = 50
	// quietNodeLoad is the number of requests a second below which a node's excess is ignored.
	quietNodeLoad = 2500
	// loadUncertainty is the relative error assumed in a node's excess. A move must
	// be an improvement for every value in that range, so noise within it cannot
	// reverse a move.
	loadUncertainty = 0.15
	// ownerTolerance is the difference between peers, as a fraction of the mean
	// number of owned shards, that is left alone.
	ownerTolerance = 0.04
	// hotMoveGain is the least improvement, as a fraction of a node's mean load, for
	// which a hot shard changes owner.
	hotMoveGain = 0.1
	// maximumPromotions bounds the takeovers that promoteLoneMembers starts in one call.
	maximumPromotions = 128
)

// ownership is the weight that owned shards put on each node.
type ownership struct {
	nodes []ownerUsage // by node index
	// hotThreshold is the Load above which a shard has excess.
	hotThreshold float64
	// ordinaryLoad is the mean Load of a shard without its excess; it is positive.
	ordinaryLoad float64
	meanOwned    float64
}

type ownerUsage struct {
	owned, excess float64
}

func (p *planner) measureOwnership() {
	o := &p.ownership
	shardCount := float64(max(1, len(p.Shards)))
	totalLoad := 0.0
	for shard := range p.Shards {
		totalLoad += p.Shards[shard].Load
	}
	o.nodes = make([]ownerUsage, len(p.Nodes))
	o.hotThreshold = max(minimumHotShardLoad, hotShardFactor*totalLoad/shardCount)
	o.meanOwned = shardCount / float64(max(1, p.availableCount))
	for shard, d := range p.drafts {
		totalLoad -= p.getExcess(shard)
		p.addOwnership(d.owner, shard, 1)
	}
	o.ordinaryLoad = max(1, totalLoad/shardCount)
}

func (p *planner) getExcess(shard int) float64 {
	return max(0, p.Shards[shard].Load-p.ownership.hotThreshold)
}

func (p *planner) addOwnership(node, shard int, sign float64) {
	if node != NoNode {
		p.ownership.nodes[node].owned += sign
		p.ownership.nodes[node].excess += sign * p.getExcess(shard)
	}
}

func (p *planner) setOwner(shard, node int) {
	p.addOwnership(p.drafts[shard].owner, shard, -1)
	p.addOwnership(node, shard, 1)
	p.drafts[shard].owner = node
}

// getWeight returns the weight of node with addedShards more ordinary shards and its
// excess scaled by 1+relativeError. Excess is phased in above quietNodeLoad: a step
// there would defeat the hysteresis.
func (o *ownership) getWeight(node int, addedShards, relativeError float64) float64 {
	owned := o.nodes[node].owned + addedShards
	excess := o.nodes[node].excess * (1 + relativeError)
	overload := owned*o.ordinaryLoad + excess - quietNodeLoad
	return owned + max(0, min(excess, overload))/o.ordinaryLoad
}

// chooseOwner gives shard to the best of its drafted replicas that may own it.
func (p *planner) chooseOwner(shard int) {
	replicas := p.drafts[shard].replicas
	eligible := p.getEligibleOwners(replicas)
	bestNode, best := NoNode, rank{}
	for _, node := range getOwnerCandidates(&p.Shards[shard], replicas) {
		if node == NoNode {
			continue
		}
		r := rank{toPenalty(!p.hasState(node, Available)), toPenalty(!eligible.contains(node)), p.ownership.getWeight(node, 1, 0)}
		if bestNode == NoNode || r.compare(best) < 0 {
			bestNode, best = node, r
		}
	}
	p.setOwner(shard, bestNode)
}

// addHotLoadToLayout makes transfers and repairs follow load. That is necessary with
// two feeds, where a replica set has one eligible owner and so no swap is possible.
// Hot shards are pinned, because the prices assume that their load stays put.
func (p *planner) addHotLoadToLayout() {
	o := &p.ownership
	for node := range p.usage {
		toMean := o.meanOwned - o.nodes[node].owned
		p.usage[node].minimumHotShare = o.getWeight(node, toMean, -loadUncertainty) - o.getWeight(node, toMean, -1)
		p.usage[node].maximumHotShare = o.getWeight(node, toMean, loadUncertainty) - o.getWeight(node, toMean, -1)
	}
	for _, c := range p.copysets {
		for _, shard := range c.shards {
			if p.isPinned(shard) {
				c.pinnedCount++
			}
		}
	}
}

func (p *planner) isPinned(shard int) bool {
	owner := p.drafts[shard].owner
	return p.getExcess(shard) > 0 && owner != NoNode && p.usage[owner].maximumHotShare > 0
}

// getSuccessors returns the followers of shard that an optional move may promote.
func (p *planner) getSuccessors(shard int) nodeSet {
	successors := p.getEligibleOwners(p.drafts[shard].replicas)
	for slot, node := range successors {
		if node == p.drafts[shard].owner || !p.hasState(node, Available) {
			successors[slot] = NoNode
		}
	}
	return successors
}

// swapOwner promotes a follower as an optional move.
func (p *planner) swapOwner(shard, node int) {
	p.chargeMove(shard)
	p.setOwner(shard, node)
}

// promoteLoneMembers replaces each owner that shares its feed with a follower by the member that
// is alone on its feed. Until then a write can be acknowledged on one feed, so promotions use up
// MoveBudget but do not wait for it.
func (p *planner) promoteLoneMembers() {
	promotionCount := 0
	for shard, d := range p.drafts {
		if promotionCount == maximumPromotions || !p.isIdle(shard) || p.getEligibleOwners(d.replicas).contains(d.owner) {
			continue
		}
		if successor := p.getSuccessors(shard).compact()[0]; successor != NoNode {
			p.swapOwner(shard, successor)
			promotionCount++
		}
	}
}

func (p *planner) rebalanceOwners() {
	p.separateHotShards()
	p.levelOwnership(p.canMove, p.swapOwner)
}

// separateHotShards moves hot shards away from busy nodes that own other hot
// shards. It compares excess alone, so levelOwnership cannot provoke a move back.
func (p *planner) separateHotShards() {
	o := &p.ownership
	for shard := range p.drafts {
		owner, excess := p.drafts[shard].owner, p.getExcess(shard)
		if excess == 0 || !p.canMove(shard) || o.getWeight(owner, 0, -loadUncertainty) == o.nodes[owner].owned {
			continue
		}
		bestNode := NoNode
		limit := (o.nodes[owner].excess-excess)*(1-loadUncertainty) - hotMoveGain*o.meanOwned*o.ordinaryLoad
		for _, node := range p.getSuccessors(shard) {
			if node != NoNode && o.nodes[node].excess*(1+loadUncertainty) < limit {
				bestNode, limit = node, o.nodes[node].excess*(1+loadUncertainty)
			}
		}
		if bestNode != NoNode {
			p.swapOwner(shard, bestNode)
		}
	}
}

// levelOwnership passes ordinary shards from heavier to lighter peers. The largest
// differences go first, so that a small budget is spent where it matters.
func (p *planner) levelOwnership(canMove func(shard int) bool, move func(shard, node int)) {
	tolerance := max(0.5, ownerTolerance*p.ownership.meanOwned-1)
	for threshold := float64(len(p.Shards)); ; {
		largestGain := 0.0
		for shard := range p.drafts {
			if !canMove(shard) || p.getExcess(shard) > 0 {
				continue
			}
			node, gain := p.findLightestSuccessor(shard)
			if gain >= threshold {
				move(shard, node)
			}
			largestGain = max(largestGain, gain)
		}
		if largestGain < tolerance {
			return
		}
		threshold = max(tolerance, largestGain*0.75)
	}
}

// findLightestSuccessor returns the best next owner of an ordinary shard, and the
// weight by which it would still be lighter with the shard than the owner is now.
func (p *planner) findLightestSuccessor(shard int) (bestNode int, bestGain float64) {
	bestNode = NoNode
	for _, node := range p.getSuccessors(shard) {
		if node == NoNode {
			continue
		}
		gain := p.ownership.getWeight(p.drafts[shard].owner, 0, -loadUncertainty) - p.ownership.getWeight(node, 1, loadUncertainty)
		if gain > bestGain {
			bestNode, bestGain = node, gain
		}
	}
	return bestNode, bestGain
}
