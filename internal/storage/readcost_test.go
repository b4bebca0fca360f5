package storage_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// fillRuns gives alice 300 records in each of three runs. That of key N has the log index N+1.
func (f *fixture) fillRuns() {
	for run := range 3 {
		f.fill("alice", 300*run, 300)
		f.checkpoint()
	}
}

func newReverseList(limit int) record.Query {
	query := newGet("alice", "0000630")
	query.Kind, query.Limit, query.Reverse = record.QueryRecords, limit, true
	return query
}

// checkKeysNeedNoValue damages all values in the bucket, which must be the only copy of those of fillRuns.
func (f *fixture) checkKeysNeedNoValue() {
	for info := range f.loadManifest().Tables() {
		object := f.getObject(info.ID.ObjectKey()).Data
		metadata, err := table.ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
		if err != nil {
			f.tb.Fatal(err)
		}
		for index := range metadata.BlockCount() {
			values := metadata.GetEntry(index).Values
			clear(object[values.Offset:values.End()])
		}
		f.replaceObject(info.ID.ObjectKey(), object)
	}
	for key := 0; key < 900; key += 37 {
		create, deletion := newPut(fmt.Sprintf("%07d", key), nil), newPut(fmt.Sprintf("%07d", key), nil)
		create.IfAbsent = true
		deletion.Delete, deletion.HasIfRevision, deletion.IfRevision = true, true, f.log[key].Position()
		first, second := f.evaluate(f.newWrite("alice", create)), f.evaluate(f.newWrite("alice", deletion))
		if first.Kind != evaluation.VerdictConditionFailed || second.Kind != evaluation.VerdictAccept {
			f.tb.Fatalf("record %d: the verdict on a create is %+v, and on a conditional delete %+v",
				key, first, second)
		}
	}
	keys, unchanged := newReverseList(100), newGet("alice", "0000005")
	keys.KeysOnly, unchanged.IfNotRevision = true, f.log[5].Position()
	collections := record.Query{Kind: record.QueryCollections, Account: []byte("alice"), Limit: 1}
	for _, query := range []record.Query{keys, unchanged, collections} {
		if page, failure := f.read(query); failure != nil || len(page.Rows) != max(query.Limit, 1) {
			f.tb.Fatalf("%+v returned %d rows and %v", query, len(page.Rows), failure)
		}
	}
	_, failure := f.read(newGet("alice", "0000005"))
	expectCode(f.tb, failure, record.CodeDataCorrupt)
}

func TestConditionsAndKeyListsReadNoValue(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.fillRuns()
	f.checkKeysNeedNoValue()
}

func TestTablesKeepTheirFormatUntilFinalizationAndAreThenRewritten(t *testing.T) {
	checkFormatUpgrade(t, clusterversion.V2, table.Version2)
	checkFormatUpgrade(t, clusterversion.V4, table.Version3)
}

func checkFormatUpgrade(t *testing.T, earlier clusterversion.Version, expectedVersion byte) {
	f := newFixture(t, 1, storage.Config{TableBytes: 128 << 10, HistoryRetention: 24 * time.Hour})
	f.setClusterVersion(earlier)
	f.fillRuns()
	f.advance(5 * time.Minute)
	f.fill("bob", 0, 1)
	f.checkpoint()
	const versionOffset = 4
	version := f.getObject(manifest.GetObjectKey(0)).Data[versionOffset]
	if version != expectedVersion {
		t.Fatalf("the manifest has version %d in cluster version %d, expected %d", version, earlier, expectedVersion)
	}

	f.setClusterVersion(clusterversion.V5)
	f.advance(15 * time.Minute)
	m, report := f.loadManifest(), f.verify()
	if slices.ContainsFunc(m.ListCurrentTables(), func(info *table.Info) bool { return !info.HasSections }) ||
		len(report.Problems)+report.OrphanCount > 0 {
		t.Fatalf("the manifest is %+v and the report %+v, expected only intact tables of version 4", m, report)
	}
	past, failure := f.readPast(record.Query{
		Kind: record.QueryExport, Account: []byte("alice"), Limit: 1000, AtUs: f.log[299].TimeUs(),
	})
	if failure != nil || len(past) != 300 {
		t.Errorf("an export as of the first run returned %d rows and %v, expected 300", len(past), failure)
	}
	f.checkKeysNeedNoValue()
}

func TestPageCacheIsReadOnLoopWithinBounds(t *testing.T) {
	disk := newCache(t, cache.Config{DiskLimitBytes: 64 << 20, FileSystem: new(cachetest.FileSystem)})
	f := newFixture(t, 1, storage.Config{Cache: disk})
	f.fillRuns()
	f.advance(5 * time.Second)
	for range 3 {
		encoded, failure, pending := f.shard.Read(new(newReverseList(100)), nil)
		page, err := record.ParsePage(encoded, nil)
		if failure != nil || pending != nil || err != nil || len(page.Rows) != 100 {
			t.Fatalf("a default page returned %d rows, %v, %v and the task %v", len(page.Rows), failure, err, pending)
		}
		for index, next := range page.Rows {
			if len(next.Value) == 0 || !bytes.HasSuffix(f.log[629-index], next.Value) {
				t.Fatalf("record %s has another value", next.Key)
			}
		}
	}
	if _, _, pending := f.shard.Read(new(newReverseList(600)), nil); pending == nil {
		t.Error("a page of 600 KB was decoded on the event loop")
	}
}

// countColdGets returns the GETs of one read of an old record, after that of a distant one has cached the root.
func countColdGets(t *testing.T, version clusterversion.Version) (count int) {
	f := newFixture(t, 1, storage.Config{Cache: newCache(t, cache.Config{MemoryLimitBytes: 16 << 20})})
	f.setClusterVersion(version)
	f.fill("alice", 0, 10_000)
	f.checkpoint()
	f.advance(5 * time.Minute)
	for _, key := range []string{"0000100", "0007000"} {
		startCount := f.bucket.getCount
		_, failure := f.read(newGet("alice", key))
		expectCode(t, failure, record.CodeOK)
		count = f.bucket.getCount - startCount
	}
	return count
}

func TestColdReadTakesNoMoreGetsThanInVersion2(t *testing.T) {
	count, expected := countColdGets(t, clusterversion.Newest), countColdGets(t, clusterversion.V2)
	if count > expected {
		t.Errorf("the read made %d GETs, expected at most %d", count, expected)
	}
}
