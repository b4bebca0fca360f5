package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

func TestScenarioRecoveryReadsEndThatOnlyLearnerFlushed(t *testing.T) {
	runScenario(t, newQuorumScenarioSettings(), func(s *scenario) {
		frozen, learner, config := s.freezeMap(), s.spares[0], *s.GetConfig(0)
		config.Learners[0] = learner.Incarnation
		s.publishConfig(config)
		s.RunFor(logstream.FlushDeadline)
		s.matchFlushes(Drop, s.owner, s.first, s.second)
		s.putAt(s.owner, "key", "value")

		holders := []*Process{s.owner, s.first, s.second}
		for _, p := range holders {
			p.CrashSilently()
		}
		s.publishEpoch(s.spares[1], learner, s.spares[2])
		s.waitForFlush(learner)
		learner.CrashSilently()
		frozen.Remove()
		s.restartAndAwaitDeath(learner)
		s.restartAndAwaitDeath(holders...)
		// P1 permits a reported loss of this write, but the shard must serve.
		delete(s.acknowledged, "key")
		s.requireAcknowledgedValues()
	})
}
