package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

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
		var err error
		if !c.RunUntil(FailoverDeadline, func() bool { return c.GetOwner(slowShard) != owner }) {
			err = fmt.Errorf("%v is still the owner after %v, and a write gives %w",
				owner, FailoverDeadline, c.Wait(c.Send(owner, c.newProbe(slowShard))).Failure)
		}
		if writesPerSecond > 1000 {
			knownbug.ExpectFailure(t, "busy-slow-owner-stays", "is still the owner", err)
		} else if err != nil {
			t.Errorf("at %d writes/s: %v", writesPerSecond, err)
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

func TestShardLeavesMajorityWithoutBucket(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.injectBucketFault(bucketFaults["PUTs fail"], s.owner, s.first, s.second, s.spares[0], s.spares[1])
		// All five are stalled before the first can be evicted.
		s.After(FailoverDeadline, s.injectBucketFault(bucketFaults["PUTs fail"], s.processes...).Remove)
		s.put("key", "value")
		s.RunFor(stepTimeout)
		var err error
		if write := s.Execute(s.newPut("later", "value")); !write.IsOK() && s.GetOwner(0) == s.owner {
			err = fmt.Errorf("the owner stays, and replies %w", write.Failure)
		}
		knownbug.ExpectFailure(s.t, "bucket-fault-without-eviction", "the owner stays", err)
	})
}

func TestWriteOfPausedReplicasOutlivesTheirDeclaration(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.matchFlushes(Drop, s.owner, s.first, s.second)
		s.require(s.Execute(s.newPut("key", "unflushed")).IsOK(), "an acknowledgement")
		for _, p := range []*Process{s.owner, s.first, s.second} {
			p.Pause()
		}
		s.waitUntil("a loss report", func() bool { return len(s.GetMap().LossReports) > 0 })
		var err error
		if read := s.Execute(s.newGet("key")); !read.IsOK() {
			err = read.Failure
		}
		knownbug.ExpectFailure(s.t, "paused-replicas-declared-dead", "not_found", err)
	})
}

func TestFalselyDeclaredOwnerServesNoStaleRead(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.declarePairFalsely()
		s.waitForEpochStart(2)
		s.putAt(s.GetOwner(0), "key", "new")
		var err error
		read := s.Wait(s.Send(s.owner, s.newGet("key")))
		if read.Failure != nil && read.Failure.Code == record.CodeNotFound {
			err = read.Failure
		}
		knownbug.ExpectFailure(s.t, "paused-replicas-declared-dead", "not_found", err)
	})
}
