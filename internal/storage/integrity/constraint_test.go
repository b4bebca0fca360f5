package integrity

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

func TestOrphansAreCoveredOnlyByLogWithEntries(t *testing.T) {
	store := memstore.New()
	requireCoverage := func(logEnd record.Position, expected bool) {
		t.Helper()
		orphans, hasManifest := ListOrphans(t.Context(), bucket.Client{Store: store, Runtime: task.Goroutines{}}, 0)
		if hasManifest || orphans.AreCoveredBy(logEnd) != expected {
			t.Errorf("orphans %+v, hasManifest %v: expected coverage %v by %v", orphans, hasManifest, expected, logEnd)
		}
	}
	requireCoverage(record.Position{}, true)
	key := table.ID{Epoch: 2, Number: table.FirstCheckpointNumber}.ObjectKey()
	if _, err := store.Put(t.Context(), key, make([]byte, 100), ""); err != nil {
		t.Fatal(err)
	}
	requireCoverage(record.Position{}, false)
	requireCoverage(record.Position{Epoch: 1, Index: 1}, true)
}
