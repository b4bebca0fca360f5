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

func TestLateSwapDoesNotReplaceRolledBackMap(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newQuorumSettings(4))
	s.RunFor(FailoverDeadline)
	swaps := s.matchRequests(Hold, func(request *BucketRequest) bool {
		return request.Process == s.second && isMapPut(request)
	})
	reads := s.matchMapReads(Hold, s.second)
	s.isolate(s.second)
	s.rollBackUpdatesWithoutSurvivor(func() {
		s.waitUntil("a swap in flight", swaps.hasMatched)
		s.second.Pause()
	})
	reads.Remove()
	swaps.removeAndRelease()
	s.second.Resume()
	s.RunFor(FailoverDeadline)
	err := s.Err()
	s.violation = nil
	knownbug.ExpectFailure(t, "map-rolled-back-to-copy", "follows version", err)
}

// Without a flush nothing is stored after the map, so the rollback is one of the whole bucket.
func TestWriteOutlivesRollbackOfMapAndAllItsCopies(t *testing.T) {
	runWithAndWithoutFlush(t, func(s *scenario, writeAndCrash func()) {
		s.rollBackMapAndCopies(writeAndCrash)
		s.restartFromBucket()
		s.Execute(s.newGet("key"))
		err := s.Err()
		s.violation = nil
		knownbug.ExpectFailure(s.t, "map-rolled-back-to-copy", "without the committed entry", err)
	})
}

func TestLostTableBesideOrphanOfMergeStopsNoWrite(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		err := s.loseTableBesideOrphan(func(id table.ID) bool { return id.Number < table.FirstCheckpointNumber })
		knownbug.ExpectFailure(s.t, "lost-table-beside-orphan", "it may be an old version", err)
	})
}
