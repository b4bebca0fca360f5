package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// In these scenarios the owner's group is a majority of its own map, and cannot learn of a later one.

// requireDeclarationNeedsForce expects group to serve on, and its shard to recover only after a true statement.
func (s *scenario) requireDeclarationNeedsForce(group []*Process) {
	s.t.Helper()
	for _, p := range group {
		s.waitUntilDown(p)
		s.DeclareDead(p, declarationPeriod)
	}
	s.require(!s.RunUntil(declarationPeriod, func() bool { return slices.ContainsFunc(group, s.checker.isDead) }),
		"no member of the majority to be declared dead")
	call := s.Wait(s.askController(status.ActionDeclareDead, s.owner.Node))
	s.requireCode(call, record.CodeInvalidArgument)
	s.require(strings.Contains(call.Failure.Message, "--force"), "a refusal that names --force: %v", call.Failure)
	s.require(s.Wait(s.Send(s.owner, s.newGet("initial"))).IsOK(), "the majority to serve reads")
	for _, p := range group {
		p.CrashSilently()
		s.DeclareDead(p, FailoverDeadline)
	}
	s.put("key", "new")
}

// The group sees what it would see if the other members had crashed in an outage of the bucket.
func TestFalselyDeclaredMajorityServesNoStaleRead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version                   clusterversion.Version
		nodeCount, addedNodeCount int
		declareDeadAfter          time.Duration
	}{
		"version 4":    {clusterversion.V4, 5, 0, 0},
		"version 5":    {clusterversion.V5, 5, 0, 0},
		"growth":       {clusterversion.V5, 3, 6, 0},
		"after a time": {clusterversion.V5, 3, 6, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			settings := newQuorumSettings(test.nodeCount)
			settings.ClusterVersion, settings.DeclareDeadAfter = test.version, test.declareDeadAfter
			runScenario(t, settings, func(s *scenario) {
				group, others := s.listOwnerGroup(test.nodeCount/2 + 1)
				s.cutOffFromBucketAndPeers(group)
				for index := range test.addedNodeCount {
					defer s.startExtraNode(fmt.Sprint("x", index), others[0].Node, &s.bucket).Crash()
				}
				s.requireDeclarationNeedsForce(group)
			})
		})
	}
}

// Until its first GET returns, the majority sees what it would see in an outage of the bucket.
func TestFalselyDeclaredMajorityWithLateMapServesNoStaleRead(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		s.matchRequests(Drop, func(request *BucketRequest) bool {
			return slices.Contains(group, request.Process) && request.Method == MethodPut
		})
		s.matchMapReads(HoldReply, group...).drawHoldTime = func() time.Duration { return 8 * time.Second }
		s.isolate(group...)
		for _, p := range group {
			s.DeclareDead(p, declarationPeriod)
		}
		s.requireNoDeclaration()
		for _, p := range group {
			p.CrashSilently()
			s.DeclareDead(p, FailoverDeadline)
		}
	})
}

// The replicas are a minority of the nodes, but their own map has no other member that is up.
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
		s.requireDeclarationNeedsForce(replicas)
	})
}

// Members that have stopped count in no majority, so the group is 3 of 5.
func TestFalselyDeclaredMinorityServesNoStaleReadAfterCleanStops(t *testing.T) {
	runScenario(t, newQuorumSettings(7), func(s *scenario) {
		s.requireDeclarationNeedsForce(s.cutOffGroupDuringRestarts())
	})
}

// A controller of version 4 may declare any minority of the nodes, so there the group is 3 of 7.
func TestStoppedNodesCountInQuorumOfVersion4(t *testing.T) {
	settings := newQuorumSettings(7)
	settings.ClusterVersion = clusterversion.V4
	runScenario(t, settings, func(s *scenario) {
		s.replaceFalsely(s.cutOffGroupDuringRestarts())
		s.requireOwnerRefusesReads()
	})
}

func (s *scenario) cutOffGroupDuringRestarts() (group []*Process) {
	group, others := s.listOwnerGroup(3)
	stopped := slices.DeleteFunc(others, func(p *Process) bool { return p == s.second })[:2]
	for _, p := range stopped {
		p.Stop()
		s.waitUntil("a clean stop", p.IsEnded)
	}
	s.RunFor(time.Second)
	s.cutOffFromBucketAndPeers(group)
	for _, p := range stopped {
		p.Node.Restart()
	}
	return group
}

// Unlike the others, this group is fenced: it has adopted the map that shows it as down.
func TestMajorityThatHasAdoptedItsEvictionNeedsNoForce(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		for _, p := range group {
			p.Pause()
		}
		for _, p := range group {
			s.waitUntilDown(p)
		}
		group[2].Resume()
		s.waitUntil("the return of one voter", func() bool { return s.GetMap().FencesDownMembers() })
		group[2].Pause()
		s.replaceFalsely(group)
		for _, p := range group {
			p.Resume()
		}
		s.requireNoResult(s.Send(s.owner, s.newGet("key")))
	})
}

func TestFalselyDeclaredMajorityServesNoStaleReadBetweenShortPauses(t *testing.T) {
	runScenario(t, newQuorumSettings(5), func(s *scenario) {
		group, _ := s.listOwnerGroup(3)
		s.isolate(group...)
		s.injectBucketFault(bucketFault{action: HoldReply, holdTime: 500 * time.Millisecond}, group...)
		for _, p := range group {
			s.ForceDead(p, time.Minute)
		}
		for !s.owner.IsEnded() && s.Now() < time.Minute {
			for _, p := range group {
				p.Pause()
			}
			s.RunFor(3200 * time.Millisecond)
			isDead := s.checker.isDead(s.owner)
			for _, p := range group {
				p.Resume()
			}
			read := s.Send(s.owner, s.newGet("initial"))
			s.RunFor(400 * time.Millisecond)
			s.require(!isDead || !read.IsOK(), "no result from the dead owner")
		}
		s.require(s.checker.isDead(s.owner), "the declaration")
	})
}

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
func TestScenarioSealingProcessesRelayRevalidationsInBucketOutage(t *testing.T) {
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
