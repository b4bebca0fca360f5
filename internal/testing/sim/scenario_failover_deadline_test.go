package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestRecoveryAfterRepeatedDeathsMeetsDeadline(t *testing.T) {
	settings := newQuorumSettings(3)
	settings.BucketLatency = 500 * time.Millisecond
	c := startCluster(t, settings)
	requirePut(t, c, "key", "value")
	c.RunFor(logstream.FlushDeadline)
	// Each set of replicas dies as soon as its epoch is active, so the next must account for all before it.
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

// startClusterAtLogLimit has a slow bucket, and only the log limit starts its checkpoints. No gap fill ends between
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
	s.matchFrames(Drop, func(frame *Frame) bool { return frame.Type == wire.FrameGapFill })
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

// Both sides reach the bucket, so no node is silent, and P5 applies.
func TestCutOffReplicasAreReplacedInTimeWithSlowPuts(t *testing.T) {
	settings := NewSettings(6)
	settings.ShardCount = 12
	runScenario(t, settings, func(s *scenario) {
		// As in the S3 stand-in, a LIST or DELETE is as slow as a PUT.
		latency := s.matchRequests(Hold, func(request *BucketRequest) bool { return request.Method != MethodGet })
		latency.drawHoldTime = func() time.Duration { return 2 * time.Second }
		s.RunFor(FailoverDeadline)
		s.RequireWritable()
		listReplicas := func(shard record.ShardID) []*Process {
			return append(s.GetFollowers(shard), s.GetOwner(shard))
		}
		shards := s.listShards()
		index := slices.IndexFunc(shards, func(shard record.ShardID) bool {
			return !slices.Contains(listReplicas(shard), s.GetController())
		})
		s.require(index >= 0, "a shard without a replica on the controller")
		shard, partitionedAt := shards[index], s.Now()
		replicas := listReplicas(shard)
		s.isolate(replicas...)
		// The replicas briefly go on acknowledging writes, but not those from the controller's side.
		s.waitUntil("an owner on the controller's side", func() bool {
			return !slices.Contains(replicas, s.GetOwner(shard))
		})
		s.requireWritable(shards, stepTimeout)
		outage := s.Now() - partitionedAt
		s.require(outage <= FailoverDeadline, "a recovery within %v, but it took %v", FailoverDeadline, outage)
	})
}

// The silent processes hold the only copies of an acknowledged write, which the audit reads after their return.
func TestShardWithSilentHoldersIsWritableInTime(t *testing.T) {
	for name, listSilent := range map[string]func(*scenario) []*Process{
		"replicas":  func(s *scenario) []*Process { return []*Process{s.owner, s.first, s.second} },
		"witnesses": func(s *scenario) []*Process { return append([]*Process{s.owner, s.first}, s.witnesses...) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				if name == "witnesses" {
					s.dropEntriesTo(s.second)
				}
				s.matchFlushes(Drop, listSilent(s)...)
				s.put("key", "unflushed")
				for _, p := range listSilent(s) {
					p.Pause()
				}
				s.RunFor(5 * time.Minute)
				var err error
				if write := s.Execute(s.newPut("later", "value")); !write.IsOK() && s.getStartedEpoch() <= 1 {
					err = fmt.Errorf("the shard still waits: %w", write.Failure)
				}
				knownbug.ExpectFailure(s.t, "silent-replicas-block-shard", "the shard still waits", err)
			})
		})
	}
}
