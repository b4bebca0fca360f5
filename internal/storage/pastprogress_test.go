package storage_test

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

// newScatteredFixture overwrites random records of alice in many checkpoints, so that the values of adjacent keys at
// timeUs are far apart in the tables.
func newScatteredFixture(t *testing.T) (f *fixture, timeUs int64, pastValues map[string][]byte) {
	const keyCount, writeCount = 4000, 30
	f = newFixture(t, 1, storage.Config{HistoryRetention: 24 * time.Hour})
	values := map[string][]byte{}
	for count := range writeCount {
		var operations []record.Operation
		for _, index := range f.random.Perm(keyCount)[:record.MaxV4OperationCount] {
			key := fmt.Sprintf("%05d", index)
			values[key] = generateBytes(f.random, 1000)
			operations = append(operations, newPut(key, values[key]))
		}
		f.write("alice", operations...)
		if count == writeCount/2 {
			timeUs, pastValues = f.log[len(f.log)-1].TimeUs(), maps.Clone(values)
		}
		f.checkpoint()
	}
	f.advance(time.Minute)
	return f, timeUs, pastValues
}

func TestPastReadsEndWithDiskSmallerThanTables(t *testing.T) {
	f, timeUs, pastValues := newScatteredFixture(t)
	for _, diskBytes := range []int64{2 << 20, 8 << 20, 16 << 20} {
		f.bucket.maxLatency = 50 * time.Millisecond
		f.config.Cache = newCache(t, cache.Config{DiskLimitBytes: diskBytes, FileSystem: new(cachetest.FileSystem)})
		f.takeOver()
		f.advance(5 * time.Second)
		f.bucket.maxLatency = 500 * time.Millisecond
		query := record.Query{
			Kind: record.QueryExport, Account: []byte("alice"), Limit: record.MaxPageLimit, AtUs: timeUs,
			Timeout: record.DefaultQueryTimeout,
		}
		rows, failure := f.readPast(query)
		if failure != nil || len(rows) != len(pastValues) {
			t.Fatalf("a disk of %d bytes gave %d rows and %v, expected %d",
				diskBytes, len(rows), failure, len(pastValues))
		}
		for _, row := range rows {
			if !bytes.Equal(row.Value, pastValues[string(row.Key)]) {
				t.Fatalf("the export has a wrong value for key %s", row.Key)
			}
		}
		query.Kind, query.KeysOnly = record.QueryDifference, true
		rows, failure = f.readPast(query)
		expectCode(t, failure, record.CodeOK)
		for _, row := range rows {
			difference, err := record.ParseDifference(row.Value)
			if err != nil || !bytes.Equal(difference.PastValue, pastValues[string(row.Key)]) {
				t.Fatalf("the difference has a wrong value for key %s; the error is %v", row.Key, err)
			}
		}
	}
}
