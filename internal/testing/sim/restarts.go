package sim

import (
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

const (
	// maxOwnershipRatio bounds the shards that a node owns, relative to an equal share.
	maxOwnershipRatio = 1.3
	// maxStartSpread is the longest time between the first and the last start of a staggered cold start.
	maxStartSpread = 10 * time.Second
	// slowestBucketLatency is the highest that a seed draws.
	slowestBucketLatency = 500 * time.Millisecond
)

// maybeRestartNodes simulates a deploy or a crash loop. Shards must stay writable and lose nothing, and
// ownership must end balanced.
func (r *run) maybeRestartNodes() {
	probability := 0.03
	if r.Settings.ShardCount > len(r.Nodes) {
		probability = 0.3
	}
	if !r.drawPhase(probability) || !r.pollUntil(settleTimeout, r.areAllNodesSettled) {
		return
	}
	lossCount := r.Coverage[PathPermittedLoss]
	drawOne(r.random, r.restartEachNode, r.killEachNode, r.crashOneNodeRepeatedly)()
	r.RequireWritable()
	r.RequireReady()
	r.RequireBalance()
	if r.Coverage[PathPermittedLoss] > lossCount {
		r.failf("P1", "committed entries were lost although only one node restarted at a time")
	}
}

// startProbes requires P5 from now, without advancing time. A shard has one probe at a time: the pending
// one has the earlier deadline, and dozens would make their account a flooding one.
func (r *run) startProbes() {
	for _, shard := range r.listShards() {
		if r.probes[shard] == nil {
			r.probes[shard] = r.startProbe(shard, FailoverDeadline, func() { r.probes[shard] = nil })
		}
	}
}

// restartEachNode is the runbook's rolling restart.
func (r *run) restartEachNode() {
	r.Coverage[PathRollingRestart]++
	for _, index := range r.random.Perm(len(r.Nodes)) {
		p := r.Nodes[index].Process
		p.Stop()
		r.startProbes()
		if !r.RunUntil(readyTimeout, func() bool { return p.Node.Process != p }) {
			r.failf("P5", "%v is still running %v after it was asked to stop", p, readyTimeout)
		}
		r.RequireReady()
	}
}

func (r *run) killEachNode() {
	r.Coverage[PathRollingKill]++
	interval := r.drawDuration(2*time.Second, 4*time.Second)
	for _, index := range r.random.Perm(len(r.Nodes)) {
		r.Nodes[index].Restart()
		r.startProbes()
		r.RunFor(interval)
	}
}

func (r *run) crashOneNodeRepeatedly() {
	r.Coverage[PathCrashLoop]++
	n, maxLifetime := r.drawTargets()[0].Node, drawMilliseconds(r.random, 1000, 3000, 6000)
	for deadline := r.now + FailoverDeadline + maxLifetime; r.violation == nil && r.now < deadline; {
		n.Restart()
		r.startProbes()
		r.RunFor(r.drawDuration(maxLifetime/2, maxLifetime))
	}
}

// RequireBalance runs the cluster until no process owns more than maxOwnershipRatio times its share of
// the shards, rounded up. It records a violation if that takes longer than FailoverDeadline.
func (c *Cluster) RequireBalance() {
	firstFeedCount := len(slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool {
		return n.Feed != c.Nodes[0].Feed
	}))
	if c.Settings.FeedCount == 2 &&
		(c.Settings.RackCount == 3 || min(firstFeedCount, len(c.Nodes)-firstFeedCount) == 1) {
		// Followers need two racks, or at least two nodes, off the owner's feed. So only one feed has owners.
		return
	}
	// Cluster version 4 ignores weights.
	hasWeights := c.Settings.hasUnequalWeights && c.GetMap().ClusterVersion >= clusterversion.V5
	ratio, getWeight := maxOwnershipRatio, func(*Node) float64 { return 1 }
	if hasWeights {
		// A small node's replicas limit what its peers own, so only the bound for an overload holds.
		ratio, getWeight = 1.75, func(n *Node) float64 { return float64(n.getWeight()) }
	}
	var totalWeight float64
	for _, n := range c.Nodes {
		totalWeight += getWeight(n)
	}
	var limits []int
	for _, n := range c.Nodes {
		share := float64(c.Settings.ShardCount) * getWeight(n) / totalWeight
		limits = append(limits, int(math.Ceil(ratio*share)))
	}
	ownedCounts := make([]int, len(c.Nodes))
	if !c.pollUntil(FailoverDeadline, func() bool {
		clear(ownedCounts)
		for _, shard := range c.listShards() {
			ownedCounts[c.GetOwner(shard).Node.index]++
		}
		return !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return ownedCounts[n.index] > limits[n.index] })
	}) {
		c.failf("balance", "the nodes own %v shards after %v, expected at most %v",
			ownedCounts, FailoverDeadline, limits)
	}
}

// startAllNodes requires that every process has ended. It returns a second before the last start at the earliest.
func (r *run) startAllNodes() {
	if r.drawChance(0.1) {
		r.Coverage[PathSwappedAddresses]++
		r.random.Shuffle(len(r.Nodes), func(a, b int) {
			r.Nodes[a].address, r.Nodes[b].address = r.Nodes[b].address, r.Nodes[a].address
		})
	}
	nodes, restart := slices.Clone(r.Nodes), drawOne(r.random, (*Node).Restart, (*Node).Reboot)
	if r.drawChance(0.15) {
		r.Coverage[PathStaggeredStart]++
		r.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		earlyCount, spread := 1+r.random.IntN(len(nodes)-1), r.drawDuration(0, maxStartSpread)
		for _, n := range nodes[:earlyCount] {
			r.After(r.drawSkewedDuration(spread), func() { restart(n) })
		}
		nodes = nodes[earlyCount:]
		r.RunFor(spread)
	}
	for _, n := range nodes {
		r.After(r.drawDuration(0, time.Second), func() { restart(n) })
	}
}
