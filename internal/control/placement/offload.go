package placement

// The replicas of a hot shard hand their other shards to the successors, which need neither a copy of
// the log nor time to warm their caches. The target stays, so the shards return when the load ends.
// See journal/decisions/hot-nodes.md.
const (
	// A replica that costs offloadShare of a node's mean requests starts the offloading, and half of that sustains it.
	offloadShare = 0.5
	// Each move delays some requests, so only a shard with peakShare of the hottest one's load starts any.
	peakShare = 0.6
	// followerCost is what a request costs a follower, relative to the owner.
	followerCost = 0.25
	// A successor takes a shard only if it stays below maxOffloadRatio of the owner's load.
	maxOffloadRatio = 0.85
)

var slotCosts = [len(emptySet)]float64{1, followerCost, followerCost}

// memberLoads has the loads of the members, in requests a second.
type memberLoads struct {
	hotLoad, maxLoad float64
	// peakLoads has the load of each member's hottest replica in the target. isStarting says that it starts moves.
	nodeLoads, peakLoads []float64
	isStarting           []bool
}

func newMemberLoads(loads []float64, memberCount, stableCount int) memberLoads {
	var total, maxLoad float64
	for _, load := range loads {
		total, maxLoad = total+load, max(maxLoad, load)
	}
	return memberLoads{
		hotLoad: max(offloadShare*total/float64(stableCount), hotRequestsPerSecond), maxLoad: maxLoad,
		isStarting: make([]bool, memberCount),
		nodeLoads:  make([]float64, memberCount), peakLoads: make([]float64, memberCount),
	}
}

func (r *memberLoads) addShard(s *shardState, load float64) {
	for slot, node := range s.current.replicas.withFirst(s.current.getFutureOwner()) {
		if node != noNode {
			r.nodeLoads[node] += slotCosts[slot] * load
		}
	}
	for slot, node := range s.target.replicas {
		if node != noNode {
			r.peakLoads[node] = max(r.peakLoads[node], slotCosts[slot]*load)
			r.isStarting[node] = r.isStarting[node] || slotCosts[slot]*load >= r.hotLoad && load >= peakShare*r.maxLoad
		}
	}
}

// isCandidate reports whether a shard with load is not hot itself, but its owner in the target has a hot replica.
func (r *memberLoads) isCandidate(owner int, load float64) bool {
	return owner != noNode && r.peakLoads[owner] >= r.hotLoad/2 && load < r.hotLoad/2
}

// maybeOffload exchanges the owner and the successor in s.target. A shard that has moved stays while it
// is a candidate, so that noise in the loads moves nothing back and forth.
func (p *configPlanner) maybeOffload(s *shardState) {
	r, load := &p.memberLoads, p.Loads[s.id]
	owner, successor := s.target.replicas[0], s.target.replicas[1]
	if !r.isCandidate(owner, load) || !p.mayOwn(s.target.replicas, successor) || p.isDegraded(successor) {
		return
	}
	if futureOwner := s.current.getFutureOwner(); futureOwner != successor {
		shiftedLoad := (1 - followerCost) * load
		weightRatio := float64(p.weights[successor]) / float64(p.weights[owner])
		isGain := r.nodeLoads[successor]+shiftedLoad < maxOffloadRatio*weightRatio*r.nodeLoads[owner]
		hasCapacity := p.ownedCounts[successor]+1 < p.ownedLimits[successor].overload
		if futureOwner != owner || !r.isStarting[owner] || load < 1 || !isGain || !hasCapacity {
			return
		}
		r.nodeLoads[owner] -= shiftedLoad
		r.nodeLoads[successor] += shiftedLoad
	}
	s.target.replicas = s.target.replicas.withFirst(successor)
}
