package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// The followers evict the log, so a recovery reads streams. One node dies at a time, and the new owner never does.
func TestRecoveryOutlastsRollingKillsOfFollowers(t *testing.T) {
	settings := newQuorumScenarioSettings()
	settings.Limits.FollowerLogBytes = 500
	runScenario(t, settings, func(s *scenario) {
		for index := range 20 {
			s.put(fmt.Sprint("key", index), strings.Repeat("v", 200))
			s.RunFor(time.Second)
		}
		delay := s.matchRequests(HoldReply, func(*BucketRequest) bool { return true })
		delay.drawHoldTime = func() time.Duration { return slowestBucketLatency - settings.BucketLatency }
		s.owner.Node.Restart()
		probe := s.client.Start(s.newProbe(0), FailoverDeadline)
		for s.Err() == nil && !s.RunUntil(time.Second, func() bool { return probe.IsDone }) {
			s.GetFollowers(0)[0].Node.Restart()
		}
		s.require(probe.IsDone && probe.Failure == nil, "a write within the failover deadline")
	})
}

// startClusterAtLogLimit has a slow bucket, and only the log limit starts its checkpoints. No backfill ends between
// kills, as on saturated processors.
func startClusterAtLogLimit(t *testing.T) *Cluster {
	settings := NewSettings(6)
	settings.ShardCount = 96
	settings.Storage.CheckpointAge = time.Hour
	settings.Limits.BufferBytes, settings.Limits.StreamReadBytes = 100_000, 32_000
	settings.Limits.MaxResendBytes = 300
	c := startCluster(t, settings)
	value := strings.Repeat("v", 1000)
	startOpenLoad(c, 10*time.Millisecond, func() (record.ShardID, *Call) {
		shard := drawOne(c.random, c.listShards()...)
		return shard, c.NewPut(c.FindAccount(shard, c.random.IntN(maxShardAccountCount)), "key", value)
	})
	c.RunFor(35 * time.Second)
	s := &scenario{Cluster: c, t: t}
	delay := s.matchRequests(HoldReply, func(*BucketRequest) bool { return true })
	delay.drawHoldTime = func() time.Duration { return slowestBucketLatency - settings.BucketLatency }
	s.matchFrames(Drop, func(frame *Frame) bool { return frame.Type == wire.FrameBackfill })
	return c
}

// The simulator charges no processor time, for which the downloads must leave two thirds of the deadline.
func TestScenarioRollingKillsAtLogLimitLeaveTimeForSaturation(t *testing.T) {
	t.Parallel()
	c := startClusterAtLogLimit(t)
	for _, n := range c.Nodes {
		for _, shard := range c.listShards() {
			c.startProbe(shard, FailoverDeadline/3, func() {})
		}
		n.Restart()
		c.RunFor(3 * time.Second)
	}
	c.RunFor(FailoverDeadline)
}

// No checkpoint that the first kill starts can end before the last, so only the log limit bounds these recoveries.
func TestScenarioKillsFasterThanCheckpointsKeepFailoverDeadline(t *testing.T) {
	t.Parallel()
	c := startClusterAtLogLimit(t)
	for _, n := range c.Nodes {
		c.RunFor(500 * time.Millisecond)
		n.Restart()
	}
	for _, shard := range c.listShards() {
		c.startProbe(shard, FailoverDeadline, func() {})
	}
	c.RunFor(2 * FailoverDeadline)
}
