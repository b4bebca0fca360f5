package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func restartReplicasWithSlowPuts(t *testing.T, seed uint64, bucketLatency, putLatency time.Duration) error {
	settings := NewSettings(6)
	settings.Seed, settings.ShardCount, settings.BucketLatency = seed, 24, bucketLatency
	return restartWithSlowPuts(t, settings, putLatency, func(c *Cluster) []*Process {
		return append(c.GetFollowers(0), c.GetOwner(0))
	})
}

// As in the S3 stand-in, a LIST or DELETE is as slow as a PUT.
func slowDownPuts(c *Cluster, putLatency time.Duration) {
	c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodGet {
			return Pass
		}
		return Hold
	}).drawHoldTime = func() time.Duration { return putLatency }
}

func restartWithSlowPuts(
	t *testing.T, settings Settings, putLatency time.Duration, selectProcesses func(*Cluster) []*Process,
) error {
	c := startCluster(t, settings)
	slowDownPuts(c, putLatency)
	c.RequireWritable()
	c.RunFor(FailoverDeadline)
	if err := c.Err(); err != nil {
		t.Fatal(err)
	}
	return restartAndAwaitWrites(c, selectProcesses(c))
}

func restartAndAwaitWrites(c *Cluster, processes []*Process) error {
	for _, p := range processes {
		p.Crash()
		c.After(c.drawDuration(0, time.Second), func() { p.Node.Restart() })
	}
	if outage := c.requireWritable(c.listShards(), stepTimeout); c.Err() == nil && outage > FailoverDeadline {
		return fmt.Errorf("a shard was not writable for %v, expected at most %v", outage, FailoverDeadline)
	}
	return c.Err()
}

func TestScenarioRestartedReplicasAreWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	for seed := range *scenarioSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if err := restartReplicasWithSlowPuts(t, seed, 100*time.Millisecond, 2*time.Second); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func restartMajorityWithSlowPuts(t *testing.T, seed uint64, nodeCount int) error {
	settings := newQuorumSettings(nodeCount)
	settings.Seed, settings.ShardCount, settings.BucketLatency = seed, 24, 100*time.Millisecond
	return restartWithSlowPuts(t, settings, 2*time.Second, func(c *Cluster) []*Process {
		survivor := c.GetFollowers(0)[0]
		return slices.DeleteFunc(slices.Clone(c.processes), func(p *Process) bool { return p == survivor })
	})
}

func TestScenarioRestartedMajorityIsWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 4, 16} {
		for seed := range *scenarioSeedCount {
			t.Run(fmt.Sprintf("nodes=%d/seed=%d", nodeCount, seed), func(t *testing.T) {
				if err := restartMajorityWithSlowPuts(t, seed, nodeCount); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestLargeRestartedMajorityIsWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	// About one seed in 24 gives a shard to an owner that has not listed its streams early.
	for seed := range 12 * *scenarioSeedCount {
		if err := restartMajorityWithSlowPuts(t, seed, 24); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestRestartedReplicasAreWritableInTimeWithSlowPutsAndGets(t *testing.T) {
	t.Parallel()
	for seed := range 12 * *scenarioSeedCount {
		if err := restartReplicasWithSlowPuts(t, seed, 500*time.Millisecond, 2500*time.Millisecond); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// The new boot ID adds the delay of a statement.
func TestRebootedReplicasAreWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	settings := NewSettings(6)
	settings.ShardCount, settings.BucketLatency = 24, 500*time.Millisecond
	for settings.Seed = range 3 * *scenarioSeedCount {
		if err := restartWithSlowPuts(t, settings, 2*time.Second, func(c *Cluster) []*Process {
			replicas := append(c.GetFollowers(0), c.GetOwner(0))
			for _, p := range replicas {
				p.Node.bootCount++
			}
			return replicas
		}); err != nil {
			t.Fatalf("seed %d: %v", settings.Seed, err)
		}
	}
}

// The shards wait while their replicas are silent, so the deadline begins with the restarts. With a fourth restart,
// processes that have run throughout own some of them.
func TestLateRestartOfReplicasIsWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	settings := NewSettings(6)
	settings.ShardCount, settings.BucketLatency = 64, 500*time.Millisecond
	for settings.Seed = range 4 * *scenarioSeedCount {
		if err := restartWithSlowPuts(t, settings, 2500*time.Millisecond, func(c *Cluster) []*Process {
			return crashReplicasUntilDown(c, settings.Seed%2)
		}); err != nil {
			t.Errorf("seed %d: %v", settings.Seed, err)
		}
	}
}

// The second crash can interrupt the first checkpoints of the recovered shards. That leaves tables without a manifest,
// and entries that only the streams of the first crash hold.
func restartTwiceWithSlowPuts(t *testing.T, seed uint64) error {
	settings := NewSettings(6)
	settings.Seed, settings.ShardCount, settings.BucketLatency = seed, 64, 500*time.Millisecond
	putLatency := 2*time.Second + time.Duration(seed/2%3)*500*time.Millisecond
	return restartWithSlowPuts(t, settings, putLatency, func(c *Cluster) []*Process {
		for _, p := range crashReplicasUntilDown(c, seed%2) {
			p.Node.Restart()
		}
		c.RequireWritable()
		c.RunFor(c.drawDuration(0, 2*FailoverDeadline))
		return crashReplicasUntilDown(c, seed%2)
	})
}

func TestSecondRestartOfReplicasIsWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	for seed := range 6 * *scenarioSeedCount {
		if err := restartTwiceWithSlowPuts(t, seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// With PUTs of 3 s, a routine update of the map falls due just before the restarted nodes report.
func TestRestartBehindRoutineUpdateIsWritableInTime(t *testing.T) {
	t.Parallel()
	if err := restartTwiceWithSlowPuts(t, 100); err != nil {
		t.Fatal(err)
	}
}

func TestRoutineUpdateWaitsForRestartingNodes(t *testing.T) {
	t.Parallel()
	const putLatency = 3 * time.Second
	settings := NewSettings(9)
	settings.ShardCount = 64
	c := startCluster(t, settings)
	slowDownPuts(c, putLatency)
	crashed := slices.Concat(c.GetFollowers(0), []*Process{c.GetOwner(0)})
	for _, p := range crashed {
		p.Crash()
	}
	// The failure holds routine updates for FailoverDeadline. Those that have gathered by then follow one another.
	c.RunUntil(FailoverDeadline, func() bool { return c.GetMap().GetState(crashed[0].Incarnation) == clustermap.Down })
	c.RunFor(FailoverDeadline - 2*time.Second)
	for _, p := range crashed {
		p.Node.Restart()
	}
	version := c.GetMap().Version
	c.RunUntil(FailoverDeadline, func() bool { return c.GetMap().Version > version })
	if state := c.GetMap().GetState(crashed[0].Incarnation); state != clustermap.Dead {
		t.Errorf("the first update after the restarts shows a predecessor as %v, expected dead", state)
	}
}

// startWrites sends a write to a random shard in each interval.
func startWrites(c *Cluster, interval time.Duration) {
	c.client.Start(c.newProbe(record.ShardID(c.random.IntN(len(c.GetMap().Shards)))), time.Second)
	c.After(interval, func() { startWrites(c, interval) })
}

// Under load, the logs also lie in the streams of earlier owners that still run, and checkpoints cover few epochs.
func restartUnderLoadWithSlowPuts(t *testing.T, seed uint64, putLatency time.Duration) error {
	const restartCount, writeInterval = 3, 30 * time.Millisecond
	settings := NewSettings(6)
	settings.Seed, settings.ShardCount, settings.BucketLatency = seed, 64, 500*time.Millisecond
	c := startCluster(t, settings)
	slowDownPuts(c, putLatency)
	c.RequireWritable()
	startWrites(c, writeInterval)
	c.RunFor(c.drawDuration(5*time.Second, FailoverDeadline))
	for range restartCount {
		crashed := append(c.GetFollowers(0), c.GetOwner(0))
		for _, p := range crashed {
			p.Crash()
			c.RunFor(c.drawDuration(0, 5*time.Millisecond))
		}
		if seed%2 == 1 {
			c.RunFor(c.drawDuration(0, 2*FailoverDeadline))
		}
		if err := restartAndAwaitWrites(c, crashed); err != nil {
			return err
		}
		c.RunFor(c.drawDuration(0, 2*FailoverDeadline))
	}
	return c.Err()
}

func TestRepeatedRestartsUnderLoadAreWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	for seed := range 3 * *scenarioSeedCount {
		if err := restartUnderLoadWithSlowPuts(t, seed, 2500*time.Millisecond); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// An update that is in flight at the crash makes four PUTs in sequence, which leave under 3 s for all GETs.
func TestCrashDuringUpdateIsWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectIntermittentFailure(t, "slow-puts-three-restarts", "a shard was not writable",
		restartUnderLoadWithSlowPuts(t, 72, 3*time.Second))
}

// startBrownout returns a loaded cluster whose PUTs take 3 s, and a rule that precedes that delay. The rule passes
// everything at first. What it lets hang fails at the timeout of the S3 client.
func startBrownout(t *testing.T) (*Cluster, *Rule) {
	settings := NewSettings(6)
	settings.ShardCount = 12
	c := startCluster(t, settings)
	rule := c.InterceptRequests(func(*BucketRequest) Action { return Pass })
	rule.drawHoldTime = func() time.Duration { return 8 * time.Second }
	slowDownPuts(c, 3*time.Second)
	startWrites(c, 100*time.Millisecond)
	c.RunFor(FailoverDeadline)
	return c, rule
}

func TestShardsAreWritableInTimeAfterOutageWithSlowPuts(t *testing.T) {
	t.Parallel()
	var err error
	// The delay depends on how long the PUTs that hang at the end of the outage have yet to wait.
	for _, duration := range []time.Duration{8 * time.Second, 11 * time.Second, 14 * time.Second} {
		c, outage := startBrownout(t)
		outage.decideRequest = func(*BucketRequest) Action { return Hang }
		c.RunFor(10 * time.Second)
		c.GetOwner(0).Crash()
		c.RunFor(duration)
		outage.Remove()
		if elapsed := c.requireWritable(c.listShards(), stepTimeout); elapsed > FailoverDeadline {
			err = errors.Join(err, fmt.Errorf("a shard was not writable for %v after the outage", elapsed))
		}
	}
	knownbug.ExpectFailure(t, "slow-puts-after-outage", "a shard was not writable", err)
}

func TestFirstWriteOfTakeoverIsFlushedInTimeWithLostPuts(t *testing.T) {
	t.Parallel()
	c, loss := startBrownout(t)
	former := c.GetOwner(0)
	former.Crash()
	waitUntil(t, c, "another owner", func() bool { return c.GetOwner(0) != former })
	hasLostPut := map[*Process]bool{}
	loss.decideRequest = func(request *BucketRequest) Action {
		if !isSegmentPut(request) || hasLostPut[request.Process] {
			return Pass
		}
		hasLostPut[request.Process] = true
		return Hang
	}
	call := c.Execute(c.newProbe(0))
	if !call.IsOK() {
		t.Fatal(call.Failure)
	}
	acknowledgedAt := c.Now()
	waitUntil(t, c, "the flush", func() bool { return c.checker.shards[0].isStored(call.GetRevision()) })
	var err error
	if age := c.Now() - acknowledgedAt; age > logstream.FlushDeadline {
		err = fmt.Errorf("the write was unflushed for %v after its acknowledgement", age)
	}
	knownbug.ExpectFailure(t, "takeover-writes-flush-late", "the write was unflushed", err)
}

func TestFollowerWithGapListsStreamDuringUpdateOfMap(t *testing.T) {
	const putLatency = 2 * time.Second
	c := startClusterWithLogs(t, 6, 1)
	c.InterceptFrames(func(frame *Frame) Action {
		if frame.Type == wire.FrameGapFillReply {
			return Drop
		}
		return Pass
	})
	for _, follower := range c.GetFollowers(0) {
		follower.Crash()
		c.RunFor(5 * time.Second)
		c.Execute(c.NewPut(c.FindAccount(0, 0), "key", "value"))
		c.RunFor(5 * time.Second)
	}
	slowDownPuts(c, putLatency)
	c.GetOwner(0).Crash()
	if outage := c.requireWritable(c.listShards(), stepTimeout); outage >= 2*putLatency || c.Err() != nil {
		t.Errorf("the failover took %v with error %v, expected less than two PUTs of %v", outage, c.Err(), putLatency)
	}
}

func crashReplicasUntilDown(c *Cluster, witnessCount uint64) []*Process {
	crashed := slices.Concat(c.GetFollowers(0), []*Process{c.GetOwner(0)}, c.GetWitnesses(0)[:witnessCount])
	for _, p := range crashed {
		p.Crash()
	}
	c.RunFor(2 * FailoverDeadline)
	return crashed
}
