package backup

import (
	"errors"
	"strings"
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
		for index, startTime := range result.GenerationTimes {
			restored := memstore.New()
			transfer := NewTransfer(copied, restored)
			transfer.AllowsSkippedShards = true
			_, err = transfer.Restore(t.Context(), startTime)
			requireSuccess(t, err)
			expectRestored(t, newCluster(uint64(index+3)), restored)
		}
		report, err := NewTransfer(copied, nil).Verify(t.Context(), nil)
		requireSuccess(t, err)
		requireSuccess(t, errors.Join(report.Problems...))
	})
}

func TestGenerationsAreRebuiltFromACopyWithoutAny(t *testing.T) {
	cluster := newStoppedCluster(t, shardContent{1, "table", "log"})
	copied := addGeneration(t, cluster, memstore.New())
	replaceObject(t, copied, catalogCopyKey, (&catalog{clusterID: "a"}).encode())
	replaceObject(t, copied, catalogKey, []byte("damaged"))
	result, err := NewTransfer(cluster, copied).Backup(t.Context(), 9)
	requireSuccess(t, err)
	if len(result.GenerationTimes) != 2 {
		err = errors.New(strings.Join(result.Warnings, "; "))
	}
	knownbug.ExpectFailure(t, "old-backup-stale-catalog-copy", "up to run 1, are lost", err)
}
