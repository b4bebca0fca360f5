package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// The moves back to a restarted node are ready at random times, also in the plan of the next failover.
func TestRollingKillsAndReturnsGiveNoNodeTwiceItsShare(t *testing.T) {
	for seed := range uint64(60) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newCluster(t, newNodes(6, 6, 3), 600)
		applyPlan := func() {
			c.applyPlan()
			ownedCounts := map[clustermap.Incarnation]int{}
			for _, shard := range c.Map.Shards {
				ownedCounts[shard.Current().Owner()]++
			}
			for _, count := range ownedCounts {
				requireAtMost(t, fmt.Sprintf("seed %d: owned shards", seed), count, 2*600/6)
			}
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
		order := random.Perm(nodeCount)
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
	}
}
