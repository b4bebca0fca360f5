package storage_test

import (
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var createGolden = flag.Bool("create-golden", false, "write the golden bucket of a new format version")

const (
	goldenDirectory = "testdata/bucket-v1"
	// listedGoldenDirectory has what real nodes write only for hundreds of tables.
	listedGoldenDirectory = "testdata/bucket-v6"
)

// writeGoldenLog makes two runs with raw and compressed blocks, an account that spans tables, a
// tombstone, a deleted account and request rows.
func writeGoldenLog(f *fixture) {
	f.fill("alice", 0, 6)
	f.write("bob", newPut("text", []byte(strings.Repeat("compressible ", 100))), newPut("empty", nil))
	f.write("carol", newPut("1", []byte("deleted with its account")))
	f.checkpoint()
	f.write("alice", record.Operation{Collection: []byte("posts"), Key: []byte("0000002"), Delete: true})
	f.write("carol")
	f.checkpoint()
}

func saveGoldenBucket(t *testing.T, f *fixture, directory string) {
	objects, _ := f.bucket.objects.List(t.Context(), "")
	for _, object := range objects {
		path := filepath.Join(directory, object.Key)
		err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755),
			os.WriteFile(path, f.getObject(object.Key).Data, 0o644))
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(directory+".entries",
		record.AppendFragment(nil, record.Fragment{Entries: f.log}), 0o644); err != nil {
		t.Fatal(err)
	}
}

// loadGoldenBucket fills the bucket and the log.
func (f *fixture) loadGoldenBucket(directory string) error {
	err := fs.WalkDir(os.DirFS(directory), ".", func(key string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(filepath.Join(directory, key))
			f.replaceObject(key, data)
		}
		return err
	})
	encodedLog, logErr := os.ReadFile(directory + ".entries")
	f.log = record.ReadFragment(new(codec.NewDecoder(encodedLog)), nil).Entries
	return errors.Join(err, logErr)
}

// TestOpensGoldenBucket reads objects that the first release wrote. They must never be regenerated.
func TestOpensGoldenBucket(t *testing.T) {
	if *createGolden {
		f := newFixture(t, 1, storage.Config{BlockBytes: 1500, TableBytes: 4000, CollectionDelay: time.Hour})
		writeGoldenLog(f)
		saveGoldenBucket(t, f, goldenDirectory)
	}
	f := newFixture(t, 1, storage.Config{})
	err := f.loadGoldenBucket(goldenDirectory)
	stored, manifestErr := manifest.Load(t.Context(), f.getAuditClient(), 0)
	if err := errors.Join(err, manifestErr, errors.Join(f.verify().Problems...)); err != nil {
		t.Fatal(err)
	}
	state := model{}
	for _, entry := range f.log {
		state = state.apply(entry)
	}
	first := f.log[0].Write()
	f.open(f.startNode(), stored.Checkpoint)
	queries := []record.Query{
		newGet("alice", "0000005"), newGet("alice", "0000002"), newGet("bob", "text"), {Kind: record.QueryAccounts},
	}
	for _, account := range []string{"alice", "bob", "carol"} {
		queries = append(queries, record.Query{Kind: record.QueryExport, Account: []byte(account)})
	}
	for _, query := range queries {
		query.Limit = 100
		if actual := describeResult(f.read(query)); actual != state.answer(query) {
			t.Errorf("query %+v returned %s, expected %s", query, actual, state.answer(query))
		}
	}
	verdict := f.evaluate(&first)
	if verdict.Kind != evaluation.VerdictDuplicate || verdict.Position != f.log[0].Position() {
		t.Errorf("the verdict on a stored request is %+v, expected a duplicate", verdict)
	}
	_, failure := f.readPast(record.Query{
		Kind: record.QueryExport, Account: []byte("alice"), Limit: 1, AtUs: (startTimeMs - 1) * 1000,
	})
	expectCode(t, failure, record.CodeCursorExpired)
	f.markDurable()
	f.advance(5 * time.Minute)
	if slices.ContainsFunc(slices.Collect(f.loadManifest().AllTables()), (*table.Info).IsVersion1) {
		t.Error("the manifest still has a table of format version 1")
	}
}

// TestOpensGoldenBucketFromEitherTableList reads objects of cluster version 6. They must not change after its release.
func TestOpensGoldenBucketFromEitherTableList(t *testing.T) {
	if *createGolden {
		f := newFixture(t, 1, storage.Config{TableBytes: 2000, MinListedTableCount: 2})
		for range 2 {
			f.fill("alice", 0, 8)
			f.checkpoint()
		}
		f.advance(time.Hour)
		saveGoldenBucket(t, f, listedGoldenDirectory)
	}
	for lostIndex := range 2 {
		f := newFixture(t, 1, storage.Config{})
		err := f.loadGoldenBucket(listedGoldenDirectory)
		if err := errors.Join(err, errors.Join(f.verify().Problems...)); err != nil {
			t.Fatal(err)
		}
		f.expectMirroredTableList()
		if markers := f.listMarkers(); len(markers) != 1 {
			t.Errorf("the markers are %v, expected one", markers)
		}
		stored, state := f.loadManifest(), model{}
		for _, entry := range f.log {
			state = state.apply(entry)
		}
		f.deleteObject(stored.List.ID.ListCopies()[lostIndex].ObjectKey())
		f.open(f.startNode(), stored.Checkpoint)
		query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 100}
		if actual := describeResult(f.read(query)); actual != state.answer(query) {
			t.Errorf("without copy %d, the export returned %s, expected %s", lostIndex, actual, state.answer(query))
		}
	}
}
