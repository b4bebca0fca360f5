package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

func (s *scenario) newDrainRequest(action status.Action, n *Node) status.Request {
	s.RunFor(time.Millisecond)
	return status.Request{Action: action, Node: n.ID, ID: s.newRequestID(0)}
}

func (s *scenario) requireAdmin(p *Process, request status.Request) {
	call := s.SendAdmin(p, request)
	s.RunFor(FailoverDeadline)
	s.require(call.IsOK(), "the %s to succeed, but got %v", request.Action, call.Failure)
}

// The first attempt waits in a paused node: unread, or already in its reports.
func TestScenarioAbandonedAttemptUndoesNoLaterDrainRequest(t *testing.T) {
	actions := []status.Action{status.ActionDrain, status.ActionUndrain}
	for variant := range 16 {
		earlier, later := actions[variant&1], actions[1-variant&1]
		isController, isRead, changesNothing := variant&2 != 0, variant&4 != 0, variant&8 != 0
		name := fmt.Sprintf("%s,controller=%t,read=%t,unchanged=%t", earlier, isController, isRead, changesNothing)
		t.Run(name, func(t *testing.T) {
			runScenario(t, NewSettings(6), func(s *scenario) {
				others := s.listNonControllers()
				target, gateway, paused := others[0], others[1].Process, others[2].Process
				if isController {
					paused = s.GetController()
				}
				if changesNothing == (earlier == status.ActionDrain) {
					s.requireAdmin(gateway, s.newDrainRequest(status.ActionDrain, target))
				}
				request := s.newDrainRequest(earlier, target)
				if isRead {
					s.SendAdmin(paused, request)
					s.RunFor(5 * time.Millisecond)
					paused.Pause()
				} else {
					paused.Pause()
					s.SendAdmin(paused, request)
				}
				s.requireAdmin(gateway, request)
				s.requireAdmin(gateway, s.newDrainRequest(later, target))
				paused.Resume()
				for step := range 100 {
					if step == 50 {
						// A node may also read the attempt only after it has caught up with the map.
						s.SendAdmin(paused, request)
					}
					s.RunFor(FailoverDeadline / 100)
					s.require(slices.Contains(s.GetMap().DrainedIDs, target.ID) == (later == status.ActionDrain),
						"the %s to last", later)
				}
			})
		})
	}
}

func TestScenarioUndrainIsNotConfirmedFromOutdatedMap(t *testing.T) {
	runScenario(t, NewSettings(6), func(s *scenario) {
		others := s.listNonControllers()
		target, outdated := others[0], others[1].Process
		outdated.Pause()
		partition := s.Isolate(outdated.Node)
		s.requireAdmin(s.GetController(), s.newDrainRequest(status.ActionDrain, target))
		outdated.Resume()
		call := s.SendAdmin(outdated, s.newDrainRequest(status.ActionUndrain, target))
		s.RunFor(time.Second)
		partition.Heal()
		s.RunFor(FailoverDeadline)
		s.require(call.IsOK() && len(s.GetMap().DrainedIDs) == 0,
			"a confirmed end of the drain, but got %v and the drained nodes %q", call.Failure, s.GetMap().DrainedIDs)
	})
}

func TestScenarioRefusedDrainIsNeverApplied(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		requests := []status.Request{
			s.newDrainRequest(status.ActionDrain, s.Nodes[0]), s.newDrainRequest(status.ActionDrain, s.Nodes[1]),
		}
		first, second := s.SendAdmin(s.GetController(), requests[0]), s.SendAdmin(s.GetController(), requests[1])
		s.RunFor(FailoverDeadline)
		s.require(first.IsDone && second.IsDone && first.IsOK() != second.IsOK(),
			"one refusal, but got %v and %v", first.Failure, second.Failure)
		if first.IsOK() {
			slices.Reverse(requests)
		}
		s.requireAdmin(s.GetController(),
			status.Request{Action: status.ActionUndrain, Node: requests[1].Node, ID: s.newRequestID(0)})
		s.require(!s.Wait(s.SendAdmin(s.GetController(), requests[0])).IsOK() && len(s.GetMap().DrainedIDs) == 0,
			"the repeat to be refused too")
	})
}
