package placement

import "slices"

const (
	// minimumReplicas is the size of a write quorum.
	minimumReplicas = 2
	// maximumRepairPortion is the largest fraction of a node's mean share that one
	// replacement takes over from one copyset if that leaves it above repairOverload.
	maximumRepairPortion = 0.15
	repairOverload       = 1.1
	// widespreadLossFraction is the fraction of shards with a vacancy above which
	// repairs do not divide copysets: there are enough of them to spread the load.
	widespreadLossFraction = 0.2
)

// beginRequiredChanges drafts the removals of every repair and drain, and reports
// whether there is any.
func (p *planner) beginRequiredChanges() bool {
	for shard := range p.Shards {
		s := &p.Shards[shard]
		var d draft
		switch {
		case s.IsFrozen:
		case p.needsRepair(s):
			d = p.beginRepair(s)
		case s.IsSettled && p.drainingCount > 0:
			d = p.beginDrain(s)
		}
		if d.isChanged {
			p.allocateDrafts()
			p.drafts[shard] = d
		}
	}
	return p.drafts != nil
}

func (p *planner) needsRepair(s *Shard) bool {
	if s.NeedsChange || p.countInState(s.Replicas, Unavailable) > 0 || p.countInState(s.Witnesses, Unavailable) > 0 {
		return true
	}
	for slot, node := range s.Replicas {
		if node != NoNode && s.IsEmpty[slot] || node == NoNode && p.countSpareNodes(s.Replicas) > 0 {
			return true
		}
	}
	if s.Witnesses[0] == NoNode {
		return p.canHaveWitnesses(s.Replicas)
	}
	return !p.UseWitnesses
}

// beginRepair keeps every live replica. The draft is not marked as changed if the
// shard cannot have minimumReplicas.
func (p *planner) beginRepair(s *Shard) draft {
	d := newDraft(s)
	for slot, node := range s.Replicas {
		if p.hasState(node, Unavailable) {
			d.replicas[slot] = NoNode
		}
	}
	if !getOwnerCandidates(s, d.replicas).contains(d.owner) {
		d.owner = NoNode
	}
	d.isChanged = d.replicas.count()+p.countSpareNodes(d.replicas) >= minimumReplicas
	return d
}

// beginDrain removes at most one Draining replica. The owner goes first, provided
// that an Available follower can succeed it.
func (p *planner) beginDrain(s *Shard) draft {
	d := newDraft(s)
	if p.availableCount == 0 {
		return d
	}
	if p.hasState(d.owner, Draining) && p.countInState(d.replicas, Available) > 0 {
		d.owner, d.isChanged = NoNode, true
	}
	for slot, node := range d.replicas {
		if p.hasState(node, Draining) && node != d.owner && d.replicas.count() > minimumReplicas {
			d.replicas[slot], d.isChanged = NoNode, true
		}
	}
	d.isChanged = d.isChanged || p.countInState(s.Witnesses, Draining) > 0
	return d
}

// getOwnerCandidates returns the members of replicas that hold the data of s. If
// none does, it returns the previous members among them, or else all of them.
func getOwnerCandidates(s *Shard, replicas nodeSet) nodeSet {
	withData, previous := emptySet, emptySet
	for slot, node := range s.Replicas {
		if node != NoNode && replicas.contains(node) {
			previous[slot] = node
			if !s.IsEmpty[slot] {
				withData[slot] = node
			}
		}
	}
	switch {
	case withData != emptySet:
		return withData
	case previous != emptySet:
		return previous
	}
	return replicas
}

// finishRequiredChanges fills the vacancies in the drafts and chooses their owners.
func (p *planner) finishRequiredChanges() {
	var unassigned []int
	vacancyCount := 0
	for shard, d := range p.drafts {
		if d.isChanged && d.replicas == emptySet {
			unassigned = append(unassigned, shard)
		} else if d.isChanged && d.replicas.contains(NoNode) {
			vacancyCount++
		}
	}
	mayDivide := float64(vacancyCount) <= widespreadLossFraction*float64(len(p.Shards))
	for _, c := range p.copysets {
		p.fillVacancies(c, mayDivide)
	}
	p.seedShards(unassigned)
	for shard, d := range p.drafts {
		if d.isChanged && d.owner == NoNode {
			p.chooseOwner(shard)
		}
	}
	if len(unassigned) == len(p.Shards) {
		p.refineSeededOwners()
	}
}

// fillVacancies completes the replica sets of the shards of c, as far as nodes
// exist. Shards that lost the same replica get the same replacement, or one of
// two, so that failures do not multiply the copysets.
func (p *planner) fillVacancies(c *copyset, mayDivide bool) {
	if !c.members.contains(NoNode) || p.countSpareNodes(c.members) == 0 {
		return
	}
	for len(c.shards) > 0 {
		count := p.gatherSameOwner(c)
		node := p.chooseReplacement(c, count)
		if mayDivide && float64(count) > maximumRepairPortion*p.meanReplicas &&
			p.usage[node].replicas+float64(count) > repairOverload*p.meanReplicas {
			count = (count + 1) / 2
			node = p.chooseReplacement(c, count)
		}
		shards := p.takeShards(c, count)
		filled := p.addShards(c.members.replace(NoNode, node), shards...)
		for _, shard := range shards {
			p.drafts[shard].replicas = p.drafts[shard].replicas.replace(NoNode, node)
		}
		p.fillVacancies(filled, mayDivide)
	}
}

// gatherSameOwner returns how many of the first shards of c may get the same replacement. With two
// feeds, the owner decides the feed of the replacement, so the shards are sorted by owner.
func (p *planner) gatherSameOwner(c *copyset) int {
	if p.usableFeedCount != 2 {
		return len(c.shards)
	}
	slices.SortStableFunc(c.shards, func(a, b int) int { return p.drafts[b].owner - p.drafts[a].owner })
	count := 1
	for count < len(c.shards) && p.drafts[c.shards[count]].owner == p.drafts[c.shards[0]].owner {
		count++
	}
	return count
}

// chooseReplacement returns the best Available node to join the first shardCount shards of c. After
// the spread, it prefers one that leaves their owner, or a successor with data, alone on its feed.
func (p *planner) chooseReplacement(c *copyset, shardCount int) int {
	owners := nodeSet{p.drafts[c.shards[0]].owner, NoNode, NoNode}
	if owners == emptySet {
		owners = getOwnerCandidates(&p.Shards[c.shards[0]], c.members)
	}
	return p.chooseNode(c.members, func(node int, best rank) rank {
		destination := c.members.replace(NoNode, node).sort()
		violation := float64(p.getViolation(destination))
		if violation > best[0] {
			return rank{violation}
		}
		cost := p.priceTransfer(c, destination).getCost(shardCount)
		if p.usableFeedCount == 2 {
			// Dividing copysets by owner would otherwise add many peers.
			cost += membershipCost * float64(c.members.count()-p.countPeers(node, c.members))
		}
		return rank{violation, toPenalty(!p.hasLoneMember(destination, owners)), cost, hashChoice(c.shards[0], node)}
	})
}
