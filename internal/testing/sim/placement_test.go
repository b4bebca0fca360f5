package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// startClusterWithLogs returns a cluster whose logs take many round trips to copy.
func startClusterWithLogs(t *testing.T, nodeCount, shardCount int) *Cluster {
	t.Parallel()
	settings := NewSettings(nodeCount)
	settings.RackCount, settings.ShardCount, settings.NetworkDelay = 6, shardCount, 10*time.Millisecond
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
	settings.Limits.TransferBytes, settings.Limits.MaxResendBytes = 4<<10, 1<<10
	c := startCluster(t, settings)
	for range 20 {
		for _, shard := range c.listShards() {
			c.Send(c.GetOwner(shard), c.NewPut(c.FindAccount(shard, 0), "key", strings.Repeat("v", 1000)))
		}
		c.RunFor(pollInterval)
	}
	c.RunFor(5 * time.Second)
	return c
}

func (c *Cluster) listOwnedShards(p *Process) []record.ShardID {
	return slices.DeleteFunc(c.listShards(), func(shard record.ShardID) bool { return c.GetOwner(shard) != p })
}

func (c *Cluster) countShardsOf(nodeID string) int {
	return len(slices.DeleteFunc(c.listShards(), func(shard record.ShardID) bool {
		return c.GetOwner(shard).Node.ID != nodeID
	}))
}

func TestSuccessorsTakeOver(t *testing.T) {
	for name, remove := range map[string]func(*Process){
		"crash": (*Process).CrashSilently, "stop": (*Process).Stop,
		"drain": func(p *Process) { p.Node.cluster.Drain(p.Node) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLogs(t, 12, 240)
			owner, target := c.findPlainOwner(), c.GetMap().Target
			shards := c.listOwnedShards(owner)
			remove(owner)
			waitUntil(t, c, "new owners", func() bool { return len(c.listOwnedShards(owner)) == 0 })
			others := slices.DeleteFunc(slices.Clone(shards), func(shard record.ShardID) bool {
				successorID := target.GetSuccessorID(shard)
				// A planned move takes no node beyond 125% of the others' mean.
				return c.GetOwner(shard).Node.ID == successorID ||
					name == "stop" && c.countShardsOf(successorID) >= 240*125/100/11
			})
			// A drain is permanent, so its shards must also spread over the nodes that are no peers of the owner.
			if name != "drain" && len(others) > 0 || len(others) >= len(shards)/2 {
				t.Errorf("of %d shards, %v did not go to their successors", len(shards), others)
			}
			c.RequireWritable()
		})
	}
}

// No gap fill completes, so the oldest process always has the most complete logs.
func TestRollingKillsGiveNoNodeTwiceItsShare(t *testing.T) {
	c := startClusterWithLogs(t, 6, 120)
	gapFill := c.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameGapFillReply {
			return Drop
		}
		return Pass
	})
	for _, n := range c.Nodes {
		n.Restart()
		for range 3 * time.Second / pollInterval {
			c.RunFor(pollInterval)
			for _, other := range c.Nodes {
				if count, limit := len(c.listOwnedShards(other.Process)), 2*120/6; count > limit {
					t.Fatalf("after the kill of %s, %s owns %d shards, expected at most %d",
						n.ID, other.ID, count, limit)
				}
			}
		}
	}
	c.RequireWritable()
	gapFill.Remove()
	c.RequireReady()
	c.RequireBalance()
}

func TestShardsReturnInFewMapUpdates(t *testing.T) {
	for name, test := range map[string]struct {
		end     func(*Process)
		timeout time.Duration
	}{
		"restart": {func(p *Process) { p.Node.Restart() }, FailoverDeadline},
		// The process still has its logs.
		"resume": {(*Process).Resume, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLogs(t, 6, 240)
			owner := c.findPlainOwner()
			shards := c.listOwnedShards(owner)
			owner.Pause()
			c.RunFor(FailoverDeadline)
			firstVersion, returnedAt := c.GetMap().Version, c.Now()
			test.end(owner)
			owner = owner.Node.Process
			waitUntil(t, c, "the shards' return", func() bool { return slices.Equal(c.listOwnedShards(owner), shards) })
			elapsed := c.Now() - returnedAt
			c.RunFor(FailoverDeadline)
			count := c.GetMap().Version - firstVersion
			t.Logf("the return took %v and %d map updates", elapsed, count)
			if elapsed > test.timeout || count > 5 {
				t.Errorf("expected at most %v and 5 map updates", test.timeout)
			}
		})
	}
}

func TestDrainedNodeFollowsRatherThanLetShardsWait(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5} {
		settings := NewSettings(nodeCount)
		settings.ShardCount = 8
		c := startCluster(t, settings)
		drained, paused := c.Nodes[0].Process, c.Nodes[2:]
		isDrained := func() bool { return !c.GetMap().IsNeeded(drained.Incarnation) }
		c.Drain(drained.Node)
		waitUntil(t, c, "the drain", isDrained)
		for _, n := range paused {
			n.Process.Pause()
			c.RequireWritable()
			c.RunFor(5 * time.Second)
		}
		for _, n := range paused {
			n.Process.Resume()
		}
		waitUntil(t, c, "the second drain", isDrained)
	}
}

func TestHotOwnerIsRelievedWithinSeconds(t *testing.T) {
	t.Parallel()
	settings := NewSettings(6)
	settings.ShardCount = 24
	c := startCluster(t, settings)
	owner, isHot := c.GetOwner(0), true
	shards := c.listOwnedShards(owner)
	c.writeRoundRobin(0)
	c.writeRoundRobin(0)
	c.RunFor(10 * time.Second)
	var readHotAccount func()
	readHotAccount = func() {
		for range 100 {
			c.Send(owner, c.NewGet(c.FindAccount(0, 0), "k0"))
		}
		if isHot {
			c.After(25*time.Millisecond, readHotAccount)
		}
	}
	readHotAccount()
	if !c.pollUntil(5*time.Second, func() bool { return len(c.listOwnedShards(owner)) == 1 }) ||
		c.GetOwner(0) != owner {
		t.Errorf("the owner of the hot shard 0 has the shards %v, expected no other", c.listOwnedShards(owner))
	}
	isHot = false
	waitUntil(t, c, "the return of the shards", func() bool { return slices.Equal(c.listOwnedShards(owner), shards) })
}

func TestShortLogsShareRoundTrips(t *testing.T) {
	t.Parallel()
	settings := NewSettings(3)
	settings.ShardCount, settings.NetworkDelay, settings.Limits.MaxResendBytes = 600, 40*time.Millisecond, 1
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
	c := startCluster(t, settings)
	c.RequireWritable()
	c.RunFor(5 * time.Second)
	isCopied := map[record.ShardID]bool{}
	c.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameGapFillReply && len(frame.Fragment.Entries) > 0 {
			isCopied[frame.Shard] = true
		}
		return Pass
	})
	c.findPlainOwner().Node.Restart()
	startedAt := c.Now()
	waitUntil(t, c, "a copy of each log", func() bool { return len(isCopied) == settings.ShardCount })
	elapsed, limit := c.Now()-startedAt, 3*time.Second
	t.Logf("the logs were copied in %v", elapsed)
	if elapsed > limit {
		t.Errorf("expected at most %v", limit)
	}
}
