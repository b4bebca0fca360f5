package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestScenarioReplicasDeclaredDeadForSilenceGiveNoResult(t *testing.T) {
	t.Parallel()
	for name, isPaused := range map[string]bool{"paused": true, "cut off": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newDeclarationSettings(), func(s *scenario) {
				replicas := []*Process{s.owner, s.first, s.second}
				s.isolate(replicas...)
				s.matchRequests(Drop, func(request *BucketRequest) bool {
					return slices.Contains(replicas, request.Process)
				})
				for _, p := range replicas {
					if isPaused {
						p.Pause()
					}
				}
				s.waitForEpochStart(2)
				s.put("initial", "replaced")
				for _, p := range replicas {
					p.Resume()
				}
				s.requireNoResult(s.Send(s.owner, s.newGet("initial")), s.Send(s.owner, s.newPut("key", "lost")))
			})
		})
	}
}

func TestScenarioProcessWithoutLeaseIsNotDeclaredDead(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		timeout := s.Settings.DeclareDeadAfter
		s.Settings.DeclareDeadAfter = 0
		p := s.spares[0].Node.Restart()
		s.Settings.DeclareDeadAfter = timeout
		s.RequireReady()
		p.Pause()
		s.RunFor(declarationPeriod)
		s.require(s.GetMap().GetState(p.Incarnation) == clustermap.Down, "%v to be down", p)
	})
}

func (s *scenario) matchMapReads(action Action, readers ...*Process) *interception {
	return s.matchRequests(action, func(request *BucketRequest) bool {
		return slices.Contains(readers, request.Process) && request.Method == MethodGet && request.Key == clustermap.Key
	})
}

func (s *scenario) requireWritesWithNewOwner() {
	s.t.Helper()
	for endAt := s.now + stepTimeout; s.now < endAt && s.Err() == nil; s.RunFor(time.Second) {
		s.RequireWritable()
	}
	s.require(s.GetOwner(0) != s.owner, "another owner")
}

// Its other requests succeed, so only the expired lease shows the fault.
func TestScenarioOwnerThatCannotRenewLeaseIsReplaced(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		s.matchMapReads(Drop, s.owner)
		s.requireWritesWithNewOwner()
	})
}

// Each read of the map succeeds, but too late to renew the lease.
func TestScenarioOwnerWithSlowLeaseRenewalsIsReplaced(t *testing.T) {
	settings := newDeclarationSettings()
	settings.DeclareDeadAfter = 10 * time.Second
	runScenario(t, settings, func(s *scenario) {
		s.matchMapReads(HoldReply, s.owner).drawHoldTime = func() time.Duration { return 8 * time.Second }
		s.requireWritesWithNewOwner()
	})
}

func TestScenarioMajorityThatCannotRenewLeasesIsReplaced(t *testing.T) {
	runScenario(t, newDeclarationSettings(), func(s *scenario) {
		affected := []*Process{s.owner}
		for _, p := range s.listUpProcesses() {
			if p != s.owner && p != s.GetController() && len(affected) < 6 {
				affected = append(affected, p)
			}
		}
		// An outage aligns the ends of their leases.
		outage := s.matchMapReads(Drop, s.listUpProcesses()...)
		s.RunFor(FailoverDeadline)
		s.matchMapReads(Drop, affected...)
		outage.Remove()
		s.requireWritesWithNewOwner()
	})
}
