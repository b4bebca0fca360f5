package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// startScenario returns a ready cluster with one write. Unlike runScenario, it ends with no audit.
func startScenario(t *testing.T, settings Settings) *scenario {
	t.Helper()
	s := &scenario{Cluster: startCluster(t, settings), t: t, acknowledged: map[string]string{}}
	s.owner, s.first, s.second = s.GetOwner(0), s.GetFollowers(0)[0], s.GetFollowers(0)[1]
	s.put("initial", "flushed")
	return s
}

func TestLostTableBesideOrphanOfMergeStopsNoWrite(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		err := s.loseTableBesideOrphan(func(id table.ID) bool { return id.Number < table.FirstCheckpointNumber })
		knownbug.ExpectFailure(s.t, "lost-table-beside-orphan", "it may be an old version", err)
	})
}
