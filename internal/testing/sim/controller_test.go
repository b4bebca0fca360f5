package sim

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// startTwoFeedCluster returns a cluster, and the half of its nodes that shares the controller's feed.
func startTwoFeedCluster(t *testing.T, seed uint64) (*Cluster, []*Node) {
	settings := NewSettings(60)
	settings.Seed, settings.RackCount, settings.FeedCount, settings.ShardCount = seed, 60, 2, 120
	c := startCluster(t, settings)
	c.RunFor(2 * time.Second)
	return c, slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool {
		return n.Feed != c.GetController().Node.Feed
	})
}

func countDownMembers(c *Cluster) (count int) {
	for _, member := range c.GetMap().Members {
		if member.State == clustermap.Down {
			count++
		}
	}
	return count
}

func TestLossOfControllersFeedCostsOneSilenceTimeout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c, feed := startTwoFeedCluster(t, seed)
		for _, n := range feed {
			n.Process.CrashSilently()
		}
		startedAt := c.Now()
		waitUntil(t, c, "the whole feed down", func() bool { return countDownMembers(c) == len(feed) })
		if elapsed := c.Now() - startedAt; elapsed >= 2*peer.SilenceTimeout {
			t.Errorf("seed %d: the map shows the feed as down after %v, expected less than %v",
				seed, elapsed, 2*peer.SilenceTimeout)
		}
		c.RequireWritable()
	}
}

func TestEqualSidesOfPartitionDoNotAlternate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c, feed := startTwoFeedCluster(t, seed)
		c.Isolate(feed...)
		waitUntil(t, c, "a member down", func() bool { return countDownMembers(c) > 0 })
		winner := c.GetController()
		if c.RunUntil(FailoverDeadline, func() bool { return c.GetController() != winner }) {
			t.Errorf("seed %d: %v took the map from %v", seed, c.GetController(), winner)
		}
		c.RequireWritable()
	}
}

func TestNextControllerLearnsLoadsBeforeItsFirstMap(t *testing.T) {
	settings := NewSettings(7)
	settings.ShardCount = 7
	c := startCluster(t, settings)
	controller := c.GetController()
	for shard := range record.ShardID(settings.ShardCount) {
		startBusyShard(c, shard)
	}
	c.RunFor(FailoverDeadline)
	var loads [][2]uint32
	c.InterceptFrames(func(frame *Frame) Action {
		var report struct{ Loads [][2]uint32 }
		if frame.Type == wire.FrameReport && json.Unmarshal(frame.Payload, &report) == nil {
			loads = append(loads, report.Loads...)
		}
		return Pass
	})
	c.RunFor(time.Second)
	if len(loads) > 0 {
		t.Errorf("the established controller was sent the loads %v", loads)
	}
	controller.CrashSilently()
	waitUntil(t, c, "another controller", func() bool { return c.GetController() != controller })
	if len(loads) == 0 ||
		slices.ContainsFunc(loads, func(load [2]uint32) bool { return load[1] < 75 || load[1] > 125 }) {
		t.Errorf("the next controller was sent the loads %v, expected about 100 for each shard", loads)
	}
}

func TestLoneControllerLearnsOfItsDeath(t *testing.T) {
	c := startCluster(t, newQuorumSettings(3))
	controller := c.GetController()
	others := c.listOtherNodes([]*Node{controller.Node})
	for _, n := range others {
		n.Process.Stop()
		requireExit(t, c, n.Process)
	}
	// A pending map update would reveal the death too.
	c.RunFor(2 * time.Minute)
	c.Isolate(controller.Node)
	for _, n := range others {
		n.Restart()
	}
	// It is a majority of its own map.
	c.ForceDead(controller, FailoverDeadline)
	waitUntil(t, c, "the declaration in the map", func() bool { return c.checker.isDead(controller) })
	requireExit(t, c, controller)
}

func TestFailedMapSwapCannotApplyUnnoticed(t *testing.T) {
	c := startCluster(t, newQuorumSettings(4))
	rule := interceptMapWrites(c, ApplyLate)
	p := c.listOtherNodes([]*Node{c.GetController().Node})[0].Process
	p.Pause()
	waitUntil(t, c, "a failed PUT of the map", func() bool { return rule.CountHeld() > 0 })
	p.Resume()
	c.RunFor(3 * time.Second)
	rule.Remove()
	c.RunFor(FailoverDeadline)
	rule.Release()
	c.RunFor(time.Second)
	if known, stored := c.GetStatus().MapVersion, c.GetMap().Version; known != stored {
		t.Errorf("the controller has map version %d, but the bucket has %d", known, stored)
	}
}

func TestControllerCutOffFromTwoReplicasStepsDown(t *testing.T) {
	settings := newQuorumSettings(6)
	settings.ShardCount = 6
	c := startCluster(t, settings)
	controller := c.GetController()
	for shard := range record.ShardID(settings.ShardCount) {
		if pair := []*Process{c.GetOwner(shard), c.GetFollowers(shard)[0]}; !slices.Contains(pair, controller) {
			c.Partition([]*Node{controller.Node}, listNodes(pair))
			break
		}
	}
	c.RunFor(logstream.FlushDeadline)
	c.RequireWritable()
	c.RunFor(logstream.FlushDeadline)
	if c.GetController() == controller {
		t.Errorf("%v is still the controller", controller)
	}
}

func TestControllerNoticesTakeoverByIsolatedProcess(t *testing.T) {
	c := startCluster(t, newQuorumSettings(4))
	isolated := c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n != c.GetController().Node })]
	previous := isolated.Process
	previous.Crash()
	c.DeclareDead(previous, time.Minute)
	c.RunFor(10 * time.Second)
	c.Isolate(isolated)
	// The process takes the map only if the heartbeat stands still.
	c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Process.Node != isolated && request.Key == heartbeat.Key {
			return Drop
		}
		return Pass
	})
	joiner := isolated.Restart()
	if !c.RunUntil(FailoverDeadline, func() bool { return c.GetMap().Controller == joiner.Incarnation }) {
		t.Fatal("the isolated process did not take the map")
	}
	if !c.RunUntil(FailoverDeadline, func() bool { return c.GetMap().Controller != joiner.Incarnation }) {
		t.Error("the larger side did not take the map back")
	}
	c.RequireWritable()
}
