package sim

import (
	"testing"
	"time"
)

// The requests of a check that began during the outage would hang until their timeouts.
func TestStreamCheckWaitsForNoRequestOfOutage(t *testing.T) {
	runScenario(t, newQuorumSettings(4), func(s *scenario) {
		outage := s.matchRequests(Drop, func(request *BucketRequest) bool { return request.Method != MethodList })
		listings := s.matchRequests(Hang, func(request *BucketRequest) bool { return request.Method == MethodList })
		s.RunFor(3 * time.Second)
		for _, p := range s.listUpProcesses() {
			if p != s.second {
				p.Node.Restart()
			}
		}
		s.RunFor(5 * time.Second)
		outage.Remove()
		listings.Remove()
		s.require(s.RunUntil(3*time.Second, func() bool { return s.checker.isDead(s.owner) }), "an update of the map")
		listings.Release()
	})
}
