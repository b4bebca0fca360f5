package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	productionShardCount = 4096
	// nodeShare is the number of replicas of one of 60 nodes.
	nodeShare = replicaCount * productionShardCount / 60.0
)

func requireAtMost(t *testing.T, name string, actual, limit float64) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s is %.3f, expected at most %.3f", name, actual, limit)
	}
}

// requireGoodLayout checks the goals on a cluster with even racks and feeds.
func requireGoodLayout(t *testing.T, c *cluster, event string) {
	t.Helper()
	s := c.logSummary(event)
	// With two feeds, only replica moves can balance ownership, so it is coarser.
	balanceLimit := 0.15
	if newTopology(c.Nodes).usableFeedCount == 2 {
		balanceLimit = 0.2
	}
	requireAtMost(t, "misplaced shards", float64(s.misplacedCount), 0)
	requireAtMost(t, "replica deviation", s.replicas.getDeviation(), balanceLimit)
	requireAtMost(t, "owner deviation", s.owned.getDeviation(), balanceLimit)
	requireAtMost(t, "mean peers", s.peers.getMean(), 10.5)
	if c.MayMoveWitnesses {
		// Duty moves in whole copysets, the largest of which hold half a node's share.
		requireAtMost(t, "witness duty relative to the mean", slices.Max(s.witnessed)/s.witnessed.getMean(), 1.6)
		requireAtMost(t, "mean witnesses per owner", s.distinctWitnesses.getMean(), 14)
	}
}

func runWithEachFeedCount(t *testing.T, test func(t *testing.T, feedCount int)) {
	t.Helper()
	for _, feedCount := range []int{3, 2} {
		t.Run(fmt.Sprint("feeds=", feedCount), func(t *testing.T) { test(t, feedCount) })
	}
}

func TestNewClusterIsPlacedInOneCall(t *testing.T) {
	for _, size := range [][3]int{{6, 6, 3}, {30, 6, 3}, {60, 6, 3}, {60, 6, 2}, {60, 6, 1}, {60, 6, 4}, {60, 1, 1}} {
		c := newCluster(t, newNodes(size[0], size[1], size[2]), productionShardCount)
		c.converge()
		requireGoodLayout(t, c, fmt.Sprint("nodes, racks, feeds ", size))
		requireAtMost(t, "calls", float64(c.callCount), 1)
	}
}

func TestNewClusterHasLowRiskAndSpreadWitnesses(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 3), productionShardCount)
	allReplicas, witnessQuorum := c.estimateRisk(50_000)
	requireAtMost(t, "probability of losing all replicas", allReplicas, 0.027)
	requireAtMost(t, "probability of losing the witness quorum", witnessQuorum, 0.01)
	requireAtMost(t, "witness duty deviation", c.summarize().witnessed.getDeviation(), 0.15)
	for shard, s := range c.Shards {
		racks := map[string]bool{}
		for _, node := range slices.Concat(s.Replicas[:], s.Witnesses[:]) {
			racks[c.Nodes[node].Rack] = true
		}
		if len(racks) != 6 {
			t.Fatalf("shard %d: %v uses %d racks, expected 6", shard, s.Assignment, len(racks))
		}
	}
}

func TestUnevenFeedsAreBalancedWithinEachFeed(t *testing.T) {
	c := newConvergedCluster(t, newNodes(61, 5, 3), productionShardCount)
	s := c.logSummary("feeds of 25, 24 and 12 nodes")
	requireAtMost(t, "misplaced shards", float64(s.misplacedCount), 0)
	requireAtMost(t, "owner deviation", s.owned.getDeviation(), 0.1)
	byFeed := map[string]series{}
	for i, node := range c.Nodes {
		byFeed[node.Feed] = append(byFeed[node.Feed], s.replicas[i])
	}
	for feed, replicas := range byFeed {
		requireAtMost(t, "replica deviation on "+feed, replicas.getDeviation(), 0.15)
	}
}

func TestSixHundredNodesAreBalanced(t *testing.T) {
	c := newConvergedCluster(t, newNodes(600, 6, 3), productionShardCount)
	c.Nodes[7].State = Unavailable
	c.converge()
	s := c.logSummary("death")
	requireAtMost(t, "copied replicas", float64(c.copiedReplicas), 1.5*s.replicas.getMean())
	requireAtMost(t, "replica deviation", s.replicas.getDeviation(), 0.15)
	requireAtMost(t, "range of owned shards", slices.Max(s.owned)-slices.Min(s.owned), 2)
	requireAtMost(t, "mean peers", s.peers.getMean(), 8.5)
}

func TestOneNodeMovesAboutItsShare(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		c := newConvergedCluster(t, newNodes(60, 6, feedCount), productionShardCount)
		copyLimit := 1.6 * nodeShare
		returnCopyLimit := copyLimit
		if feedCount == 2 {
			// The replacement of an owner takes two copies.
			returnCopyLimit = 2.4 * nodeShare
		}
		for _, event := range []struct {
			name      string
			inject    func()
			copyLimit float64
		}{
			{"quick restart", func() { c.restartNode(3) }, 0},
			{"death", func() { c.Nodes[7].State = Unavailable }, copyLimit},
			{"return", func() { c.restartNode(7) }, returnCopyLimit},
			{"addition", func() { c.addNodes(newNode(60, 6, feedCount)) }, copyLimit},
		} {
			c.resetCounters()
			event.inject()
			c.converge()
			requireGoodLayout(t, c, event.name)
			requireAtMost(t, event.name+": copied replicas", float64(c.copiedReplicas), event.copyLimit)
		}
	})
}

func TestDeadOwnerIsSucceededBySeveralPeers(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 3), productionShardCount)
	for dead := range c.Nodes {
		c.Nodes[dead].State = Unavailable
		inherited := make(series, len(c.Nodes))
		for _, change := range Plan(c.Input) {
			if c.Shards[change.Shard].Replicas[0] == dead {
				inherited[change.Replicas[0]]++
			}
		}
		requireAtMost(t, "largest inherited fraction", slices.Max(inherited)/(nodeShare/replicaCount), 0.3)
		c.Nodes[dead].State = Available
	}
}

func TestDrainTakesOneCallWithoutBudget(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6, 7, 60} {
		c := newConvergedCluster(t, newNodes(nodeCount, 6, 3), 512)
		c.Nodes[1].State, c.MoveBudget = Draining, 0
		c.applyPlan()
		for shard, s := range c.Shards {
			if nodeSet(s.Replicas).contains(1) || nodeSet(s.Witnesses).contains(1) {
				t.Fatalf("%d nodes: shard %d still has the Draining node in %v", nodeCount, shard, s.Assignment)
			}
		}
	}
}

func TestStoppingAndStartingEveryNodeMovesNothing(t *testing.T) {
	c := newConvergedCluster(t, newNodes(12, 6, 3), 256)
	before := slices.Clone(c.Shards)
	for node := range c.Nodes {
		c.Nodes[node].State = Draining
	}
	if changes := c.applyPlan(); len(changes) > 0 {
		t.Fatalf("%d changes while every node drains", len(changes))
	}
	for node := range c.Nodes {
		c.restartNode(node)
	}
	c.converge()
	if c.changeCount != len(c.Shards) || !slices.Equal(before, c.Shards) {
		t.Fatalf("a cold start made %d changes, expected one per shard with the same assignment", c.changeCount)
	}
}

func TestLostFeedIsRelaxedAndRestored(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 3), productionShardCount)
	c.MoveBudget = 512
	for _, state := range []NodeState{Unavailable, Available} {
		c.setFeedState("f0", state)
		c.converge()
		requireGoodLayout(t, c, fmt.Sprint("feed in state ", state))
	}
}

func TestExpectedReturnDefersAllButOwnerMoves(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 3), productionShardCount)
	c.MayMoveWitnesses, c.ExpectsReturn = true, true
	for _, node := range []int{7, 11, 14, 22, 33} {
		c.Nodes[node].State = Unavailable
	}
	c.applyPlan()
	c.resetCounters()
	c.converge()
	requireAtMost(t, "replicas copied after the repair", float64(c.copiedReplicas), 0)
	requireAtMost(t, "changes that keep the owner", float64(c.changeCount-c.ownerChanges), 0)
	requireAtMost(t, "owner deviation", c.summarize().owned.getDeviation(), 0.15)
}

func TestReturnOfFeedTakesFewEpochsPerShard(t *testing.T) {
	c := newConvergedCluster(t, newNodes(60, 6, 3), productionShardCount)
	c.MayMoveWitnesses, c.MoveBudget = true, 128
	for _, state := range []NodeState{Unavailable, Available} {
		c.setFeedState("f0", state)
		c.resetCounters()
		c.ExpectsReturn = state == Unavailable
		c.converge()
		requireAtMost(t, "misplaced shards", float64(c.summarize().misplacedCount), 0)
		requireAtMost(t, "epochs", float64(c.changeCount), 1.5*productionShardCount)
	}
}

// histories are sequences of events that each end with 60 Available nodes.
var histories = []struct {
	name      string
	nodeCount int
	run       func(c *cluster, finalNodes []Node)
}{
	{"rolling-restart", 60, func(c *cluster, _ []Node) {
		for node := range c.Nodes {
			c.Nodes[node].State = Draining
			c.converge()
			c.restartNode(node)
			c.converge()
		}
	}},
	{"failures", 60, func(c *cluster, _ []Node) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 20 {
			dead := random.Perm(len(c.Nodes))[:1+random.IntN(5)]
			for _, node := range dead {
				c.Nodes[node].State = Unavailable
			}
			c.converge()
			for _, node := range dead {
				c.restartNode(node)
			}
			c.converge()
		}
	}},
	{"growth-from-48", 48, func(c *cluster, finalNodes []Node) {
		c.addNodes(finalNodes[48:]...)
		c.converge()
	}},
	{"growth-from-3", 3, func(c *cluster, finalNodes []Node) {
		for _, node := range finalNodes[3:] {
			c.addNodes(node)
			c.settleShards()
			c.applyPlan()
		}
		c.converge()
	}},
}

func TestLayoutStaysGoodOverLongHistories(t *testing.T) {
	if testing.Short() {
		t.Skip("checks thousands of plans of 4,096 shards")
	}
	for _, history := range histories {
		for _, variant := range []struct {
			feedCount        int
			mayMoveWitnesses bool
		}{{3, false}, {3, true}, {2, false}} {
			t.Run(fmt.Sprintf("%s/feeds=%d/MayMoveWitnesses=%t", history.name, variant.feedCount, variant.mayMoveWitnesses), func(t *testing.T) {
				t.Parallel()
				nodes := newNodes(60, 6, variant.feedCount)
				c := newConvergedCluster(t, nodes[:history.nodeCount], productionShardCount)
				c.MoveBudget, c.MayMoveWitnesses = 256, variant.mayMoveWitnesses
				history.run(c, nodes)
				requireGoodLayout(t, c, history.name)
				// The number of peers only approximates this risk, which is what few copysets are for.
				allReplicas, _ := c.estimateRisk(50_000)
				requireAtMost(t, "probability of losing all replicas", allReplicas, map[int]float64{3: 0.03, 2: 0.036}[variant.feedCount])
			})
		}
	}
}

func TestIsMisplaced(t *testing.T) {
	for _, test := range []struct {
		name                 string
		rackCount, feedCount int
		replicas             [3]int
		expected             bool
	}{
		{"three racks and feeds", 6, 3, [3]int{0, 2, 4}, false},
		{"followers share a feed", 6, 2, [3]int{0, 3, 4}, false},
		{"owner shares a feed", 6, 2, [3]int{3, 0, 4}, true},
		{"followers share a rack", 6, 3, [3]int{0, 2, 8}, true},
		{"one feed", 6, 1, [3]int{0, 1, 2}, false},
		{"one rack", 1, 1, [3]int{0, 1, 2}, false},
		{"two replicas", 6, 3, [3]int{0, 2, NoNode}, false},
		{"unassigned", 6, 3, emptySet, false},
	} {
		if actual := IsMisplaced(newNodes(12, test.rackCount, test.feedCount), Assignment{Replicas: test.replicas}); actual != test.expected {
			t.Errorf("%s: IsMisplaced is %t, expected %t", test.name, actual, test.expected)
		}
	}
}
