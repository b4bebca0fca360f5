package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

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
