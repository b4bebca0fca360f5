package sim

import (
	"fmt"
	"testing"
	"time"
)

// As in the S3 stand-in, a LIST or DELETE is as slow as a PUT.
func TestScenarioRestartedReplicasAreWritableInTimeWithSlowPuts(t *testing.T) {
	t.Parallel()
	for seed := range *scenarioSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			settings := NewSettings(6)
			settings.Seed, settings.ShardCount, settings.BucketLatency = seed, 24, 100*time.Millisecond
			c := startCluster(t, settings)
			c.InterceptRequests(func(request *BucketRequest) Action {
				if request.Method == MethodGet {
					return Pass
				}
				return Hold
			}).drawHoldTime = func() time.Duration { return 2 * time.Second }
			c.RequireWritable()
			c.RunFor(FailoverDeadline)
			for _, p := range append(c.GetFollowers(0), c.GetOwner(0)) {
				p.Crash()
				c.After(c.drawDuration(0, time.Second), func() { p.Node.Restart() })
			}
			outage := c.RequireWritable()
			if err := c.Err(); err != nil || outage > FailoverDeadline {
				t.Fatalf("the outage is %v, expected at most %v: %v", outage, FailoverDeadline, err)
			}
		})
	}
}
