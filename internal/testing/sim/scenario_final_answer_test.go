package sim

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// Only witnesses hold the write when they stop. The map is frozen meanwhile, so that no recovery asks them.
func TestScenarioStoppedWitnessesKeepHedgedWrite(t *testing.T) {
	for name, stopsFollower := range map[string]bool{"witnesses": false, "all survivors": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
				frozen := s.freezeMap()
				s.putHedged()
				s.crashPair()
				stopped := slices.Clone(s.witnesses)
				if stopsFollower {
					stopped = slices.Concat(stopped, s.spares, []*Process{s.second})
				}
				for _, p := range stopped {
					p.Stop()
				}
				s.waitUntil("the exits", func() bool {
					return !slices.ContainsFunc(stopped, func(p *Process) bool { return !p.IsEnded() })
				})
				frozen.Remove()
				s.restartAndAwaitDeath(append(stopped, s.owner, s.first)...)
				s.requireNoLoss()
			})
		})
	}
}

func TestScenarioWitnessesStopCleanlyWithoutMap(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		s.putHedged()
		s.RemoveObject(clustermap.Key)
		s.crashPair()
		s.RunFor(FailoverDeadline)
		for _, p := range s.witnesses {
			p.Stop()
		}
		s.waitUntil("the exits", func() bool {
			return !slices.ContainsFunc(s.witnesses, func(p *Process) bool { return !p.IsEnded() })
		})
		s.RestoreObjects()
		s.restartAndAwaitDeath(append(slices.Clone(s.witnesses), s.owner, s.first)...)
		s.requireNoLoss()
	})
}

func TestScenarioAnswersOfSilentWitnessAreErased(t *testing.T) {
	settings := newErasureSettings()
	settings.InSyncRatio = 1
	runScenario(t, settings, func(s *scenario) {
		witness, lost := s.witnesses[0], s.dropEntriesTo(s.second)
		flushes := s.matchFlushes(Hold, s.owner)
		s.putAt(s.owner, "key", erasedValue)
		s.isolate(witness)
		s.waitUntil("stored answers with the value", func() bool {
			return hasErasedValue(s.GetObject(logstream.GetAnswersKey(witness.Incarnation)))
		})
		witness.CrashSilently()
		lost.Remove()
		flushes.removeAndRelease()
		s.RunFor(FailoverDeadline)
		s.waitUntilErased(s.deleteAccount())
		s.require(!s.isValueStored(), "no object with the value")
	})
}
