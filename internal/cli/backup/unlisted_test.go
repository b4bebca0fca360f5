package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// Shard 0 changes only in run 2, so that snapshot outlives its generation.
func TestRebuildOmitsExpiredGenerationsAndKeepsSharedSnapshots(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		newCluster := func(runNumber uint64) bucket.Store {
			return newStoppedCluster(t, shardContent{min(runNumber, 2), "a", "a"}, shardContent{runNumber, "b", "b"})
		}
		copied := addGeneration(t, newCluster(1), memstore.New())
		staleCopy := getObject(t, copied, catalogCopyKey)
		for runNumber := uint64(2); runNumber <= 4; runNumber++ {
			time.Sleep(time.Hour)
			_, err := NewTransfer(newCluster(runNumber), copied).Backup(t.Context(), 2)
			requireSuccess(t, err)
		}
		replaceObject(t, copied, catalogCopyKey, staleCopy)
		replaceObject(t, copied, catalogKey, []byte("damaged"))
		c, err := loadCatalog(t.Context(), newClient(copied))
		if err != nil || len(c.generations) != 3 || c.generations[1].runNumber != 3 {
			t.Fatalf("got %+v, %v; expected the runs 1, 3 and 4", c, err)
		}
		result, err := NewTransfer(newCluster(5), copied).Backup(t.Context(), 3)
		requireSuccess(t, err)
		expectGenerations(t, copied, result, func(index int) bucket.Store { return newCluster(uint64(index + 3)) })
	})
}

// newBackupWithEmptyCopy has two generations, a damaged catalog, and a copy that lists none. Run 1 has expired,
// but its snapshot of shard 0 is shared.
func newBackupWithEmptyCopy(t *testing.T, newCluster func(runNumber uint64) bucket.Store) bucket.Store {
	copied := memstore.New()
	for runNumber := uint64(1); runNumber <= 3; runNumber++ {
		_, err := NewTransfer(newCluster(runNumber), copied).Backup(t.Context(), 2)
		requireSuccess(t, err)
		time.Sleep(time.Hour)
	}
	replaceObject(t, copied, catalogCopyKey, (&catalog{clusterID: "a"}).encode())
	replaceObject(t, copied, catalogKey, []byte("damaged"))
	return copied
}

func TestGenerationsAreRebuiltFromACopyWithoutAny(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		newCluster := func(runNumber uint64) bucket.Store {
			return newStoppedCluster(t, shardContent{1, "a", "a"}, shardContent{runNumber, "b", "b"})
		}
		copied := newBackupWithEmptyCopy(t, newCluster)
		_, err := NewTransfer(copied, memstore.New()).Restore(t.Context(), time.Time{})
		knownbug.ExpectFailure(t, "old-backup-stale-catalog-copy", "the shard count is unknown", err)

		result, err := NewTransfer(newCluster(4), copied).Backup(t.Context(), 9)
		if err != nil || len(result.GenerationTimes) != 3 {
			t.Fatalf("got %+v, %v; expected the runs 2 to 4", result, err)
		}
		expectGenerations(t, copied, result, func(index int) bucket.Store { return newCluster(uint64(index + 2)) })
	})
}

// expectGenerations restores each generation of result, and verifies the backup.
func expectGenerations(t *testing.T, copied bucket.Store, result Result, newExpected func(index int) bucket.Store) {
	for index, startTime := range result.GenerationTimes {
		restored := memstore.New()
		transfer := NewTransfer(copied, restored)
		transfer.AllowsSkippedShards = true
		_, err := transfer.Restore(t.Context(), startTime)
		requireSuccess(t, err)
		expectRestored(t, newExpected(index), restored)
	}
	report, err := NewTransfer(copied, nil).Verify(t.Context(), nil)
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(report.Problems...))
}
