package placement

import (
	"math"
	"slices"
)

// canHaveWitnesses reports whether a shard on replicas must have witnesses.
func (p *planner) canHaveWitnesses(replicas nodeSet) bool {
	return p.UseWitnesses && !replicas.contains(NoNode) && p.countSpareNodes(replicas) >= replicaCount
}

// keepWitnesses returns the witnesses of shard that stay valid with replicas. It
// keeps Draining ones only if the whole cluster drains.
func (p *planner) keepWitnesses(shard int, replicas nodeSet) nodeSet {
	witnesses := nodeSet(p.Shards[shard].Witnesses)
	for slot, node := range witnesses {
		isUsable := p.hasState(node, Available) || p.availableCount == 0 && p.hasState(node, Draining)
		if !p.UseWitnesses || !isUsable || replicas.contains(node) {
			witnesses[slot] = NoNode
		}
	}
	return witnesses
}

// witnessChooser fills vacant witness slots. The shards of a copyset share their
// witnesses: that survives changes of owner, and keeps small both the number of
// witnesses per owner and the number of node combinations that block a recovery.
type witnessChooser struct {
	*planner
	duty []int // number of shards witnessed, by node index
	// byCopyset lists the distinct witnesses of each sorted replica set.
	byCopyset map[nodeSet][]int
	// affinity is scratch space, by node index.
	affinity []float64
}

// assignWitnesses sets the witnesses of changes.
func (p *planner) assignWitnesses(changes []Change) {
	var incomplete []*Change
	for i := range changes {
		change := &changes[i]
		witnesses := p.keepWitnesses(change.Shard, change.Replicas)
		if witnesses.contains(NoNode) && p.canHaveWitnesses(change.Replicas) {
			incomplete = append(incomplete, change)
		} else if witnesses.contains(NoNode) {
			witnesses = emptySet
		}
		change.Witnesses = witnesses
	}
	if len(incomplete) == 0 {
		return
	}
	w := witnessChooser{planner: p, duty: make([]int, len(p.Nodes)), byCopyset: map[nodeSet][]int{}, affinity: make([]float64, len(p.Nodes))}
	for shard, d := range p.drafts {
		w.recordWitnesses(d.replicas.sort(), p.keepWitnesses(shard, d.replicas), emptySet)
	}
	choices := map[[2]nodeSet]nodeSet{}
	for _, change := range incomplete {
		replicas, kept := nodeSet(change.Replicas).sort(), nodeSet(change.Witnesses)
		witnesses, isChosen := choices[[2]nodeSet{replicas, kept}]
		if !isChosen {
			witnesses = w.completeWitnesses(replicas, kept)
			choices[[2]nodeSet{replicas, kept}] = witnesses
		}
		w.recordWitnesses(replicas, witnesses, kept)
		change.Witnesses = witnesses
	}
}

// recordWitnesses counts the members of witnesses that are not in recorded.
func (w *witnessChooser) recordWitnesses(replicas, witnesses, recorded nodeSet) {
	known := w.byCopyset[replicas]
	for _, node := range witnesses {
		if node == NoNode || recorded.contains(node) {
			continue
		}
		w.duty[node]++
		if !slices.Contains(known, node) {
			known = append(known, node)
			w.byCopyset[replicas] = known
		}
	}
}

func (w *witnessChooser) completeWitnesses(replicas, witnesses nodeSet) nodeSet {
	clear(w.affinity)
	for _, member := range replicas {
		for _, c := range w.usage[member].copysets {
			for _, node := range c.members[:c.members.count()] {
				w.affinity[node]++
			}
			for _, node := range w.byCopyset[c.members] {
				w.affinity[node]++
			}
		}
	}
	known := w.byCopyset[replicas]
	for witnesses.contains(NoNode) {
		node := w.chooseNode(replicas, func(node int, _ rank) rank {
			if witnesses.contains(node) {
				return rank{math.MaxFloat64}
			}
			spread := 16*countSharing(w.racks, witnesses, node) + 4*min(1, countSharing(w.racks, replicas, node)) + countSharing(w.feeds, witnesses, node)
			load := math.Round(float64(w.duty[node]) / w.meanReplicas * copysetsPerNode)
			return rank{float64(spread), toPenalty(!slices.Contains(known, node)), load, -w.affinity[node], hashChoice(replicas[0], node)}
		})
		witnesses = witnesses.replace(NoNode, node)
	}
	return witnesses
}
