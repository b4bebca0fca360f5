package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// The follower's answer goes to an epoch that has ended, so the recovery that completes finds three crashed replicas.
func TestScenarioAnswerOfCrashedFollowerAwaitsNoWitness(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		frozen := s.freezeMap()
		s.putHedged()
		delete(s.acknowledged, "key")
		s.crashPair()
		for _, witness := range s.witnesses[:2] {
			witness.CrashSilently()
		}
		owner := s.witnesses[2]
		answers := s.matchFramesTo(Hold, wire.FrameLogAnswer, owner)
		s.publishEpoch(owner, s.second, s.spares[0])
		s.waitUntil("the follower's answer", answers.hasMatched)
		s.second.Pause()
		s.publishEpoch(owner, s.spares[0], s.spares[1])
		s.RunFor(settleTime)
		answers.removeAndRelease()
		s.RunFor(settleTime)
		s.require(len(owner.history.shards[0].answers[s.second.Incarnation]) > 0, "the delivery of the answer")
		s.second.CrashSilently()
		frozen.Remove()
		s.restartAndAwaitDeath(s.owner, s.first, s.second)
		s.RequireWritable()
		s.require(s.GetOwner(0) == owner, "a recovery by %v", owner)
		s.requireOneLossReport(1)
	})
}
