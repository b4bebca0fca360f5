package storage_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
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

func TestPastExportReportsProgressThroughManyVersions(t *testing.T) {
	const keyCount, versionCount = 1000, 300
	f, query := newDifferenceFixture(t, keyCount, []byte("good"))
	operations := make([]record.Operation, keyCount)
	for index := range operations {
		operations[index] = newPut(fmt.Sprintf("%05d", index), nil)
	}
	for range versionCount {
		f.write("alice", operations...)
	}
	f.checkpoint()
	query.Kind = record.QueryExport
	if page, failure := f.readPastPage(new(query)); !page.HasMore {
		t.Errorf("the first page has %d rows and the failure %v, expected it to end early", len(page.Rows), failure)
	}
	rows, failure := f.readPast(query)
	if len(rows) != keyCount {
		t.Fatalf("got %d rows and the failure %v, expected %d", len(rows), failure, keyCount)
	}
	for index, row := range rows {
		if string(row.Key) != fmt.Sprintf("%05d", index) || string(row.Value) != "good" {
			t.Fatalf("row %d is %s=%s", index, row.Key, row.Value)
		}
	}
}

func TestPastReadSkipsLaterVersionsOfOneKey(t *testing.T) {
	var allocatedBytes [2]uint64
	// Fewer versions take less than the neighbouring bytes that one GET includes.
	for index, versionCount := range []int{30_000, 300_000} {
		f, query := newDifferenceFixture(t, 1, []byte("good"))
		for range versionCount {
			f.putFirstKeys(1, nil)
		}
		f.checkpoint()
		// The first read at a time loads the metadata and commit times of one checkpoint, whatever its account.
		_, failure := f.readPast(record.Query{Kind: query.Kind, Account: []byte("bob"), Limit: 1, AtUs: query.AtUs})
		expectCode(t, failure, record.CodeNotFound)
		allocatedBytes[index] = measureAllocation(func() {
			_, failure := f.readPast(query)
			expectCode(t, failure, record.CodeOK)
		})
	}
	if allocatedBytes[1] > 2*allocatedBytes[0] {
		t.Errorf("the work grows with the versions: %v bytes", allocatedBytes)
	}
}

// A first read also loads one checkpoint's metadata and commit times, so both checkpoints have equally many writes.
func TestFirstPastReadSkipsLaterVersionsOfOneKey(t *testing.T) {
	const writeCount = 100_000
	var allocatedBytes [2]uint64
	for index, versionCount := range []int{writeCount / 10, writeCount} {
		f, query := newDifferenceFixture(t, 1, []byte("good"))
		for count := range writeCount {
			account := "bob"
			if count < versionCount {
				account = "alice"
			}
			f.write(account, newPut("00000", nil))
		}
		f.checkpoint()
		allocatedBytes[index] = measureAllocation(func() {
			_, failure := f.readPast(query)
			expectCode(t, failure, record.CodeOK)
		})
	}
	if allocatedBytes[1] > 2*allocatedBytes[0] {
		t.Errorf("the work grows with the versions: %v bytes", allocatedBytes)
	}
}

// The cursor's key has no past, so only its version at the cursor shows that the account was not deleted since.
func TestDifferenceContinuesAfterManyOverwritesOfItsCursor(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})
	f.write("alice", newPut("old", nil))
	query := record.Query{Kind: record.QueryDifference, Account: []byte("alice"), Limit: 1, AtUs: f.log[0].TimeUs()}
	f.advance(time.Second)
	f.putFirstKeys(2, nil)
	f.markDurable()
	if page, failure := f.readPastPage(&query); !page.HasMore {
		t.Fatalf("the first page has %d rows and the failure %v, expected another page", len(page.Rows), failure)
	}
	for range 5000 {
		f.putFirstKeys(1, nil)
	}
	f.checkpoint()
	if rows, failure := f.readPast(query); len(rows) != 1 || string(rows[0].Key) != "00001" {
		t.Errorf("got the rows %v and the failure %v, expected the key 00001", rows, failure)
	}
}

// A merge gives a run's last version of a key a replacement among the next run's versions, or after them.
// Before cluster version 5 it also sorts there, so no seek by log index finds it.
func TestPastExportMatchesLogAmongManyVersions(t *testing.T) {
	for name, variant := range map[string]manyVersionsVariant{
		"version 5": {erasureDelay: 24 * time.Hour},
		"version 4": {erasureDelay: 24 * time.Hour, upgradeOffset: math.MaxInt},
		"upgrade":   {erasureDelay: 24 * time.Hour, upgradeOffset: 25_000},
		"erasure":   {erasureDelay: 10 * time.Second, upgradeOffset: 18_000},
		"overflow":  {erasureDelay: 24 * time.Hour, upgradeOffset: 18_000, paddingBytes: 1000},
	} {
		t.Run(name, variant.comparePastExports)
	}
}

type manyVersionsVariant struct {
	erasureDelay time.Duration
	// upgradeOffset writes are made at cluster version 4.
	upgradeOffset, paddingBytes int
}

func (v manyVersionsVariant) comparePastExports(t *testing.T) {
	const writeCount, deletionOffset = 40_000, 10_000
	f := newFixture(t, 1, storage.Config{HistoryRetention: 24 * time.Hour, ErasureDelay: v.erasureDelay})
	f.setClusterVersion(clusterversion.V4)
	// A state maps each key to its value and revision.
	state, pastStates := map[string]string{}, map[int64]map[string]string{}
	for count := range writeCount {
		if count == v.upgradeOffset {
			f.setClusterVersion(clusterversion.V5)
		}
		operation := newPut(fmt.Sprint(f.random.IntN(3)), fmt.Appendf(nil, "%*d", v.paddingBytes, count))
		if f.random.IntN(4) == 0 {
			operation.Delete, operation.Value = true, nil
			f.write("alice", operation)
			delete(state, string(operation.Key))
		} else {
			state[string(operation.Key)] = fmt.Sprintf("%s@%v", operation.Value, f.write("alice", operation))
		}
		if count%400 == 0 || count%7000 == 0 {
			pastStates[f.log[len(f.log)-1].TimeUs()] = maps.Clone(state)
			f.advance(time.Second)
		}
		if count%7000 == 0 {
			f.checkpoint()
		}
		if count == deletionOffset {
			f.write("alice")
			clear(state)
			for _, past := range pastStates {
				clear(past)
			}
		}
	}
	f.markDurable()
	for info := range f.loadManifest().AllTables() {
		if f.clusterVersion < clusterversion.V5 && info.Last.IsVersion() && info.Last.IsSeekableVersion() {
			t.Errorf("table %v has a seekable version, which a node of cluster version 4 cannot read", info.ID)
		}
	}
	for _, timeUs := range slices.Sorted(maps.Keys(pastStates)) {
		rows, failure := f.readPast(
			record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1, AtUs: timeUs})
		actual := map[string]string{}
		for _, row := range rows {
			actual[string(row.Key)] = fmt.Sprintf("%s@%v", row.Value, row.Revision)
		}
		if !maps.Equal(actual, pastStates[timeUs]) || failure != nil && len(actual) > 0 {
			t.Errorf("at %d, got %v and the failure %v, expected %v", timeUs, actual, failure, pastStates[timeUs])
		}
	}
}
