package placement

// spread says which failure domains a shard's replicas outlast. A third feed adds nothing to it.
type spread struct{ rackCount, feedLevel int }

// A shard on one feed has level 0.
const (
	// levelTwoFeeds can still acknowledge a write on the owner's feed alone.
	levelTwoFeeds   = 1
	levelOwnerAlone = 2
)

var fullSpread = spread{len(emptySet), levelOwnerAlone}

func (s spread) limitTo(other spread) spread {
	return spread{min(s.rackCount, other.rackCount), min(s.feedLevel, other.feedLevel)}
}

// getShortfall ranks what s lacks of required. A rack outweighs the feeds.
func (s spread) getShortfall(required spread) int {
	reached := s.limitTo(required)
	return (levelOwnerAlone+1)*(required.rackCount-reached.rackCount) + required.feedLevel - reached.feedLevel
}

// countLabels counts an unused slot as a label of its own, since it may yet get one.
func countLabels(labels []int, set nodeSet) (count int) {
	for slot, node := range set {
		earlier := emptySet
		copy(earlier[:], set[:slot])
		count += toPenalty(countSharing(labels, earlier, node) == 0)
	}
	return count
}

// getBestSpread returns the spread of replicas with the best choice of an owner.
func (t topology) getBestSpread(replicas nodeSet) spread {
	return spread{countLabels(t.racks, replicas), levelOwnerAlone * toPenalty(countLabels(t.feeds, replicas) > 1)}
}

func (t topology) getSpread(replicas nodeSet, owner int) spread {
	best := t.getBestSpread(replicas)
	if t.sharesFeed(replicas, owner) {
		best.feedLevel = levelTwoFeeds * toPenalty(countSharing(t.feeds, replicas, owner) < replicas.countNodes()-1)
	}
	return best
}
