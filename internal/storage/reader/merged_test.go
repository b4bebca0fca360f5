package reader_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

func newMemoryCache(s *shard) *cache.Cache {
	c, err := cache.New(cache.Config{MemoryLimitBytes: 64 << 20})
	s.check(err)
	return c
}

func (s *shard) appendPage(source *reader.Source, request reader.Request) ([]byte, error) {
	view := reader.View{Manifest: &s.manifest}
	view.AddMemtable(s.active, memtable.NewAccountKey(request.Query.Account))
	page, _, err := view.AppendPage(nil, source, request)
	return page, err
}

// A task reads only the tables, and loads the blocks that the loop then finds in memory.
func TestRepeatedListsEqualThoseOfTables(t *testing.T) {
	comparedCounts := map[record.QueryKind]int{}
	for seed := range uint64(12) {
		s := newShard(t, seed, 400, 1024)
		c, keyCount, maxValueBytes := newMemoryCache(s), 40<<(seed%4), []int{1, 300, 3000}[seed%3]
		source := reader.NewCachedSource(c)
		drawName := func(prefix string, count int) []byte {
			return fmt.Appendf(nil, "%s%03d", prefix, s.random.IntN(count))
		}
		drawBound := func() []byte { return [...][]byte{drawName("k", keyCount), nil, nil, nil}[s.random.IntN(4)] }
		for range 16 {
			deleteRatio := s.random.Float64() * s.random.Float64()
			for range s.random.IntN(2 * keyCount) {
				operation := record.Operation{Collection: drawName("c", 2), Key: drawName("k", keyCount)}
				if operation.Delete = s.random.Float64() < deleteRatio; !operation.Delete {
					operation.Value = bytes.Repeat([]byte{byte(s.index)}, s.random.IntN(maxValueBytes))
				}
				s.write("a", []record.Operation{operation}[:min(1, s.random.IntN(8*keyCount))]...)
			}
			if s.random.IntN(2) == 0 {
				s.checkpoint()
				s.manifest.Sequence++
			}
			for range 80 {
				query := record.Query{
					Kind: record.QueryRecords, Account: []byte("a"), Collection: drawName("c", 2), Reverse: true,
					Key: drawBound(), Start: drawBound(), End: drawBound(), Limit: 1 + s.random.IntN(130),
					KeysOnly: s.random.IntN(8) == 0,
				}
				if s.random.IntN(2) == 0 {
					query = record.Query{
						Kind: record.QueryRecord, Account: query.Account, Collection: query.Collection,
						Key: drawName("k", keyCount+1), KeysOnly: query.KeysOnly,
					}
				}
				expected, expectedErr := s.appendPage(s.newSource(c),
					reader.Request{Query: &query, Recorder: new(reader.EmptyRangeRecorder)})
				if !errors.Is(expectedErr, &record.Error{Code: record.CodeNotFound}) {
					s.check(expectedErr)
				}
				actual, err := s.appendPage(source.Begin(), reader.Request{Query: &query})
				if errors.Is(err, reader.ErrWouldBlock) || errors.Is(err, reader.ErrUnknownEmptyRange) {
					continue
				}
				if comparedCounts[query.Kind]++; !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
					t.Fatalf("with seed %d, %+v differs from the tables, with the error %v", seed, query, err)
				}
			}
		}
	}
	if lists, gets := comparedCounts[record.QueryRecords], comparedCounts[record.QueryRecord]; min(lists, gets) < 7000 {
		t.Errorf("only %d lists and %d gets finished on the loop", lists, gets)
	}
}

func TestRepeatedListReadsNoBlock(t *testing.T) {
	s := newShard(t, 1, 400, 1024)
	for range 5 {
		for range 60 {
			key := fmt.Appendf(nil, "%08x", s.random.Uint32())
			s.write("a", record.Operation{Collection: []byte("c"), Key: key, Value: slices.Repeat(key, 10)})
		}
		s.checkpoint()
	}
	c := newMemoryCache(s)
	query := record.Query{Kind: record.QueryRecords, Account: []byte("a"), Collection: []byte("c"), Reverse: true}
	query.Limit = record.MaxPageLimit
	s.read(c, query)
	query.Limit = record.DefaultPageLimit
	source, lookupCounts := reader.NewCachedSource(c), []int64{}
	for range 3 {
		before := c.GetStats().MemoryHits
		_, err := s.appendPage(source.Begin(), reader.Request{Query: &query})
		s.check(err)
		lookupCounts = append(lookupCounts, c.GetStats().MemoryHits-before)
	}
	if lookupCounts[0] < 20 || lookupCounts[2] != 1 {
		t.Errorf("the lists made %v lookups in the cache, expected at least 20 in the first and 1 in the last",
			lookupCounts)
	}
	get := record.Query{Kind: record.QueryRecord, Account: query.Account, Collection: query.Collection}
	get.Key = s.read(c, query).Rows[0].Key
	before := c.GetStats().MemoryHits
	_, err := s.appendPage(source.Begin(), reader.Request{Query: &get})
	if lookupCount := c.GetStats().MemoryHits - before; err != nil || lookupCount != 1 {
		t.Errorf("a get of a listed record made %d lookups with the error %v, expected 1", lookupCount, err)
	}
}

func TestMergedRowsRespectExpiry(t *testing.T) {
	const expiryMs = 5000
	s := newShard(t, 1, 400, 1024)
	for index := range 20 {
		operation := record.Operation{Collection: []byte("c"), Key: fmt.Appendf(nil, "%02d", index)}
		if index == 10 {
			operation.ExpiresAtMs = expiryMs
		}
		s.write("a", operation)
	}
	s.checkpoint()
	c := newMemoryCache(s)
	source := reader.NewCachedSource(c)
	list := record.Query{
		Kind: record.QueryRecords, Account: []byte("a"), Collection: []byte("c"), Reverse: true, Limit: 50,
	}
	get := record.Query{Kind: record.QueryRecord, Account: list.Account, Collection: list.Collection, Key: []byte("10")}
	for index := range 16 {
		query := [...]record.Query{list, get}[index%2]
		query.AcceptsExpiry = index%4 < 2
		expected, err := s.appendPage(s.newSource(c), reader.Request{Query: &query})
		s.check(err)
		actual, err := s.appendPage(source.Begin(), reader.Request{Query: &query})
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("%+v differs from the tables, with the error %v", query, err)
		}
		query.NowMs = expiryMs
		if _, err := s.appendPage(source.Begin(), reader.Request{Query: &query}); err == nil {
			t.Fatalf("%+v succeeds although its record has expired", query)
		}
	}
}
