package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/election"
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
			return request.Process == stopping && isSealPut(request)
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

// Only the controller and its standbys have links to a majority of so many nodes. They still send heartbeats while
// they wait for their seals, so no other node replaces them.
func TestScenarioSealingProcessesRelayConfirmationsInBucketOutage(t *testing.T) {
	runScenario(t, newQuorumSettings(24), func(s *scenario) {
		s.RunFor(FailoverDeadline)
		var stopping []*Process
		for _, member := range election.ListSuccession(s.GetMap())[:3] {
			stopping = append(stopping, s.checker.byIncarnation[member.Incarnation])
		}
		if slices.Contains(stopping, s.owner) {
			s.t.Skip("this seed makes the owner the controller or a standby")
		}
		hasSentSeal := map[*Process]bool{}
		outage := s.matchRequests(Drop, func(request *BucketRequest) bool {
			if isSealPut(request) {
				hasSentSeal[request.Process] = true
			}
			return true
		})
		for _, p := range stopping {
			p.Stop()
		}
		s.RunFor(40 * time.Second)
		s.require(len(hasSentSeal) == len(stopping), "a seal of each of %v", stopping)
		s.requireValue(s.Wait(s.Send(s.owner, s.newGet("initial"))), "flushed")
		outage.Remove()
	})
}
