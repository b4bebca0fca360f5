package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/record"
)

// requireNoneMisplaced ignores a rack or a feed that all nodes share, since no placement avoids it.
func (c *cluster) requireNoneMisplaced() {
	racks, feeds := map[string]bool{}, map[string]bool{}
	for member := range c.Map.NewestMembers() {
		racks[member.Rack], feeds[member.Feed] = true, true
	}
	m := c.Map.Clone()
	for index := range m.Members {
		member := &m.Members[index]
		if len(racks) == 1 {
			member.Rack = member.ID
		}
		if len(feeds) == 1 {
			member.Feed = member.ID
		}
	}
	requireAtMost(c, "misplaced shards", CountMisplaced(m), 0)
}

func TestNewClusterStartsAtItsTarget(t *testing.T) {
	c := &cluster{
		TB: t,
		Input: Input{
			Map: &clustermap.Map{IsInSync: true, Shards: make([]clustermap.Shard, 256)}, Loads: make([]float64, 256),
		},
	}
	c.setTargetNodes(newNodes(12, 6, 2))
	requireAtMost(t, "maps", c.converge(), 1)
	c.requireTarget()
}

func TestSubstitutesAreSpreadAndReturningNodesGetTheirShardsBack(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		for _, absent := range [][]int{{7}, {7, 11, 14, 22, 33}} {
			c := newCluster(t, newNodes(60, 6, feedCount), productionShardCount)
			for _, node := range absent {
				c.getMember(node).State = clustermap.Down
			}
			c.applyPlan()
			inheritedShare := c.getPeakShare(0, 1)
			c.converge()
			c.requireNoneMisplaced()
			t.Logf("%d away: peak owned %.2f then %.2f, replicas %.2f, risk %.2f%%; %d copies, %d handoffs, %d epochs",
				len(absent), inheritedShare,
				c.getPeakShare(0, 1), c.getPeakShare(0, 3), 100*c.estimateRisk(),
				c.copyCount, c.handoffCount, c.epochCount)
			requireAtMost(t, "peak share of owned shards", c.getPeakShare(0, 1), 1.3)
			requireAtMost(t, "peak share of replicas", c.getPeakShare(0, 3), 1.25)
			requireAtMost(t, "copies", c.copyCount, 225*len(absent))

			c.resetCounters()
			for _, node := range absent {
				c.restartNode(node)
			}
			requireAtMost(t, "maps", c.converge(c.requireNoneMisplaced), 2)
			t.Logf("%d return: %d copies, %d handoffs, %d epochs",
				len(absent), c.copyCount, c.handoffCount, c.epochCount)
			requireAtMost(t, "copies", c.copyCount, 225*len(absent))
			c.requireTarget()
		}
	})
}

func TestFailedOwnerIsSucceededBySeveralPeers(t *testing.T) {
	c := newCluster(t, newNodes(60, 6, 3), productionShardCount)
	for node := range 60 {
		failed, counts := c.getMember(node), map[clustermap.Incarnation]int{}
		failed.State = clustermap.Down
		for _, change := range PlanConfigs(c.Input).Changes {
			if c.Map.Shards[change.Shard].Current().Owner() == failed.Incarnation {
				counts[change.Config.Owner()]++
				c.requireSuccessor(change.Shard, change.Config.Owner())
			}
		}
		for _, count := range counts {
			requireAtMost(t, "inherited share", float64(count)*60/productionShardCount, 0.3)
		}
		failed.State = clustermap.Up
	}
}

func (c *cluster) requireSuccessor(shard record.ShardID, owner clustermap.Incarnation) {
	c.Helper()
	if id, expected := c.Map.FindMember(owner).ID, c.Map.Target.GetSuccessorID(shard); id != expected {
		c.Fatalf("shard %d went to %s, expected its successor %s", shard, id, expected)
	}
}

func TestSoleSurvivorOwnsAtMostTwiceItsShare(t *testing.T) {
	c := newCluster(t, newNodes(6, 6, 3), 600)
	for node := 1; node < 6; node++ {
		c.restartNode(node)
	}
	c.applyPlan()
	requireAtMost(t, "peak share of owned shards", c.getPeakShare(0, 1), 2)
}

func TestCopysetVariantsSurviveEncoding(t *testing.T) {
	m := &clustermap.Map{Shards: make([]clustermap.Shard, productionShardCount)}
	m.Target = PlanTarget(m, newNodes(59, 6, 3), noLoads)
	if len(m.Target.Copysets) <= 59 {
		t.Errorf("59 nodes have %d copysets, expected variants", len(m.Target.Copysets))
	}
	decoded, err := clustermap.Decode(clustermap.Encode(m))
	if err != nil || !decoded.Target.Equal(m.Target) {
		t.Errorf("the target differs after its encoding: %v", err)
	}
}

func TestPlannedMovesMisplaceNoShard(t *testing.T) {
	runWithEachFeedCount(t, func(t *testing.T, feedCount int) {
		nodes := newNodes(24, 6, feedCount)
		c := newCluster(t, nodes[:18], 512)
		c.setTargetNodes(nodes)
		c.converge(c.requireNoneMisplaced)
		for node := range nodes {
			c.getMember(node).IsDraining = true
			c.converge(c.requireNoneMisplaced)
			if c.Map.IsNeeded(c.getMember(node).Incarnation) {
				t.Fatalf("node %d is still needed after its drain", node)
			}
			requireAtMost(t, "peak share of owned shards", c.getPeakShare(0, 1), 1.3)
			c.restartNode(node)
			c.converge(c.requireNoneMisplaced)
			c.requireTarget()
		}
	})
}

func TestLossOfThirdFeedLeavesEachOwnerAloneOnItsFeed(t *testing.T) {
	c := newCluster(t, newNodes(60, 6, 3), productionShardCount)
	for member := range c.Map.NewestMembers() {
		if member.Feed == "f0" {
			member.State = clustermap.Down
		}
	}
	c.converge(c.requireNoneMisplaced)
	t.Logf("peak owned %.2f, replicas %.2f; %d copies, %d epochs",
		c.getPeakShare(0, 1), c.getPeakShare(0, 3), c.copyCount, c.epochCount)
	requireAtMost(t, "epochs", c.epochCount, productionShardCount*11/10)
	requireAtMost(t, "peak share of owned shards", c.getPeakShare(0, 1), 1.3)
}

// newClusterWithMove returns one shard that is about to move to a new owner, and the reports of both owners.
func newClusterWithMove(t *testing.T) (c *cluster, owner, nextOwner *nodereport.Report) {
	c = newCluster(t, newNodes(8, 4, 2), 1)
	c.Map.FindMember(c.Map.Shards[0].Current().Owner()).IsDraining = true
	c.applyPlan()
	c.catchUp()
	config := c.Map.Shards[0].Current()
	return c, c.Reports.Find(config.Owner()).Report, c.Reports.Find(config.NextOwner).Report
}

func TestPlannedMoveWaitsUntilAllIsReady(t *testing.T) {
	for name, delay := range map[string]func(c *cluster, owner, nextOwner *nodereport.Report){
		"":         func(*cluster, *nodereport.Report, *nodereport.Report) {},
		"learner":  func(_ *cluster, owner, _ *nodereport.Report) { owner.Shards[0].ReadyLearners = nil },
		"follower": func(_ *cluster, owner, _ *nodereport.Report) { owner.Shards[0].HasLaggingFollower = true },
		"cache":    func(_ *cluster, _, nextOwner *nodereport.Report) { nextOwner.WarmShards = nil },
		"flush":    func(c *cluster, _, _ *nodereport.Report) { c.Map.Shards[0].DurableEpoch = 0 },
	} {
		c, owner, nextOwner := newClusterWithMove(t)
		delay(c, owner, nextOwner)
		c.applyPlan()
		if (c.epochCount == 1) != (name == "") {
			t.Errorf("with the delay %q, %d epochs began", name, c.epochCount)
		}
		owner.IsHandoffOverdue = true
		c.applyPlan()
		if c.handoffCount != 1 {
			t.Errorf("with the delay %q, the overdue owner made %d handoffs, expected 1", name, c.handoffCount)
		}
	}
}

func TestRestartedOwnerTakesOverOnlyWithoutGap(t *testing.T) {
	c := newCluster(t, newNodes(6, 6, 3), 1)
	c.restartNode(c.Map.Target.Shards[0].Owner)
	c.applyPlan()
	for _, gapBytes := range []int64{1, 0} {
		c.catchUp()
		c.Reports.Find(c.Map.Shards[0].Current().Owner()).Shards[0].GapBytes = [2]int64{gapBytes, gapBytes}
		c.applyPlan()
		if CountPendingReturns(c.Map) != int(gapBytes) {
			t.Errorf("with a gap of %d bytes, %d returns are pending", gapBytes, CountPendingReturns(c.Map))
		}
	}
}

func TestFollowerWithGapDoesNotSucceedOwner(t *testing.T) {
	for slot := range 2 {
		c := newCluster(t, newNodes(6, 6, 3), 1)
		config := c.Map.Shards[0].Current()
		c.Reports.Find(config.Owner()).Shards[0].GapBytes[slot] = 1
		c.Map.FindMember(config.Owner()).State = clustermap.Down
		c.applyPlan()
		if c.Map.Shards[0].Current().Owner() != config.Followers()[1-slot] {
			t.Errorf("follower %d succeeded the owner despite its gap", slot)
		}
	}
}

func TestQuarantinedNodeGetsOnlyRolesThatNoOtherCanFill(t *testing.T) {
	for nodeCount, isNeeded := range map[int]bool{3: true, 4: true, 5: false, 6: false, 7: false} {
		c := newCluster(t, newNodes(nodeCount, nodeCount, 1), 64)
		c.restartNode(1)
		c.getMember(1).IsQuarantined = true
		c.converge()
		if c.Map.IsNeeded(c.getMember(1).Incarnation) != isNeeded || CountPendingReturns(c.Map) < 64/nodeCount-1 {
			t.Errorf("%d nodes: expected IsNeeded to be %v, and the node to own no shard", nodeCount, isNeeded)
		}
	}
}

func TestColdStartWaitsAndQueuedRecoveriesMoveToLaterNodes(t *testing.T) {
	c := newCluster(t, newNodes(30, 6, 3), 1024)
	for node := range 30 {
		c.getMember(node).State = clustermap.Dead
		if node < 3 {
			c.restartNode(node)
		}
	}
	c.IsAwaitingNodes = true
	requireAtMost(t, "maps while nodes are awaited", c.converge(), 0)
	c.IsAwaitingNodes = false
	c.applyPlan()
	requireAtMost(t, "peak share of owned shards on three nodes, one alone on its feed", c.getPeakShare(0, 1), 1.85)
	for node := 3; node < 29; node++ {
		c.restartNode(node)
	}
	c.applyPlan()
	requireAtMost(t, "peak share of owned shards on 29 nodes", c.getPeakShare(0, 1), 1.3)
	c.restartNode(29)
	requireAtMost(t, "moves of running recoveries", len(c.applyPlan()), 0)
	for _, change := range listConfigs(c.Map) {
		index, isFound := c.Reports.Search(change.Config.Owner())
		if !isFound {
			c.Reports = slices.Insert(c.Reports, index,
				nodereport.Received{Report: &nodereport.Report{}, Sender: change.Config.Owner()})
		}
		report := c.Reports[index]
		report.Shards = append(report.Shards, nodereport.Shard{
			Shard: change.Shard, Epoch: change.Config.Epoch, IsRecovering: true, IsQueued: true,
		})
	}
	c.applyPlan()
	requireAtMost(t, "peak share of owned shards on all nodes", c.getPeakShare(0, 1), 1.05)
}

func (c *cluster) injectEvent(random *rand.Rand, nodes []clustermap.Node) {
	node := random.IntN(len(nodes))
	switch member := c.getMember(node); random.IntN(8) {
	case 0, 1:
		member.State = max(member.State, clustermap.Down)
	case 2:
		member.IsDraining = true
	case 3:
		member.IsQuarantined = !member.IsQuarantined
	case 4:
		c.setTargetNodes(slices.Delete(slices.Clone(nodes), node, node+1))
	case 5:
		c.Map.IsInSync = !c.Map.IsInSync
	default:
		c.restartNode(node)
	}
}

func TestRulesHoldAndPlansConvergeUnderRandomEvents(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			nodes := newNodes(3+random.IntN(14), 1+random.IntN(7), 1+random.IntN(3))
			// Racks that span feeds, and domains of uneven sizes.
			for range random.IntN(3) {
				nodes[random.IntN(len(nodes))].Feed = nodes[random.IntN(len(nodes))].Feed
			}
			c := newCluster(t, nodes, 1+random.IntN(64))
			for range 30 {
				c.injectEvent(random, nodes)
				c.applyPlan()
				if random.IntN(2) == 0 {
					c.catchUp()
				}
			}
			c.converge()
			for node := range nodes {
				c.restartNode(node)
				c.converge()
			}
			c.setTargetNodes(nodes)
			c.converge()
			c.requireTarget()
		})
	}
}

var seedCount = flag.Uint64("seeds", 200, "number of random histories")

func listConfigs(m *clustermap.Map) (configs []Change) {
	for id := range record.ShardID(len(m.Shards)) {
		configs = append(configs, Change{Shard: id, Config: *m.Shards[id].Current()})
	}
	return configs
}

func BenchmarkPlanConfigs(b *testing.B) {
	for _, nodeCount := range []int{60, 600} {
		for _, downCount := range []int{0, 1, nodeCount / 6} {
			b.Run(fmt.Sprintf("nodes=%d/down=%d", nodeCount, downCount), func(b *testing.B) {
				c := newCluster(b, newNodes(nodeCount, 6, 3), productionShardCount)
				for node := range downCount {
					c.getMember(6 * node).State = clustermap.Down
				}
				for b.Loop() {
					PlanConfigs(c.Input)
				}
			})
		}
	}
}

func TestMovesOfSaturatedNodesWaitForRecoveries(t *testing.T) {
	for _, test := range []struct{ isSaturated, isRecovering bool }{{true, true}, {true, false}, {false, true}} {
		c := newCluster(t, newNodes(6, 3, 3), 60)
		c.getMember(0).State = clustermap.Down
		c.converge()
		c.restartNode(0)
		c.catchUp()
		c.applyPlan()
		c.catchUp()
		for _, report := range c.Reports {
			report.IsSaturatedInFailover = test.isSaturated
		}
		c.Reports.Find(c.Map.Shards[0].Current().Owner()).Shards[0].IsRecovering = test.isRecovering
		c.resetCounters()
		c.applyPlan()
		if isDeferred := c.handoffCount == 0; isDeferred != (test.isSaturated && test.isRecovering) {
			t.Errorf("with %+v the plan has %d handoffs", test, c.handoffCount)
		}
	}
}
