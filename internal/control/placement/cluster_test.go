package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

const productionShardCount = 4096

// newNodes returns the nodes of a development cluster.
func newNodes(nodeCount, rackCount, feedCount int) (nodes []clustermap.Node) {
	for index := range nodeCount {
		rack := index % rackCount
		nodes = append(nodes, clustermap.Node{
			ID: fmt.Sprintf("n%03d", index), Rack: fmt.Sprint("r", rack),
			Feed: fmt.Sprint("f", rack*feedCount/rackCount), Weight: clustermap.TypicalWeight,
		})
	}
	return nodes
}

func planTarget(previous clustermap.Target, nodes []clustermap.Node, loads []float64) clustermap.Target {
	return PlanTarget(&clustermap.Map{ClusterVersion: clusterversion.Newest, Target: previous}, nodes, loads)
}

func requireAtMost[T int | float64](tb testing.TB, name string, actual, limit T) {
	tb.Helper()
	if actual > limit {
		tb.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

func runWithEachFeedCount(t *testing.T, test func(t *testing.T, feedCount int)) {
	t.Helper()
	for _, feedCount := range []int{3, 2} {
		t.Run(fmt.Sprint("feeds=", feedCount), func(t *testing.T) { test(t, feedCount) })
	}
}

// cluster applies plans as a controller would, with nodes that catch up between any two. It checks every change.
type cluster struct {
	testing.TB
	Input
	plannedMembers []clustermap.Member
	// These count since the last resetCounters.
	copyCount, handoffCount, epochCount int
}

func newCluster(tb testing.TB, nodes []clustermap.Node, shardCount int) *cluster {
	c := &cluster{
		TB: tb,
		Input: Input{
			Map:   &clustermap.Map{IsInSync: true, Shards: make([]clustermap.Shard, shardCount)},
			Loads: make([]float64, shardCount),
		},
	}
	c.setTargetNodes(nodes)
	c.converge()
	c.resetCounters()
	return c
}

func (c *cluster) resetCounters() { c.copyCount, c.handoffCount, c.epochCount = 0, 0, 0 }

func (c *cluster) setTargetNodes(nodes []clustermap.Node) {
	for _, node := range nodes {
		if c.Map.FindNode(node.ID) == nil {
			c.startProcess(node)
		}
	}
	c.Map.Target, c.HasNewInput = planTarget(c.Map.Target, nodes, c.Loads), true
}

func (c *cluster) startProcess(node clustermap.Node) {
	m := c.Map
	identity := clustermap.Identity{
		Incarnation: clustermap.Incarnation(len(m.Members) + 1), ID: node.ID, Rack: node.Rack, Feed: node.Feed,
	}
	index := len(m.Members)
	for index > 0 && m.Members[index-1].ID > node.ID {
		index--
	}
	m.Members = slices.Insert(m.Members, index, clustermap.Member{Identity: identity})
	m.IndexMembers()
}

// getMember returns the newest incarnation of node number index of newNodes.
func (c *cluster) getMember(index int) *clustermap.Member {
	return c.Map.FindNode(fmt.Sprintf("n%03d", index))
}

func (c *cluster) restartNode(index int) {
	c.getMember(index).State = clustermap.Dead
	c.startProcess(c.getMember(index).GetNode())
}

// catchUp makes every epoch with a live owner durable, and its learners and next owner ready.
func (c *cluster) catchUp() {
	c.Reports = nil
	for _, member := range c.Map.Members {
		if index, _ := c.Reports.Search(member.Incarnation); member.State == clustermap.Up {
			c.Reports = slices.Insert(c.Reports, index,
				nodereport.Received{Report: &nodereport.Report{}, Sender: member.Incarnation})
		}
	}
	for id := range record.ShardID(len(c.Map.Shards)) {
		shard := &c.Map.Shards[id]
		config := shard.Current()
		if report := c.Reports.Find(config.Owner()); report != nil {
			c.HasNewInput = c.HasNewInput || !config.IsActive
			shard.Configs = shard.Configs[len(shard.Configs)-1:]
			shard.DurableEpoch = config.Epoch
			config.IsActive = true
			report.Shards = append(report.Shards, nodereport.Shard{
				Shard: id, Epoch: config.Epoch, ReadyLearners: slices.Clone(config.Learners[:]),
			})
		}
		if report := c.Reports.Find(config.NextOwner); report != nil {
			report.WarmShards = append(report.WarmShards, id)
		}
	}
	c.RecentReports = c.Reports
}

func (c *cluster) applyPlan() []Change {
	c.Helper()
	c.HasNewInput = c.HasNewInput || !slices.Equal(c.plannedMembers, c.Map.Members)
	changes := PlanConfigs(c.Input).Changes
	c.HasNewInput, c.plannedMembers = false, slices.Clone(c.Map.Members)
	for _, change := range changes {
		shard, next := &c.Map.Shards[change.Shard], change.Config
		previous := shard.Current()
		if next.Participants() == previous.Participants() {
			previous.Learners, previous.NextOwner = next.Learners, next.NextOwner
			continue
		}
		if problem := c.checkEpoch(shard, &next); problem != "" {
			c.Fatalf("shard %d went from %v to %v: %s",
				change.Shard, toRoles(c.Map, previous), toRoles(c.Map, &next), problem)
		}
		for _, replica := range next.Replicas {
			c.copyCount += toPenalty(!previous.HasReplica(replica))
		}
		c.handoffCount += toPenalty(next.Owner() != previous.Owner())
		c.epochCount++
		next.Epoch, next.IsActive = previous.Epoch+1,
			next.IsActive || previous.IsActive && previous.HasReplica(next.Owner())
		shard.Configs = append(shard.Configs, next)
	}
	return changes
}

func (c *cluster) checkEpoch(shard *clustermap.Shard, next *clustermap.Config) (problem string) {
	previous, participants := shard.Current(), next.Participants()
	for slot, participant := range participants {
		switch member := c.Map.FindMember(participant); {
		case member == nil && slot < MinReplicaCount:
			return "it has too few replicas"
		case member == nil:
		case slices.Contains(participants[:slot], participant):
			return "a member has two roles"
		case member.State != clustermap.Up ||
			member.IsDraining && !previous.HasReplica(participant) && next.Replicas[2] != 0:
			return "a participant is unavailable"
		case next.IsActive && next.HasReplica(participant) && !previous.HasReplica(participant) &&
			!slices.Contains(previous.Learners[:], participant):
			return "a planned replica was no learner"
		}
	}
	isLost := func(replica clustermap.Incarnation) bool {
		return c.Map.GetState(replica) == clustermap.Up && shard.GetLastActive().HasReplica(replica) &&
			!next.HasReplica(replica) && !c.Reports.Find(replica).IsHandoffOverdue
	}
	switch {
	case next.CountWitnesses() == 2 || next.IsInSync() && next.Replicas[2] == 0:
		return "its witnesses do not fit the commit rule"
	case !next.IsActive && slices.ContainsFunc(previous.Replicas[:], isLost):
		return "a repair dropped a survivor"
	}
	return ""
}

// converge plans until nothing changes, and returns the number of maps. It calls the checks after each.
func (c *cluster) converge(checks ...func()) (mapCount int) {
	c.Helper()
	for ; mapCount < 40; mapCount++ {
		c.catchUp()
		if len(c.applyPlan()) == 0 {
			return mapCount
		}
		for _, check := range checks {
			check()
		}
	}
	c.catchUp()
	for _, change := range PlanConfigs(c.Input).Changes {
		c.Logf("shard %d goes from %v to %v",
			change.Shard, toRoles(c.Map, c.Map.Shards[change.Shard].Current()), toRoles(c.Map, &change.Config))
	}
	c.Fatalf("no convergence after %d maps", mapCount)
	return mapCount
}

// getPeakShare returns the most roles in the given slots of Config.Participants that a member has, relative
// to the mean.
func (c *cluster) getPeakShare(firstSlot, endSlot int) float64 {
	counts, peak, availableCount := map[clustermap.Incarnation]int{}, 0, 0
	for index := range c.Map.Shards {
		participants := c.Map.Shards[index].Current().Participants()
		for _, participant := range participants[firstSlot:endSlot] {
			counts[participant]++
			peak = max(peak, counts[participant])
		}
	}
	for member := range c.Map.NewestMembers() {
		availableCount += toPenalty(member.IsAvailable())
	}
	return float64(peak*availableCount) / float64(len(c.Map.Shards)*(endSlot-firstSlot))
}

func (c *cluster) requireTarget() {
	c.Helper()
	p := newSelector(c.Map, c.Loads)
	for id := range record.ShardID(len(c.Map.Shards)) {
		actual, expected := toRoles(c.Map, c.Map.Shards[id].Current()), p.resolveTarget(id)
		if p.sharesFeed(actual.replicas, actual.replicas[0]) {
			// The witnesses of such an owner must be off its feed.
			expected.witnesses = actual.witnesses
		}
		if !actual.isSameAs(expected) {
			c.Fatalf("shard %d has the roles %v, expected those of the target, %v", id, actual, expected)
		}
	}
}
