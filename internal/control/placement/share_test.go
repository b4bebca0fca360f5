package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func (c *cluster) getMaxOwnedCount() (maxCount int) {
	ownedCounts := map[clustermap.Incarnation]int{}
	for _, shard := range c.Map.Shards {
		owner := shard.Current().Owner()
		ownedCounts[owner]++
		maxCount = max(maxCount, ownedCounts[owner])
	}
	return maxCount
}

// The moves back to a restarted node are ready at random times, also in the plan of the next failover.
func TestRollingKillsAndReturnsGiveNoNodeTwiceItsShare(t *testing.T) {
	for seed := range uint64(60) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, newNodes(6, 6, 3), 600)
		applyPlan := func() {
			c.applyPlan()
			requireAtMost(t, fmt.Sprintf("seed %d: owned shards", seed), c.getMaxOwnedCount(), 2*600/6)
			if random.IntN(2) == 0 {
				c.catchUp()
			}
		}
		for _, node := range random.Perm(6) {
			c.getMember(node).State = clustermap.Down
			applyPlan()
			c.restartNode(node)
			for range 1 + random.IntN(2) {
				applyPlan()
			}
		}
		c.converge()
		c.requireTarget()
	}
}

// While a node is down, all others can own more than their target, and must not wait for each other.
func TestShardsReturnWhileAnotherNodeIsDown(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodeCount := 4 + random.IntN(4)
		c := newCluster(t, newNodes(nodeCount, 2+random.IntN(nodeCount-1), 1+random.IntN(3)), 3+random.IntN(14))
		order, maxTargetCount := random.Perm(nodeCount), c.getMaxOwnedCount()
		returning := order[1 : 2+random.IntN(2)]
		for _, node := range order[:1+len(returning)] {
			c.getMember(node).State = clustermap.Down
			c.converge()
		}
		for _, node := range returning {
			c.getMember(node).State = clustermap.Up
			c.converge()
		}
		requireAtMost(t, fmt.Sprintf("seed %d: pending returns", seed), CountPendingReturns(c.Map), 0)
		requireAtMost(t, fmt.Sprintf("seed %d: pending moves", seed), PlanConfigs(c.Input).PendingCount, 0)
		// An owner that is alone on its feed outranks the bound in the target, and without witnesses.
		if p := newSelector(c.Map, c.Loads); p.witnessCount > 0 && maxTargetCount <= p.ownedLimits[0].excess {
			requireAtMost(t, fmt.Sprintf("seed %d: owned shards", seed), c.getMaxOwnedCount(), p.maxOwnedCounts[0])
		}
	}
}
