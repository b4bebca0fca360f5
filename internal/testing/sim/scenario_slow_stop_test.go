package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestScenarioCleanStopSharesOneDeadlineWithSlowPuts(t *testing.T) {
	t.Parallel()
	const stopDeadline = 30 * time.Second
	for _, putLatency := range []time.Duration{3 * time.Second, 4500 * time.Millisecond, 6 * time.Second} {
		settings := NewSettings(6)
		settings.RackCount, settings.ShardCount = 6, 12
		c := startCluster(t, settings)
		slowDownPuts(c, putLatency)
		// Writes keep a flush in flight.
		writeUntil := func(timeout time.Duration, isDone func() bool) {
			for end := c.Now() + timeout; c.Now() < end && !c.RunUntil(500*time.Millisecond, isDone); {
				for _, shard := range c.listShards() {
					if owner := c.GetOwner(shard); !owner.IsEnded() {
						c.Send(owner, c.NewPut(c.FindAccount(shard, 0), "key", "value"))
					}
				}
			}
		}
		writeUntil(15*time.Second, func() bool { return false })
		stopped := c.GetOwner(0)
		if stopped == c.GetController() {
			stopped = c.GetFollowers(0)[0]
		}
		stoppedAt := c.Now()
		stopped.Stop()
		writeUntil(20*time.Second, func() bool { return len(c.listOwnedShards(stopped)) == 0 })
		limit := stopDeadline
		if putLatency > 5*time.Second {
			// The handoff of its own shards, a flush in flight, the last flush and the seal do not fit.
			limit = max(limit, c.Now()-stoppedAt+3*putLatency)
		}
		writeUntil(time.Minute, stopped.IsEnded)
		elapsed := c.Now() - stoppedAt
		if elapsed > limit || c.Err() != nil {
			t.Errorf("with PUTs of %v the stop took %v with error %v, expected at most %v",
				putLatency, elapsed, c.Err(), limit)
		}
		if putLatency > 5*time.Second {
			var err error
			if elapsed > stopDeadline {
				err = fmt.Errorf("the stop took %v", elapsed)
			}
			knownbug.ExpectFailure(t, "slow-stop-has-no-deadline", "the stop took", err)
		}
	}
}
