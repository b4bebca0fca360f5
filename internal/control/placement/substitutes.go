package placement

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// sampleCount members are considered for each role, so the time of a plan does not grow with the cluster.
const sampleCount = 64

// selector chooses members for a shard's roles: those of the target, and substitutes for those that
// are away. A substitute keeps its role unless it is above its limit or another spreads the shard
// better. Nodes are indexes in Map.Members.
type selector struct {
	topology
	// shares counts the available members that are not quarantined, or else one typical node.
	shares
	current *clustermap.Map
	// available lists the members that may be given roles, shuffled. byTargetNode has, for each node of the
	// target, its member that is available and not quarantined, or noNode.
	available, byTargetNode []int
	candidates              []int
	witnessCount            int
	// relativeLoads is indexed by shard, and the slices below it by node.
	relativeLoads              []int
	ownedLimits, replicaLimits []roleLimits
	// maxOwnedCounts has maxActingShare in shards.
	maxOwnedCounts []int
	// These count each shard's goal.
	replicaCounts, witnessCounts, ownedCounts, ownedLoads []int
	// returningCounts counts the shards that are yet to be planned, and whose goal will then add to ownedCounts.
	returningCounts []int
}

func newSelector(m *clustermap.Map, loads []float64) selector {
	newCounts := func() []int { return make([]int, len(m.Members)) }
	p := selector{
		current: m, byTargetNode: slices.Repeat([]int{noNode}, len(m.Target.Nodes)),
		replicaCounts: newCounts(), witnessCounts: newCounts(), ownedCounts: newCounts(), ownedLoads: newCounts(),
		returningCounts: newCounts(),
	}
	nodes := make([]clustermap.Node, len(m.Members))
	for index := range m.Members {
		member, targetNode := &m.Members[index], m.Target.FindNode(m.Members[index].ID)
		if nodes[index] = member.GetNode(); targetNode != noNode {
			nodes[index].Weight = m.Target.Nodes[targetNode].Weight
		}
		p.weights = append(p.weights, nodes[index].Weight)
		if member.IsAvailable() {
			p.available = append(p.available, index)
		}
		if member.IsAvailable() && !member.IsQuarantined {
			p.nodeCount, p.totalWeight = p.nodeCount+1, p.totalWeight+nodes[index].Weight
			if targetNode != noNode {
				p.byTargetNode[targetNode] = index
			}
		}
	}
	slices.SortFunc(p.available, func(a, b int) int { return hashPair(0, a) - hashPair(0, b) })
	if m.IsInSync {
		p.witnessCount = max(GetWitnessCount(p.nodeCount), min(GetWitnessCount(len(p.available)), 1))
	}
	if p.nodeCount == 0 {
		p.nodeCount, p.totalWeight = 1, clustermap.TypicalWeight
	}
	p.topology, p.relativeLoads = newTopology(nodes), getRelativeLoads(loads, p.nodeCount, hotRequestsPerSecond)
	p.ownedLimits, p.replicaLimits = p.listLimits(len(m.Shards)), p.listLimits(len(emptySet)*len(m.Shards))
	// Absent nodes count toward this share while the others have capacity, since they are often back within seconds.
	targetWeight := newShares(m.Target.Nodes).totalWeight
	for node, weight := range p.weights {
		limits := &p.ownedLimits[node]
		p.maxOwnedCounts = append(p.maxOwnedCounts,
			max(maxActingShare*len(m.Shards)*weight/targetWeight, limits.excess+1))
		limits.overload = min(limits.overload, p.maxOwnedCounts[node])
	}
	return p
}

func (p *selector) resolveTarget(shard record.ShardID) roles {
	copyset := p.current.Target.Copysets[p.current.Target.Shards[shard].Copyset]
	resolve := func(set nodeSet) nodeSet {
		for slot, node := range set {
			if node != noNode {
				set[slot] = p.byTargetNode[node]
			}
		}
		return set
	}
	copy(copyset.Witnesses[p.witnessCount:], emptySet[:])
	return roles{resolve(p.current.Target.ListReplicas(shard)), resolve(copyset.Witnesses), emptySet, noNode}
}

func (p *selector) isComplete(r roles) bool {
	return r.replicas.countNodes() == min(len(r.replicas), len(p.available)) &&
		r.witnesses.countNodes() == p.witnessCount
}

func (p *selector) addUsage(shard record.ShardID, r roles, delta int) {
	r.replicas.addTo(p.replicaCounts, delta)
	r.learners.addTo(p.replicaCounts, delta)
	r.witnesses.addTo(p.witnessCounts, delta)
	if owner := r.getFutureOwner(); owner != noNode {
		p.ownedCounts[owner] += delta
		p.ownedLoads[owner] += delta * p.relativeLoads[shard]
	}
}

// addCurrentUsage counts a shard that has no goal yet.
func (p *selector) addCurrentUsage(s *shardState, delta int) {
	p.addUsage(s.id, s.current, delta)
	if owner := s.target.replicas[0]; owner != noNode && owner != s.current.getFutureOwner() {
		p.returningCounts[owner] += delta
	}
}

// listCandidates returns the available members that have or should have a role in the shard, and up
// to otherCount others. The result is valid until the next call.
func (p *selector) listCandidates(s *shardState, otherCount int) []int {
	p.candidates = p.candidates[:0]
	for _, set := range [...]nodeSet{
		s.target.replicas, s.target.witnesses, s.current.replicas, s.current.witnesses, s.current.learners,
	} {
		for _, node := range set {
			if node != noNode && p.current.Members[node].IsAvailable() && !slices.Contains(p.candidates, node) {
				p.candidates = append(p.candidates, node)
			}
		}
	}
	start := hashPair(s.copyset, 0)
	for index := range min(otherCount, len(p.available)) {
		p.candidates = append(p.candidates, p.available[(start+index)%len(p.available)])
	}
	return p.candidates
}

func (p *selector) getQuarantinePenalty(node int) int {
	return toPenalty(p.current.Members[node].IsQuarantined)
}

// chooseGoal returns the roles that the shard should have with the members that are available now.
func (p *selector) chooseGoal(s *shardState) roles {
	replicas := p.fillReplicas(s, s.target.replicas, p.listCandidates(s, sampleCount))
	replicas = replicas.withFirst(chooseNode(replicas[:], emptySet, emptySet, func(node int) rank {
		isTarget := node == s.target.replicas[0]
		ownedCount := p.ownedCounts[node] + p.returningCounts[node]
		usage := p.ownedLimits[node].classify(ownedCount)
		// A degraded owner still serves, so it relieves itself only within the limit that the target keeps.
		if p.isDegraded(s.target.replicas[0]) && ownedCount >= p.getOwnedLimit(node, len(p.current.Shards)) {
			usage.overload = 1
		}
		return rank{
			p.getQuarantinePenalty(node), usage.overload * toPenalty(!isTarget),
			p.rankExposure(s, replicas, node), toPenalty(!isTarget),
			usage.excess, toPenalty(node != s.target.replicas[1]),
			toPenalty(node != s.current.nextOwner), toPenalty(node != s.current.replicas[0]),
			p.scale(node, p.ownedLoads[node], p.relativeLoads[s.id]),
		}
	}))
	return roles{replicas, p.chooseWitnesses(s, replicas), emptySet, noNode}
}

// rankExposure prefers an owner that shares its feed to a degraded one, unless only the latter keeps every write on
// two feeds.
func (p *selector) rankExposure(s *shardState, replicas nodeSet, owner int) int {
	// The target lets an owner share its feed only if the other feeds lack capacity.
	mayShareFeed := owner == s.target.replicas[0] && p.sharesFeed(s.target.replicas, owner)
	penalty := 2*toPenalty(p.isDegraded(owner)) + toPenalty(p.sharesFeed(replicas, owner) && !mayShareFeed)
	if penalty > 0 && slices.ContainsFunc(replicas[:], p.isDegraded) {
		penalty += 4 * toPenalty(p.canCommitOnOneFeed(s, replicas.withFirst(owner)))
	}
	return penalty
}

// canCommitOnOneFeed reports whether the owner's feed would have both followers, or one and enough witnesses.
func (p *selector) canCommitOnOneFeed(s *shardState, replicas nodeSet) bool {
	owner := replicas[0]
	switch followerCount := countSharing(p.feeds, replicas, owner); {
	case followerCount == 0:
		return false
	case followerCount == replicas.countNodes()-1 || p.witnessCount == 0:
		return true
	}
	return countSharing(p.feeds, p.chooseWitnesses(s, replicas), owner) > p.witnessCount/2
}

func (p *selector) isDegraded(node int) bool {
	return node != noNode && p.current.Members[node].IsDegraded
}

// restoreGoal returns the goal for which the shard's learners and next owner were chosen.
func (p *selector) restoreGoal(s *shardState) roles {
	staying := slices.DeleteFunc(p.listCandidates(s, 0), func(node int) bool {
		return !s.current.replicas.contains(node)
	})
	replicas := p.fillReplicas(s, s.current.learners.withFirst(s.current.getFutureOwner()), staying)
	return roles{replicas, p.chooseWitnesses(s, replicas), emptySet, noNode}
}

// fillReplicas fills the unused slots of replicas, as far as there are candidates.
func (p *selector) fillReplicas(s *shardState, replicas nodeSet, candidates []int) nodeSet {
	for slot := range replicas {
		if replicas[slot] != noNode {
			continue
		}
		replicas[slot] = chooseNode(candidates, replicas, emptySet, func(node int) rank {
			isTarget, usage := s.target.replicas.contains(node), p.replicaLimits[node].classify(p.replicaCounts[node])
			if p.wouldOwn(replicas, slot, node) {
				owned := p.ownedLimits[node].classify(p.ownedCounts[node])
				usage = usagePenalties{
					max(usage.overload, owned.overload), max(usage.excess, owned.excess), usage.surplus + owned.surplus,
				}
			}
			return rank{
				p.getQuarantinePenalty(node), usage.overload * toPenalty(!isTarget),
				p.getReplicaOverlap(replicas, slot, node), toPenalty(!isTarget), usage.excess,
				toPenalty(!s.current.learners.contains(node)),
				toPenalty(!s.current.replicas.contains(node)), usage.surplus, hashPair(s.copyset, node),
			}
		})
	}
	return replicas
}

// wouldOwn reports whether node in slot may be the only replica that is alone on its feed.
func (t topology) wouldOwn(replicas nodeSet, slot, node int) bool {
	doOthersShareFeed := t.sharesFeed(replicas, replicas[(slot+1)%len(replicas)])
	return !t.sharesFeed(replicas, node) && (doOthersShareFeed || slot == 0 && replicas.countNodes() < MinReplicaCount)
}

// chooseWitnesses keeps a majority of them off the feed of an owner that shares it with a follower.
func (p *selector) chooseWitnesses(s *shardState, replicas nodeSet) nodeSet {
	witnesses, sharesFeed := emptySet, p.sharesFeed(replicas, replicas[0])
	isUnsafe := func(node int) bool {
		return sharesFeed && p.feeds[node] == p.feeds[replicas[0]] &&
			countSharing(p.feeds, witnesses, node) >= p.witnessCount/2
	}
	getRank := func(node int) rank {
		usage := p.replicaLimits[node].classify(p.witnessCounts[node])
		return rank{
			p.getQuarantinePenalty(node), toPenalty(isUnsafe(node)),
			toPenalty(!s.target.witnesses.contains(node)), toPenalty(!s.current.witnesses.contains(node)),
			usage.excess, p.getOverlap(replicas, node) + p.getOverlap(witnesses, node),
			usage.surplus, hashPair(s.copyset, node),
		}
	}
	for slot := range p.witnessCount {
		node := chooseNode(p.listCandidates(s, 0), replicas, witnesses, getRank)
		if node == noNode || p.getQuarantinePenalty(node) > 0 || isUnsafe(node) ||
			!s.target.witnesses.contains(node) && !s.current.witnesses.contains(node) {
			node = chooseNode(p.listCandidates(s, sampleCount), replicas, witnesses, getRank)
		}
		witnesses[slot] = node
	}
	return witnesses
}
