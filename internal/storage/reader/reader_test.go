package reader_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

// shard builds runs by hand, beside a model of its records.
type shard struct {
	t        *testing.T
	random   *rand.Rand
	store    countingStore
	manifest manifest.Manifest
	active   *memtable.Memtable
	index    uint64
	// records maps "account collection key" to a log index.
	records                               map[string]uint64
	tableCount, tableRowCount, blockBytes int
	// versions has the format versions that a table may have.
	versions []int
}

type countingStore struct {
	bucket.Store
	tasktest.Executor
	// keys has the object of each GET, and roundCount counts the calls of RunParallel.
	keys       []string
	roundCount int
}

func (c *countingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	c.keys = append(c.keys, key)
	return c.Store.Get(ctx, key, byteRange)
}

func (c *countingStore) RunParallel(
	ctx context.Context, count, limit int, work func(context.Context, int) error,
) error {
	c.roundCount++
	return c.Executor.RunParallel(ctx, count, limit, work)
}

func newShard(t *testing.T, seed uint64, tableRowCount, blockBytes int) *shard {
	return &shard{
		t: t, random: rand.New(rand.NewPCG(seed, 0)),
		store: countingStore{Store: memstore.New()}, active: new(memtable.Memtable),
		records: map[string]uint64{}, tableRowCount: tableRowCount, blockBytes: blockBytes,
		versions: []int{table.Version4},
	}
}

func (s *shard) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *shard) newSource(c *cache.Cache) *reader.Source {
	s.store.keys, s.store.roundCount = nil, 0
	return reader.NewSource(s.t.Context(), bucket.Client{Store: &s.store, Runtime: &s.store}, c, nil)
}

// write applies one operation or, without one, deletes the account.
func (s *shard) write(account string, operations ...record.Operation) {
	s.index++
	encoded := record.AppendWriteHeader(nil, &record.WriteHeader{
		Account: []byte(account), OperationCount: len(operations), DeleteAccount: len(operations) == 0,
	})
	if len(operations) == 0 {
		maps.DeleteFunc(s.records, func(key string, _ uint64) bool { return strings.HasPrefix(key, account+" ") })
	}
	for _, operation := range operations {
		encoded = record.AppendOperation(encoded, &operation)
		key := fmt.Sprintf("%s %s %s", account, operation.Collection, operation.Key)
		s.records[key] = s.index
		if operation.Delete {
			delete(s.records, key)
		}
	}
	s.active.Add(record.NewEntry(record.Position{Epoch: 1, Index: s.index}, record.EntryWrite, encoded),
		nil, len(operations))
	s.active.Index()
}

// writeRun cuts tables at random rows, and drops those that an account's deletion hides.
func (s *shard) writeRun(rows row.Iterator) (run manifest.Run) {
	var account row.Row
	for next, err := rows.Next(); next != nil; {
		s.tableCount++
		builder := table.NewBuilder(table.ID{Number: uint64(s.tableCount)}, s.blockBytes, 0)
		builder.SetVersion(s.versions[s.random.IntN(len(s.versions))])
		if !next.IsAccount() {
			builder.AddContinuedAccount(&account)
		}
		for rowCount := s.tableRowCount/2 + s.random.IntN(s.tableRowCount); next != nil; next, err = rows.Next() {
			if !next.IsAccount() && next.Revision.Index < account.DeletionIndex {
				continue
			} else {
				rowCount--
				if rowCount < 0 {
					break
				}
			}
			builder.Add(next)
			if next.IsAccount() {
				account = row.Row{Key: next.Clone(), Revision: next.Revision, DeletionIndex: next.DeletionIndex}
			}
		}
		s.check(err)
		if info, object := builder.Finish(); info != nil {
			_, err = s.store.Put(s.t.Context(), info.ID.ObjectKey(), object, "")
			run = append(run, info)
		}
		s.check(err)
	}
	return run
}

func (s *shard) checkpoint() {
	if run := s.writeRun(s.active.Sort().Iterate(&row.Everything, true)); len(run) > 0 {
		s.manifest.Runs = slices.Insert(s.manifest.Runs, 0, run)
	}
	s.active = new(memtable.Memtable)
}

func (s *shard) read(c *cache.Cache, query record.Query) record.Page {
	view := reader.View{Manifest: &s.manifest}
	view.AddMemtable(s.active, memtable.NewAccountKey(query.Account))
	encoded, _, err := view.AppendPage(nil, s.newSource(c),
		reader.Request{Query: &query, Recorder: new(reader.EmptyRangeRecorder)})
	if errors.Is(err, &record.Error{Code: record.CodeNotFound}) {
		return record.Page{}
	}
	s.check(err)
	page, err := record.ParsePage(encoded, nil)
	s.check(err)
	return page
}

// listExpected returns the unlimited result of query, as "collection key index".
func (s *shard) listExpected(query record.Query) (rows []string) {
	cursor := fmt.Sprintf("%s %s %s", query.Account, query.Collection, query.Key)
	for _, name := range slices.Sorted(maps.Keys(s.records)) {
		parts := strings.Fields(name)
		formatted, key := fmt.Sprintf("%s %s %d", parts[1], parts[2], s.records[name]), parts[2]
		isListed := parts[1] == string(query.Collection) && key >= string(query.Start) &&
			(query.End == nil || key < string(query.End))
		switch {
		case parts[0] != string(query.Account):
		case query.Kind == record.QueryCollections && parts[1] > string(query.Collection):
			rows = append(rows, parts[1]+"  0")
		case query.Kind == record.QueryRecord && name == cursor, query.Kind == record.QueryExport && name > cursor,
			query.Kind == record.QueryRecords && isListed &&
				(query.Key == nil || name != cursor && name < cursor == query.Reverse):
			rows = append(rows, formatted)
		}
	}
	if query.Kind == record.QueryRecords && query.Reverse {
		slices.Reverse(rows)
	}
	return slices.Compact(rows)
}

func (s *shard) checkQuery(query record.Query) {
	page, expected := s.read(nil, query), s.listExpected(query)
	var actual []string
	for _, next := range page.Rows {
		actual = append(actual, fmt.Sprintf("%s %s %d", next.Collection, next.Key, next.Revision.Index))
	}
	if !slices.Equal(actual, expected[:min(len(expected), query.Limit)]) ||
		page.HasMore != (len(expected) > query.Limit) {
		s.t.Fatalf("%+v returned %q with HasMore %v, expected a prefix of %q", query, actual, page.HasMore, expected)
	}
}

func TestReadsMatchModel(t *testing.T) {
	for seed := range uint64(24) {
		s := newShard(t, seed, 4<<(seed%6), 512>>(seed/12*2))
		s.versions = [...][]int{
			{table.Version2}, {table.Version2, table.Version3, table.Version4}, s.versions,
		}[seed%12/4]
		// From seed 12 on, both collections have one summary hash, and the partitions are smaller.
		collections := [...][2]string{{"c00", "c01"}, {"c00", "c01-17175"}}[seed/12]
		drawCollection := func() []byte { return []byte(collections[s.random.IntN(2)]) }
		drawName := func(prefix string, count int) []byte {
			return fmt.Appendf(nil, "%s%02d", prefix, s.random.IntN(count))
		}
		// Odd seeds have keys that differ only beyond what a summary keeps.
		keyPrefix := strings.Repeat("k", int(seed%2)*31)
		drawBound := func() []byte { return [...][]byte{drawName(keyPrefix, 24), nil, nil}[s.random.IntN(3)] }
		for range 30 {
			deleteRatio := s.random.Float64()
			for range s.random.IntN(120) {
				operations := []record.Operation{
					{
						Collection: drawCollection(), Key: drawName(keyPrefix, 24),
						Delete: s.random.Float64() < deleteRatio,
					},
				}
				s.write(string(drawName("a", 2)), operations[:min(1, s.random.IntN(400))]...)
			}
			[...]func(){s.checkpoint, s.checkpoint, func() {}}[s.random.IntN(3)]()
			for index := range 48 {
				query := record.Query{
					Kind: [...]record.QueryKind{
						record.QueryRecord, record.QueryExport, record.QueryCollections, record.QueryRecords,
					}[min(index%8, 3)],
					Account: drawName("a", 2), Collection: drawCollection(),
					Key: drawBound(), Start: drawBound(), End: drawBound(),
					Limit: 1 + s.random.IntN(12), Reverse: s.random.IntN(4) > 0,
				}
				s.checkQuery(query)
			}
		}
	}
}

// Collections of these sizes have cold rows, and values of these sizes put their keys in either section.
func TestReadsAcrossSectionsMatchModel(t *testing.T) {
	for seed := range uint64(12) {
		s := newShard(t, seed, 200<<(seed%3), 512<<(seed%4))
		values := rand.NewChaCha8([32]byte{})
		drawName := func(count int) []byte { return fmt.Appendf(nil, "%03d", s.random.IntN(count)) }
		for range 3 {
			for range 1200 {
				operation := record.Operation{
					Collection: drawName(2), Key: drawName(400), Delete: s.random.IntN(8) == 0,
				}
				if !operation.Delete {
					operation.Value = make([]byte, s.random.IntN(20<<(seed/2*2)))
					_, _ = values.Read(operation.Value)
				}
				s.write(string(drawName(2)), operation)
			}
			s.checkpoint()
			for index := range 30 {
				s.checkQuery(record.Query{
					Kind: [...]record.QueryKind{
						record.QueryRecord, record.QueryExport, record.QueryRecords,
					}[min(index%4, 2)],
					Account: drawName(2), Collection: drawName(2), Key: [...][]byte{drawName(400), nil}[index/24],
					Limit: 1 + s.random.IntN(300), Reverse: s.random.IntN(2) == 0, KeysOnly: index%8 == 7,
				})
			}
		}
	}
}

// newAgedShard returns four runs, each with recordCount posts of alice, and a disk cache
// with their hot sections and metadata.
func newAgedShard(t *testing.T, recordCount int) (*shard, *cache.Cache) {
	s := newShard(t, 1, 10_000, 32<<10)
	values := rand.NewChaCha8([32]byte{})
	for key := range 4 * recordCount {
		value := make([]byte, 500)
		_, _ = values.Read(value)
		s.write("alice", record.Operation{
			Collection: []byte("posts"), Key: fmt.Appendf(nil, "%07d", key), Value: value,
		})
		if (key+1)%recordCount == 0 {
			s.checkpoint()
		}
	}
	var limitBytes int64
	for info := range s.manifest.Tables() {
		limitBytes += info.HotBytes + info.MetadataBytes + 2*cachetest.HoleBytes
	}
	c, err := cache.New(cache.Config{
		MemoryLimitBytes: 64 << 20, DiskLimitBytes: limitBytes * 32 / 31,
		ChunkBytes: cachetest.HoleBytes, FileSystem: new(cachetest.FileSystem),
	})
	s.check(err)
	c.Update(0, []cache.Claim{{Role: cache.RoleOwner, Manifest: &s.manifest}}, time.Minute)
	for download := c.ReserveDownload(1<<30,
		cache.LaneBackground); download != nil; download = c.ReserveDownload(1<<30, cache.LaneBackground) {
		object, _ := s.store.Get(t.Context(), download.Table.ObjectKey(), bucket.Range{})
		download.Finish(object.Data[download.Range.Offset:])
	}
	return s, c
}

func TestReadsOfAgedShardTakeFewGets(t *testing.T) {
	for name, test := range map[string]struct {
		query            record.Query
		expectedGetCount int
	}{
		"newest records":   {record.Query{Kind: record.QueryRecords}, 0},
		"newest record":    {record.Query{Kind: record.QueryRecord, Key: []byte("0000790")}, 0},
		"absent record":    {record.Query{Kind: record.QueryRecord, Key: []byte("0000900")}, 0},
		"old record":       {record.Query{Kind: record.QueryRecord, Key: []byte("0000050")}, 1},
		"page of last run": {record.Query{Kind: record.QueryRecords, Key: []byte("0000050")}, 1},
		"page of two runs": {record.Query{Kind: record.QueryRecords, Key: []byte("0000605")}, 2},
	} {
		s, c := newAgedShard(t, 200)
		test.query.Account, test.query.Collection, test.query.Limit, test.query.Reverse =
			[]byte("alice"), []byte("posts"), 10, true
		s.read(c, test.query)
		if len(s.store.keys) != test.expectedGetCount || s.store.roundCount > 1 {
			t.Errorf("%s: %d rounds with GETs of %v, expected %d GETs at once",
				name, s.store.roundCount, s.store.keys, test.expectedGetCount)
		}
	}
}

func TestFirstPagesNeedOnlyHotSections(t *testing.T) {
	for _, keyPrefix := range []string{"", strings.Repeat("k", 40)} {
		s := newShard(t, 1, 100_000, 32<<10)
		for index := range 12 * 300 {
			s.write(fmt.Sprint(index%4), record.Operation{
				Collection: fmt.Append(nil, index/4%3), Key: fmt.Appendf(nil, "%s%07d", keyPrefix, index),
				Value: make([]byte, 100),
			})
		}
		s.checkpoint()
		info := s.manifest.Runs[0][0]
		object, err := s.store.Get(t.Context(), info.ID.ObjectKey(), bucket.Range{})
		s.check(err)
		damaged := slices.Concat(make([]byte, info.GetHotLocation().Offset), object.Data[info.GetHotLocation().Offset:])
		_, err = s.store.Put(t.Context(), info.ID.ObjectKey(), damaged, object.ETag)
		s.check(err)
		for index := range 12 {
			s.checkQuery(record.Query{
				Kind: record.QueryRecords, Account: fmt.Append(nil, index%4), Collection: fmt.Append(nil, index/4),
				Limit: record.DefaultPageLimit, Reverse: true,
			})
		}
	}
}

func TestLongScanReadsAhead(t *testing.T) {
	for _, query := range []record.Query{{Kind: record.QueryExport}, {Kind: record.QueryRecords, Reverse: true}} {
		s, c := newAgedShard(t, 5000)
		query.Account, query.Collection, query.Limit = []byte("alice"), []byte("posts"), 1000
		rowCount, roundCount := 0, 0
		for page := (record.Page{HasMore: true}); page.HasMore; query.Key = page.Rows[len(page.Rows)-1].Key {
			page = s.read(c, query)
			rowCount, roundCount = rowCount+len(page.Rows), roundCount+s.store.roundCount
		}
		if rowCount != 20_000 || roundCount > 2 {
			t.Errorf("query kind %d returned %d rows in %d rounds of GETs, expected 20000 in 2",
				query.Kind, rowCount, roundCount)
		}
	}
}

func TestScanOfSmallTablesFetchesTheirMetadataTogether(t *testing.T) {
	s := newShard(t, 1, 10, 512)
	for run := range 5 {
		for key := run; key < 500; key += 5 {
			s.write("alice", record.Operation{Collection: []byte("posts"), Key: fmt.Appendf(nil, "%07d", key)})
		}
		s.checkpoint()
	}
	for _, query := range []record.Query{{Kind: record.QueryExport}, {Kind: record.QueryRecords, Reverse: true}} {
		query.Account, query.Collection, query.Limit = []byte("alice"), []byte("posts"), 1000
		s.checkQuery(query)
		if s.store.roundCount > 3 {
			t.Errorf("query kind %d read %d tables in %d rounds of GETs, expected two for metadata and one for blocks",
				query.Kind, s.tableCount, s.store.roundCount)
		}
	}
}
