package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
func restartWithSlowPuts(
	t *testing.T, settings Settings, putLatency time.Duration, selectProcesses func(*Cluster) []*Process,
) error {
	c := startCluster(t, settings)
	c.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodGet {
			return Pass
		}
		return Hold
	}).drawHoldTime = func() time.Duration { return putLatency }
	c.RequireWritable()
	c.RunFor(FailoverDeadline)
	if err := c.Err(); err != nil {
		t.Fatal(err)
	}
	for _, p := range selectProcesses(c) {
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

// With PUTs of 3 s, the controller begins a routine update of the map just before the restarted nodes report.
func TestRestartBehindRoutineUpdateIsWritableInTime(t *testing.T) {
	t.Parallel()
	knownbug.ExpectIntermittentFailure(t, "slow-puts-three-restarts", "a shard was not writable",
		restartTwiceWithSlowPuts(t, 100))
}

func crashReplicasUntilDown(c *Cluster, witnessCount uint64) []*Process {
	crashed := slices.Concat(c.GetFollowers(0), []*Process{c.GetOwner(0)}, c.GetWitnesses(0)[:witnessCount])
	for _, p := range crashed {
		p.Crash()
	}
	c.RunFor(2 * FailoverDeadline)
	return crashed
}
