package sim

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// throttledBytesPerSecond is a fifth of the traffic of startBusyShard.
const throttledBytesPerSecond = 20_000

// startBusyShard sends 100 writes of 1 KB a second to a shard, without waiting for replies.
func startBusyShard(c *Cluster, shard record.ShardID) {
	c.client.Start(c.NewPut(c.FindAccount(shard, 1), strconv.Itoa(int(c.Now())), strings.Repeat("v", 1000)),
		time.Second)
	c.After(10*time.Millisecond, func() { startBusyShard(c, shard) })
}

func TestScenarioSlowOwnerIsReplacedInTime(t *testing.T) {
	// With small buffers the entries queue in the log, and heartbeats are not late.
	for _, bufferBytes := range []int{1000, 1 << 20} {
		settings := NewSettings(7)
		settings.SocketBufferBytes, settings.Limits.TransferBytes = bufferBytes, int64(bufferBytes)
		c := startCluster(t, settings)
		owner := c.GetOwner(0)
		c.Throttle([]*Node{owner.Node}, listNodes(c.GetFollowers(0)), throttledBytesPerSecond)
		startBusyShard(c, 0)
		if !c.RunUntil(FailoverDeadline/2, func() bool { return c.GetOwner(0) != owner }) {
			t.Fatalf("with buffers of %d bytes, %v is still the owner after %v", bufferBytes, owner, FailoverDeadline/2)
		}
		if elapsed := c.RequireWritable(); elapsed > time.Second {
			t.Errorf("with buffers of %d bytes, the new owner took %v to accept a write", bufferBytes, elapsed)
		}
	}
}

func TestScenarioOverloadEvictsNoNode(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			overloadAllLinks(t, seed)
		})
	}
}

func overloadAllLinks(t *testing.T, seed uint64) {
	settings := NewSettings(9)
	settings.Seed, settings.ShardCount = seed, 9
	c := startCluster(t, settings)
	c.Throttle(c.Nodes, c.Nodes, throttledBytesPerSecond)
	for shard := range record.ShardID(settings.ShardCount) {
		startBusyShard(c, shard)
	}
	c.RunFor(FailoverDeadline)
	for _, member := range c.GetMap().Members {
		if member.State != clustermap.Up {
			t.Errorf("%s is %v, although every node is as slow", member.ID, member.State)
		}
	}
}

// startClusterWithHeldNode returns three nodes, one of which was evicted as slow and has just recovered.
func startClusterWithHeldNode(t *testing.T) *Cluster {
	t.Helper()
	c := startCluster(t, NewSettings(3))
	slow := c.GetOwner(0)
	restore := c.Throttle([]*Node{slow.Node}, c.Nodes, throttledBytesPerSecond)
	startBusyShard(c, 0)
	waitUntil(t, c, "another owner", func() bool { return c.GetOwner(0) != slow })
	restore()
	c.RequireWritable()
	return c
}

func TestScenarioSlowNodeReturnsWhenNoOtherFollowerIsLeft(t *testing.T) {
	c := startClusterWithHeldNode(t)
	c.GetOwner(0).CrashSilently()
	c.RequireWritable()
}

func TestScenarioSlowOwnerIsReplacedWhileItsOnlyPeerIsHeldDown(t *testing.T) {
	c := startClusterWithHeldNode(t)
	second := c.GetOwner(0)
	c.Throttle([]*Node{second.Node}, c.Nodes, throttledBytesPerSecond)
	if !c.RunUntil(FailoverDeadline, func() bool { return c.GetOwner(0) != second }) {
		t.Errorf("%v is still the owner after %v", second, FailoverDeadline)
	}
}

func TestScenarioQueuedFramesDoNotHideFailedController(t *testing.T) {
	// Each of the other nodes hears the controller in turn, so one of them is its first standby.
	for index := range 4 {
		c := startCluster(t, NewSettings(5))
		controller := c.GetController()
		listener := c.listOtherNodes([]*Node{controller.Node})[index]
		c.Throttle([]*Node{controller.Node}, []*Node{listener}, 70)
		c.RunFor(FailoverDeadline)
		controller.Pause()
		if !c.RunUntil(FailoverDeadline/2, func() bool { return c.GetController() != controller }) {
			t.Errorf("%v is still the controller after %v, while %v receives its queued frames",
				controller, FailoverDeadline/2, listener)
		}
	}
}

func TestBusyOwnerWithSlowLinksIsReplaced(t *testing.T) {
	t.Parallel()
	for _, writesPerSecond := range []time.Duration{800, 1250} {
		settings := NewSettings(9)
		settings.ShardCount = 36
		c := startCluster(t, settings)
		slowShard, busyShard := findShardsWithOnlyOwnerInCommon(t, c)
		owner := c.GetOwner(slowShard)
		var write func()
		write = func() {
			c.client.Start(c.NewPut(c.FindAccount(busyShard, c.random.IntN(100)), "key", ""), 0)
			c.After(time.Second/writesPerSecond, write)
		}
		write()
		c.RunFor(3 * time.Second)
		c.Throttle([]*Node{owner.Node}, listNodes(c.GetFollowers(slowShard)), throttledBytesPerSecond)
		startBusyShard(c, slowShard)
		if !c.RunUntil(FailoverDeadline, func() bool { return c.GetOwner(slowShard) != owner }) {
			t.Errorf("at %d writes/s %v is still the owner after %v, and a write gives %v", writesPerSecond,
				owner, FailoverDeadline, c.Wait(c.Send(owner, c.newProbe(slowShard))).Failure)
		}
	}
}

func findShardsWithOnlyOwnerInCommon(t *testing.T, c *Cluster) (_, _ record.ShardID) {
	t.Helper()
	for _, shard := range c.listShards() {
		replicas := c.GetConfig(shard).Replicas
		for other := range shard {
			config := c.GetConfig(other)
			if config.Owner() == replicas[0] && !config.HasReplica(replicas[1]) && !config.HasReplica(replicas[2]) {
				return shard, other
			}
		}
	}
	t.Fatal("no two shards of one owner have disjoint followers")
	return 0, 0
}

// Heartbeats pass the entries, as they do while those queue in their log, so only the owner sees that they are late.
func TestSlowOwnerIsReplacedWhileItsReportsAreQueued(t *testing.T) {
	settings := NewSettings(4)
	settings.ShardCount = 4
	runScenario(t, settings, func(s *scenario) {
		var shard record.ShardID
		for s.GetOwner(shard) == s.GetController() {
			shard++
		}
		owner := s.GetOwner(shard)
		s.matchFrames(Hold, func(frame *Frame) bool {
			return frame.From == owner && (frame.Type == wire.FrameReport || frame.Type == wire.FrameAppend)
		})
		s.Send(owner, s.newProbe(shard))
		s.require(s.RunUntil(FailoverDeadline/2, func() bool { return s.GetOwner(shard) != owner }), "another owner")
	})
}
