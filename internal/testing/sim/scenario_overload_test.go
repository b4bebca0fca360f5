package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/admission"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// openLoad sends single attempts at a fixed rate, as a client that ignores credits and retry times would.
type openLoad struct {
	// The latencies are those since the last reset.
	served, refused []time.Duration
	isStopped       bool
}

func startOpenLoad(c *Cluster, interval time.Duration, newCall func() (record.ShardID, *Call)) *openLoad {
	load := new(openLoad)
	var send func()
	send = func() {
		if load.isStopped {
			return
		}
		shard, call := newCall()
		sentAt := c.Now()
		call = c.Send(c.GetOwner(shard), call)
		call.onDone = func() {
			if call.IsOK() {
				load.served = append(load.served, c.Now()-sentAt)
			} else {
				load.refused = append(load.refused, c.Now()-sentAt)
			}
		}
		c.After(interval, send)
	}
	send()
	return load
}

func (l *openLoad) reset() { l.served, l.refused = nil, nil }

func startAccountLoad(c *Cluster, accountIndex, valueBytes int, interval time.Duration) *openLoad {
	value := strings.Repeat("v", valueBytes)
	return startOpenLoad(c, interval, func() (record.ShardID, *Call) {
		return 0, c.NewPut(c.FindAccount(0, accountIndex), "key", value)
	})
}

func TestScenarioExcessOfOneAccountIsRefusedAtOnceAndEndsWithIt(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond, valueBytes = 10 << 20, 16 << 10
	const capacity = linkBytesPerSecond / valueBytes
	settings := NewSettings(3)
	settings.Limits.BufferBytes, settings.Limits.FollowerLogBytes, settings.Limits.RequestBytes = 1<<28, 1<<28, 1<<24
	settings.Storage.MemtableLimitBytes = 1 << 28
	c := startCluster(t, settings)
	c.Throttle(c.Nodes, c.Nodes, linkBytesPerSecond)
	flood := startAccountLoad(c, 0, valueBytes, time.Second/(3*capacity))
	other := startAccountLoad(c, 1, 100, 10*time.Millisecond)
	c.RunFor(2 * admission.MaxDelay)
	flood.reset()
	c.RunFor(time.Second)
	if len(flood.served) < capacity*9/10 || slices.Max(flood.served) > 250*time.Millisecond {
		t.Errorf("the flood got %d writes a second in up to %v, expected 90%% of %d within 250 ms",
			len(flood.served), slices.Max(flood.served), capacity)
	}
	if longest := slices.Max(flood.refused); longest > 4*settings.NetworkDelay {
		t.Errorf("a refusal took %v, expected one round trip", longest)
	}
	if len(other.refused) > 0 || slices.Max(other.served) > admission.TargetDelay {
		t.Errorf("another account had %d writes refused, and waited up to %v",
			len(other.refused), slices.Max(other.served))
	}
	flood.isStopped = true
	c.RunFor(3 * admission.TargetDelay)
	other.reset()
	c.RunFor(time.Second)
	if longest := slices.Max(other.served); longest > 8*settings.NetworkDelay {
		t.Errorf("a write took %v after the flood, expected two round trips", longest)
	}
}

// Checkpoints are so slow that new writes would take all memory that they are allowed.
func TestScenarioRollingKillsWithFullMemoryKeepFailoverDeadline(t *testing.T) {
	t.Parallel()
	settings := NewSettings(6)
	settings.ShardCount, settings.BucketLatency = 48, 500*time.Millisecond
	settings.Storage.MemtableLimitBytes, settings.Limits.FollowerLogBytes = 120_000, 185_000
	settings.Limits.BufferBytes, settings.Limits.StreamReadBytes = 60_000, 90_000
	c := startCluster(t, settings)
	value := strings.Repeat("v", 1000)
	load := startOpenLoad(c, 2*time.Millisecond, func() (record.ShardID, *Call) {
		shard := drawOne(c.random, c.listShards()...)
		return shard, c.NewPut(c.FindAccount(shard, c.random.IntN(maxShardAccountCount)), "key", value)
	})
	c.RunFor(10 * time.Second)
	if len(load.refused) == 0 {
		t.Fatal("the load does not fill the nodes' memory")
	}
	c.WatchMemory(time.Second)
	for _, n := range c.Nodes {
		for _, shard := range c.listShards() {
			c.startProbe(shard, FailoverDeadline, func() {})
		}
		n.Restart()
		c.RunFor(3 * time.Second)
	}
	c.RunFor(FailoverDeadline)
}

// Each of four owners gets its large write to one follower only, and a hedge of it to no witness. That fills
// every buffer with an entry which needs a further node to commit.
func TestScenarioBuffersFullOfUncommittedEntriesDrain(t *testing.T) {
	settings := NewSettings(4)
	settings.ShardCount, settings.Limits.BufferBytes = 16, 3000
	runScenario(t, settings, func(s *scenario) {
		s.RequireWritable()
		s.RunFor(logstream.FlushDeadline)
		value := strings.Repeat("v", 3*int(settings.Limits.BufferBytes))
		delayed := s.matchFrames(Hold, func(frame *Frame) bool {
			isSecond := frame.Type == wire.FrameAppend && frame.To == s.GetFollowers(frame.Shard)[1]
			return len(frame.Fragment.Entries) > 0 && isSecond
		})
		hedges := s.matchFrames(Drop, func(frame *Frame) bool { return frame.Type == wire.FrameHedge })
		shards := s.selectShardsWithDistinctRoles(nil)
		s.require(len(shards) == len(s.Nodes), "a shard for each node")
		for _, shard := range shards {
			s.Send(s.GetOwner(shard), s.NewPut(s.FindAccount(shard, 0), "key", value))
		}
		s.RunFor(200 * time.Millisecond)
		delayed.removeAndRelease()
		s.RequireWritable()
		s.require(s.GetConfig(shards[0]).Epoch == 1, "no failover")
		hedges.Remove()
	})
}

// selectShardsWithDistinctRoles extends selected until each node owns one shard and is the first follower of one.
func (s *scenario) selectShardsWithDistinctRoles(selected []record.ShardID) []record.ShardID {
	if len(selected) == len(s.Nodes) {
		return selected
	}
	for shard := range record.ShardID(s.Settings.ShardCount) {
		isUsable := s.GetOwner(shard) == s.Nodes[len(selected)].Process
		for _, other := range selected {
			isUsable = isUsable && s.GetFollowers(other)[0] != s.GetFollowers(shard)[0]
		}
		if isUsable {
			if found := s.selectShardsWithDistinctRoles(append(selected, shard)); found != nil {
				return found
			}
		}
	}
	return nil
}

// One account's reads need six times the node's link. All calls together need 156% of its processor, and the
// other accounts' writes 52%.
func TestHotAccountStarvesNoOtherAccountOfDistantClient(t *testing.T) {
	const duration, maxLatency = 8 * time.Second, 4 * time.Second
	const readsPerWrite, stepsPerWrite = 2, 200
	delaysMs := []int{10, 10, 20, 75}
	l := startClientLoad(t, 3, 1, len(delaysMs))
	l.ClientTraffic.BytesPerSecond, l.ClientTraffic.FrameTime = 6<<20, 260*time.Microsecond
	l.Execute(l.NewPut("hot", "k", strings.Repeat("v", 10_000)))
	for index, delayMs := range delaysMs {
		l.clients[index].Delay = time.Duration(delayMs) * time.Millisecond
	}
	results, value, pendingCount := make([]loadResult, len(l.clients)), strings.Repeat("v", 1000), 0
	for endAt := l.now + duration; l.now < endAt && l.Err() == nil; l.RunFor(2 * time.Millisecond) {
		for index, client := range l.clients {
			for range readsPerWrite {
				// A condition that never holds keeps the reads from sharing requests.
				read := l.NewGet("hot", "k")
				read.query.IfNotRevision = record.Position{Index: l.random.Uint64()}
				client.Start(read, FailoverDeadline)
			}
			call, startedAt := l.NewPut("u"+strconv.Itoa(l.random.IntN(2000)), "k", value), l.now
			call.onDone = func() {
				pendingCount--
				results[index].latencies = append(results[index].latencies, l.now-startedAt)
				if !call.IsOK() {
					results[index].failureCount++
				}
			}
			pendingCount++
			client.Start(call, FailoverDeadline)
			l.stepCount -= stepsPerWrite
		}
	}
	l.RunUntil(2*FailoverDeadline, func() bool { return pendingCount == 0 })
	if pendingCount > 0 || l.Err() != nil {
		t.Fatalf("the run ended with %d pending writes", pendingCount)
	}
	for index, result := range results {
		longest := slices.Max(result.latencies)
		t.Logf("client %d: p99 %v, maximum %v", index, result.getP99(), longest)
		if result.failureCount > 0 || longest > maxLatency {
			t.Errorf("client %d: %d writes failed, and one took %v, expected none and at most %v",
				index, result.failureCount, longest, maxLatency)
		}
	}
}

// The owner stops watching a follower that is dead. No other node can replace it, so the epoch stays.
func TestScenarioOwnerWithDeadFollowersRefusesWrites(t *testing.T) {
	runScenario(t, NewSettings(3), func(s *scenario) {
		s.first.CrashSilently()
		s.second.CrashSilently()
		s.DeclareDead(s.first, stepTimeout)
		s.waitUntil("the owner to learn of the death", func() bool {
			return s.owner.Core.GetMap().GetState(s.first.Incarnation) == clustermap.Dead
		})
		s.RunFor(settleTime)
		s.requireCode(s.Wait(s.Send(s.owner, s.newPut("key", "value"))), record.CodeUnavailable)
	})
}

func TestLargeConditionalWriteLeavesCapacityForOtherAccounts(t *testing.T) {
	settings := newCheckpointSettings()
	settings.Limits.RequestBytes = 20_000
	runScenario(t, settings, func(s *scenario) {
		s.require(s.Execute(s.NewPut("light", "initial", "value")).IsOK(), "the write to succeed")
		s.RunFor(stepTimeout)
		held := s.matchRequests(Hold, isGetOfTable)
		create := func(account string, valueBytes int) *Call {
			defer s.RunFor(10 * time.Millisecond)
			return s.Send(s.owner, s.NewWrite(record.WriteHeader{Account: []byte(account)}, record.Operation{
				Collection: []byte("c0"), Key: []byte("initial"), Value: make([]byte, valueBytes), IfAbsent: true,
			}))
		}
		create(scenarioAccount, 15_000)
		if failure := create("light", 1).Failure; failure != nil {
			s.t.Errorf("the light account's write failed: %v", failure)
		}
		s.require(create(scenarioAccount, 1).Failure != nil, "a refusal of the heavy account")
		held.removeAndRelease()
	})
}
