package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// ownerChanges give the shard an owner that has inherited all writes.
var ownerChanges = map[string]func(*scenario){
	"failover":   func(s *scenario) { s.restartAndAwaitDeath(s.GetOwner(0)) },
	"cold start": (*scenario).restartFromTables,
	"finalization and cold start": func(s *scenario) {
		s.FinalizeUpgrade()
		s.waitUntil("the finalization", func() bool { return s.GetMap().ClusterVersion == clusterversion.Newest })
		s.restartFromTables()
	},
}

func (s *scenario) restartFromTables() {
	revision := s.put("another key", "checkpointed")
	s.waitUntil("a checkpoint", func() bool { return !revision.IsAfter(s.GetCheckpoint(0)) })
	s.restartCleanly()
}

func (s *scenario) stopCleanly() {
	for _, n := range s.Nodes {
		n.Process.Stop()
	}
	s.RunFor(time.Minute)
}

func (s *scenario) restartCleanly() {
	s.stopCleanly()
	s.restartFromBucket()
	s.requireNoLoss()
}

func TestCursorWithoutGenerationBeyondCopyExpiresAfterFailover(t *testing.T) {
	t.Parallel()
	for name, changeOwner := range ownerChanges {
		section := pollWithDiscardedCursor(t, clusterversion.Oldest, func(copied *scenario, cursor *change.Cursor) {
			removeGeneration(cursor)
			changeOwner(copied)
		})
		if section.Failure == nil || section.Failure.Code != record.CodeCursorExpired {
			t.Errorf("after a %s, the section is %+v, expected cursor_expired", name, section)
		}
	}
}

// startWithCursorWithoutGeneration returns a cluster that has had no cold start, and a cursor for its present.
func startWithCursorWithoutGeneration(t *testing.T, version clusterversion.Version) (*scenario, *change.Cursor) {
	t.Helper()
	settings := NewSettings(3)
	settings.ClusterVersion, settings.Storage.HistoryRetention = version, 24*time.Hour
	s := startScenario(t, settings)
	s.put("key", "consumed")
	cursor, err := change.NewCursor(s.GetMap().ClusterID, 1, 0, 1, 0)
	s.require(err == nil && s.consumeChanges(cursor).Failure == nil, "a cursor for the present")
	removeGeneration(cursor)
	return s, cursor
}

func TestCursorWithoutGenerationWithinCopyContinuesAfterFailover(t *testing.T) {
	t.Parallel()
	for _, changeOwner := range ownerChanges {
		s, cursor := startWithCursorWithoutGeneration(t, clusterversion.Oldest)
		s.restartCleanly()
		revision := s.put("key", "after the cold start")
		changeOwner(s)
		items := s.listChanges(cursor)
		s.require(len(items) > 0 && items[0].Revision == revision, "the write at %v, but got %v", revision, items)
	}
}

func TestCursorWithoutGenerationBeyondCopyExpiresAfterPowerCut(t *testing.T) {
	t.Parallel()
	section := pollWithDiscardedCursor(t, clusterversion.Oldest, func(copied *scenario, cursor *change.Cursor) {
		removeGeneration(cursor)
		copied.restartWithLossReport()
	})
	if section.Failure == nil || section.Failure.Code != record.CodeCursorExpired {
		t.Errorf("the section is %+v, expected cursor_expired", section)
	}
}

func TestCursorWithoutGenerationWithinCopyContinuesAfterPowerCut(t *testing.T) {
	t.Parallel()
	s, cursor := startWithCursorWithoutGeneration(t, clusterversion.Oldest)
	s.restartCleanly()
	revision := s.put("key", "after the cold start")
	s.restartWithLossReport()
	items := s.listChanges(cursor)
	s.require(len(items) > 0 && items[0].Revision == revision, "the write at %v, but got %v", revision, items)
}

func (s *scenario) restartWithLossReport() {
	s.restartFromBucket()
	s.put("another key", "after the power cut")
	s.require(len(s.GetMap().LossReports) > 0, "a loss report")
}
