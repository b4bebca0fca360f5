package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// cluster applies plans as a controller would, and checks every rule on every call.
type cluster struct {
	testing.TB
	Input
	// Counters since the last resetCounters.
	copiedReplicas, ownerChanges, changeCount, callCount int
}

// newNode returns node index of a development cluster.
func newNode(index, rackCount, feedCount int) Node {
	rack := index % rackCount
	return Node{ID: fmt.Sprint("n", index), Rack: fmt.Sprint("r", rack), Feed: fmt.Sprint("f", rack*feedCount/rackCount)}
}

func newNodes(nodeCount, rackCount, feedCount int) []Node {
	nodes := make([]Node, nodeCount)
	for i := range nodes {
		nodes[i] = newNode(i, rackCount, feedCount)
	}
	return nodes
}

// newCluster returns a cluster whose shards are still unassigned.
func newCluster(tb testing.TB, nodes []Node, shardCount int) *cluster {
	c := &cluster{TB: tb, Input: Input{Shards: make([]Shard, shardCount), UseWitnesses: true, MoveBudget: 64}}
	for shard := range c.Shards {
		c.Shards[shard].Assignment = Unassigned()
	}
	c.addNodes(nodes...)
	return c
}

func newConvergedCluster(tb testing.TB, nodes []Node, shardCount int) *cluster {
	c := newCluster(tb, nodes, shardCount)
	c.converge()
	c.resetCounters()
	return c
}

func (c *cluster) resetCounters() {
	c.copiedReplicas, c.ownerChanges, c.changeCount, c.callCount = 0, 0, 0, 0
}

// addNodes keeps Nodes sorted by ID, which renumbers the nodes in every assignment.
func (c *cluster) addNodes(nodes ...Node) {
	previous := c.Nodes
	c.Nodes = slices.Concat(previous, nodes)
	slices.SortFunc(c.Nodes, func(a, b Node) int { return strings.Compare(a.ID, b.ID) })
	indexes := map[int]int{NoNode: NoNode}
	for i, node := range previous {
		indexes[i] = slices.Index(c.Nodes, node)
	}
	for shard := range c.Shards {
		s := &c.Shards[shard]
		for slot := range replicaCount {
			s.Replicas[slot], s.Witnesses[slot] = indexes[s.Replicas[slot]], indexes[s.Witnesses[slot]]
		}
	}
}

// restartNode makes node Available with empty memory.
func (c *cluster) restartNode(node int) {
	c.Nodes[node].State = Available
	for shard := range c.Shards {
		s := &c.Shards[shard]
		if slot := slices.Index(s.Replicas[:], node); slot >= 0 {
			s.IsEmpty[slot], s.IsSettled = true, false
		}
		s.NeedsChange = s.NeedsChange || nodeSet(s.Witnesses).contains(node)
	}
}

func (c *cluster) setFeedState(feed string, state NodeState) {
	for i, node := range c.Nodes {
		if node.Feed == feed {
			c.Nodes[i].State = state
		}
	}
}

// applyPlan plans once and applies the changes, which leaves their shards unsettled.
func (c *cluster) applyPlan() []Change {
	c.Helper()
	changes := Plan(c.Input)
	if err := checkPlan(c.Input, changes); err != nil {
		c.Fatal(err)
	}
	for _, change := range changes {
		s := &c.Shards[change.Shard]
		for _, node := range change.Replicas {
			if node != NoNode && !nodeSet(s.Replicas).contains(node) {
				c.copiedReplicas++
			}
		}
		if change.Replicas[0] != s.Replicas[0] {
			c.ownerChanges++
		}
		*s = Shard{Assignment: change.Assignment, Load: s.Load}
	}
	if len(changes) > 0 {
		c.changeCount += len(changes)
		c.callCount++
	}
	return changes
}

func (c *cluster) settleShards() {
	for shard := range c.Shards {
		c.Shards[shard].IsSettled = !slices.Contains(c.Shards[shard].IsEmpty[:], true)
	}
}

// converge plans until nothing changes.
func (c *cluster) converge() {
	c.Helper()
	callLimit := 30 + 8*len(c.Shards)/max(1, c.MoveBudget)
	for range callLimit {
		c.settleShards()
		if len(c.applyPlan()) == 0 {
			return
		}
	}
	c.Fatalf("no convergence after %d calls; nodes %v", callLimit, c.Nodes)
}

func (c *cluster) requireDeterminism() {
	c.Helper()
	before := c.Input
	before.Nodes, before.Shards = slices.Clone(c.Nodes), slices.Clone(c.Shards)
	if !reflect.DeepEqual(Plan(c.Input), Plan(c.Input)) || !reflect.DeepEqual(before, c.Input) {
		c.Fatal("Plan is not a pure function of its input")
	}
}

// summary holds statistics over the Available nodes.
type summary struct {
	replicas, owned, witnessed, peers, distinctWitnesses, load series
	copysetCount, misplacedCount                               int
}

type series []float64

func (s series) getMean() float64 {
	sum := 0.0
	for _, value := range s {
		sum += value
	}
	return sum / float64(len(s))
}

// getDeviation returns the largest relative distance from the mean.
func (s series) getDeviation() float64 {
	return max(slices.Max(s)/s.getMean()-1, 1-slices.Min(s)/s.getMean())
}

func (s series) String() string {
	return fmt.Sprintf("%.0f/%.1f/%.0f", slices.Min(s), s.getMean(), slices.Max(s))
}

func (c *cluster) summarize() summary {
	type counts struct {
		replicas, owned, witnessed, load float64
		peers, witnesses                 map[int]bool
	}
	nodes := map[int]*counts{}
	for node := NoNode; node < len(c.Nodes); node++ {
		nodes[node] = &counts{peers: map[int]bool{}, witnesses: map[int]bool{}}
	}
	var result summary
	copysets := map[nodeSet]bool{}
	for _, s := range c.Shards {
		copysets[nodeSet(s.Replicas).sort()] = true
		result.misplacedCount += int(toPenalty(IsMisplaced(c.Nodes, s.Assignment)))
		owner := nodes[s.Replicas[0]]
		owner.owned++
		owner.load += s.Load
		for slot, node := range s.Replicas {
			nodes[node].replicas++
			nodes[node].peers[s.Replicas[(slot+1)%3]], nodes[node].peers[s.Replicas[(slot+2)%3]] = true, true
			nodes[s.Witnesses[slot]].witnessed++
			owner.witnesses[s.Witnesses[slot]] = true
		}
	}
	result.copysetCount = len(copysets)
	for i, node := range c.Nodes {
		if n := nodes[i]; node.State == Available {
			result.replicas = append(result.replicas, n.replicas)
			result.owned = append(result.owned, n.owned)
			result.witnessed = append(result.witnessed, n.witnessed)
			result.load = append(result.load, n.load)
			result.peers = append(result.peers, float64(len(n.peers)))
			result.distinctWitnesses = append(result.distinctWitnesses, float64(len(n.witnesses)))
		}
	}
	return result
}

// estimateRisk samples five simultaneous deaths. It returns the probability that a
// shard loses all replicas, and that one loses its owner, one follower and two witnesses.
func (c *cluster) estimateRisk(trialCount int) (allReplicas, witnessQuorum float64) {
	toMask := func(nodes ...int) (mask uint64) {
		for _, node := range nodes {
			mask |= 1 << uint(node)
		}
		return mask
	}
	replicaSets, witnessSets := map[uint64]bool{}, map[uint64]bool{}
	for _, s := range c.Shards {
		replicaSets[toMask(s.Replicas[:]...)] = true
		for _, follower := range s.Replicas[1:] {
			for slot := range replicaCount {
				witnessSets[toMask(s.Replicas[0], follower, s.Witnesses[slot], s.Witnesses[(slot+1)%3])] = true
			}
		}
	}
	random := rand.New(rand.NewPCG(5, 60))
	for range trialCount {
		dead := random.Perm(len(c.Nodes))[:5]
		var hasLostReplicas, hasLostWitnesses bool
		for i, first := range dead {
			hasLostWitnesses = hasLostWitnesses || witnessSets[toMask(dead...)&^toMask(first)]
			for _, second := range dead[:i] {
				hasLostReplicas = hasLostReplicas || replicaSets[toMask(dead...)&^toMask(first, second)]
			}
		}
		allReplicas += toPenalty(hasLostReplicas)
		witnessQuorum += toPenalty(hasLostWitnesses)
	}
	return allReplicas / float64(trialCount), witnessQuorum / float64(trialCount)
}

// logSummary prints the figures that journal/placement.md reports, as minimum/mean/maximum.
func (c *cluster) logSummary(event string) summary {
	c.Helper()
	s := c.summarize()
	risk := ""
	if testing.Verbose() && len(c.Nodes) == 60 {
		allReplicas, witnessQuorum := c.estimateRisk(100_000)
		risk = fmt.Sprintf(" risk %.2f%% %.2f%%", 100*allReplicas, 100*witnessQuorum)
	}
	c.Logf("%s: copies %d owners %d epochs %d calls %d; copysets %d peers %v replicas %v owned %v witnessed %v witnesses %v%s", event,
		c.copiedReplicas, c.ownerChanges, c.changeCount, c.callCount, s.copysetCount, s.peers, s.replicas, s.owned, s.witnessed, s.distinctWitnesses, risk)
	return s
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
