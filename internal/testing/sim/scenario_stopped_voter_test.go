package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

// The three replicas, of which one stops, are a majority of five. The other nodes find its seal, and so
// accept the declaration of the other two.
func TestScenarioProcessWithUnansweredSealRenewsNoLease(t *testing.T) {
	settings := NewSettings(5)
	settings.InSyncRatio = 0
	runScenario(t, settings, func(s *scenario) {
		stopping := s.second
		side := []*Process{s.owner, s.first, stopping}
		seal := s.matchRequests(HoldReply, func(request *BucketRequest) bool {
			_, _, isSlot := parseSlotKey(request.Key)
			return request.Process == stopping && isSlot && request.Method == MethodPut &&
				logstream.IsSeal(len(request.Data))
		})
		s.isolate(side...)
		outage := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return slices.Contains(side, request.Process) && !isSegmentPut(request)
		})
		stopping.Stop()
		s.waitUntil("the seal's PUT", seal.hasMatched)
		s.DeclareDead(s.owner, stepTimeout)
		s.DeclareDead(s.first, stepTimeout)
		s.waitUntil("the declarations", func() bool { return s.checker.isDead(s.owner) && s.checker.isDead(s.first) })
		s.require(!stopping.IsEnded(), "a process that still waits for the reply to its seal")
		s.requireNoResult(s.Send(s.owner, s.newGet("initial")))
		outage.Remove()
		seal.removeAndRelease()
	})
}
