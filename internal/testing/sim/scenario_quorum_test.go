package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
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
