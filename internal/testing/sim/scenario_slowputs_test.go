package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// As in the S3 stand-in, a LIST or DELETE is as slow as a PUT.
func restartReplicasWithSlowPuts(t *testing.T, seed uint64, bucketLatency, putLatency time.Duration) error {
	settings := NewSettings(6)
	settings.Seed, settings.ShardCount, settings.BucketLatency = seed, 24, bucketLatency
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
	for _, p := range append(c.GetFollowers(0), c.GetOwner(0)) {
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

func TestRestartedReplicasAreWritableInTimeWithSlowPutsAndGets(t *testing.T) {
	t.Parallel()
	err := restartReplicasWithSlowPuts(t, 1, 500*time.Millisecond, 2500*time.Millisecond)
	knownbug.ExpectFailure(t, "slow-puts-three-restarts", "not writable", err)
}
