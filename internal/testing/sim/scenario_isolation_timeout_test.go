package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/format/record"
)

// disableIsolationTimeout is for scripts that need an immediate declaration, or a process that outlives one.
func disableIsolationTimeout(settings Settings) Settings {
	settings.DisableIsolationTimeout = true
	return settings
}

func TestFalselyDeclaredOwnerServesNoStaleRead(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.declarePairFalsely()
		s.waitForEpochStart(2)
		s.putAt(s.GetOwner(0), "key", "new")
		s.requireCode(s.Wait(s.Send(s.owner, s.newGet("key"))), record.CodeUnavailable)
		s.requireCode(s.Wait(s.Send(s.owner, s.newPut("key", "stale"))), record.CodeUnavailable)
	})
}

func TestFalselyDeclaredOwnerServesNoStaleReadAfterPause(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		s.owner.Pause()
		s.first.Pause()
		s.declarePairFalsely()
		s.waitForEpochStart(2)
		s.putAt(s.GetOwner(0), "key", "new")
		s.owner.Resume()
		s.first.Resume()
		for range 50 {
			s.requireCode(s.Wait(s.Send(s.owner, s.newGet("key"))), record.CodeUnavailable)
			s.RunFor(FailoverDeadline / 50)
		}
	})
}

// The replicas' own map has no other member that is up.
func TestFalselyDeclaredMinorityServesNoStaleReadAfterMarkingOthersDown(t *testing.T) {
	runScenario(t, newQuorumSettings(7), func(s *scenario) {
		replicas := []*Process{s.owner, s.first, s.second}
		others := slices.DeleteFunc(s.listUpProcesses(), func(p *Process) bool { return slices.Contains(replicas, p) })
		outage := s.injectBucketFault(bucketFault{action: Drop}, others...)
		s.isolate(replicas...)
		s.require(s.RunUntil(time.Minute, func() bool {
			return !slices.ContainsFunc(others, func(p *Process) bool {
				return s.owner.Core.GetMap().GetState(p.Incarnation) == clustermap.Up
			})
		}), "the majority to be down")
		s.injectBucketFault(bucketFault{action: Drop}, replicas...)
		outage.Remove()
		for _, p := range replicas {
			s.DeclareDead(p, time.Minute)
		}
		s.require(s.RunUntil(time.Minute, func() bool {
			return !slices.Contains(replicas, s.GetOwner(0)) && s.getStartedEpoch() == s.GetConfig(0).Epoch
		}), "a takeover by the majority")
		s.putAt(s.GetOwner(0), "key", "new")
		s.requireCode(s.Wait(s.Send(s.owner, s.newGet("key"))), record.CodeUnavailable)
	})
}

// Among 40 nodes an owner has no links to a majority, so its peers must pass their confirmations on.
func TestReadsOutlastBucketOutageWithDeaths(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{9, 40} {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) {
			runScenario(t, newQuorumSettings(nodeCount), func(s *scenario) {
				s.put("key", "value")
				s.waitForFlush(s.owner)
				s.injectBucketFault(bucketFault{action: Drop}, s.listUpProcesses()...)
				victimCount := 0
				for _, member := range membership.ListSuccession(s.GetMap()) {
					if !s.GetConfig(0).HasParticipant(member.Incarnation) && victimCount < 3 {
						s.byIncarnation[member.Incarnation].Crash()
						victimCount++
					}
				}
				for range 100 {
					s.requireValue(s.Wait(s.Send(s.owner, s.newGet("key"))), "value")
					s.RunFor(FailoverDeadline / 100)
				}
			})
		})
	}
}

func TestNewControllerDoesNotRepeatDeclarationDelay(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		victim := s.listNonControllers()[0].Process
		victim.Crash()
		s.RunFor(FailoverDeadline)
		controller := s.GetController()
		controller.Crash()
		s.waitUntilDown(controller)
		s.DeclareDead(victim, FailoverDeadline)
		s.require(s.RunUntil(2*time.Second, func() bool { return s.checker.isDead(victim) }), "a death within 2 s")
	})
}
