package placement

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

var noLoads = make([]float64, productionShardCount)

// estimateRisk returns the probability that five random deaths among at most 64 available members
// make a shard wait: it loses all replicas, or its owner, a follower and two witnesses.
func (c *cluster) estimateRisk() float64 {
	const trialCount = 40_000
	type masks struct{ owners, replicas, witnesses uint64 }
	available := newSelector(c.Map, c.Loads).available
	toMask := func(nodes ...int) (mask uint64) {
		for _, node := range nodes {
			mask |= 1 << slices.Index(available, node)
		}
		return mask
	}
	var sets []masks
	for index := range c.Map.Shards {
		r := toRoles(c.Map, c.Map.Shards[index].Current())
		set := (masks{toMask(r.replicas[0]), toMask(r.replicas[:]...), toMask(r.witnesses[:]...)})
		if !slices.Contains(sets, set) {
			sets = append(sets, set)
		}
	}
	random, waitCount := rand.New(rand.NewPCG(5, 60)), 0
	for range trialCount {
		var dead uint64
		for bits.OnesCount64(dead) < 5 {
			dead |= 1 << random.IntN(len(available))
		}
		waitCount += toPenalty(slices.ContainsFunc(sets, func(set masks) bool {
			lostCount := bits.OnesCount64(set.replicas & dead)
			return lostCount == 3 || lostCount == 2 && set.owners&dead != 0 && bits.OnesCount64(set.witnesses&dead) >= 2
		}))
	}
	return float64(waitCount) / trialCount
}

// getDeviation returns the largest relative distance of a count from the mean.
func getDeviation(counts []int) float64 {
	mean := 0.0
	for _, count := range counts {
		mean += float64(count) / float64(len(counts))
	}
	return max(float64(slices.Max(counts))/mean-1, 1-float64(slices.Min(counts))/mean)
}

func countRoles(target clustermap.Target) (owned, replicas, witnessed []int) {
	owned = make([]int, len(target.Nodes))
	replicas = make([]int, len(target.Nodes))
	witnessed = make([]int, len(target.Nodes))
	for _, assignment := range target.Shards {
		owned[assignment.Owner]++
		nodeSet(target.Copysets[assignment.Copyset].Replicas).addTo(replicas, 1)
		nodeSet(target.Copysets[assignment.Copyset].Witnesses).addTo(witnessed, 1)
	}
	return owned, replicas, witnessed
}

// requireBalance checks the target, and logs the measurements of journal/decisions/placement.md.
func (c *cluster) requireBalance(event string) {
	c.Helper()
	c.converge()
	owned, replicas, witnessed := countRoles(c.Map.Target)
	c.Logf("%s: %d copies, %d handoffs, %d epochs; owned %d-%d, replicas %d-%d, witnessed %d-%d",
		event, c.copyCount, c.handoffCount, c.epochCount,
		slices.Min(owned), slices.Max(owned), slices.Min(replicas),
		slices.Max(replicas), slices.Min(witnessed), slices.Max(witnessed))
	c.requireNoneMisplaced()
	requireAtMost(c, event+": deviation of owned shards", getDeviation(owned), 0.15)
	requireAtMost(c, event+": peak share of replicas", c.getPeakShare(0, 3), 1.2)
	requireAtMost(c, event+": peak share of witness duty", c.getPeakShare(3, 6), 1.6)
	if len(owned) == 60 {
		risk := c.estimateRisk()
		c.Logf("%s: five deaths make a shard wait in %.2f%% of trials", event, 100*risk)
		requireAtMost(c, event+": probability that five deaths make a shard wait", risk, 0.025)
	}
}

func TestNewTargetIsBalanced(t *testing.T) {
	for _, size := range [][3]int{
		{6, 6, 3}, {6, 3, 3}, {6, 6, 2}, {30, 6, 3}, {60, 6, 3}, {60, 6, 2}, {60, 6, 1}, {60, 6, 4}, {60, 1, 1},
		{600, 6, 3},
	} {
		c := newCluster(t, newNodes(size[0], size[1], size[2]), productionShardCount)
		c.requireBalance(fmt.Sprint("nodes, racks, feeds ", size))
		requireAtMost(t, "peak share of replicas", c.getPeakShare(0, 3), 1.15)
	}
}

func TestParticipantsAreOnSixRacks(t *testing.T) {
	target := planTarget(clustermap.Target{}, newNodes(60, 6, 3), noLoads)
	for _, copyset := range target.Copysets {
		racks := map[string]bool{}
		for _, node := range slices.Concat(copyset.Replicas[:], copyset.Witnesses[:]) {
			racks[target.Nodes[node].Rack] = true
		}
		if len(racks) != 6 {
			t.Errorf("copyset %v is on %d racks, expected 6", copyset, len(racks))
		}
	}
}

func TestOwnershipIsBalancedOnUnevenFeeds(t *testing.T) {
	for _, size := range [][3]int{{61, 5, 3}, {60, 5, 2}, {4, 3, 3}, {5, 5, 2}, {7, 6, 3}} {
		c := newCluster(t, newNodes(size[0], size[1], size[2]), productionShardCount)
		c.requireNoneMisplaced()
		owned, replicas, _ := countRoles(c.Map.Target)
		requireAtMost(t, fmt.Sprint("deviation of owned shards with nodes, racks, feeds ", size),
			getDeviation(owned), map[int]float64{3: 0.1, 2: 0.2}[size[2]])
		replicasByFeed := map[string][]int{}
		for index, node := range c.Map.Target.Nodes {
			replicasByFeed[node.Feed] = append(replicasByFeed[node.Feed], replicas[index])
		}
		for feed, counts := range replicasByFeed {
			requireAtMost(t, fmt.Sprint("deviation of replicas on feed ", feed, " with nodes, racks, feeds ", size),
				getDeviation(counts), map[int]float64{3: 0.15, 2: 0.3}[size[2]])
		}
	}
}

func TestChangeOfNodesMovesAboutTheirShare(t *testing.T) {
	const replicaShare = 3 * productionShardCount / 60
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		nodes := newNodes(61, 6, feedCount)
		for _, counts := range [][2]int{{60, 60}, {60, 61}, {60, 59}, {48, 60}} {
			c := newCluster(t, nodes[:counts[0]], productionShardCount)
			c.setTargetNodes(nodes[:counts[1]])
			c.requireBalance(fmt.Sprint("nodes ", counts))
			requireAtMost(t, "copies", c.copyCount, max(counts[1]-counts[0], counts[0]-counts[1])*replicaShare*16/10)
		}
	})
}

func TestTargetStaysBalancedOverLongHistory(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		nodes, random := newNodes(60, 6, feedCount), rand.New(rand.NewPCG(1, 2))
		c := newCluster(t, nodes[:3], productionShardCount)
		for count := 4; count <= len(nodes); count += 2 {
			c.setTargetNodes(nodes[:count])
		}
		c.requireBalance("growth from 3")
		for range 10 {
			first := random.IntN(55)
			c.setTargetNodes(slices.Delete(slices.Clone(nodes), first, first+1+random.IntN(5)))
			c.setTargetNodes(nodes)
		}
		c.requireBalance("10 removals and additions")
	})
}

// getZipfLoads spreads totalLoad like Zipf 0.99 over 40 million accounts. Accounts
// beyond the first 100,000 are so light that they are spread evenly.
func getZipfLoads(random *rand.Rand, shardCount int, totalLoad float64) []float64 {
	const accountCount, heavyCount, exponent = 40e6, 100_000, 0.99
	tail := (math.Pow(accountCount, 1-exponent) - math.Pow(heavyCount, 1-exponent)) / (1 - exponent)
	loads, sum := make([]float64, shardCount), tail
	for account := range heavyCount {
		weight := math.Pow(float64(account+1), -exponent)
		loads[random.IntN(shardCount)] += weight
		sum += weight
	}
	for shard := range loads {
		loads[shard] = (loads[shard] + tail/float64(shardCount)) * totalLoad / sum
	}
	return loads
}

func TestHottestShardGetsOwnerToItself(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		nodes, random := newNodes(60, 6, feedCount), rand.New(rand.NewPCG(1, 2))
		target := planTarget(clustermap.Target{}, nodes, noLoads)
		// Each distribution moves the hot spots.
		for range 3 {
			loads := getZipfLoads(random, productionShardCount, 180_000)
			target = planTarget(target, nodes, loads)
			requireAtMost(t, "highest node load", GetPeakLoad(target, loads), 1.1*slices.Max(loads))
		}
		owned, _, _ := countRoles(planTarget(target, nodes, noLoads))
		requireAtMost(t, "deviation of owned shards after the load", getDeviation(owned), 0.15)
	})
}

func TestHotShardsOnOneOwnerAreSeparated(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		nodes := newNodes(60, 6, feedCount)
		target := planTarget(clustermap.Target{}, nodes, noLoads)
		loads := slices.Repeat([]float64{15}, productionShardCount)
		hotCount := 0
		for shard, assignment := range target.Shards {
			if assignment.Owner == 0 && hotCount < 3 {
				loads[shard] = 20_000
				hotCount++
			}
		}
		requireAtMost(t, "highest node load", GetPeakLoad(planTarget(target, nodes, loads), loads), 21_000)
	})
}

func TestOneHotShardKeepsOthersWithinTheirLimit(t *testing.T) {
	loads := slices.Concat([]float64{50_000}, noLoads[1:])
	owned, _, _ := countRoles(planTarget(clustermap.Target{}, newNodes(3, 3, 3), loads))
	requireAtMost(t, "most owned shards", slices.Max(owned), productionShardCount*13/30)
}

func TestLowOrEvenLoadMovesNothing(t *testing.T) {
	nodes, random := newNodes(60, 6, 3), rand.New(rand.NewPCG(3, 4))
	target, evenLoads := planTarget(clustermap.Target{}, nodes, noLoads), make([]float64, productionShardCount)
	for shard := range evenLoads {
		evenLoads[shard] = 100 + 200*random.Float64()
	}
	for _, loads := range [][]float64{getZipfLoads(random, productionShardCount, 20_000), evenLoads} {
		if !planTarget(target, nodes, loads).Equal(target) {
			t.Errorf("the target changed for loads of up to %.0f requests a second", slices.Max(loads))
		}
	}
}

func TestCountMisplaced(t *testing.T) {
	for name, test := range map[string]struct {
		rackCount, feedCount int
		replicas             [3]clustermap.Incarnation
		expected             int
	}{
		"three racks and feeds":  {6, 3, [3]clustermap.Incarnation{1, 3, 5}, 0},
		"followers share a feed": {6, 2, [3]clustermap.Incarnation{1, 4, 5}, 0},
		"owner shares a feed":    {6, 2, [3]clustermap.Incarnation{4, 1, 5}, 1},
		"followers share a rack": {6, 3, [3]clustermap.Incarnation{1, 3, 9}, 1},
		"one feed":               {6, 1, [3]clustermap.Incarnation{1, 2, 3}, 1},
		"one rack":               {1, 1, [3]clustermap.Incarnation{1, 2, 3}, 1},
		"two replicas":           {6, 3, [3]clustermap.Incarnation{1, 3}, 0},
		"unplaced":               {6, 3, [3]clustermap.Incarnation{}, 0},
	} {
		m := newCluster(t, newNodes(12, test.rackCount, test.feedCount), 1).Map
		m.Shards[0].Current().Replicas = test.replicas
		if CountMisplaced(m) != test.expected {
			t.Errorf("%s: CountMisplaced is %d, expected %d", name, CountMisplaced(m), test.expected)
		}
	}
}

func BenchmarkPlanTarget(b *testing.B) {
	for _, nodeCount := range []int{60, 600} {
		nodes := newNodes(nodeCount, 6, 3)
		for name, previous := range map[string]clustermap.Target{
			"new": {}, "added": planTarget(clustermap.Target{}, nodes[1:], noLoads),
		} {
			b.Run(fmt.Sprintf("nodes=%d/%s", nodeCount, name), func(b *testing.B) {
				for b.Loop() {
					planTarget(previous, nodes, noLoads)
				}
			})
		}
	}
}
