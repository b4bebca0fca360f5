package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// In these scenarios the second follower lags, and is the replica that survives.

// getSentCounter returns the last counter that the first owner has sent for the second follower.
func (s *scenario) getSentCounter() uint32 { return s.checker.shards[0].getEpoch(1).markCounters[1] }

func (s *scenario) waitForCounter(counter uint32) {
	s.t.Helper()
	s.waitUntil("the next counter", func() bool { return s.getSentCounter() >= counter })
	s.RunFor(settleTime / 10)
	s.require(s.getSentCounter() == counter, "counter %d, but the owner sent %d", counter, s.getSentCounter())
}

// matchCounter matches the marks or their replies that carry counter, to or from witnesses.
func (s *scenario) matchCounter(action Action, frameType wire.FrameType, counter uint32, witnesses ...*Process) *interception {
	return s.matchFrames(action, func(frame *Frame) bool {
		return frame.Type == frameType && frame.Counter == counter && (slices.Contains(witnesses, frame.From) || slices.Contains(witnesses, frame.To))
	})
}

// markAndCatchUp makes the second follower miss one write. It returns once the clear has been sent.
func (s *scenario) markAndCatchUp() {
	s.t.Helper()
	lost := s.dropEntriesTo(s.second)
	s.putAt(s.owner, "while marked", "value")
	s.waitForCounter(1)
	lost.Remove()
	s.waitForCounter(2)
}

func (s *scenario) crashPair() {
	s.owner.CrashSilently()
	s.first.CrashSilently()
}

// requireSurvivorToWait takes away both holders of a write, and makes the second follower the owner.
func (s *scenario) requireSurvivorToWait() {
	s.t.Helper()
	s.owner.Pause()
	s.first.Pause()
	s.freezeMap()
	answers := s.matchFramesTo(Pass, wire.FrameLogAnswer, s.second)
	s.publishEpoch(s.second, s.spares[0], s.spares[1])
	s.requireWaiting()
	s.require(answers.hasMatched(), "witnesses to answer")
}

// requireSurvivorToRecover checks that the second follower takes over with no operator and no loss.
func (s *scenario) requireSurvivorToRecover() {
	s.t.Helper()
	s.crashPair()
	s.requireAcknowledgedValues()
	s.require(s.Coverage[PathWitnessRecovery] == 1 && len(s.GetMap().LossReports) == 0, "a recovery through witnesses, and no loss report")
}

func TestScenarioMarkedSurvivorWaits(t *testing.T) {
	for name, answeringCount := range map[string]int{"one witness answers": 1, "two answer": 2, "three answer": 3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				// The first witness always answers, and never hears of the mark.
				s.matchFramesTo(Drop, wire.FrameMark, s.witnesses[0])
				s.matchFramesTo(Drop, wire.FrameLogQuery, s.witnesses[answeringCount:]...)
				s.putOnPair("key")
				s.requireSurvivorToWait()
			})
		})
	}
}

func TestScenarioMarkOnOneWitnessCommitsNothing(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.matchFramesTo(Drop, wire.FrameMark, s.witnesses[1:]...)
		stored := s.matchFramesTo(Pass, wire.FrameMarkReply, s.owner)
		s.matchFrames(Drop, func(frame *Frame) bool {
			return frame.Type == wire.FrameAppend && frame.To == s.second && frame.Epoch == 1
		})
		s.requireNoResult(s.Send(s.owner, s.newPut("key", "value")))
		s.require(stored.hasMatched(), "one witness to store the mark")
		s.requireSurvivorToRecover()
	})
}

// Marks that never took effect must not pile up on different witnesses and block the survivor.
func TestScenarioHalfStoredClearPrecedesNoNewMark(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.matchCounter(Drop, wire.FrameMark, 2, s.witnesses[1:]...)
		s.markAndCatchUp()
		lost := s.dropEntriesTo(s.second)
		s.requireNoResult(s.Send(s.owner, s.newPut("key", "value")))
		s.require(lost.hasMatched() && s.getSentCounter() == 2, "no mark before two witnesses store the clear")
		lost.Remove()
		s.requireSurvivorToRecover()
	})
}

func TestScenarioFollowerIsRequiredWhileClearIsInFlight(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replies := s.matchCounter(Drop, wire.FrameMarkReply, 2, s.witnesses...)
		s.markAndCatchUp()
		lost := s.dropEntriesTo(s.second)
		s.requireNoResult(s.Send(s.owner, s.newPut("key", "value")))
		s.require(replies.hasMatched() && lost.hasMatched(), "a stored clear, and a follower that lags again")
		lost.Remove()
		s.requireSurvivorToRecover()
	})
}

func TestScenarioMarkStaysUntilFollowerCatchesUp(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.matchFlushes(Drop, s.owner)
		s.dropEntriesTo(s.second)
		s.putAt(s.owner, "key", "value")
		replies := s.matchFrames(Pass, func(frame *Frame) bool { return frame.Type == wire.FrameAppendReply && frame.From == s.second })
		s.RunFor(settleTime)
		s.require(replies.hasMatched() && s.getSentCounter() == 1, "the mark to stay while the follower replies without the write")
		s.requireSurvivorToWait()
	})
}

func TestScenarioLateClearDoesNotEraseNewerMark(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		clears := s.matchCounter(Duplicate, wire.FrameMark, 2, s.witnesses...)
		s.markAndCatchUp()
		s.putOnPair("key")
		s.waitForCounter(3)
		s.require(clears.CountHeld() >= len(s.witnesses), "a late clear for each witness")
		clears.Release()
		s.RunFor(settleTime / 10)
		s.requireSurvivorToWait()
	})
}

func TestScenarioLateReplyDoesNotConfirmNewerMark(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replies := s.matchCounter(Duplicate, wire.FrameMarkReply, 1, s.witnesses...)
		s.markAndCatchUp()
		s.matchCounter(Drop, wire.FrameMark, 3, s.witnesses...)
		lost := s.dropEntriesTo(s.second)
		write := s.Send(s.owner, s.newPut("key", "value"))
		s.waitForCounter(3)
		s.require(replies.CountHeld() >= len(s.witnesses), "a late reply from each witness")
		replies.Release()
		s.requireNoResult(write)
		lost.Remove()
		s.requireSurvivorToRecover()
	})
}

// The owner and a follower reach each other and the witnesses, but have not heard of the takeover.
func TestScenarioReplacedPairCannotMarkSurvivor(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.hideMapFrom(s.owner, s.first)
		s.publishEpoch(s.second, s.spares[0], s.spares[1])
		s.waitForEpochStart(2)
		s.putAt(s.second, "initial", "new")
		s.requireNoResult(s.Send(s.owner, s.newGet("initial")), s.Send(s.owner, s.newPut("key", "stale")))
		s.require(s.Coverage[PathWitnessRecovery] == 1 && s.getSentCounter() == 1, "the stale owner to send a mark")
	})
}

// The first epoch ends with a clear, which says nothing about the second epoch's mark.
func TestScenarioMarksBelongToOneEpoch(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.markAndCatchUp()
		s.freezeMap()
		s.publishConfig(*s.GetConfig(0))
		s.waitForEpochStart(2)
		s.RunFor(settleTime)
		s.putOnPair("key")
		s.requireSurvivorToWait()
	})
}

// A witness that has lost its memory is a new process, so it cannot say that it holds no mark.
func TestScenarioRestartedWitnessesDoNotAnswer(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.matchFramesTo(Drop, wire.FrameMark, s.witnesses[0])
		s.putOnPair("key")
		for _, witness := range s.witnesses[1:] {
			s.waitUntil("the restart", witness.Node.Restart().isServing)
		}
		s.requireSurvivorToWait()
	})
}

func TestScenarioLastHolderFlushesAlone(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.freezeMap()
		s.put("key", "value")
		s.crashPair()
		s.isolate(s.second)
		s.RunFor(logstream.FlushDeadline)
		s.second.CrashSilently()
		s.require(s.countSegments(s.second) == 1 && s.GetMap().GetState(s.owner.Incarnation) == clustermap.Up, "a flush with no controller and no peer")
	})
}

// Counters start again in each epoch, so the reply has the right one.
func TestScenarioReplyOfEarlierEpochDoesNotConfirmMark(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		replies := s.matchCounter(Duplicate, wire.FrameMarkReply, 1, s.witnesses...)
		s.markAndCatchUp()
		s.freezeMap()
		s.publishConfig(*s.GetConfig(0))
		s.waitForEpochStart(2)
		s.RunFor(settleTime)
		marks := s.matchFramesTo(Drop, wire.FrameMark, s.witnesses...)
		s.dropEntriesTo(s.second)
		write := s.Send(s.owner, s.newPut("key", "value"))
		s.waitUntil("the second epoch's mark", marks.hasMatched)
		s.require(replies.CountHeld() >= len(s.witnesses), "a late reply from each witness")
		replies.Release()
		s.requireNoResult(write)
	})
}
