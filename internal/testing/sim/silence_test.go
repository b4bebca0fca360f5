package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
)

func startBusyCluster(t *testing.T) *Cluster {
	t.Parallel()
	settings := NewSettings(9)
	settings.ShardCount = 18
	c := startCluster(t, settings)
	for shard := range record.ShardID(settings.ShardCount) {
		startBusyShard(c, shard)
	}
	c.RunFor(5 * time.Second)
	return c
}

func (c *Cluster) listPlainProcesses() []*Process {
	return slices.DeleteFunc(slices.Clone(c.processes), func(p *Process) bool { return p == c.GetController() })
}

func (c *Cluster) pauseFor(p *Process, duration time.Duration) {
	p.Pause()
	c.RunFor(duration)
	p.Resume()
	c.RunFor(time.Second)
}

func (c *Cluster) countFailovers() uint64 {
	return c.GetController().Core.GetSnapshot().Failovers.Count
}

func TestBusyNodesThatFailTogetherShareOneEarlyFailover(t *testing.T) {
	c := startBusyCluster(t)
	for _, p := range c.listPlainProcesses()[:2] {
		c.RunFor(100 * time.Millisecond)
		p.CrashSilently()
	}
	startedAt := c.Now()
	waitUntil(t, c, "a failover", func() bool { return countDownMembers(c) > 0 })
	if elapsed, limit := c.Now()-startedAt, 750*time.Millisecond; elapsed > limit || countDownMembers(c) != 2 {
		t.Errorf("%d members were down after %v, expected 2 within %v", countDownMembers(c), elapsed, limit)
	}
	c.RequireWritable()
	if count := c.countFailovers(); count != 2 {
		t.Errorf("the controller counts %d failovers, expected 2", count)
	}
}

func TestStallsRaiseTheSilenceTimeout(t *testing.T) {
	c := startBusyCluster(t)
	// Repeated stalls of one node would count as slow links.
	for index, durationMs := range []int{550, 750, 400, 750} {
		c.pauseFor(c.listPlainProcesses()[index], time.Duration(durationMs)*time.Millisecond)
	}
	c.pauseFor(c.GetController(), 750*time.Millisecond)
	if count := c.countFailovers(); count > 0 {
		t.Errorf("stalls of under %v caused %d failovers", peer.SilenceTimeout, count)
	}
}

func TestNodeThatReachesOnePeerGetsTheWholeTimeout(t *testing.T) {
	c := startBusyCluster(t)
	owner := c.findPlainOwner()
	follower := c.GetFollowers(c.listOwnedShards(owner)[0])[0]
	rule := c.InterceptFrames(func(frame *Frame) Action {
		if frame.From == owner && frame.To != follower {
			return Hold
		}
		return Pass
	})
	c.RunFor(750 * time.Millisecond)
	rule.Remove()
	rule.Release()
	c.RunFor(time.Second)
	if count := c.countFailovers(); count > 0 {
		t.Errorf("the stall of all links but one caused %d failovers", count)
	}
}

func TestIdleNodeMayStallAsLongAsBusyOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, NewSettings(6))
	for index := range 4 * len(c.Nodes) {
		c.pauseFor(c.Nodes[index/4].Process, 550*time.Millisecond)
	}
	if count := c.countFailovers(); count > 0 {
		t.Errorf("the stalls caused %d failovers", count)
	}
}

func TestSoleSurvivorTakesOverWithOneMapUpdate(t *testing.T) {
	c := startClusterWithLogs(t, 9, 1)
	owner, survivor := c.GetOwner(0), c.GetFollowers(0)[1]
	owner.CrashSilently()
	c.GetFollowers(0)[0].CrashSilently()
	waitUntil(t, c, "a failover", func() bool { return c.GetOwner(0) == survivor })
	if !c.GetConfig(0).IsActive {
		t.Error("the survivor's epoch needs a second update for its activation")
	}
	c.RequireWritable()
}
