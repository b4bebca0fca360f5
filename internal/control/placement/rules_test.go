package placement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// selectNodes returns the members of set that are in one of states.
func selectNodes(input Input, set [3]int, states ...NodeState) []int {
	return slices.DeleteFunc(set[:], func(node int) bool {
		return node == NoNode || !slices.Contains(states, input.Nodes[node].State)
	})
}

func countCommon(first, second []int) int {
	return len(slices.DeleteFunc(slices.Clone(first), func(node int) bool { return !slices.Contains(second, node) }))
}

// ruleChecker restates the rules of Plan without the planner's code.
type ruleChecker struct {
	Input
	available []int
}

func checkPlan(input Input, changes []Change) error {
	r := ruleChecker{Input: input}
	for i, node := range input.Nodes {
		if node.State == Available {
			r.available = append(r.available, i)
		}
	}
	moveCount, promotionCount := 0, 0
	for shard, s := range input.Shards {
		isRepair, isPossible := r.classifyShard(s)
		if len(changes) == 0 || changes[0].Shard != shard {
			if isRepair && isPossible && !s.IsFrozen {
				return fmt.Errorf("shard %d: no repair of %+v; nodes %v", shard, s, input.Nodes)
			}
			continue
		}
		next := changes[0].Assignment
		changes = changes[1:]
		isOptional := !isRepair && len(selectNodes(input, s.Replicas, Draining))+len(selectNodes(input, s.Witnesses, Draining)) == 0
		err := errors.Join(r.checkReplicas(s, next), r.checkWitnesses(s, next, isOptional))
		if isRepair {
			err = errors.Join(err, r.checkRepair(s, next))
		} else {
			err = errors.Join(err, r.checkStep(s, next))
		}
		if isOptional && r.isExposed(next) && !r.isExposed(s.Assignment) {
			err = errors.Join(err, errors.New("an optional move put the owner on the feed of a follower"))
		}
		if err != nil {
			return fmt.Errorf("shard %d from %+v to %v: %w; nodes %v", shard, s, next, err, input.Nodes)
		}
		if isOptional && r.isPromotion(s, next) {
			promotionCount++
		} else if isOptional {
			moveCount++
		}
	}
	if len(changes) > 0 || moveCount > input.MoveBudget || moveCount+promotionCount > max(input.MoveBudget, maximumPromotions) {
		return fmt.Errorf("%d changes out of order, %d optional moves and %d promotions with MoveBudget %d", len(changes), moveCount, promotionCount, input.MoveBudget)
	}
	return nil
}

// sharesFeed reports whether another member of replicas is on the feed of member.
func (r ruleChecker) sharesFeed(replicas [3]int, member int) bool {
	return member != NoNode && slices.ContainsFunc(replicas[:], func(node int) bool {
		return node != NoNode && node != member && r.Nodes[node].Feed == r.Nodes[member].Feed
	})
}

// isExposed reports whether the owner and a follower could acknowledge a write on one feed.
func (r ruleChecker) isExposed(a Assignment) bool { return r.sharesFeed(a.Replicas, a.Replicas[0]) }

func (r ruleChecker) isPromotion(s Shard, next Assignment) bool {
	return countCommon(s.Replicas[:], next.Replicas[:]) == 3 && r.isExposed(s.Assignment) && !r.isExposed(next)
}

func (r ruleChecker) countSpare(replicas [3]int) int {
	return len(r.available) - len(selectNodes(r.Input, replicas, Available))
}

func (r ruleChecker) classifyShard(s Shard) (isRepair, isPossible bool) {
	liveCount, spareCount := len(selectNodes(r.Input, s.Replicas, Available, Draining)), r.countSpare(s.Replicas)
	hasWitnesses := s.Witnesses[0] != NoNode
	isRepair = s.NeedsChange || s.IsEmpty != [3]bool{} ||
		len(selectNodes(r.Input, s.Replicas, Unavailable))+len(selectNodes(r.Input, s.Witnesses, Unavailable)) > 0 ||
		liveCount < 3 && spareCount > 0 || hasWitnesses && !r.UseWitnesses || !hasWitnesses && r.UseWitnesses && spareCount >= 3
	return isRepair, liveCount+spareCount >= 2
}

func (r ruleChecker) checkReplicas(s Shard, next Assignment) error {
	live := selectNodes(r.Input, next.Replicas, Available, Draining)
	draining := selectNodes(r.Input, next.Replicas, Draining)
	members := slices.DeleteFunc(slices.Concat(next.Replicas[:], next.Witnesses[:]), func(node int) bool { return node == NoNode })
	slices.Sort(members)
	switch {
	case s.IsFrozen:
		return errors.New("a frozen shard changed")
	case len(live) < 2 || !slices.Equal(slices.Concat(live, []int{NoNode})[:3], next.Replicas[:]):
		return errors.New("replicas are not two or three live nodes followed by NoNode")
	case len(live) < 3 && r.countSpare(next.Replicas) > 0:
		return errors.New("a replica is missing although a node is Available")
	case len(members) != len(slices.Compact(members)):
		return errors.New("a node has two roles")
	case countCommon(draining, s.Replicas[:]) != len(draining):
		return errors.New("a Draining node received a replica")
	}
	return nil
}

func (r ruleChecker) checkWitnesses(s Shard, next Assignment, isOptional bool) error {
	if !r.UseWitnesses || r.countSpare(next.Replicas) < 3 {
		isClusterDraining := r.UseWitnesses && len(r.available) == 0 && len(selectNodes(r.Input, s.Witnesses, Draining)) == 3
		if next.Witnesses != emptySet && (!isClusterDraining || next.Witnesses != s.Witnesses) {
			return errors.New("unexpected witnesses")
		}
		return nil
	}
	if len(selectNodes(r.Input, next.Witnesses, Available)) != 3 {
		return errors.New("witnesses are not three Available nodes")
	}
	if isOptional && r.MayMoveWitnesses {
		return nil
	}
	valid := selectNodes(r.Input, s.Witnesses, Available)
	if countCommon(valid, next.Witnesses[:])+countCommon(valid, next.Replicas[:]) != len(valid) {
		return errors.New("a valid witness was replaced")
	}
	return nil
}

func (r ruleChecker) checkRepair(s Shard, next Assignment) error {
	live := selectNodes(r.Input, s.Replicas, Available, Draining)
	withData := slices.DeleteFunc(slices.Clone(live), func(node int) bool { return s.IsEmpty[slices.Index(s.Replicas[:], node)] })
	switch owner := next.Replicas[0]; {
	case countCommon(live, next.Replicas[:]) != len(live):
		return errors.New("a repair dropped a live replica")
	case len(withData) > 0 && !slices.Contains(withData, owner):
		return errors.New("the owner has no data")
	case slices.Contains(withData, s.Replicas[0]) && owner != s.Replicas[0]:
		return errors.New("a repair replaced a live owner with data")
	case len(withData) == 0 && len(live) == 3 && next.Replicas != s.Replicas:
		return errors.New("a cold start changed roles")
	}
	return nil
}

func (r ruleChecker) checkStep(s Shard, next Assignment) error {
	previous := selectNodes(r.Input, s.Replicas, Available, Draining)
	owner := next.Replicas[0]
	isOwnerChanged := owner != s.Replicas[0]
	switch keptCount := countCommon(previous, next.Replicas[:]); {
	case !s.IsSettled || next == s.Assignment:
		return errors.New("a step changed an unsettled shard, or nothing")
	case keptCount < 2 || !slices.Contains(previous, owner):
		return errors.New("a step kept fewer than two replicas, or made a newcomer the owner")
	case isOwnerChanged && keptCount < len(previous) && slices.Contains(next.Replicas[:], s.Replicas[0]) && !r.sharesFeed(next.Replicas, s.Replicas[0]):
		return errors.New("a step swapped the owner and replaced a follower, although the owner was alone on its feed")
	case isOwnerChanged && r.Nodes[owner].State != Available:
		return errors.New("a Draining node was promoted")
	}
	return nil
}

// requireBestSpread checks a converged cluster: no shard could have more racks, or
// as many racks and more feeds, and with two feeds the owner is alone on its feed.
func (c *cluster) requireBestSpread() {
	c.Helper()
	countDomains := func(set ...int) (rackCount, feedCount int) {
		racks, feeds := map[string]bool{}, map[string]bool{}
		for _, node := range set {
			racks[c.Nodes[node].Rack], feeds[c.Nodes[node].Feed] = true, true
		}
		return len(racks), len(feeds)
	}
	var available []int
	feedsByRack := map[string]string{}
	for i, node := range c.Nodes {
		if feed, isKnown := feedsByRack[node.Rack]; isKnown && feed != node.Feed || c.MoveBudget == 0 {
			return // Where a rack spans feeds, the best spread can be several steps away.
		}
		feedsByRack[node.Rack] = node.Feed
		if node.State == Available {
			available = append(available, i)
		}
	}
	rackLimit, feedLimit := countDomains(available...)
	for shard, s := range c.Shards {
		if s.IsFrozen || len(available) < 3 {
			continue
		}
		rackCount, feedCount := countDomains(s.Replicas[:]...)
		_, followerFeedCount := countDomains(s.Replicas[1:]...)
		if rackCount < min(3, rackLimit) || feedCount < min(3, feedLimit) || feedCount == 2 && followerFeedCount != 1 {
			c.Fatalf("shard %d: %v is not spread as well as possible; nodes %v", shard, s.Replicas, c.Nodes)
		}
	}
}

// injectEvent changes the cluster in one of the ways that a controller can observe.
func (c *cluster) injectEvent(random *rand.Rand) {
	node, s := random.IntN(len(c.Nodes)), &c.Shards[random.IntN(len(c.Shards))]
	switch random.IntN(12) {
	case 0, 1:
		c.Nodes[node].State = Unavailable
	case 2, 3:
		c.Nodes[node].State = Draining
	case 4, 5, 6, 7:
		c.restartNode(node)
	case 8:
		c.Nodes[node].State = Available
	case 9:
		s.IsFrozen = !s.IsFrozen
	case 10:
		c.UseWitnesses = random.IntN(4) > 0
	case 11:
		s.Load = random.ExpFloat64() * 5000
	}
}

func newRandomCluster(t *testing.T, random *rand.Rand, maximumNodes, maximumShards int) *cluster {
	rackCount := 1 + random.IntN(8)
	nodes := newNodes(2+random.IntN(maximumNodes-1), rackCount, 1+random.IntN(min(4, rackCount)))
	if random.IntN(3) == 0 {
		// Uneven racks, some of which span feeds.
		for i := range nodes {
			nodes[i].Rack, nodes[i].Feed = fmt.Sprint("r", random.IntN(rackCount)), nodes[random.IntN(len(nodes))].Feed
		}
	}
	return newCluster(t, nodes, 1+random.IntN(maximumShards))
}

func TestRulesHoldAndPlansConvergeUnderRandomEvents(t *testing.T) {
	for _, size := range []struct{ seedCount, maximumNodes, maximumShards int }{{1500, 8, 4}, {200, 12, 64}, {40, 40, 400}} {
		for seed := range size.seedCount {
			t.Run(fmt.Sprintf("nodes=%d/seed=%d", size.maximumNodes, seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), uint64(size.maximumNodes)))
				c := newRandomCluster(t, random, size.maximumNodes, size.maximumShards)
				c.MayMoveWitnesses, c.ExpectsReturn = seed%2 == 0, seed%5 == 0
				for range 30 {
					for range random.IntN(3) {
						c.injectEvent(random)
					}
					c.MoveBudget = random.IntN(2 + size.maximumShards/4)
					c.applyPlan()
					for shard := range c.Shards {
						s := &c.Shards[shard]
						s.IsSettled = s.IsSettled || random.IntN(2) == 0
					}
					if random.IntN(8) == 0 {
						c.requireDeterminism()
						c.converge()
						c.requireBestSpread()
					}
				}
			})
		}
	}
}
