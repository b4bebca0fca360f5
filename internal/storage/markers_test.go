package storage_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func (f *fixture) listMarkers() (keys []string) {
	objects, _ := f.bucket.objects.List(f.tb.Context(), "")
	for _, object := range objects {
		if _, isMarker := manifest.ParseMarkerKey(object.Key); isMarker {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// mergeTwoRuns returns the manifests before and after a merge, and its inputs, which are not deleted yet.
func (f *fixture) mergeTwoRuns() (older, newest bucket.Object, inputs []string) {
	for range 2 {
		f.fill("alice", 0, 10)
		f.checkpoint()
	}
	older, inputs = f.getObject(manifest.GetObjectKey(0)), f.listTables()
	f.waitUntil("the runs are merged", func() bool { return len(f.loadManifest().Runs) == 1 })
	return older, f.getObject(manifest.GetObjectKey(0)), inputs
}

// expectRepairRestoresRecords puts the newest manifest back, which needs the output of its merge.
func (f *fixture) expectRepairRestoresRecords(newest bucket.Object) {
	f.tb.Helper()
	f.replaceObject(manifest.GetObjectKey(0), newest.Data)
	f.advance(time.Hour)
	f.expectNoFailure()
	_, failure := f.read(newGet("alice", "0000001"))
	expectCode(f.tb, failure, record.CodeOK)
	if report := f.verify(); len(report.Problems) > 0 || report.OrphanCount > 0 {
		f.tb.Errorf("verify reports %+v, expected neither a problem nor an orphan", report)
	}
}

// The next owner finds no table missing, and would delete the merge's output as an orphan.
func TestRollbackWithDeleteInFlightLosesNoTable(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	older, newest, inputs := f.mergeTwoRuns()
	var inFlight []string
	f.bucket.interceptDelete = func(keys []string) { inFlight = keys }
	f.waitUntil("the owner deletes the inputs", func() bool { return slices.Contains(inFlight, inputs[0]) })
	f.bucket.interceptDelete = nil
	f.replaceObject(manifest.GetObjectKey(0), older.Data)
	f.takeOver()
	f.fill("bob", 0, 1000) // Keeps the new owner from repeating the merge at once.
	f.markDurable()
	f.shard.RequestCheckpoint(uint64(len(f.log)))
	f.advance(5 * time.Second)
	for _, key := range inFlight {
		f.deleteObject(key)
	}
	f.advance(time.Hour)
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)
	f.expectRepairRestoresRecords(newest)
}

// An idle owner does not otherwise read its manifest.
func TestOwnerDeletesNoTableAfterRollback(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	older, newest, _ := f.mergeTwoRuns()
	tables := f.listTables()
	f.replaceObject(manifest.GetObjectKey(0), older.Data)
	f.advance(time.Hour)
	if remaining := f.listTables(); !slices.Equal(remaining, tables) {
		t.Errorf("the tables are %v, expected %v", remaining, tables)
	}
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)
	f.expectRepairRestoresRecords(newest)
}

func TestRollbackWithLossOfMarkersLosesNoTable(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	older, newest, _ := f.mergeTwoRuns()
	f.advance(time.Hour)
	markers := f.listMarkers()
	if len(markers) != 1 {
		t.Fatalf("the markers are %v, expected only that of the merge", markers)
	}
	f.deleteObject(markers[0])
	f.replaceObject(manifest.GetObjectKey(0), older.Data)
	f.takeOver()
	f.markDurable()
	f.advance(time.Hour)
	expectCode(t, f.shard.CheckWritable(), record.CodeDataCorrupt)
	f.expectRepairRestoresRecords(newest)
}

// The owner ends before it deletes anything, so the bucket is as if its swap had never been applied.
func TestLostTableBesideOrphanOfMergeIsNoRollback(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	older, _, inputs := f.mergeTwoRuns()
	f.replaceObject(manifest.GetObjectKey(0), older.Data)
	f.deleteObject(inputs[0])
	if problems := f.verify().Problems; len(problems) != 1 || !strings.Contains(problems[0].Error(), inputs[0]) {
		t.Errorf("verify reports %v, expected only %s", problems, inputs[0])
	}
	f.takeOver()
	f.markDurable()
	f.advance(time.Hour)
	expectCode(t, f.shard.CheckWritable(), record.CodeOK)
}

func TestOwnersLeaveOneMarkerFromVersion6On(t *testing.T) {
	for version, expectedCount := range map[clusterversion.Version]int{clusterversion.V5: 0, clusterversion.V6: 1} {
		f := newFixture(t, 1, storage.Config{})
		f.setClusterVersion(version)
		for round := range 12 {
			if f.fill("alice", 0, 10); round%3 == 2 {
				f.takeOver()
			}
			f.checkpoint()
			f.advance(10 * time.Second)
		}
		f.advance(time.Hour)
		if markers := f.listMarkers(); len(markers) != expectedCount {
			t.Errorf("at cluster version %d the markers are %v, expected %d", version, markers, expectedCount)
		}
	}
}
