package backup

import (
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

// newRestoreWithOldMarker returns a complete restore of copied, with a marker that has no digest.
func newRestoreWithOldMarker(t *testing.T, copied bucket.Store) bucket.Store {
	restored, m := restoreCluster(t, copied)
	withoutDigest := marker{sourceClusterID: "a", runNumber: 1, founder: m.Shards[0].Current().Owner()}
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
