package placement

import (
	"math"
	"slices"
)

// The shards of a copyset share their witnesses. That survives changes of owner,
// and keeps small both the number of witnesses per owner and the number of
// combinations of deaths that block a recovery.

// witnessTolerance is the difference in duty, as a fraction of the mean, that is left alone.
const witnessTolerance = 0.2

// canHaveWitnesses reports whether a shard on replicas must have witnesses.
func (p *planner) canHaveWitnesses(replicas nodeSet) bool {
	return p.UseWitnesses && !replicas.contains(NoNode) && p.countSpareNodes(replicas) >= replicaCount
}

// assignWitnesses replaces the invalid and missing witnesses of the changed drafts.
func (p *planner) assignWitnesses() {
	hasVacancies := false
	for shard := range p.drafts {
		if d := &p.drafts[shard]; d.isChanged {
			p.removeInvalidWitnesses(d)
			hasVacancies = hasVacancies || p.needsWitnesses(d)
		}
	}
	if !hasVacancies {
		return
	}
	w := p.newWitnessChooser()
	for _, c := range p.copysets {
		w.completeCopyset(c)
	}
}

func (p *planner) needsWitnesses(d *draft) bool {
	return d.isChanged && d.witnesses.contains(NoNode) && p.canHaveWitnesses(d.replicas)
}

// removeInvalidWitnesses keeps Draining witnesses only if the whole cluster drains.
func (p *planner) removeInvalidWitnesses(d *draft) {
	for slot, node := range d.witnesses {
		isUsable := p.hasState(node, Available) || p.availableCount == 0 && p.hasState(node, Draining)
		if !p.UseWitnesses || !isUsable || d.replicas.contains(node) {
			d.witnesses[slot] = NoNode
		}
	}
	if d.witnesses.contains(NoNode) && !p.canHaveWitnesses(d.replicas) {
		d.witnesses = emptySet
	}
}

// getWitnessViolation ranks how badly witnesses are spread; 0 is ideal. In order of
// weight, they repeat a rack, are in a replica's rack, or repeat a feed.
func (t *topology) getWitnessViolation(replicas, witnesses nodeSet) int {
	const base = replicaCount + 1
	inReplicaRacks := 0
	for _, node := range witnesses {
		if node != NoNode && countSharing(t.racks, replicas, node) > 0 {
			inReplicaRacks++
		}
	}
	return (countRepeats(t.racks, witnesses)*base+inReplicaRacks)*base + countRepeats(t.feeds, witnesses)
}

// witnessChooser holds the counts by which witnesses are chosen, by node index.
type witnessChooser struct {
	*planner
	// duty is the number of shards that a node witnesses.
	duty []float64
	// affinity says how much a node already talks to the copyset being completed.
	affinity []float64
}

func (p *planner) newWitnessChooser() witnessChooser {
	w := witnessChooser{planner: p, duty: make([]float64, len(p.Nodes)), affinity: make([]float64, len(p.Nodes))}
	for shard := range p.drafts {
		addToCounts(w.duty, p.drafts[shard].witnesses, 1)
	}
	return w
}

func addToCounts(counts []float64, set nodeSet, amount float64) {
	for _, node := range set {
		if node != NoNode {
			counts[node] += amount
		}
	}
}

// completeCopyset fills the vacant witness slots of the changed shards of c.
func (w *witnessChooser) completeCopyset(c *copyset) {
	var previous [2]nodeSet
	var completed nodeSet
	for _, shard := range c.shards {
		d := &w.drafts[shard]
		if !w.needsWitnesses(d) {
			continue
		}
		if current := [2]nodeSet{d.replicas.sort(), d.witnesses}; current != previous {
			previous, completed = current, w.completeWitnesses(c, d.replicas, d.witnesses)
		}
		addToCounts(w.duty, d.witnesses, -1)
		addToCounts(w.duty, completed, 1)
		d.witnesses = completed
	}
}

// completeWitnesses prefers, among equally well spread nodes, the present witnesses
// of c, then nodes with little duty, then peers and witnesses of the replicas.
func (w *witnessChooser) completeWitnesses(c *copyset, replicas, witnesses nodeSet) nodeSet {
	clear(w.affinity)
	for _, member := range replicas {
		for _, other := range w.usage[member].copysets {
			addToCounts(w.affinity, other.members, 1)
			addToCounts(w.affinity, w.drafts[other.shards[0]].witnesses, 1)
		}
	}
	present := w.listWitnessSets(c)
	for witnesses.contains(NoNode) {
		chosen := w.chooseNode(replicas, func(node int, best rank) rank {
			violation := math.MaxFloat64
			if !witnesses.contains(node) {
				violation = float64(w.getWitnessViolation(replicas, witnesses.replace(NoNode, node)))
			}
			if violation > best[0] {
				return rank{violation}
			}
			isPresent := slices.ContainsFunc(present, func(set nodeSet) bool { return set.contains(node) })
			dutyInCopysets := math.Round(w.duty[node] / w.meanReplicas * copysetsPerNode)
			return rank{violation, toPenalty(!isPresent), dutyInCopysets, -w.affinity[node], hashChoice(c.shards[0], node)}
		})
		witnesses = witnesses.replace(NoNode, chosen)
	}
	return witnesses
}

// listWitnessSets returns the sorted witness sets of the shards of c, without
// consecutive duplicates.
func (w *witnessChooser) listWitnessSets(c *copyset) []nodeSet {
	var sets []nodeSet
	for _, shard := range c.shards {
		if set := w.drafts[shard].witnesses.sort(); len(sets) == 0 || sets[len(sets)-1] != set {
			sets = append(sets, set)
		}
	}
	return sets
}

// regroupWitnesses gives all shards of each copyset the same witnesses. Once that
// holds, it replaces witnesses that are badly spread or have too much duty.
func (p *planner) regroupWitnesses() {
	if !p.MayMoveWitnesses || !p.UseWitnesses || p.ExpectsReturn || p.MoveBudget == 0 {
		return
	}
	w := p.newWitnessChooser()
	budgetBefore := p.MoveBudget
	for _, candidates := range [][]int{nil, w.listIdleNodes()} {
		for _, c := range p.copysets {
			if p.MoveBudget > 0 && p.isTransferable(c) && p.canHaveWitnesses(c.members) {
				w.regroupCopyset(c, candidates)
			}
		}
		if p.MoveBudget < budgetBefore {
			return
		}
	}
}

// regroupCopyset compares witness sets without the duty of c itself, so that a
// change that MoveBudget interrupts is still the best choice in the next call.
func (w *witnessChooser) regroupCopyset(c *copyset, candidates []int) {
	present := slices.DeleteFunc(w.listWitnessSets(c), func(set nodeSet) bool {
		return w.countInState(set, Available) < replicaCount
	})
	if len(present) == 0 {
		return
	}
	for _, shard := range c.shards {
		addToCounts(w.duty, w.drafts[shard].witnesses, -1)
	}
	best := slices.MinFunc(present, func(a, b nodeSet) int { return w.rankSet(c, a).compare(w.rankSet(c, b)) })
	target := w.improveSet(c, best, candidates)
	addToCounts(w.duty, target, float64(len(c.shards)))
	for _, shard := range c.shards {
		if d := &w.drafts[shard]; d.witnesses.sort() != target && w.canMove(shard) {
			w.chargeMove(shard)
			d.witnesses = target
		}
	}
}

func (w *witnessChooser) rankSet(c *copyset, set nodeSet) rank {
	return rank{float64(w.getWitnessViolation(c.members, set)), w.duty[set[0]] + w.duty[set[1]] + w.duty[set[2]]}
}

// improveSet replaces witnesses of c with candidates until no replacement gains
// more than the tolerance, so that all of them cost one epoch.
func (w *witnessChooser) improveSet(c *copyset, current nodeSet, candidates []int) nodeSet {
	for {
		target, best := current, w.rankSet(c, current)
		best[1] -= witnessTolerance * w.meanReplicas
		for _, node := range candidates {
			if c.members.contains(node) || current.contains(node) {
				continue
			}
			for _, witness := range current {
				if set := current.replace(witness, node); w.rankSet(c, set).compare(best) < 0 {
					target, best = set.sort(), w.rankSet(c, set)
				}
			}
		}
		if target == current {
			return current
		}
		current = target
	}
}

// chooseTransferWitnesses returns the witnesses for shards that have just joined c.
// A new copyset gets the best ones now, which saves its shards a second epoch.
func (p *planner) chooseTransferWitnesses(c *copyset, shards []int) nodeSet {
	inherited := p.drafts[c.shards[0]].witnesses
	if !p.MayMoveWitnesses || p.MoveBudget == 0 || len(c.shards) > len(shards) || p.countInState(inherited, Available) < replicaCount {
		return inherited
	}
	w := p.newWitnessChooser()
	for _, shard := range shards {
		addToCounts(w.duty, w.drafts[shard].witnesses, -1)
	}
	return w.improveSet(c, inherited, w.listIdleNodes())
}

func (w *witnessChooser) listIdleNodes() []int {
	return w.listCandidates(func(node int) float64 { return w.duty[node] })
}
