package reader_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// newRootCache returns a cache with all tables on disk, whose memory is full and has their roots.
func (s *shard) newRootCache() *cache.Cache {
	const memoryBytes = 256 << 10
	c, err := cache.New(cache.Config{MemoryLimitBytes: memoryBytes, FileSystem: new(cachetest.FileSystem)})
	s.check(err)
	c.Update(0, []cache.Claim{{Role: cache.RoleOwner, Manifest: &s.manifest}}, time.Minute)
	for info := range s.manifest.Tables() {
		object, err := s.store.Get(s.t.Context(), info.ID.ObjectKey(), bucket.Range{})
		s.check(err)
		c.AddTable(s.t.Context(), cache.NewTable{Info: info, Object: object.Data})
		root, location := new(table.Root), info.GetRootLocation()
		s.check(root.Parse(info, object.Data[location.Offset:location.End()]))
		c.Put(cache.Key{Table: info.ID, Offset: location.Offset}, cache.ClassMetadata, root, 100)
	}
	for offset := int64(0); c.HasFreeMemory(); offset++ {
		c.Put(cache.Key{Offset: offset}, cache.ClassData, offset, 1000)
	}
	return c
}

func TestRunsThatLackKeyOrAccountAreSkippedUnparsed(t *testing.T) {
	const runCount, accountCount = 12, 60
	s := newShard(t, 1, 100_000, 4096)
	s.versions = []int{table.Version2, table.Version3, table.Version4}
	drawName := func(count int) []byte { return fmt.Appendf(nil, "%02d", s.random.IntN(count)) }
	for run := range runCount {
		for range 25 {
			s.write(string(drawName(accountCount)), record.Operation{Collection: []byte("posts"), Key: drawName(3)})
		}
		if run%2 == 1 {
			s.write(string(drawName(accountCount)))
			s.write(string(drawName(accountCount)))
		}
		s.checkpoint()
	}
	var parsedCount int
	for index := range 4 * accountCount {
		query := record.Query{
			Kind: record.QueryRecord, Account: fmt.Appendf(nil, "%02d", index/4), Collection: []byte("posts"),
			Key: fmt.Appendf(nil, "%02d", index%4), Limit: 10,
		}
		if index%4 == 3 {
			query.Kind, query.Reverse = record.QueryRecords, true
		}
		c, view, request := s.newRootCache(), reader.View{Manifest: &s.manifest}, reader.Request{Query: &query}
		capacity := c.GetDataCapacity()
		expected, _, expectedErr := view.AppendPage(nil, s.newSource(nil), request)
		actual, _, err := view.AppendPage(nil, reader.NewCachedSource(c), request)
		if !errors.Is(err, expectedErr) || string(actual) != string(expected) {
			t.Fatalf("%+v returned %q and %v, expected %q and %v", query, actual, err, expected, expectedErr)
		}
		// A partition of these tables takes under 2 KiB.
		parsedCount += int(capacity-c.GetDataCapacity()+2047) / 2048
	}
	if maxCount := 4 * accountCount * runCount / 3; parsedCount > maxCount {
		t.Errorf("about %d partitions were parsed, expected at most %d", parsedCount, maxCount)
	}
}

func TestSkippedRunsIncludeNoDeletionOfTheAccount(t *testing.T) {
	s := newShard(t, 1, 100_000, 4096)
	s.versions = []int{table.Version4}
	put := record.Operation{Collection: []byte("posts"), Key: []byte("1")}
	for _, account := range []string{"alice", "bob", "carol"} {
		s.write(account, put)
	}
	s.checkpoint()
	s.write("bob")
	s.checkpoint()
	query := record.Query{Kind: record.QueryRecord, Account: []byte("bob"), Collection: put.Collection, Key: put.Key}
	view := reader.View{Manifest: &s.manifest}
	page, _, err := view.AppendPage(nil, reader.NewCachedSource(s.newRootCache()), reader.Request{Query: &query})
	if err == nil || record.ConvertError(err).Code != record.CodeNotFound {
		t.Errorf("the get returned %q and %v, expected not_found", page, err)
	}
}
