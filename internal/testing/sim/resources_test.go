package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

func TestFewNodesRecoverManyLogsWithinLoweredMemoryLimits(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			recoverManyLogsOnFewNodes(t, seed)
		})
	}
}

func recoverManyLogsOnFewNodes(t *testing.T, seed uint64) {
	settings := NewSettings(15)
	settings.Seed = seed
	settings.ShardCount, settings.Storage.CheckpointAge, settings.Storage.IdleDelay = 60, time.Hour, time.Hour
	// Inherited unflushed entries may exceed the buffer, as the guarantees state, so its limit is not lowered.
	settings.Limits.BufferBytes = 50_000
	c := startCluster(t, settings)
	for round := range 25 {
		for _, shard := range c.listShards() {
			c.Execute(c.NewPut(c.FindAccount(shard, round), strconv.Itoa(round), strings.Repeat("v", 5000)))
		}
	}
	c.RunFor(logstream.FlushDeadline)
	for _, p := range c.processes {
		p.Crash()
		c.DeclareDead(p, readyTimeout)
	}
	c.Settings.Storage.MemtableLimitBytes, c.Settings.Limits.FollowerLogBytes = 1_000_000, 100_000
	c.WatchMemory(pollInterval / 5)
	for _, n := range c.Nodes[:3] {
		n.Restart()
	}
	c.requireWritable(c.listShards(), readyTimeout)
	if c.Coverage[PathMemoryPressure] == 0 {
		t.Error("no process came near its memory limits")
	}
}

func TestMapDoesNotGrowWithRestarts(t *testing.T) {
	const restartCount = 30
	settings := NewSettings(6)
	settings.ShardCount, settings.Storage.CheckpointAge, settings.Storage.IdleDelay = 12, time.Hour, time.Hour
	c := startCluster(t, settings)
	measurePeakCount := func() (peakCount int) {
		for range restartCount {
			c.Nodes[c.random.IntN(2)].Restart()
			c.RunFor(3 * time.Second)
			c.RequireWritable()
			count := len(c.GetMap().Members)
			for _, shard := range c.GetMap().Shards {
				count += len(shard.Configs)
			}
			peakCount = max(peakCount, count)
		}
		return peakCount
	}
	if first, _, last := measurePeakCount(), measurePeakCount(), measurePeakCount(); last > first*3/2 {
		t.Errorf("the map had up to %d members and configurations in the first %d restarts, and %d in the last",
			first, restartCount, last)
	}
}

func TestScenarioOnlyRegistrationsOfEndedProcessesAreDeleted(t *testing.T) {
	c := startCluster(t, NewSettings(4))
	isController := func(n *Node) bool { return n.Process.Incarnation == c.GetMap().Controller }
	n := slices.DeleteFunc(slices.Clone(c.Nodes), isController)[0]
	n.Restart()
	c.RequireReady()
	// The next process ends before it joins, and the one after it waits through two sweeps.
	member, partition := n.Process, c.Isolate(n)
	rule := c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Process.Node == n && isMapPut(request) {
			return Drop
		}
		return Pass
	})
	n.Restart()
	c.RunFor(time.Second)
	n.Restart()
	c.RunFor(2*logstream.SweepInterval + time.Minute)

	expected := []string{clustermap.RegistrationKeyPrefix + member.Incarnation.String()}
	for _, running := range c.Nodes {
		expected = append(expected, clustermap.RegistrationKeyPrefix+running.Process.Incarnation.String())
	}
	slices.Sort(expected)
	if actual := c.ListKeys(clustermap.RegistrationKeyPrefix); !slices.Equal(actual, expected) {
		t.Errorf("the registrations are %v, expected %v", actual, expected)
	}
	rule.Remove()
	partition.Heal()
	if !c.RequireReady() || n.Process.IsEnded() {
		t.Errorf("the waiting process has not joined: %v", c.Err())
	}
}
