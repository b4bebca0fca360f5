package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The other cluster has four shards, which must not be taken for a mistake in the node's flags.
func TestScenarioStartNamesForeignRootOfMap(t *testing.T) {
	runScenario(t, NewSettings(3), func(s *scenario) {
		for _, p := range s.processes {
			p.Crash()
		}
		s.SetObject(clustermap.Key, getForeignBucket()[clustermap.Key])
		p := s.Nodes[0].Restart()
		s.waitUntil("the exit", p.IsEnded)
		s.require(record.IsCorruption(p.ExitErr), "a corruption error, but got %v", p.ExitErr)
		s.RestoreObjects()
	})
}
