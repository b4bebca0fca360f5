package sim

import (
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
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

func TestMapRolledBackToNewestCopyIsNoticed(t *testing.T) {
	t.Parallel()
	settings := NewSettings(3)
	settings.ClusterVersion = clusterversion.V3
	s := startScenario(t, settings)
	s.RunFor(FailoverDeadline)
	copied := s.GetMap()
	copies := s.matchRequests(Drop, isMapCopyPut)
	s.FinalizeUpgrade()
	s.waitUntil("the finalization", func() bool { return s.GetMap().ClusterVersion == clusterversion.Newest })
	s.crashAllNodes()
	copies.Remove()

	s.SetObject(clustermap.Key, s.GetObject(clustermap.GetCopyKey(copied)))
	s.checker.current = copied
	s.restartFromBucket()
	var err error
	write := s.Execute(s.newPut("key", "value"))
	s.RunFor(damageReportDeadline)
	if version := s.GetMap().ClusterVersion; write.IsOK() && version != clusterversion.Newest &&
		!s.isReported(clustermap.Key) {
		err = fmt.Errorf("the finalized cluster serves with the earlier version %d, and reports no damage", version)
	}
	knownbug.ExpectFailure(t, "map-rolled-back-to-copy", "serves with the earlier version", err)
}

func TestWriteOutlivesRollbackOfItsUncopiedEpoch(t *testing.T) {
	t.Parallel()
	s, _ := createStoppedCopies(t, clusterversion.Newest)
	s.rollBackUncopiedUpdates(func() {
		s.restartFromBucket()
		s.put("key", "value")
		s.RunFor(logstream.FlushDeadline)
		s.crashAllNodes()
	})
	s.restartFromBucket()
	s.Execute(s.newGet("key"))
	err := s.Err()
	s.violation = nil
	knownbug.ExpectFailure(t, "map-rolled-back-to-copy", "without the committed entry", err)
}

// Nothing is stored after the map, so its rollback is one of the whole bucket.
func TestLossOfUnflushedWriteInUncopiedEpochIsReported(t *testing.T) {
	t.Parallel()
	s, _ := createStoppedCopies(t, clusterversion.Newest)
	s.rollBackUncopiedUpdates(func() {
		flushes := s.matchRequests(Drop, func(request *BucketRequest) bool {
			_, _, isSlot := logstream.ParseSlotKey(request.Key)
			return isSlot && request.Method == MethodPut
		})
		defer flushes.Remove()
		s.restartFromBucket()
		s.put("key", "value")
		s.crashAllNodes()
	})
	s.restartFromBucket()
	s.Execute(s.newGet("key"))
	err := s.Err()
	s.violation = nil
	knownbug.ExpectFailure(t, "map-rolled-back-to-copy", "without the committed entry", err)
}

func TestLostTableBesideOrphanOfMergeStopsNoWrite(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		err := s.loseTableBesideOrphan(func(id table.ID) bool { return id.Number < table.FirstCheckpointNumber })
		knownbug.ExpectFailure(s.t, "lost-table-beside-orphan", "it may be an old version", err)
	})
}
