package integrity

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

func TestManifestIsOldIfAllInputsOfItsMergeAreMissing(t *testing.T) {
	m := &manifest.Manifest{ClusterID: "test", Epoch: 1, Merges: []manifest.Merge{{End: 3}}}
	var objects []bucket.ObjectInfo
	for number := range uint64(3) {
		info := &table.Info{ID: table.ID{Epoch: 1, Number: number + 1}}
		m.Runs = append(m.Runs, manifest.Run{info})
		objects = append(objects, bucket.ObjectInfo{Key: info.ID.ObjectKey(), SizeBytes: info.SizeBytes()})
	}
	for _, test := range []struct {
		storedCount, retainedCount int
		isOld                      bool
	}{{3, 0, false}, {1, 0, false}, {0, 0, true}, {1, 1, true}, {2, 2, false}} {
		m.History.Intervals = []manifest.Interval{{Runs: m.Runs[:test.retainedCount]}}
		if failure := AuditTables(m, objects[:test.storedCount], 1).CheckManifest(); (failure != nil) != test.isOld {
			t.Errorf("%+v: the audit gave %v", test, failure)
		}
	}
}
