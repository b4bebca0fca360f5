package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// setLoads gives each shard its load with a uniform relative error of up to noise.
func (c *cluster) setLoads(random *rand.Rand, loads []float64, noise float64) {
	for shard, load := range loads {
		c.Shards[shard].Load = load * (1 + noise*(2*random.Float64()-1))
	}
}

func TestOwnershipFollowsLoadAndIgnoresNoise(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		random := rand.New(rand.NewPCG(1, 2))
		c := newConvergedCluster(t, newNodes(60, 6, feedCount), productionShardCount)
		// The second distribution moves the hot spots.
		for range 2 {
			loads := getZipfLoads(random, productionShardCount, 180_000)
			c.setLoads(random, loads, 0)
			before := c.summarize().load
			c.converge()
			t.Logf("node load from %v to %v, hottest shard %.0f", before, c.logSummary("Zipf").load, slices.Max(loads))
			requireAtMost(t, "highest node load", slices.Max(c.summarize().load), 1.1*slices.Max(loads))

			// Noise may complete moves that were just below their threshold, and must then subside.
			for range 2 {
				c.resetCounters()
				for range 200 {
					c.setLoads(random, loads, 0.1)
					c.converge()
				}
				t.Logf("%d changes in 200 noisy samples", c.changeCount)
			}
			requireAtMost(t, "changes in the last 200 noisy samples", float64(c.changeCount), 0.01*productionShardCount)
		}
		c.setLoads(random, make([]float64, productionShardCount), 0)
		c.converge()
		requireGoodLayout(t, c, "load ended")
	})
}

func TestLowOrEvenLoadMovesNothing(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		random := rand.New(rand.NewPCG(3, 4))
		c := newConvergedCluster(t, newNodes(60, 6, feedCount), productionShardCount)
		for range 10 {
			c.setLoads(random, getZipfLoads(random, productionShardCount, 20_000), 0.3)
			c.converge()
			c.setLoads(random, slices.Repeat([]float64{200}, productionShardCount), 0.5)
			c.converge()
		}
		requireAtMost(t, "changes", float64(c.changeCount), 0)
	})
}

func TestHotShardsOnOneOwnerAreSeparated(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 3), productionShardCount)
	hotCount := 0
	for shard := range c.Shards {
		c.Shards[shard].Load = 15
		if c.Shards[shard].Replicas[0] == 0 && hotCount < 3 {
			c.Shards[shard].Load = 20_000
			hotCount++
		}
	}
	c.converge()
	// Hot shards in one copyset leave its ordinary shards no other owner.
	requireAtMost(t, "highest node load", slices.Max(c.summarize().load), 20_000+15*nodeShare/replicaCount)
}
