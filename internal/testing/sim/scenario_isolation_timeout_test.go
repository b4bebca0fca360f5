package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// outliveDeclarations is for scripts that need a process that serves after its death.
func outliveDeclarations(settings Settings) Settings {
	settings.OutlivesDeclarations = true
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

// Among 40 nodes an owner has no links to a majority, so its peers must pass their revalidations on.
func TestReadsOutlastBucketOutageWithDeaths(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{9, 40} {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) {
			runScenario(t, newQuorumSettings(nodeCount), func(s *scenario) {
				s.put("key", "value")
				s.waitForFlush(s.owner)
				s.injectBucketFault(bucketFault{action: Drop}, s.listUpProcesses()...)
				victimCount := 0
				for _, member := range election.ListSuccession(s.GetMap()) {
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

// listOwnerGroup returns the owner, its first follower and further processes, and then the others.
func (s *scenario) listOwnerGroup(size int) (group, others []*Process) {
	others = slices.DeleteFunc(s.listUpProcesses(), func(p *Process) bool { return p == s.owner || p == s.first })
	return append([]*Process{s.owner, s.first}, others[:size-2]...), others[size-2:]
}

// replaceFalsely declares group dead, and writes through the next owner.
func (s *scenario) replaceFalsely(group []*Process) {
	s.t.Helper()
	for _, p := range group {
		s.DeclareDead(p, time.Minute)
	}
	s.writeThroughNextOwner(group)
}

// replaceAfterFalseStatement is replaceFalsely with --force, which a majority needs.
func (s *scenario) replaceAfterFalseStatement(group []*Process) {
	s.t.Helper()
	for _, p := range group {
		s.ForceDead(p, time.Minute)
	}
	s.writeThroughNextOwner(group)
}

func (s *scenario) writeThroughNextOwner(group []*Process) {
	s.t.Helper()
	s.require(s.RunUntil(time.Minute, func() bool {
		return !slices.Contains(group, s.GetOwner(0)) && s.getStartedEpoch() == s.GetConfig(0).Epoch
	}), "a takeover by the other nodes")
	s.putAt(s.GetOwner(0), "key", "new")
}

func (s *scenario) cutOffFromBucketAndPeers(group []*Process) {
	s.injectBucketFault(bucketFault{action: Drop}, group...)
	s.isolate(group...)
}

func TestFalselyDeclaredHalfServesNoStaleReadAfterMissingFinalization(t *testing.T) {
	settings := newQuorumSettings(6)
	settings.ClusterVersion = clusterversion.Oldest
	runScenario(t, settings, func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		s.cutOffFromBucketAndPeers(group)
		s.replaceFalsely(group)
		s.requireOwnerRefusesReads()
	})
}

// The first read fails, and the next is slow.
func TestFalselyDeclaredMajorityReadsMapFirstAfterPause(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		for _, p := range group {
			p.Pause()
		}
		s.isolate(group...)
		s.replaceAfterFalseStatement(group)
		outage := s.matchMapReads(Drop, group...)
		for _, p := range group {
			p.Resume()
		}
		s.RunFor(100 * time.Millisecond)
		outage.Remove()
		s.injectBucketFault(bucketFault{action: HoldReply, holdTime: 2 * time.Second}, group...)
		s.requireOwnerRefusesReads()
	})
}

func (s *scenario) requireOwnerRefusesReads() {
	s.t.Helper()
	for range 15 {
		s.requireCode(s.Wait(s.Send(s.owner, s.newGet("key"))), record.CodeUnavailable)
		s.RunFor(100 * time.Millisecond)
	}
}

// readWithHalfOfNodes returns the first failure of a read while the map's GETs slow down to maxDelay.
func (s *scenario) readWithHalfOfNodes(maxDelay time.Duration) error {
	group, others := s.listOwnerGroup(2)
	for _, p := range others {
		p.Crash()
	}
	s.RunFor(FailoverDeadline)
	s.put("key", "value")
	delay := time.Second
	s.matchMapReads(HoldReply, group...).drawHoldTime = func() time.Duration { return delay }
	for range 400 {
		if read := s.Wait(s.Send(s.GetOwner(0), s.newGet("key"))); !read.IsOK() {
			return read.Failure
		}
		s.RunFor(100 * time.Millisecond)
		delay = min(delay+10*time.Millisecond, maxDelay)
	}
	return nil
}

// At version 4 the members that are down count in the quorum, so only overlapping reads renew the lease.
func TestHalfOfNodesServeWithSlowGets(t *testing.T) {
	settings := newQuorumSettings(4)
	settings.ClusterVersion = clusterversion.V4
	runScenario(t, settings, func(s *scenario) {
		err := s.readWithHalfOfNodes(2500 * time.Millisecond)
		s.require(err == nil, "no failure, but got %v", err)
	})
}

func TestHalfOfNodesServeWithGetsBeyondIsolationTimeout(t *testing.T) {
	runScenario(t, newQuorumSettings(4), func(s *scenario) {
		err := s.readWithHalfOfNodes(4500 * time.Millisecond)
		s.require(err == nil, "no failure, but got %v", err)
	})
}

func TestMajorityServesAfterPauseWithGetsBeyondIsolationTimeout(t *testing.T) {
	runScenario(t, newQuorumSettings(3), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		s.put("key", "value")
		s.matchMapReads(HoldReply, group...).drawHoldTime = func() time.Duration { return 4500 * time.Millisecond }
		s.pauseFor(5*time.Second, group)
		s.RunFor(8 * time.Second)
		s.requireValue(s.Wait(s.Send(s.GetOwner(0), s.newGet("key"))), "value")
	})
}

func TestReadsFromBeforeSecondPauseLiftNoFence(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		frozen := s.freezeMap()
		s.matchMapReads(HoldReply, group...).drawHoldTime = func() time.Duration { return 4500 * time.Millisecond }
		s.isolate(group...)
		s.pauseFor(5*time.Second, group)
		s.RunFor(3 * time.Second)
		for _, p := range group {
			p.Pause()
		}
		frozen.Remove()
		s.replaceAfterFalseStatement(group)
		for _, p := range group {
			p.Resume()
		}
		s.requireOwnerRefusesReads()
	})
}

func (s *scenario) pauseFor(duration time.Duration, group []*Process) {
	for _, p := range group {
		p.Pause()
	}
	s.RunFor(duration)
	for _, p := range group {
		p.Resume()
	}
}

func TestFalselyDeclaredMajorityWithSlowBucketServesNoStaleRead(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		s.matchRequests(Drop, func(request *BucketRequest) bool {
			return slices.Contains(group, request.Process) && (isMapPut(request) || isProposalPut(request))
		})
		s.matchRequests(HoldReply, func(request *BucketRequest) bool {
			return slices.Contains(group, request.Process)
		}).drawHoldTime = func() time.Duration { return 3 * time.Second }
		s.isolate(group...)
		s.replaceAfterFalseStatement(group)
		for range 15 {
			s.requireNoResult(s.Send(s.owner, s.newGet("key")))
			s.RunFor(100 * time.Millisecond)
		}
	})
}
