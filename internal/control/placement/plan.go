package placement

// Plan returns at most one Change per shard, in shard order.
//
// Repairs and drains come first. A call that emits any makes no other change,
// which keeps failover fast. Promotions come next, then optional moves. The caller
// applies the changes and calls again once the shards have settled, until Plan
// returns nothing.
func Plan(input Input) []Change {
	p := planner{Input: input}
	for _, node := range input.Nodes {
		switch node.State {
		case Available:
			p.availableCount++
		case Draining:
			p.drainingCount++
		case Unavailable:
		}
	}
	hasRequiredChanges := p.beginRequiredChanges()
	if !hasRequiredChanges && p.availableCount < minimumReplicas {
		return nil
	}
	p.buildLayout()
	if hasRequiredChanges {
		p.finishRequiredChanges()
	} else {
		p.promoteLoneMembers()
		p.makeOptionalMoves()
	}
	p.assignWitnesses()
	return p.collectChanges()
}

// planner is the working state of one call of Plan.
type planner struct {
	Input
	layout
	ownership      ownership
	availableCount int
	drainingCount  int
	// drafts is the next assignment of each shard. It is allocated on first use.
	drafts []draft
}

// draft is the next assignment of a shard while it is being planned. Its slots
// may hold NoNode in any position until collectChanges.
type draft struct {
	replicas  nodeSet
	witnesses nodeSet
	owner     int // a member of replicas, or NoNode while undecided
	isChanged bool
}

func newDraft(s *Shard) draft {
	return draft{replicas: s.Replicas, witnesses: s.Witnesses, owner: s.Replicas[0]}
}

func (p *planner) allocateDrafts() {
	if p.drafts != nil {
		return
	}
	p.drafts = make([]draft, len(p.Shards))
	for shard := range p.Shards {
		p.drafts[shard] = newDraft(&p.Shards[shard])
	}
}

func (p *planner) hasState(node int, state NodeState) bool {
	return node != NoNode && p.Nodes[node].State == state
}

func (p *planner) countInState(set nodeSet, state NodeState) int {
	count := 0
	for _, node := range set {
		if p.hasState(node, state) {
			count++
		}
	}
	return count
}

// countSpareNodes returns the number of Available nodes outside set.
func (p *planner) countSpareNodes(set nodeSet) int {
	return p.availableCount - p.countInState(set, Available)
}

// buildLayout indexes the drafts. Frozen shards weigh on their nodes but belong
// to no copyset, so no transfer includes them.
func (p *planner) buildLayout() {
	p.allocateDrafts()
	p.layout = layout{
		topology:     newTopology(p.Nodes),
		usage:        make([]nodeUsage, len(p.Nodes)),
		meanReplicas: max(1, float64(replicaCount*len(p.Shards))/float64(max(replicaCount, p.availableCount))),
	}
	for shard, d := range p.drafts {
		if p.Shards[shard].IsFrozen {
			p.addUsage(p.newCopyset(d.replicas), 1)
		} else if d.replicas != emptySet {
			p.addShards(d.replicas, shard)
		}
	}
	p.measureOwnership()
	if p.usableFeedCount == 2 {
		p.addHotLoadToLayout()
	}
}

// makeOptionalMoves spends MoveBudget in order of priority. Owners and witnesses
// move only once replicas are in place, because replica moves disturb both.
func (p *planner) makeOptionalMoves() {
	if p.MoveBudget <= 0 {
		return
	}
	budgetBefore := p.MoveBudget
	p.rebalanceReplicas()
	if p.MoveBudget == budgetBefore {
		p.rebalanceOwners()
		p.regroupWitnesses()
	}
}

// canMove reports whether an optional move may change shard now.
func (p *planner) canMove(shard int) bool {
	return p.MoveBudget > 0 && p.isIdle(shard)
}

// isIdle reports whether shard is settled, not frozen, and unchanged in this call.
func (p *planner) isIdle(shard int) bool {
	s := &p.Shards[shard]
	return s.IsSettled && !s.IsFrozen && !p.drafts[shard].isChanged
}

// chargeMove records an optional move of shard.
func (p *planner) chargeMove(shard int) {
	p.drafts[shard].isChanged = true
	p.MoveBudget--
}

func (p *planner) collectChanges() []Change {
	var changes []Change
	for shard, d := range p.drafts {
		if !d.isChanged {
			continue
		}
		replicas := d.replicas.replace(d.owner, d.replicas[0])
		replicas[0] = d.owner
		changes = append(changes, Change{Shard: shard, Assignment: Assignment{Replicas: replicas.compact(), Witnesses: d.witnesses}})
	}
	return changes
}
