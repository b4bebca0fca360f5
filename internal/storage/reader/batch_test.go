package reader_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const batchAccountCount = 30

func (s *shard) drawNumber(count int) []byte { return fmt.Appendf(nil, "%02d", s.random.IntN(count)) }

func (s *shard) writeRandomly(count int) {
	for range count {
		operations := []record.Operation{
			{Collection: s.drawNumber(2), Key: s.drawNumber(12), Delete: s.random.IntN(6) == 0},
		}
		s.write(string(s.drawNumber(batchAccountCount)), operations[:min(1, s.random.IntN(100))]...)
	}
}

func (s *shard) drawQuery() record.Query {
	kinds := [...]record.QueryKind{
		record.QueryRecord, record.QueryRecord, record.QueryRecords, record.QueryRecords, record.QueryAccount,
		record.QueryCollections,
	}
	query := record.Query{
		Kind: kinds[s.random.IntN(len(kinds))], Account: s.drawNumber(batchAccountCount + 2),
		Collection: s.drawNumber(2), Limit: 1 + s.random.IntN(8), Reverse: s.random.IntN(4) > 0,
	}
	if query.Kind == record.QueryRecord || s.random.IntN(3) == 0 {
		query.Key = s.drawNumber(14)
	}
	return query
}

// A batch has views of several manifests, more lookups than its limit, and reads that differ from those it was told of.
func TestBatchChangesNoResult(t *testing.T) {
	for seed := range uint64(8) {
		s := newShard(t, seed, 6<<seed, 256)
		s.versions = []int{table.Version2, table.Version3, table.Version4}
		var manifests []*manifest.Manifest
		for range 5 {
			s.writeRandomly(300)
			s.checkpoint()
			copied := &manifest.Manifest{Sequence: s.index, Runs: s.manifest.Runs}
			copied.ReviewTableList(1 << 20) // This gives large runs their memos.
			manifests = append(manifests, copied)
		}
		s.writeRandomly(300)
		c := s.newRootCache()
		if seed%2 == 0 {
			c = newMemoryCache(s)
		}
		source, batch, comparedCount := reader.NewCachedSource(c), new(reader.Batch), 0
		for range 20 {
			views := make([]reader.View, 1+s.random.IntN(80))
			queries := make([]record.Query, len(views))
			for index := range views {
				queries[index], views[index].Manifest = s.drawQuery(), manifests[s.random.IntN(len(manifests))]
				views[index].AddMemtable(s.active, memtable.NewAccountKey(queries[index].Account))
				announced := queries[index]
				if s.random.IntN(8) == 0 {
					announced = s.drawQuery()
				}
				batch.AddQuery(&views[index], &announced)
			}
			batch.Prefetch(source)
			for index := range views {
				view, request := &views[index], reader.Request{Query: &queries[index]}
				actual, _, err := view.AppendPage(nil, source.Begin(), request)
				// This also fills the cache for later batches.
				unbatched := reader.View{Manifest: view.Manifest, Memtables: view.Memtables}
				task := reader.NewSource(t.Context(), bucket.Client{Store: &s.store, Runtime: &s.store}, c, nil)
				expected, _, expectedErr := unbatched.AppendPage(nil, task, request)
				if errors.Is(err, reader.ErrWouldBlock) {
					continue
				}
				if comparedCount++; !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
					t.Fatalf("%+v returned %q and %v, expected %q and %v",
						queries[index], actual, err, expected, expectedErr)
				}
			}
			batch.Reset()
		}
		if comparedCount < 100 {
			t.Errorf("the caches sufficed for %d reads of seed %d, expected at least 100", comparedCount, seed)
		}
	}
}
