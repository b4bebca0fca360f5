package backup

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestRestoreCompletesOneOfAnEarlierReleaseThatWroteItsMap(t *testing.T) {
	copied := addGeneration(t, newStoppedCluster(t, shardContent{1, "table", "log"}), memstore.New())
	restored := memstore.New()
	requireSuccess(t, restoreNewest(t.Context(), copied, restored))
	m, err := clustermap.Decode(getObject(t, restored, clustermap.Key))
	requireSuccess(t, err)
	withoutDigest := marker{sourceClusterID: "a", runNumber: 1, founder: m.Members[0].Incarnation}
	replaceObject(t, restored, markerKey, withoutDigest.encode())
	knownbug.ExpectFailure(t, "old-restore-repeat-fails", "holds a cluster",
		restoreNewest(t.Context(), copied, restored))
}
