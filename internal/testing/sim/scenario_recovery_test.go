package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/recovery"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const longLogRecordCount = 200

// startWithLongLog returns a cluster whose shard 0 has a flushed log of 1 MB from several owners. The processes that
// start from now on have memory for about a sixth of it.
func startWithLongLog(t *testing.T, seed uint64) (_ *Cluster, account string) {
	settings := NewSettings(3)
	settings.Seed, settings.ShardCount, settings.Limits.BufferBytes = seed, 3, 20_000
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
	settings.Storage.InheritedLogDelay = time.Hour
	c := startCluster(t, settings)
	account = c.FindAccount(0, 0)
	for index := range longLogRecordCount {
		c.Execute(c.NewPut(account, strconv.Itoa(index), strings.Repeat("v", 5000)))
		if index%2 == 1 {
			c.RunFor(logstream.FlushDeadline)
		}
		if seed%2 == 1 && index%70 == 69 {
			c.GetOwner(0).Node.Restart()
			c.RequireWritable()
		}
	}
	if checkpoint := c.GetCheckpoint(0); !checkpoint.IsZero() {
		t.Fatalf("shard 0 has checkpoint %v, expected none", checkpoint)
	}
	c.Settings.Storage.MemtableLimitBytes, c.Settings.Limits.FollowerLogBytes = 120_000, 60_000
	return c, account
}

func restartAllNodes(c *Cluster) {
	for _, n := range c.Nodes {
		p := n.Process
		p.Crash()
		c.DeclareDead(p, readyTimeout)
	}
	for _, n := range c.Nodes {
		n.Restart()
	}
}

// The cluster's checker compares each read with the model.
func readLongLog(c *Cluster, account string) {
	c.requireWritable([]record.ShardID{0}, readyTimeout)
	for index := range longLogRecordCount {
		c.Execute(c.NewGet(account, strconv.Itoa(index)))
	}
}

func TestLogBeyondMemoryIsRecoveredInParts(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c, account := startWithLongLog(t, seed)
			restartAllNodes(c)
			c.WatchMemory(pollInterval / 5)
			if seed >= 4 {
				// The next owner must continue from the checkpoint of a part.
				if !c.RunUntil(readyTimeout, func() bool { return !c.GetCheckpoint(0).IsZero() }) {
					t.Fatal("no part of the log was checkpointed")
				}
				c.GetOwner(0).Node.Restart()
			}
			readLongLog(c, account)
		})
	}
}

// The log fits a recovery's memory, but not together with its duplicates in the streams of its other owners.
func TestDuplicateEntriesDoNotSplitLog(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			settings := NewSettings(3)
			settings.Seed, settings.Limits.StreamReadBytes = seed, 20_000
			settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
			settings.Storage.InheritedLogDelay = time.Hour
			c := startCluster(t, settings)
			account, recordCount := c.FindAccount(0, 0), 0
			flushRecord := func(valueBytes int) {
				c.Execute(c.NewPut(account, strconv.Itoa(recordCount), strings.Repeat("v", valueBytes)))
				recordCount++
				c.RunFor(logstream.FlushDeadline)
			}
			// A split would wait for its checkpoint.
			c.InterceptRequests(func(request *BucketRequest) Action {
				if request.Method == MethodPut && strings.Contains(request.Key, "/tables/") {
					return Hold
				}
				return Pass
			})
			// The followers flush the entries too, because the owner is late.
			owner := c.GetOwner(0)
			latePuts := c.InterceptRequests(func(request *BucketRequest) Action {
				if request.Process == owner && request.Method == MethodPut && strings.Contains(request.Key, "/log/") {
					return Hold
				}
				return Pass
			})
			flushRecord(70_000)
			latePuts.Remove()
			latePuts.Release()
			for range 2 {
				c.RunFor(logstream.FlushDeadline)
				c.GetOwner(0).Node.Restart()
				c.RequireWritable()
			}
			for range 6 {
				flushRecord(6000)
			}
			c.Settings.Storage.MemtableLimitBytes, c.Settings.Limits.FollowerLogBytes = 140_000, 40_000
			restartAllNodes(c)
			c.WatchMemory(pollInterval / 5)
			c.RequireWritable()
			for index := range recordCount {
				c.Execute(c.NewGet(account, strconv.Itoa(index)))
			}
		})
	}
}

// Both followers lack the log's start, and the next owner lacks its last entry too.
func TestStreamReadDoesNotWaitForFetches(t *testing.T) {
	c := startClusterWithLogs(t, 6, 1)
	dropFrames := func(frameType wire.FrameType, to *Process) *Rule {
		return c.InterceptFrames(func(frame *Frame) Action {
			if frame.Type == frameType && (to == nil || frame.To == to) {
				return Drop
			}
			return Pass
		})
	}
	put := func() { c.Execute(c.NewPut(c.FindAccount(0, 0), "key", strings.Repeat("v", 4000))) }
	dropFrames(wire.FrameGapFillReply, nil)
	owner, followers := c.GetOwner(0), c.GetFollowers(0)
	var successor *Process
	for _, follower := range followers {
		follower.Crash()
		c.RunFor(5 * time.Second)
		put()
		c.RunFor(5 * time.Second)
		for _, substitute := range c.GetFollowers(0) {
			if successor == nil && substitute != followers[1] {
				successor = substitute
			}
		}
	}
	appends, fetches := dropFrames(wire.FrameAppend, successor), dropFrames(wire.FrameFetchReply, successor)
	put()
	hasReadStream := false
	c.InterceptRequests(func(request *BucketRequest) Action {
		isSegmentGet := request.Method == MethodGet && strings.Contains(request.Key, "/log/")
		hasReadStream = hasReadStream || isSegmentGet && request.Process == successor
		return Pass
	})
	owner.Crash()
	c.RunFor(recovery.FetchTimeout)
	if c.GetOwner(0) != successor || !hasReadStream {
		t.Errorf("%s took over, and %s read a stream: %v", c.GetOwner(0).Node.ID, successor.Node.ID, hasReadStream)
	}
	appends.Remove()
	fetches.Remove()
	c.RequireWritable()
}

// putInSegments writes one record into each of count segments of the owner.
func (s *scenario) putInSegments(prefix string, count int) {
	for index := range count {
		s.put(prefix+strconv.Itoa(index), "value")
		s.waitForFlush(s.owner)
	}
}

func newLongLogSettings() Settings {
	settings := newQuorumScenarioSettings()
	settings.Storage.CheckpointAge, settings.Storage.IdleDelay = time.Hour, time.Hour
	return settings
}

func TestScenarioSurvivorReadsOnlyEndOfDeadStreams(t *testing.T) {
	const segmentCount = 60
	runScenario(t, newLongLogSettings(), func(s *scenario) {
		s.putInSegments("key", segmentCount)
		reads := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Method == MethodGet && strings.HasPrefix(request.Key, getStreamPrefix(s.owner))
		})
		s.owner.Node.Restart()
		s.first.Node.Restart()
		s.requireAcknowledgedValues()
		s.require(reads.hasMatched() && reads.matchCount < segmentCount/2,
			"few reads of the owner's stream, but got %d", reads.matchCount)
	})
}

func TestScenarioSurvivorFarBehindReadsWholeStreams(t *testing.T) {
	runScenario(t, newLongLogSettings(), func(s *scenario) {
		s.putInSegments("early", 2)
		lost := s.dropEntriesTo(s.second)
		s.putInSegments("late", 20)
		s.require(lost.hasMatched() && s.GetOwner(0) == s.owner, "the survivor to miss the entries of one epoch")
		s.owner.Node.Restart()
		s.first.Node.Restart()
		lost.Remove()
		s.requireAcknowledgedValues()
	})
}

func TestScenarioRecoveryReadsEndThatOnlyLearnerFlushed(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		frozen, learner, config := s.freezeMap(), s.spares[0], *s.GetConfig(0)
		config.Learners[0] = learner.Incarnation
		s.publishConfig(config)
		s.RunFor(logstream.FlushDeadline)
		s.matchFlushes(Drop, s.owner, s.first, s.second)
		s.putAt(s.owner, "key", "value")

		holders := []*Process{s.owner, s.first, s.second}
		for _, p := range holders {
			p.CrashSilently()
		}
		s.publishEpoch(s.spares[1], learner, s.spares[2])
		s.waitForFlush(learner)
		learner.CrashSilently()
		frozen.Remove()
		s.restartAndAwaitDeath(learner)
		s.restartAndAwaitDeath(holders...)
		// P1 permits a reported loss of this write, but the shard must serve.
		delete(s.acknowledged, "key")
		s.requireAcknowledgedValues()
	})
}

// An owner loses both followers of several shards, and fails soon after, on a network with long round trips.
func TestSoleSurvivorsLogsAreCopiedBeforeItFails(t *testing.T) {
	const transferBytes, entriesPerTransfer, transfersPerShard, roundTrip = 4 << 10, 8, 24, 40 * time.Millisecond
	settings := newInSyncScenarioSettings()
	// Five nodes on one feed leave the same two new followers for every shard.
	settings.NodeCount, settings.InitialNodeCount, settings.RackCount, settings.FeedCount = 5, 5, 5, 1
	settings.ShardCount, settings.NetworkDelay = 96, roundTrip
	settings.Limits.TransferBytes, settings.Limits.MaxResendBytes = transferBytes, transferBytes/2
	runScenario(t, settings, func(s *scenario) {
		shards := slices.DeleteFunc(s.listShards(), func(shard record.ShardID) bool {
			followers := s.GetFollowers(shard)
			return s.GetOwner(shard) != s.owner || !slices.Contains(followers, s.first) ||
				!slices.Contains(followers, s.second)
		})
		s.require(len(shards) > 1, "several shards with the same roles, but got %v", shards)
		for _, shard := range shards {
			var call *Call
			for index := range transfersPerShard * entriesPerTransfer {
				call = s.Send(s.owner, s.NewPut(s.FindAccount(shard, 0), strconv.Itoa(index),
					strings.Repeat("v", transferBytes/entriesPerTransfer*3/4)))
			}
			s.require(s.Wait(call).IsOK(), "a write to shard %d to succeed, but got %v", shard, call.Failure)
		}
		s.RunFor(logstream.FlushDeadline)
		isCopied := map[record.ShardID]bool{}
		s.InterceptFrames(func(frame *Frame) Action {
			if frame.Type == wire.FrameGapFillReply && len(frame.Fragment.Entries) > 0 &&
				frame.Fragment.Previous.Index == 0 && slices.Contains(shards, frame.Shard) {
				isCopied[frame.Shard] = true
			}
			return Pass
		})
		s.first.Crash()
		s.second.Crash()
		s.waitForEpochStart(2)
		startedAt := s.Now()
		s.waitUntil("a copy of each log", func() bool { return len(isCopied) == len(shards) })
		// Two followers that fetch different shards need half of this, and some round trips to start.
		elapsed, limit := s.Now()-startedAt, time.Duration(len(shards))*transfersPerShard*roundTrip
		s.t.Logf("%d logs were copied in %v", len(shards), elapsed)
		s.require(elapsed < limit, "the copies within %v", limit)

		s.RunFor(2 * roundTrip)
		downloads := s.matchRequests(Pass, func(request *BucketRequest) bool {
			return request.Priority == bucket.PriorityRecovery &&
				strings.HasPrefix(request.Key, getStreamPrefix(s.owner)+"log/")
		})
		s.owner.CrashSilently()
		s.requireWritable(shards, FailoverDeadline)
		s.require(!downloads.hasMatched(), "takeovers from memory, but got %d requests for the owner's stream",
			downloads.matchCount)
	})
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
