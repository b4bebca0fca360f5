package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The owner stops watching a follower that is dead. No other node can replace it, so the epoch stays.
func TestScenarioOwnerWithDeadFollowersRefusesWrites(t *testing.T) {
	runScenario(t, NewSettings(3), func(s *scenario) {
		s.first.CrashSilently()
		s.second.CrashSilently()
		s.DeclareDead(s.first, stepTimeout)
		s.waitUntil("the owner to learn of the death", func() bool {
			return s.owner.Core.GetMap().GetState(s.first.Incarnation) == clustermap.Dead
		})
		s.RunFor(settleTime)
		s.requireCode(s.Wait(s.Send(s.owner, s.newPut("key", "value"))), record.CodeUnavailable)
	})
}
