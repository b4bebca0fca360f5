package backup

import (
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// The later restore has replaced the marker, but has yet to fence the map.
func TestRestoreWritesNoMapAfterItsMarkerIsReplaced(t *testing.T) {
	pair, destination := newBackupPair(t), memstore.New()
	err := restoreNewest(t.Context(), pair.backups[0], hookedStore{destination, func(method, key string) {
		if method == "PUT" && key == "shards/0/manifest" {
			replaceObject(t, destination, markerKey, (&marker{founder: 7, isTakeover: true}).encode())
		}
	}})
	_, mapErr := destination.Get(t.Context(), clustermap.Key, bucket.Range{})
	if !errors.Is(err, errRestoreSuperseded) || !errors.Is(mapErr, bucket.ErrNotFound) {
		t.Errorf("the superseded restore returned %v, and a GET of the map %v", err, mapErr)
	}
}
