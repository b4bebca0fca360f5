package sim

import (
	"testing"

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
