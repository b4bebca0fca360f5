package placement

import (
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// countOneFeedShards counts the shards that can acknowledge a write on their owner's feed alone.
func (c *cluster) countOneFeedShards() (count int) {
	p := newSelector(c.Map, c.Loads)
	for index := range c.Map.Shards {
		r := toRoles(c.Map, c.Map.Shards[index].Current())
		owner, witnessCount := r.replicas[0], r.witnesses.countNodes()
		followerCount := countSharing(p.feeds, r.replicas.withSlot(0, noNode), owner)
		canWitnessesShare := witnessCount == 0 || 2*countSharing(p.feeds, r.witnesses, owner) > witnessCount
		count += toPenalty(followerCount == 2 || followerCount == 1 && canWitnessesShare)
	}
	return count
}

func (c *cluster) countOwnedShards(member *clustermap.Member) (count int) {
	for index := range c.Map.Shards {
		count += toPenalty(c.Map.Shards[index].Current().Owner() == member.Incarnation)
	}
	return count
}

func newClusterOnFeeds(t *testing.T, feeds string) *cluster {
	var nodes []clustermap.Node
	for _, feed := range feeds {
		nodes = addNode(nodes, fmt.Sprintf("%c", feed), clustermap.TypicalWeight)
	}
	return newCluster(t, nodes, 64)
}

func TestDegradedOwnerHandsOffInAClusterOnOneFeed(t *testing.T) {
	for _, feeds := range []string{"aaa", "aaaa", "aaaaaa"} {
		c := newClusterOnFeeds(t, feeds)
		c.getMember(0).IsDegraded = true
		c.converge()
		requireAtMost(c, feeds+": the degraded node's shard count", c.countOwnedShards(c.getMember(0)), 0)
	}
}

func TestDegradedOwnerHandsOffOnlyIfWritesStayOnTwoFeeds(t *testing.T) {
	for _, test := range []struct {
		// feeds has the feed of each node. The first node is degraded.
		feeds      string
		mayHandOff bool
	}{
		{"abc", true}, {"abcab", true}, {"abcabc", true}, {"aabb", true}, {"aabbb", true}, {"aaabbb", true},
		{"aaaabbbb", true}, {"abb", false}, {"abbb", false}, {"abbbb", false}, {"abbbbbb", false}, {"aabbbb", false},
	} {
		t.Run(test.feeds, func(t *testing.T) {
			c := newClusterOnFeeds(t, test.feeds)
			c.getMember(0).IsDegraded = true
			c.converge(func() { requireAtMost(c, "the count of shards on one feed", c.countOneFeedShards(), 0) })
			if test.mayHandOff {
				requireAtMost(c, "the degraded node's shard count", c.countOwnedShards(c.getMember(0)), 0)
			}
			c.getMember(0).IsDegraded = false
			c.converge()
			c.requireTarget()
		})
	}
}

func TestFailoverPrefersADegradedSuccessorUntilTheOtherFollowerIsWarm(t *testing.T) {
	c := newCluster(t, newNodes(12, 6, 3), 1)
	replicas := c.Map.Target.ListReplicas(0)
	successor, follower := c.getMember(replicas[1]).Incarnation, c.getMember(replicas[2]).Incarnation
	requireOwner := func(when string, expected clustermap.Incarnation) {
		t.Helper()
		if owner := c.Map.Shards[0].Current().Owner(); owner != expected {
			t.Fatalf("the owner %s is process %d, expected %d", when, owner, expected)
		}
	}
	c.getMember(replicas[1]).IsDegraded, c.getMember(replicas[0]).State = true, clustermap.Down
	c.applyPlan()
	requireOwner("after the failure", successor)
	for range 3 {
		c.catchUp()
		for _, report := range c.Reports {
			report.WarmShards = nil
		}
		c.applyPlan()
		requireOwner("while the other caches are cold", successor)
	}
	c.converge()
	if owner := c.Map.Shards[0].Current().Owner(); owner == successor {
		t.Errorf("the degraded process %d stays the owner beside the warm process %d", owner, follower)
	}
}

func TestDegradedOwnerOverloadsNoSuccessor(t *testing.T) {
	for degraded := range 4 {
		var nodes []clustermap.Node
		for index, feed := range []string{"a", "a", "b", "b"} {
			nodes = addNode(nodes, feed, 25<<index)
		}
		c := newCluster(t, nodes, 16)
		c.getMember(degraded).IsDegraded = true
		c.converge()
		for index := range nodes {
			requireAtMost(c, fmt.Sprintf("the shard count of node %d beside degraded node %d", index, degraded),
				c.countOwnedShards(c.getMember(index)), newShares(nodes).getOwnedLimit(index, 16))
		}
	}
}
