package storage_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// A job holds a table in memory while it builds or reads it, so these tests bound sizes in place of memory.
const longNamesTableBytes = 1 << 20

func (f *fixture) expectBoundedTables() {
	f.tb.Helper()
	for info := range f.loadManifest().AllTables() {
		if info.SizeBytes() > 5*longNamesTableBytes/2 {
			f.tb.Fatalf("table %v has %d bytes, for a TableBytes of %d", info.ID, info.SizeBytes(), longNamesTableBytes)
		}
	}
	if problems := f.verify().Problems; len(problems) > 0 {
		f.tb.Fatal(problems)
	}
}

// Each block has few rows, and repeats the account's name.
func TestCheckpointOfLongAccountNamesBuildsBoundedTables(t *testing.T) {
	f := newFixture(t, 1, storage.Config{TableBytes: longNamesTableBytes, HistoryRetention: testRetention})
	operations := make([]record.Operation, record.MaxOperationCount)
	for index := range operations {
		operations[index] = record.Operation{Collection: fmt.Appendf(nil, "%x", index), Key: []byte("k")}
	}
	accounts := make([]string, 3)
	for index := range accounts {
		accounts[index] = hex.EncodeToString(generateBytes(f.random, record.MaxAccountBytes/2))
		f.write(accounts[index], operations...)
	}
	f.checkpoint()
	f.expectBoundedTables()
	for index := 0; index < len(operations); index += 97 {
		query := newGet(accounts[index%len(accounts)], "k")
		query.Collection = operations[index].Collection
		_, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
	}
}

// fillLongKeys makes runs whose blocks compress, but whose index repeats whole keys.
func (f *fixture) fillLongKeys(runCount int) (keys []string) {
	const writeCount, operationCount = 12, 1000
	for range runCount {
		for range writeCount {
			operations := make([]record.Operation, operationCount)
			for index := range operations {
				keys = append(keys, fmt.Sprintf("%016x%0*d", f.random.Uint64(), record.MaxKeyBytes-16, 0))
				operations[index] = newPut(keys[len(keys)-1], nil)
			}
			f.write("alice", operations...)
		}
		f.checkpoint()
	}
	return keys
}

func TestMergeOfLongKeysBuildsBoundedTables(t *testing.T) {
	f := newFixture(t, 1, storage.Config{TableBytes: longNamesTableBytes})
	const runCount = 8
	keys := f.fillLongKeys(runCount)
	f.advance(10 * time.Minute)
	f.expectBoundedTables()
	if m := f.loadManifest(); len(m.Runs) >= runCount/2 || m.ComputeTotals().RowCount != int64(len(keys)) {
		t.Errorf("%d runs have %d rows, expected %d", len(m.Runs), m.ComputeTotals().RowCount, len(keys))
	}
}

// keyCollector is a compaction.Output.
type keyCollector struct{ keys []string }

func (c *keyCollector) AddContinuedAccount(*row.Row) {}

func (c *keyCollector) Add(next *row.Row) {
	if len(next.Collection) > 0 {
		c.keys = append(c.keys, string(next.Name))
	}
}

// Each run is one table, which every step overlaps.
func TestStepFetchesOnlyItsPartOfLargeMetadata(t *testing.T) {
	f := newFixture(t, 1, storage.Config{TableBytes: 64 << 20})
	expected := f.fillLongKeys(3)
	var fetchedBytes atomic.Int64
	newSource := func() *reader.Source {
		client := f.getAuditClient()
		client.Store = &byteCountingStore{client.Store, &fetchedBytes}
		return reader.NewSource(t.Context(), client, nil, nil)
	}
	const stepBytes = 256 << 10
	steps, err := compaction.PlanMerge(newSource(), f.loadManifest().Runs, compaction.Rules{}, stepBytes)
	var output keyCollector
	for index := 0; index < len(steps) && err == nil; index++ {
		fetchedBytes.Store(0)
		if err = steps[index].Fetch(newSource()); err == nil {
			_, err = steps[index].Merge(&output)
		}
		if fetchedBytes.Load() > 3*stepBytes {
			t.Errorf("step %d reserves %d bytes and fetched %d", index, steps[index].InputBytes, fetchedBytes.Load())
		}
	}
	if slices.Sort(expected); err != nil || !slices.Equal(output.keys, expected) {
		t.Errorf("%d steps gave %d keys and %v, expected %d keys", len(steps), len(output.keys), err, len(expected))
	}
}

type byteCountingStore struct {
	bucket.Store
	fetchedBytes *atomic.Int64
}

func (s *byteCountingStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	object, err := s.Store.Get(ctx, key, byteRange)
	s.fetchedBytes.Add(int64(len(object.Data)))
	return object, err
}

// A table stores a collection's name once a block, and an entry once for each operation.
func TestHistoryLoadsNoMoreThanItsReservation(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: testRetention})
	operations := make([]record.Operation, 2000)
	for index := range operations {
		operations[index] = newPut(fmt.Sprint(index), nil)
		operations[index].Collection = []byte(strings.Repeat("c", record.MaxCollectionBytes))
	}
	f.write("alice", operations...)
	f.checkpoint()
	interval := &f.loadManifest().History.Intervals[0]
	source := reader.NewSource(t.Context(), f.getAuditClient(), nil, nil)
	expected, err := history.ReadWrites(source, interval, math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	for reservedBytes := int64(0); ; {
		entries, err := history.ReadWrites(source, interval, reservedBytes)
		if tooLarge, isTooLarge := errors.AsType[*history.TooLargeError](err); isTooLarge {
			reservedBytes = max(tooLarge.DecodedBytes, reservedBytes+1)
			continue
		}
		sizeBytes := int64(len(slices.Concat(entries...)))
		if err != nil || sizeBytes != int64(len(expected[0])) || sizeBytes > reservedBytes+reservedBytes/100 {
			t.Fatalf("a reservation of %d bytes gave %d bytes and %v", reservedBytes, sizeBytes, err)
		}
		return
	}
}
