package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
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
	// Each of the other nodes receives messages from the controller in turn, so one of them is the first controller
	// candidate.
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

// measureSlowSuccessorOutage pauses an owner and throttles its successor, whose event loop is busy for stallDuration
// in every interval. The successor is the controller, so its reports do not queue on those links. The outage lasts from
// the pause until a third owner has accepted a write. With isDuringTakeover, the links are slow from the pause on.
func measureSlowSuccessorOutage(
	t *testing.T, stallDuration, interval time.Duration, isDuringTakeover bool,
) time.Duration {
	t.Helper()
	settings := NewSettings(7)
	// All links have delays, as on an overloaded machine. Otherwise the successor would hand over as degraded.
	settings.ShardCount, settings.NetworkDelay = 28, 100*time.Millisecond
	c := startCluster(t, settings)
	c.ClientTraffic.FrameTime = time.Microsecond
	successor, shards := c.GetController(), c.listShards()
	index := slices.IndexFunc(shards, func(shard record.ShardID) bool {
		return c.GetMap().Target.GetSuccessorID(shard) == c.GetMap().FindMember(successor.Incarnation).ID
	})
	if index < 0 {
		t.Fatalf("the controller %v is the successor of no shard", successor)
	}
	shard, pausedAt := shards[index], c.Now()
	c.GetOwner(shard).Pause()
	hasTakenOver := func() bool { return c.GetOwner(shard) == successor }
	if isDuringTakeover {
		// Its takeovers wait behind these writes.
		for _, owned := range c.listOwnedShards(successor) {
			startBusyShard(c, owned)
		}
	} else {
		waitUntil(t, c, "the successor's takeover", hasTakenOver)
		c.RequireWritable()
	}
	var stall func()
	stall = func() {
		successor.addWork(stallDuration)
		c.After(interval, stall)
	}
	stall()
	c.Throttle([]*Node{successor.Node}, c.Nodes, throttledBytesPerSecond)
	startBusyShard(c, shard)
	waitUntil(t, c, "the successor's takeover", hasTakenOver)
	if !c.RunUntil(2*FailoverDeadline, func() bool { return c.GetOwner(shard) != successor }) {
		t.Fatalf("%v is still the owner after %v", successor, 2*FailoverDeadline)
	}
	c.RequireWritable()
	return c.Now() - pausedAt
}

func TestScenarioSlowSuccessorIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for _, stallDuration := range []time.Duration{0, 300 * time.Millisecond} {
		for _, isDuringTakeover := range []bool{false, true} {
			outage := measureSlowSuccessorOutage(t, stallDuration, 3*time.Second, isDuringTakeover)
			if outage > FailoverDeadline {
				t.Errorf("with stalls of %v and isDuringTakeover=%t the outage lasted %v, expected at most %v",
					stallDuration, isDuringTakeover, outage, FailoverDeadline)
			}
		}
	}
}

func TestSaturatedSuccessorWithSlowLinksIsReplacedInTime(t *testing.T) {
	t.Parallel()
	var err error
	outage := measureSlowSuccessorOutage(t, 400*time.Millisecond, 500*time.Millisecond, true)
	if outage > FailoverDeadline {
		err = fmt.Errorf("the outage lasted %v", outage)
	}
	knownbug.ExpectFailure(t, "saturated-slow-owner-stays", "the outage lasted", err)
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

func TestScenarioStarvedOwnerHandsOverUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, NewSettings(6))
	owner := c.GetOwner(0)
	repair := c.starve(owner)
	startBusyShard(c, 0)
	if !c.RunUntil(10*time.Second, func() bool { return c.GetOwner(0) != owner }) {
		t.Fatalf("%v is still the owner after 10 s with a tenth of its processor time", owner)
	}
	if c.RunUntil(time.Minute, func() bool { return c.GetOwner(0) == owner }) ||
		!c.GetMap().Shards[0].Current().HasReplica(owner.Incarnation) {
		t.Fatalf("%v is not a follower while it is starved", owner)
	}
	repair()
	if !c.RunUntil(time.Minute, func() bool { return c.GetOwner(0) == owner }) {
		t.Errorf("%v is not the owner again a minute after its recovery", owner)
	}
}

// In a cluster of three a quarantined member is a follower, so its link is one of the owner's two slow ones.
func TestScenarioSlowOwnerWithQuarantinedFollowerIsReplacedInTime(t *testing.T) {
	c := startClusterWithHeldNode(t)
	waitUntil(t, c, "a quarantined follower", func() bool {
		return slices.ContainsFunc(c.GetMap().Members, func(member clustermap.Member) bool {
			return member.IsQuarantined && c.GetConfig(0).HasReplica(member.Incarnation)
		})
	})
	owner := c.GetOwner(0)
	c.Throttle([]*Node{owner.Node}, c.Nodes, throttledBytesPerSecond)
	if !c.RunUntil(FailoverDeadline/2, func() bool { return c.GetOwner(0) != owner }) {
		t.Errorf("%v is still the owner after %v", owner, FailoverDeadline/2)
	}
}

// Each frame takes seconds, so no link is silent, and the owners exceed the budget of evictions for slow links.
func TestOwnersWithBlockedLinksAreReplacedInTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		ownerCount, bytesPerSecond int
		throttlesInbound           bool
	}{{2, 300, false}, {2, 5000, true}, {2, 15_000, true}, {3, 9000, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			settings := NewSettings(7)
			settings.Seed, settings.ShardCount = 1, 14
			c := startCluster(t, settings)
			nodes := c.listOtherNodes([]*Node{c.GetController().Node})[:test.ownerCount]
			c.Throttle(nodes, c.Nodes, test.bytesPerSecond)
			if test.throttlesInbound {
				c.Throttle(c.Nodes, nodes, test.bytesPerSecond)
			}
			// The evicted owners return within this time.
			if outage := measureLargeWriteOutage(c, 3*FailoverDeadline); outage > FailoverDeadline {
				t.Errorf("a shard acknowledged no write for %v, expected at most %v", outage, FailoverDeadline)
			}
		})
	}
}

// measureLargeWriteOutage writes 30 KB a second to each shard, and returns the longest time without an acknowledgement.
func measureLargeWriteOutage(c *Cluster, duration time.Duration) (outage time.Duration) {
	startedAt, acknowledgedAt := c.Now(), map[record.ShardID]time.Duration{}
	for ; c.Now() < startedAt+duration && c.Err() == nil; c.RunFor(time.Second) {
		for _, shard := range c.listShards() {
			outage = max(outage, c.Now()-max(startedAt, acknowledgedAt[shard]))
			call := c.NewPut(c.FindAccount(shard, 1), "key", strings.Repeat("v", 30_000))
			call.onDone = func() {
				if call.IsOK() {
					acknowledgedAt[shard] = c.Now()
				}
			}
			c.client.Start(call, 5*time.Second)
		}
	}
	return outage
}
