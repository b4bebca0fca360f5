package sim

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func (s *scenario) askController(action status.Action, n *Node) *Call {
	return s.SendAdmin(s.GetController(), status.Request{Action: action, Node: n.ID})
}

func (s *scenario) listNonControllers() []*Node {
	return s.listOtherNodes([]*Node{s.GetController().Node})
}

// The PUTs of the declaration fail, and are applied after the node has returned: before or after the reply.
func TestScenarioReplyToDeclarationIsFinal(t *testing.T) {
	t.Parallel()
	for name, isDropped := range map[string]bool{"applied": false, "dropped": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
				p := s.listNonControllers()[0].Process
				p.Pause()
				s.RunFor(FailoverDeadline)
				late := s.matchRequests(ApplyLate, isMapPut)
				call := s.askController(status.ActionDeclareDead, p.Node)
				s.RunFor(time.Second)
				p.Resume()
				s.RunFor(3 * time.Second)
				s.require(late.hasMatched() && !call.IsDone, "no reply while the map lacks the declaration")
				if !isDropped {
					late.Release()
					s.RunFor(time.Millisecond)
				}
				late.Remove()
				var reply status.Declaration
				s.require(json.Unmarshal(s.Wait(call).Body, &reply) == nil, "a reply, but got %v", call.Failure)
				late.Release()
				s.RunFor(FailoverDeadline)
				s.require(reply.IsDropped == isDropped && s.checker.isDead(p) != isDropped,
					"the reply %+v to match the state %v", reply, s.GetMap().GetState(p.Incarnation))
			})
		})
	}
}

func TestScenarioExpiredRequestsAreNeitherConfirmedNorApplied(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		drained, declared := s.listNonControllers()[0], s.listNonControllers()[1]
		declared.Process.Pause()
		s.RunFor(FailoverDeadline)
		frozen := s.freezeMap()
		drain, declaration := s.askController(status.ActionDrain, drained),
			s.askController(status.ActionDeclareDead, declared)
		s.RunFor(declarationPeriod)
		s.requireCode(drain, record.CodeOutcomeUnknown)
		s.requireCode(declaration, record.CodeOutcomeUnknown)
		frozen.Remove()
		s.RunFor(FailoverDeadline)
		s.require(!s.checker.isDead(declared.Process) && !s.GetMap().FindNode(drained.ID).IsDraining, "no effect")
		s.require(s.Wait(s.askController(status.ActionDrain, drained)).IsOK() &&
			s.GetMap().FindNode(drained.ID).IsDecommissioned, "the map to have a drain that is confirmed")
	})
}

func TestScenarioConcurrentDrainsLeaveThreeNodes(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		first := s.askController(status.ActionDrain, s.Nodes[0])
		second := s.askController(status.ActionDrain, s.Nodes[1])
		s.RunFor(FailoverDeadline)
		s.require(first.IsDone && second.IsDone && first.IsOK() != second.IsOK(),
			"one refusal, but got %v and %v", first.Failure, second.Failure)
		s.require(len(s.GetFollowers(0)) == 2, "two followers")
	})
}

func TestScenarioRepeatedDeclarationSparesLaterProcess(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replacement := s.replaceOwnerElsewhere()
		request := status.Request{Action: status.ActionDeclareDead, Node: s.owner.Node.ID, DryRun: true}
		var reply status.Declaration
		s.require(json.Unmarshal(s.Wait(s.SendAdmin(s.GetController(), request)).Body, &reply) == nil, "a reply")
		replacement.Pause()
		s.waitUntilDown(replacement)
		s.RunFor(settleTime)
		request.DryRun, request.Incarnations = false, reply.Incarnations
		s.waitUntil("the declaration's reply", s.SendAdmin(s.GetController(), request).IsOK)
		s.require(s.checker.isDead(s.owner) && !s.checker.isDead(replacement), "only the crashed process to be dead")
		replacement.Resume()
	})
}

// The declared process stays down when it returns, because its node has a newer one. A client asks every node in turn,
// including those that have no link to the process.
func TestDeclarationOfReplacedProcessIsDroppedAtItsReturn(t *testing.T) {
	runScenario(t, NewSettings(30), func(s *scenario) {
		p := s.listNonControllers()[0].Process
		p.Pause()
		s.waitUntilDown(p)
		replacement := s.startExtraNode(p.Node.ID, p.Node, &s.bucket)
		defer replacement.Crash()
		s.waitUntil("the join", func() bool { return s.GetMap().FindMember(replacement.Incarnation) != nil })
		s.RunFor(time.Second)
		var calls []*Call
		for _, asked := range s.listUpProcesses() {
			calls = append(calls, s.SendAdmin(asked, status.Request{
				Action: status.ActionDeclareDead, Node: p.Node.ID, Incarnations: []uint64{uint64(p.Incarnation)},
			}))
		}
		s.RunFor(time.Second)
		p.Resume()
		s.RunFor(10 * time.Second)
		s.require(!s.checker.isDead(p), "no death")
		for _, call := range calls {
			var reply status.Declaration
			s.require(json.Unmarshal(call.Body, &reply) == nil && reply.IsDropped,
				"a dropped declaration, but got %q, %v", call.Body, call.Failure)
		}
	})
}

// A client of an earlier release names no process, so any of its requests may be a retry.
func TestScenarioUnrestrictedDeclarationSparesLaterProcess(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replacement := s.replaceOwnerElsewhere()
		replacement.Pause()
		s.waitUntilDown(replacement)
		s.RunFor(settleTime)
		request := status.Request{Action: status.ActionDeclareDead, Node: s.owner.Node.ID}
		s.waitUntil("the declaration's reply", s.SendAdmin(s.GetController(), request).IsOK)
		s.require(s.checker.isDead(s.owner) && !s.checker.isDead(replacement), "only the crashed process to be dead")
		replacement.Resume()
	})
}
