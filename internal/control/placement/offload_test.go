package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// getOwnedLoads returns the requests a second of each owner, and the highest of them.
func (c *cluster) getOwnedLoads() (loads map[clustermap.Incarnation]float64, peak float64) {
	loads = map[clustermap.Incarnation]float64{}
	for shard, load := range c.Loads {
		owner := c.Map.Shards[shard].Current().Owner()
		loads[owner] += load
		peak = max(peak, loads[owner])
	}
	return loads, peak
}

func TestReplicasOfHotShardHandTheirOtherShardsToSuccessors(t *testing.T) {
	c, random := newCluster(t, newNodes(60, 6, 3), productionShardCount), rand.New(rand.NewPCG(1, 2))
	loads := getZipfLoads(random, productionShardCount, 540_000)
	hottest := slices.Index(loads, slices.Max(loads))
	c.Loads = slices.Clone(loads)
	before, _ := c.getOwnedLoads()
	requireAtMost(t, "maps", c.converge(c.requireNoneMisplaced), 4)
	after, peak := c.getOwnedLoads()
	requireAtMost(t, "highest node load", peak, 1.05*loads[hottest])
	for _, replica := range c.Map.Shards[hottest].Current().Replicas {
		t.Logf("a replica of the hottest shard went from %.0f to %.0f requests/s", before[replica], after[replica])
		requireAtMost(t, "load of a replica of the hottest shard", after[replica], 0.85*before[replica])
	}
	for id := range record.ShardID(productionShardCount) {
		if owner := c.Map.Shards[id].Current().Owner(); c.Map.FindMember(owner).ID != c.Map.Target.GetOwnerID(id) {
			c.requireSuccessor(id, owner)
		}
	}
	requireAtMost(t, "copies", c.copyCount, 0)
	firstCount := c.handoffCount

	c.resetCounters()
	for range 100 {
		for shard, load := range loads {
			c.Loads[shard] = load * (0.9 + 0.2*random.Float64())
		}
		c.converge()
	}
	t.Logf("%d handoffs, and %d more under noise", firstCount, c.handoffCount)
	requireAtMost(t, "handoffs under noise", c.handoffCount, firstCount/2)

	c.Loads = noLoads
	c.converge()
	c.requireTarget()
}

func TestOffloadingLeavesNoOwnerOnFeedOfItsFollower(t *testing.T) {
	c := newCluster(t, newNodes(60, 6, 2), productionShardCount)
	c.Loads = getZipfLoads(rand.New(rand.NewPCG(1, 2)), productionShardCount, 540_000)
	c.converge(c.requireNoneMisplaced)
}
