package backup

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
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
	return loseCatalog(t, copied)
}

func TestGenerationsAreRebuiltFromACopyWithoutAny(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		newCluster := func(runNumber uint64) bucket.Store {
			return newStoppedCluster(t, shardContent{1, "a", "a"}, shardContent{runNumber, "b", "b"})
		}
		copied := newBackupWithEmptyCopy(t, newCluster)
		expectErrorText(t, restoreNewest(t.Context(), copied, memstore.New()), "--allow-skipped-shards")
		restored, _, err := restoreRebuilt(t, copied)
		requireSuccess(t, err)
		expectRestored(t, newCluster(3), restored)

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

// versionedStore keeps every version of the catalog.
type versionedStore struct {
	bucket.Store
	catalogs [][]byte
}

func (s *versionedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if key == catalogKey {
		s.catalogs = append(s.catalogs, bytes.Clone(data))
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

func TestRolledBackCatalogHidesNoGeneration(t *testing.T) {
	const runCount = 3
	// Each run stores the catalog twice.
	for index := range 2 * runCount {
		runWithFakeClock(t, func(t *testing.T) {
			newCluster := func(index int) bucket.Store {
				return newStoppedCluster(t, shardContent{uint64(index + 1), "table", "log"})
			}
			copied := &versionedStore{Store: memstore.New()}
			for runIndex := range runCount {
				addGeneration(t, newCluster(runIndex), copied)
				time.Sleep(time.Hour)
			}
			replaceObject(t, copied, catalogKey, copied.catalogs[index])
			restored := memstore.New()
			_, err := NewTransfer(copied, restored).Restore(t.Context(), time.Time{})
			requireSuccess(t, err)
			expectRestored(t, newCluster(runCount-1), restored)
			report, err := NewTransfer(copied, nil).Verify(t.Context(), nil)
			if expectsProblem := index < 2*runCount-1; err != nil || len(report.Problems) > 0 != expectsProblem {
				t.Errorf("with version %d of the catalog, Verify gives %+v, %v", index, report, err)
			}
			result, err := NewTransfer(newCluster(runCount), copied).Backup(t.Context(), 9)
			if err != nil || len(result.GenerationTimes) != runCount+1 {
				t.Fatalf("with version %d of the catalog, Backup gives %+v, %v", index, result, err)
			}
			expectGenerations(t, copied, result, newCluster)
		})
	}
}

// A rebuilt generation is 1 ms after the one before it, unless it has a later write.
func TestRebuiltGenerationSupersedesNoRun(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, shardContent{2, "new", "new"})
		copied := addGeneration(t, newStoppedCluster(t, shardContent{1, "old", "old"}), memstore.New())
		staleCopy := getObject(t, copied, catalogCopyKey)
		replaceObject(t, addGeneration(t, cluster, copied), catalogCopyKey, staleCopy)
		replaceObject(t, copied, catalogKey, []byte("damaged"))
		addGeneration(t, cluster, hookedStore{copied, func(string, string) { time.Sleep(time.Millisecond) }})
	})
}
