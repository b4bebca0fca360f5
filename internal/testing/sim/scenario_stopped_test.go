package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

func TestScenarioCleanStopsAnswerForSilentReplica(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		silentSlot int
		isFlushed  bool
	}{
		"silent follower":                 {1, false},
		"silent owner, unflushed write":   {0, false},
		"silent owner has the only flush": {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			settings := NewSettings(3)
			settings.Storage = newInSyncScenarioSettings().Storage
			runScenario(t, settings, func(s *scenario) {
				s.put("key", "value")
				if test.isFlushed {
					s.RunFor(logstream.FlushDeadline)
				}
				frozen, replicas := s.freezeMap(), []*Process{s.owner, s.first, s.second}
				replicas[test.silentSlot].CrashSilently()
				stopped := slices.Delete(replicas, test.silentSlot, test.silentSlot+1)
				for _, p := range stopped {
					p.Stop()
				}
				s.waitUntil("both exits", func() bool { return stopped[0].IsEnded() && stopped[1].IsEnded() })
				frozen.Remove()
				for _, p := range stopped {
					p.Node.Restart()
				}
				s.requireAcknowledgedValues()
				s.require(len(s.GetMap().LossReports) == 0, "no loss report")
			})
		})
	}
}

func TestScenarioCleanStopsAnswerWithoutMajority(t *testing.T) {
	runScenario(t, newQuorumSettings(4), func(s *scenario) {
		s.put("key", "value")
		frozen := s.freezeMap()
		stopped, silent := s.listOwnerGroup(2)
		for index := range stopped {
			silent[index].CrashSilently()
			stopped[index].Stop()
		}
		s.waitUntil("both exits", func() bool { return stopped[0].IsEnded() && stopped[1].IsEnded() })
		frozen.Remove()
		for _, p := range stopped {
			p.Node.Restart()
		}
		s.requireAcknowledgedValues()
		s.require(len(s.GetMap().LossReports) == 0, "no loss report")
	})
}
