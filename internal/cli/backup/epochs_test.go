package backup

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

const day = 24 * time.Hour

func restoreCluster(t *testing.T, copied bucket.Store) (bucket.Store, *clustermap.Map) {
	t.Helper()
	restored := memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), copied, restored))
	stored, err := clustermap.Load(t.Context(), newClient(restored))
	requireSuccess(t, err)
	return restored, stored.Map
}

// newMovedCluster returns a cluster that has just been backed up and restored moveCount times in sequence.
func newMovedCluster(t *testing.T, moveCount int) (cluster bucket.Store, m *clustermap.Map) {
	time.Sleep(time.Until(clustermap.EpochOrigin.AddDate(1, 0, 0)))
	cluster = newStoppedCluster(t, shardContent{})
	for range moveCount {
		cluster, m = restoreCluster(t, addGeneration(t, cluster, memstore.New()))
	}
	return cluster, m
}

func TestLaterRestoreOfAnyGenerationHasAHigherEpoch(t *testing.T) {
	for moveCount := 1; moveCount <= 3; moveCount++ {
		runWithFakeClock(t, func(t *testing.T) {
			cluster, source := newMovedCluster(t, moveCount)
			var backups []bucket.Store
			lastEpoch := source.GetMaxEpoch()
			for _, delay := range []time.Duration{0, time.Minute, 5 * day, 2 * day, 30 * day} {
				time.Sleep(delay)
				source.Shards[0].Configs[1].Epoch += 100 // Failovers.
				replaceObject(t, cluster, clustermap.Key, clustermap.Encode(source))
				backups = append(backups, addGeneration(t, cluster, memstore.New()))
				for _, copied := range []bucket.Store{backups[0], backups[len(backups)-1], backups[0]} {
					time.Sleep(time.Second)
					_, restored := restoreCluster(t, copied)
					if restored.GetMaxEpoch() <= lastEpoch {
						t.Fatalf("after %d moves, a restore has epoch %d, expected more than the last one's %d",
							moveCount, restored.GetMaxEpoch(), lastEpoch)
					}
					lastEpoch = restored.GetMaxEpoch()
				}
			}
		})
	}
}

func TestRestoreExceedsAColdStartOfItsRestoredSource(t *testing.T) {
	for moveCount := 1; moveCount <= 3; moveCount++ {
		runWithFakeClock(t, func(t *testing.T) {
			cluster, source := newMovedCluster(t, moveCount)
			time.Sleep(30 * day)
			_, restored := restoreCluster(t, addGeneration(t, cluster, memstore.New()))
			skippedCount := clustermap.CountEpochs(time.UnixMilli(source.EpochTimeMs), time.Now())
			expected := int64(source.GetMaxEpoch()) + skippedCount + 1<<20
			if int64(restored.GetMaxEpoch()) < expected {
				t.Errorf("after %d moves, the restore has epoch %d, expected at least %d",
					moveCount, restored.GetMaxEpoch(), expected)
			}
		})
	}
}

func getLastRevision(m *clustermap.Map) record.Revision {
	return m.Timelines.GetRevision(record.Position{Epoch: m.GetMaxEpoch(), Index: 1})
}

func restoreAbove(t *testing.T, copied bucket.Store, revision record.Position) (*clustermap.Map, error) {
	destination := memstore.New()
	transfer := NewTransfer(copied, destination)
	transfer.AboveRevision = revision
	if _, err := transfer.Restore(t.Context(), time.Time{}); err != nil {
		return nil, err
	}
	stored, err := clustermap.Load(t.Context(), newClient(destination))
	return stored.Map, err
}

func TestRestoreWithTheEpochOfADescendantHasOtherRevisions(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		original, _ := newMovedCluster(t, 0)
		copied := addGeneration(t, original, memstore.New())
		moved, parent := restoreCluster(t, copied)
		_, descendant := restoreCluster(t, addGeneration(t, moved, memstore.New()))
		if len(descendant.Timelines) != 2 || !slices.Equal(descendant.Timelines[:1], parent.Timelines) {
			t.Errorf("the timelines are %v, expected one after %v", descendant.Timelines, parent.Timelines)
		}
		time.Sleep(leadStep * clustermap.EpochInterval)
		_, later := restoreCluster(t, copied)
		used, revision := getLastRevision(descendant), getLastRevision(later)
		if used.Position != revision.Position || !later.Timelines.IsForeign(used.Position.Epoch, used.Timeline) {
			t.Errorf("the revisions are %v and %v, expected equal positions in two timelines", used, revision)
		}
	})
}

func TestRestoreExceedsTheGivenRevision(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T) {
		original, _ := newMovedCluster(t, 0)
		copied := addGeneration(t, original, memstore.New())
		// A cold start after the backup takes this epoch if the nodes' or the bucket's clock is 30 days ahead.
		usedEpoch := record.Epoch(clustermap.CountEpochs(clustermap.EpochOrigin, time.Now().Add(30*day)))
		restored, err := restoreAbove(t, copied, record.Position{Epoch: usedEpoch, Index: 7})
		requireSuccess(t, err)
		if restored.GetMaxEpoch() <= usedEpoch {
			t.Errorf("epoch %d is not above epoch %d", restored.GetMaxEpoch(), usedEpoch)
		}
		if _, err := restoreAbove(t, copied, record.Position{Epoch: math.MaxUint32 - 1}); err == nil {
			t.Error("a revision that leaves no epochs was accepted")
		}
	})
}
