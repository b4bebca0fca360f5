package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

func TestScenarioUndialableNodeIsDownUntilItCanBeDialed(t *testing.T) {
	runScenario(t, NewSettings(4), func(s *scenario) {
		for _, p := range []*Process{s.listNonControllers()[0].Process, s.GetController()} {
			isUp := func() bool { return s.GetMap().GetState(p.Incarnation) == clustermap.Up }
			s.network.undialable = p.Node
			s.require(s.RunUntil(FailoverDeadline, func() bool { return !isUp() }), "the eviction of %v", p)
			// A new controller needs probes of its own.
			s.RunFor(FailoverDeadline)
			s.require(!s.RunUntil(stepTimeout, isUp), "%v to stay down", p)
			s.network.undialable = nil
			s.RequireReady()
		}
	})
}
