package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func (c *cluster) countExposedShards() int {
	count := 0
	for _, s := range c.Shards {
		if (ruleChecker{Input: c.Input}).isExposed(s.Assignment) {
			count++
		}
	}
	return count
}

func (c *cluster) countRacks(replicas [3]int) int {
	racks := map[string]bool{}
	for _, node := range selectNodes(c.Input, replicas, Available, Draining) {
		racks[c.Nodes[node].Rack] = true
	}
	return len(racks)
}

// requireUnavoidableExposure fails if the owner stayed, and another new follower would have left it
// alone on its feed with as many racks.
func (c *cluster) requireUnavoidableExposure(previous, next Assignment) {
	c.Helper()
	r := ruleChecker{Input: c.Input}
	if !r.isExposed(next) || next.Replicas[0] != previous.Replicas[0] {
		return
	}
	for slot, member := range next.Replicas {
		for node := range c.Nodes {
			alternative := next
			alternative.Replicas[slot] = node
			isChoice := !slices.Contains(previous.Replicas[:], member) && !slices.Contains(next.Replicas[:], node) && c.Nodes[node].State == Available
			if isChoice && !r.isExposed(alternative) && c.countRacks(alternative.Replicas) >= c.countRacks(next.Replicas) {
				c.Fatalf("%v became %v, expected %v; nodes %v", previous.Replicas, next.Replicas, alternative.Replicas, c.Nodes)
			}
		}
	}
}

// applyPlan checks the optional moves, and this test also the repairs and drains.
func TestOwnerStaysAloneOnItsFeedUnderRandomEvents(t *testing.T) {
	// On these seeds a later call can undo the first step of a transfer, unless it finds the second.
	seeds := []int{11644, 44572, 54317, 61024}
	for seed := range 300 {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 2))
			c := newConvergedCluster(t, newNodes(6+random.IntN(19), 3+random.IntN(4), 2+seed%4/3), 1+random.IntN(128))
			c.MayMoveWitnesses = seed%2 == 0
			for range 40 {
				c.injectEvent(random)
				c.MoveBudget = random.IntN(32)
				before := slices.Clone(c.Shards)
				for _, change := range c.applyPlan() {
					c.requireUnavoidableExposure(before[change.Shard].Assignment, change.Assignment)
				}
				if random.IntN(2) == 0 {
					c.settleShards()
				}
			}
			c.MoveBudget = 32
			c.converge()
			c.requireBestSpread()
		})
	}
}

func TestPromotionDoesNotWaitForMoveBudget(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 2), productionShardCount)
	ownedCount := int(c.summarize().owned[7])
	c.Nodes[7].State, c.MoveBudget = Unavailable, 0
	c.applyPlan()
	if count := c.countExposedShards(); count != ownedCount {
		t.Fatalf("%d shards are exposed after the repair, expected the %d of the dead owner", count, ownedCount)
	}
	requireAtMost(t, "changes before the shards settle", float64(len(c.applyPlan())), 0)
	c.settleShards()
	c.applyPlan()
	requireAtMost(t, "exposed shards after the next call", float64(c.countExposedShards()), 0)
}

func TestLossOfThirdFeedExposesNoShard(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 3), productionShardCount)
	c.setFeedState("f0", Unavailable)
	c.applyPlan()
	requireAtMost(t, "exposed shards after the repair", float64(c.countExposedShards()), 0)
}

func TestRebalancingWithTwoFeedsMisplacesNoShard(t *testing.T) {
	c := newConvergedCluster(t, newNodes(48, 6, 2), productionShardCount)
	c.addNodes(newNodes(60, 6, 2)[48:]...)
	for len(c.applyPlan()) > 0 {
		requireAtMost(t, "misplaced shards", float64(c.summarize().misplacedCount), 0)
		c.settleShards()
	}
	requireGoodLayout(t, c, "growth")
}

func TestNodeAddedToFeedWithOneRackBecomesOwner(t *testing.T) {
	c := newConvergedCluster(t, newNodes(11, 3, 2), 1024)
	added := newNode(11, 3, 2)
	c.addNodes(added)
	c.converge()
	c.requireBestSpread()
	// The rack has four nodes, which own all shards.
	if owned := c.summarize().owned[slices.Index(c.Nodes, added)]; owned < 0.8*1024/4 {
		t.Errorf("the added node owns %.0f shards, expected about %d", owned, 1024/4)
	}
}

func TestRepairWithTwoFeedsKeepsHotShardsApart(t *testing.T) {
	const hotLoad = 9000
	for second := 1; second < 12; second++ {
		c := newConvergedCluster(t, newNodes(60, 6, 2), productionShardCount)
		hotShards := []int{0, second * productionShardCount / 12}
		for shard := range c.Shards {
			c.Shards[shard].Load = 40
		}
		c.Shards[hotShards[0]].Load, c.Shards[hotShards[1]].Load = hotLoad, hotLoad
		c.converge()
		c.Nodes[c.Shards[hotShards[0]].Replicas[0]].State, c.ExpectsReturn = Unavailable, true
		c.converge()
		if owner := c.Shards[hotShards[0]].Replicas[0]; owner == c.Shards[hotShards[1]].Replicas[0] {
			t.Errorf("node %d owns both hot shards %v", owner, hotShards)
		}
	}
}
