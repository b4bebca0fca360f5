package backup

import (
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// The later restore has replaced the marker, but has yet to fence the map.
func TestRestoreWritesNoMapAfterItsMarkerIsReplaced(t *testing.T) {
	pair, destination := newBackupPair(t), memstore.New()
	err := restoreNewest(t.Context(), pair.backups[0], hookedStore{destination, func(method, key string) {
		if method == "PUT" && key == "shards/0/manifest" {
			replaceObject(t, destination, markerKey, (&marker{initialOwner: 7, isTakeover: true}).encode())
		}
	}})
	_, mapErr := destination.Get(t.Context(), clustermap.Key, bucket.Range{})
	if !errors.Is(err, errRestoreSuperseded) || !errors.Is(mapErr, bucket.ErrNotFound) {
		t.Errorf("the superseded restore returned %v, and a GET of the map %v", err, mapErr)
	}
}

// newRestoreWithOldMarker returns a complete restore of copied, with a marker that has no digest.
func newRestoreWithOldMarker(t *testing.T, copied bucket.Store) bucket.Store {
	restored, m := restoreCluster(t, copied)
	withoutDigest := marker{sourceClusterID: "a", runNumber: 1, initialOwner: m.Shards[0].Current().Owner()}
	replaceObject(t, restored, markerKey, withoutDigest.encode())
	return restored
}

func TestRestoreCompletesOneOfAnEarlierReleaseThatWroteItsMap(t *testing.T) {
	pair := newBackupPair(t)
	for index, copied := range pair.backups {
		restored := newRestoreWithOldMarker(t, copied)
		requireSuccess(t, restoreNewest(t.Context(), copied, restored))
		expectRestored(t, pair.clusters[index], restored)
		if _, err := restored.Get(t.Context(), markerKey, bucket.Range{}); !errors.Is(err, bucket.ErrNotFound) {
			t.Errorf("a GET of the marker returned %v", err)
		}
		err := restoreNewest(t.Context(), pair.backups[1-index], newRestoreWithOldMarker(t, copied))
		expectErrorText(t, err, "holds a cluster")
	}
}

func TestRestoreResumesOneOfAnEarlierReleaseThatFinishedItsStream(t *testing.T) {
	original := newStoppedCluster(t, shardContent{1, "table", ""})
	deletePrefix(t, original, logstream.KeyPrefix)
	storeStream(t, original, 3)
	copied := addGeneration(t, original, memstore.New())
	restored := newRestoreWithOldMarker(t, copied)
	stored, err := clustermap.Load(t.Context(), newClient(restored))
	requireSuccess(t, err)
	deletePrefix(t, restored, clustermap.Key)
	deletePrefix(t, restored, logstream.KeyPrefix)
	storeStream(t, restored, stored.Shards[0].Current().Owner())
	requireSuccess(t, restoreNewest(t.Context(), copied, restored))
	expectRestored(t, original, restored)
}
