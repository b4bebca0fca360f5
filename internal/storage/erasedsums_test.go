package storage_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// hasStoredSum decodes the tables, and reports whether a row has sum as the result of an add.
func (f *fixture) hasStoredSum(tables []*table.Info, sum int64) bool {
	f.tb.Helper()
	source := reader.NewSource(f.tb.Context(), f.getAuditClient(), nil, nil)
	for _, info := range tables {
		loaded, err := source.LoadMetadata(info)
		if err != nil {
			f.tb.Fatal(err)
		}
		for rows := source.StreamRows(loaded[0], 1<<20); ; {
			next, err := rows.Next()
			if err != nil {
				f.tb.Fatal(err)
			} else if next == nil {
				break
			} else if bytes.Contains(next.Value, encodeSums(sum)) {
				return true
			}
		}
	}
	return false
}

// listStoredTables fails unless the manifest names every table in the bucket.
func (f *fixture) listStoredTables() (tables []*table.Info) {
	f.tb.Helper()
	m := f.loadManifest()
	if keys, ids := f.listTables(), m.CollectTableIDs(); len(keys) != len(ids) {
		f.tb.Fatalf("the bucket has the tables %v, and the manifest %v", keys, ids)
	}
	for info := range m.AllTables() {
		tables = append(tables, info)
	}
	return tables
}

func TestErasureRemovesSumsOfItsAccountOnly(t *testing.T) {
	const erasedSum, keptSum, erasureDelay = 0x123456789abcdef, 0xfedcba987654321, 20 * time.Second
	for _, retention := range []time.Duration{0, testRetention} {
		for _, hasEarlierCheckpoint := range []bool{false, true} {
			f := newFixture(t, 1, storage.Config{ErasureDelay: erasureDelay, HistoryRetention: retention})
			erased := f.newWrite("alice", newAdd("n", record.NewAddition(erasedSum)))
			kept := f.newWrite("bob", newAdd("n", record.NewAddition(keptSum)))
			f.resolve(erased, nil)
			f.resolve(kept, nil)
			if hasEarlierCheckpoint {
				f.checkpoint()
			}
			f.write("alice")
			f.checkpoint()
			f.advance(erasureDelay)
			if tables := f.listStoredTables(); f.hasStoredSum(tables, erasedSum) || !f.hasStoredSum(tables, keptSum) {
				t.Errorf("retention %v, earlier checkpoint %t: expected only the sum of the remaining account",
					retention, hasEarlierCheckpoint)
			}
			for range 2 {
				// The retry must not create the account again.
				expectCode(t, f.resolve(erased, nil).Failure, record.CodeRequestExpired)
				if verdict := f.resolve(kept, nil); !bytes.Equal(verdict.Results, encodeSums(keptSum)) {
					t.Errorf("the retry has the verdict %+v, expected its first sum", verdict)
				}
				f.takeOver()
			}
		}
	}
}

func TestMergeDropsSumsOfExpiredRequests(t *testing.T) {
	const sum = 0x123456789abcdef
	f := newFixture(t, 1, storage.Config{})
	f.resolve(f.newWrite("alice", newAdd("n", record.NewAddition(sum))), nil)
	f.checkpoint()
	f.advance(5 * time.Minute)
	for key := range 20 {
		f.fill("alice", key, 1)
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	if f.hasStoredSum(f.loadManifest().ListCurrentTables(), sum) {
		t.Error("a merged table has the sum of an expired request")
	}
}
