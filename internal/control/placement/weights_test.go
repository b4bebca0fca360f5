package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// getPeakUtilization returns the highest ratio of a node's count to its share by weight.
func getPeakUtilization(nodes []clustermap.Node, counts []int) (peak float64) {
	total := 0
	for _, count := range counts {
		total += count
	}
	for index, node := range nodes {
		peak = max(peak, float64(counts[index]*newShares(nodes).totalWeight)/float64(total*node.Weight))
	}
	return peak
}

func (c *cluster) requireShares(event string, maxOwned, maxReplicas float64) {
	c.Helper()
	c.converge()
	owned, replicas, _ := countRoles(c.Map.Target)
	ownedPeak := getPeakUtilization(c.Map.Target.Nodes, owned)
	replicaPeak := getPeakUtilization(c.Map.Target.Nodes, replicas)
	c.Logf("%s: at most %.2f times the share of owners, and %.2f of replicas; %d shards are misplaced",
		event, ownedPeak, replicaPeak, CountMisplaced(c.Map))
	requireAtMost(c, event+": peak share of owners", ownedPeak, maxOwned)
	requireAtMost(c, event+": peak share of replicas", replicaPeak, maxReplicas)
	for index, assignment := range c.Map.Target.Shards {
		id := c.Map.FindMember(c.Map.Shards[index].Current().Owner()).ID
		if id != c.Map.Target.Nodes[assignment.Owner].ID {
			c.Fatalf("%s: shard %d has the owner %s, expected that of the target", event, index, id)
		}
	}
}

func TestSharesFollowWeights(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		for _, nodeCount := range []int{12, 60} {
			for name, getWeight := range map[string]func(index int) int{
				"one small":   func(index int) int { return 100 - 75*toPenalty(index == 0) },
				"one large":   func(index int) int { return 100 + 100*toPenalty(index == 0) },
				"half large":  func(index int) int { return 100 + 100*(index/6%2) },
				"three sizes": func(index int) int { return 50 << ((index + index/6) % 3) },
			} {
				nodes := newNodes(nodeCount, 6, feedCount)
				for index := range nodes {
					nodes[index].Weight = getWeight(index)
				}
				c := newCluster(t, nodes, productionShardCount)
				c.requireShares(fmt.Sprint(name, " of ", nodeCount), 1.3, 1.4)
				c.requireNoneMisplaced()
			}
		}
	})
}

func addNode(nodes []clustermap.Node, feed string, weight int) []clustermap.Node {
	id := fmt.Sprintf("n%03d", len(nodes))
	return append(slices.Clone(nodes), clustermap.Node{ID: id, Rack: "rack of " + id, Feed: feed, Weight: weight})
}

func TestTinyNodeOwnsNoShard(t *testing.T) {
	nodes := newNodes(5, 5, 3)
	c := newCluster(t, nodes, 24)
	c.setTargetNodes(addNode(nodes, "f2", 3))
	if owned, _, _ := countRoles(c.Map.Target); owned[5] > 0 {
		t.Errorf("a node of weight 3 owns %d shards, expected none", owned[5])
	}
}

func TestNewFeedTakesShardsAsItGrows(t *testing.T) {
	for _, feedCount := range []int{1, 2} {
		for _, nodeCount := range []int{8, 30} {
			nodes := newNodes(nodeCount, 6, feedCount)
			c := newCluster(t, nodes, 1024)
			for addedCount := 1; addedCount <= nodeCount/feedCount; addedCount++ {
				misplacedCount := CountMisplaced(c.Map)
				nodes = addNode(nodes, "added", clustermap.TypicalWeight)
				c.setTargetNodes(nodes)
				event := fmt.Sprintf("%d nodes on %d feeds and %d more", nodeCount, feedCount, addedCount)
				c.requireShares(event, 1.8, 1.8)
				requireAtMost(t, "misplaced shards", CountMisplaced(c.Map), misplacedCount)
				requireAtMost(t, "overloaded nodes", len(ListOverloaded(c.Map.Target)), 0)
			}
			c.requireNoneMisplaced()
			c.requireShares("equal feeds", 1.2, 1.5)
		}
	}
}

func TestLastNodeOfFeedKeepsShardsOnTwoFeeds(t *testing.T) {
	nodes := newNodes(12, 12, 2)
	c := newCluster(t, nodes, 256)
	c.setTargetNodes(nodes[:7])
	c.converge()
	c.requireNoneMisplaced()
	if overloaded := ListOverloaded(c.Map.Target); !slices.Equal(overloaded, nodes[6:7]) {
		t.Errorf("the overloaded nodes are %v, expected %v", overloaded, nodes[6:7])
	}
}

func TestAddedNodesAndNewWeightsReduceNoSpread(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodeCount := 3 + random.IntN(8)
		nodes, loads := newNodes(nodeCount, 1+random.IntN(nodeCount), 1+random.IntN(3)), make([]float64, 64)
		target := planTarget(clustermap.Target{}, nodes, loads)
		for range 5 {
			nodes = addNode(nodes, fmt.Sprint("f", random.IntN(4)), clustermap.TypicalWeight)
			nodes[random.IntN(len(nodes))].Weight = 1 << random.IntN(12)
			next := planTarget(target, nodes, loads)
			for shard := range record.ShardID(len(loads)) {
				getSpread := func(target clustermap.Target) spread {
					replicas := target.ListReplicas(shard)
					return newTopology(target.Nodes).getSpread(replicas, replicas[0])
				}
				if getSpread(next).getShortfall(getSpread(target)) > 0 {
					t.Fatalf("seed %d: shard %d has the spread %+v after %+v",
						seed, shard, getSpread(next), getSpread(target))
				}
			}
			target = next
		}
	}
}

func TestWeightFollowsScarcestResource(t *testing.T) {
	typical := clustermap.Capacity{ProcessorCount: 8, MemoryBytes: 32 << 30, DiskBytes: 1000 << 30}
	for name, test := range map[string]struct {
		capacity       clustermap.Capacity
		expectedWeight int
	}{
		"unknown":       {clustermap.Capacity{}, 100},
		"slightly less": {clustermap.Capacity{ProcessorCount: 8, MemoryBytes: 31 << 30, DiskBytes: 870 << 30}, 100},
		"small disk":    {clustermap.Capacity{ProcessorCount: 16, MemoryBytes: 64 << 30, DiskBytes: 250 << 30}, 25},
		"no disk":       {clustermap.Capacity{ProcessorCount: 8, MemoryBytes: 32 << 30}, 1},
		"twice as much": {clustermap.Capacity{ProcessorCount: 16, MemoryBytes: 64 << 30, DiskBytes: 2000 << 30}, 200},
		"set":           {clustermap.Capacity{ProcessorCount: 1, MemoryBytes: 1 << 30, Weight: 150}, 150},
	} {
		var members []*clustermap.Member
		for _, capacity := range []clustermap.Capacity{typical, typical, test.capacity} {
			members = append(members, &clustermap.Member{Identity: clustermap.Identity{Capacity: capacity}})
		}
		if nodes := ListNodes(members); nodes[0].Weight != 100 || nodes[2].Weight != test.expectedWeight {
			t.Errorf("%s: the nodes are %v, expected the weights 100, 100 and %d", name, nodes, test.expectedWeight)
		}
	}
}

func TestDegradedNodeInQuarantineHasNoPendingReturns(t *testing.T) {
	c := newCluster(t, newNodes(6, 6, 3), 24)
	c.getMember(0).IsDegraded, c.getMember(0).IsQuarantined = true, true
	c.converge()
	requireAtMost(t, "pending returns", CountPendingReturns(c.Map), 0)
}

func TestSmallFeedOwnsNoMoreThanItsShare(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodeCount, loads := 4+random.IntN(6), make([]float64, 1<<random.IntN(8))
		nodes, target := newNodes(nodeCount, min(nodeCount, 6), 2+random.IntN(2)), clustermap.Target{}
		for range 2 {
			nodes = slices.Clone(nodes)
			for index := range nodes {
				nodes[index].Weight = clustermap.TypicalWeight / 4 << random.IntN(4)
			}
			target = planTarget(target, nodes, loads)
			requireAtMost(t, "copysets", len(target.Copysets), 2*nodeCount)
			owned, _, _ := countRoles(target)
			for index, node := range nodes {
				share := float64(len(loads)*node.Weight) / float64(newShares(nodes).totalWeight)
				requireAtMost(t, fmt.Sprintf("seed %d: the shard count of %s", seed, node.ID),
					owned[index], int(math.Ceil(1.75*share)))
			}
		}
	}
}
