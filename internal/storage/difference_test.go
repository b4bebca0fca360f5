package storage_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

func (f *fixture) putFirstKeys(keyCount int, value []byte) {
	for index := range keyCount {
		f.write("alice", newPut(fmt.Sprintf("%05d", index), value))
	}
}

// newDifferenceFixture returns a difference of keyCount keys, whose past values are only in the bucket.
func newDifferenceFixture(t *testing.T, keyCount int, pastValue []byte) (*fixture, record.Query) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	f.putFirstKeys(keyCount, pastValue)
	f.checkpoint()
	f.putFirstKeys(keyCount, []byte("bad"))
	return f, record.Query{
		Kind: record.QueryDifference, Account: []byte("alice"), Limit: record.MaxPageLimit, AtUs: f.log[0].TimeUs(),
	}
}

func generateValue(sizeBytes int) []byte {
	return generateBytes(rand.New(rand.NewPCG(1, 1)), sizeBytes)
}

// measureAllocation returns the bytes that run allocates, which include all that it downloads or copies.
func measureAllocation(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestDifferenceReadsOnlyTheValuesOfItsPage(t *testing.T) {
	f, query := newDifferenceFixture(t, 64, generateValue(1_000_000))
	f.advance(time.Minute)
	allocatedBytes := measureAllocation(func() {
		if page, failure := f.readPastPage(&query); len(page.Rows) != 4 {
			t.Errorf("the page has %d rows and the failure %v, expected 4", len(page.Rows), failure)
		}
	})
	if allocatedBytes > 8*record.MaxPageBytes {
		t.Errorf("a page of 4 MB has allocated %d bytes", allocatedBytes)
	}
}

func TestPastReadSkipsLaterValues(t *testing.T) {
	f, query := newDifferenceFixture(t, 1, []byte("good"))
	for range 4 {
		f.putFirstKeys(50, generateValue(100_000))
	}
	f.checkpoint()
	f.advance(10 * time.Minute)
	for kind, expectedCount := range map[record.QueryKind]int{record.QueryExport: 1, record.QueryDifference: 50} {
		query.Kind = kind
		allocatedBytes := measureAllocation(func() {
			if rows, failure := f.readPast(query); len(rows) != expectedCount {
				t.Errorf("query kind %d gave %d rows and %v, expected %d", kind, len(rows), failure, expectedCount)
			}
		})
		if allocatedBytes > record.MaxPageBytes {
			t.Errorf("query kind %d has allocated %d bytes for a past value of 4", kind, allocatedBytes)
		}
	}
}

func TestDifferenceFromBucketIsOnePageForOlderClient(t *testing.T) {
	const damagedKeyCount = 900
	f, query := newDifferenceFixture(t, damagedKeyCount, []byte("good"))
	if page, failure := f.readPastPage(&query); len(page.Rows) != damagedKeyCount {
		t.Errorf("the page has %d rows and the failure %v, expected %d", len(page.Rows), failure, damagedKeyCount)
	}
}

func TestDifferenceReportsProgressThroughRestoredKeys(t *testing.T) {
	const damagedKeyCount, restoredCount = 20_000, 18_000
	f, query := newDifferenceFixture(t, damagedKeyCount, []byte("good"))
	f.putFirstKeys(restoredCount, []byte("good"))
	query.KeysOnly = true
	page, failure := f.readPastPage(&query)
	if !page.HasMore || len(page.Rows) != 1 || len(page.Rows[0].Value) > 0 {
		t.Fatalf("the first page has %d rows and the failure %v, expected only a cursor", len(page.Rows), failure)
	}
	f.checkpoint()
	rows, failure := f.readPast(query)
	expectCode(t, failure, record.CodeOK)
	nextIndex := restoredCount
	for _, row := range rows {
		if len(row.Value) == 0 {
			continue
		}
		if string(row.Key) != fmt.Sprintf("%05d", nextIndex) {
			t.Fatalf("the next difference is at key %s, expected %05d", row.Key, nextIndex)
		}
		nextIndex++
	}
	if nextIndex != damagedKeyCount {
		t.Errorf("the differences end before key %d, expected %d", nextIndex, damagedKeyCount)
	}
}

func TestPastReadCopiesNoReplacedRows(t *testing.T) {
	f, query := newDifferenceFixture(t, 1, nil)
	var operations []record.Operation
	for index := range record.MaxV4OperationCount {
		operations = append(operations, newPut(fmt.Sprintf("%05d", index), []byte("bad")))
	}
	for range 100 {
		f.write("alice", operations...)
	}
	// The first read indexes the memtable.
	_, failure := f.read(newGet("alice", "00000"))
	expectCode(t, failure, record.CodeOK)
	allocatedBytes := measureAllocation(func() {
		if page, failure := f.readPastPage(&query); len(page.Rows) != len(operations) {
			t.Errorf("the page has %d rows and the failure %v, expected %d", len(page.Rows), failure, len(operations))
		}
	})
	if allocatedBytes > record.MaxPageBytes {
		t.Errorf("a page of %d keys has allocated %d bytes", len(operations), allocatedBytes)
	}
}
