package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/lease"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// Each test here is a bug that a seed found, as a script, because any change to the code moves the seeds.

func newQuorumSettings(nodeCount int) Settings {
	settings := NewSettings(nodeCount)
	settings.InSyncRatio = 0
	return settings
}

func interceptMapWrites(c *Cluster, action Action) *Rule {
	return c.InterceptRequests(func(request *BucketRequest) Action {
		if isMapPut(request) {
			return action
		}
		return Pass
	})
}

// waitUntil fails a script that does not reach its situation, and would otherwise pass untested.
func waitUntil(t *testing.T, c *Cluster, expected string, condition func() bool) {
	t.Helper()
	if !c.RunUntil(time.Minute, condition) {
		t.Fatalf("at %v: expected %s within a minute", c.Now(), expected)
	}
}

func requireExit(t *testing.T, c *Cluster, processes ...*Process) {
	t.Helper()
	for _, p := range processes {
		if !c.RunUntil(FailoverDeadline, p.IsEnded) {
			t.Fatalf("%v is still running, although the map counts it as %v", p, c.GetMap().GetState(p.Incarnation))
		}
	}
}

func TestRecoveryAfterRepeatedDeathsMeetsDeadline(t *testing.T) {
	settings := newQuorumSettings(3)
	settings.BucketLatency = 500 * time.Millisecond
	c := startCluster(t, settings)
	requirePut(t, c, "key", "value")
	c.RunFor(logstream.FlushDeadline)
	// Each generation dies as soon as its epoch is active, so the next must account for all before it.
	for range 16 {
		epoch := c.GetConfig(0).Epoch
		for _, n := range c.Nodes {
			n.Restart()
		}
		waitUntil(t, c, "a new active epoch", func() bool {
			return c.GetConfig(0).Epoch > epoch && c.GetConfig(0).IsActive
		})
	}
	for _, n := range c.Nodes {
		n.Restart()
	}
	c.RequireWritable()
	requireValue(t, c, "key", "value")
}

func TestInheritedEntriesDoNotBlockStartEntry(t *testing.T) {
	settings := newQuorumSettings(3)
	settings.ShardCount, settings.Limits.BufferBytes = 3, 3000
	c := startCluster(t, settings)
	rule := c.InterceptRequests(func(request *BucketRequest) Action {
		if !isMapKey(request.Key) {
			return Hold
		}
		return Pass
	})
	for shard := range record.ShardID(settings.ShardCount) {
		c.Send(c.GetOwner(shard), c.NewPut(c.FindAccount(shard, 0), "key", string(make([]byte, 7000))))
	}
	c.RunFor(time.Second)
	c.GetOwner(0).Crash()
	c.RunFor(time.Second)
	rule.Remove()
	rule.Release()
	c.RequireWritable()
}

func TestDeclarationReachesEverySilentIncarnation(t *testing.T) {
	c := startCluster(t, newQuorumSettings(5))
	first := c.GetFollowers(0)[0]
	n := first.Node
	first.Pause()
	c.RunFor(3 * time.Second)
	second := n.RestartElsewhere()
	waitUntil(t, c, "the second process in the map", func() bool { return !c.checker.isDead(second) })
	second.CrashSilently()
	first.Resume()
	c.RunFor(2 * time.Second)
	c.SendAdmin(c.GetController(), status.Request{Action: status.ActionDeclareDead, Node: n.ID})
	if !c.RunUntil(lease.DeclarationDelay+time.Second, func() bool { return c.checker.isDead(second) }) {
		t.Errorf("%v is not dead after one declaration, while the older %v runs", second, first)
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

func TestOwnerWithFullMemoryAndNoBucketIsReplaced(t *testing.T) {
	settings := newQuorumSettings(4)
	settings.Storage.MemtableLimitBytes = 30_000
	c := startCluster(t, settings)
	owner, isCutOff := c.GetOwner(0), false
	c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Process == owner &&
			(isCutOff || request.Priority != bucket.PriorityFlush && request.Priority != bucket.PriorityMap) {
			return Drop
		}
		return Pass
	})
	requirePut(t, c, "key", string(make([]byte, 40_000)))
	c.RunFor(logstream.FlushDeadline)
	isCutOff = true
	c.RequireWritable()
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

// A witness crashes just before the pair, and is marked down first. Only the larger cluster can replace it.
func TestSilentPairAfterCrashOfWitnessDoesNotBlockShard(t *testing.T) {
	for _, nodeCount := range []int{6, 9} {
		c := startCluster(t, NewSettings(nodeCount))
		owner, follower := c.GetOwner(0), c.GetFollowers(0)[0]
		c.GetWitnesses(0)[0].Crash()
		owner.CrashSilently()
		follower.CrashSilently()
		c.RequireWritable()
	}
}
