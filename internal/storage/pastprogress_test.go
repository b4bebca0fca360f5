package storage_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/compaction"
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

// Eight rounds of these GETs take longer than the timeout.
func TestPastPageEndsEarlyOnSlowBucket(t *testing.T) {
	f, timeUs, pastValues := newScatteredFixture(t)
	f.config.Cache = newCache(t, cache.Config{MemoryLimitBytes: 8 << 20})
	f.takeOver()
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1, AtUs: timeUs}
	_, failure := f.readPastPage(&query)
	expectCode(t, failure, record.CodeOK)
	f.bucket.maxLatency = 500 * time.Millisecond
	query.Limit, query.Timeout = record.MaxPageLimit, 5*time.Second
	if rows, failure := f.readPast(query); failure != nil || 1+len(rows) != len(pastValues) {
		t.Errorf("got %d further rows and the failure %v, expected %d", len(rows), failure, len(pastValues)-1)
	}
}

const skippedKeyCount = 150_000

// newSmallCacheFixture lets a scan read only about 1.5 MB ahead.
func newSmallCacheFixture(t *testing.T) *fixture {
	return newFixture(t, 1, storage.Config{
		HistoryRetention: time.Hour, IdleDelay: time.Hour, MemtableLimitBytes: 1 << 30,
		Cache: newCache(t, cache.Config{MemoryLimitBytes: 2 << 20}),
	})
}

// putSkippedKeys writes keys from "k000000" on, whose scan takes many rounds of GETs.
func (f *fixture) putSkippedKeys() (keys []string) {
	for len(keys) < skippedKeyCount {
		operations := make([]record.Operation, record.MaxV4OperationCount)
		for index := range operations {
			keys = append(keys, fmt.Sprintf("k%06d%x", len(keys), generateBytes(f.random, 250)))
			operations[index] = newPut(keys[len(keys)-1], nil)
		}
		f.write("alice", operations...)
	}
	return keys
}

// readPastWithRetries repeats each page that fails, after a call of beforeRetry. It returns the keys of the results.
func (f *fixture) readPastWithRetries(query record.Query, beforeRetry func()) (keys []string, err error) {
	const maxFailureCount = 10
	query.Account, query.Limit, query.Timeout = []byte("alice"), record.MaxPageLimit, record.DefaultQueryTimeout
	f.bucket.maxLatency = 500 * time.Millisecond
	failureCount := 0
	for hasMore := true; hasMore; {
		page, failure := f.readPastPage(&query)
		if failure != nil {
			if failureCount++; failureCount == maxFailureCount {
				return nil, failure
			}
			beforeRetry()
			continue
		}
		for _, row := range page.Rows {
			keys = append(keys, string(row.Key))
		}
		hasMore = page.HasMore
	}
	if failureCount == 0 {
		f.tb.Error("no attempt has timed out, so none was resumed")
	}
	return keys, nil
}

func TestPastExportResumesAmongLaterKeys(t *testing.T) {
	for _, expected := range [][]string{{"z"}, {"a", "k020000", "z"}} {
		f := newSmallCacheFixture(t)
		for _, key := range expected {
			f.write("alice", newPut(key, nil))
		}
		query := record.Query{Kind: record.QueryExport, AtUs: f.log[len(f.log)-1].TimeUs()}
		f.advance(time.Millisecond)
		f.putSkippedKeys()
		f.checkpoint()
		if keys, err := f.readPastWithRetries(query, func() {}); !slices.Equal(keys, expected) {
			t.Errorf("got the keys %q and the failure %v, expected %q", keys, err, expected)
		}
	}
}

// A write between two attempts changes a key that the first has skipped.
func TestDifferenceResumesAmongUnchangedKeys(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		f := newSmallCacheFixture(t)
		skippedKeys := f.putSkippedKeys()
		query := record.Query{Kind: record.QueryDifference, KeysOnly: true, AtUs: f.log[len(f.log)-1].TimeUs()}
		f.advance(time.Millisecond)
		f.write("alice", newPut("z", nil))
		f.checkpoint()
		retryCount := 0
		keys, err := f.readPastWithRetries(query, func() {
			f.write("alice", newPut("z", nil))
			if retryCount++; retryCount == 1 {
				deletion := newPut(skippedKeys[1], nil)
				deletion.Delete = true
				f.write("alice", deletion)
				if isCheckpointed {
					f.checkpoint()
				}
			}
		})
		if expected := []string{skippedKeys[1], "z"}; !slices.Equal(keys, expected) {
			t.Errorf("got the keys %.9q and the failure %v, expected %.9q", keys, err, expected)
		}
	}
}

// Each page begins with the last key of the previous one.
func TestChangedKeysResumeAmongUnchangedKeys(t *testing.T) {
	for _, changed := range [][]string{{"z"}, {"a", "z"}} {
		f := newSmallCacheFixture(t)
		skippedKeys := f.putSkippedKeys()
		query := record.Query{Kind: record.QueryChangedKeys, AtUs: f.log[len(f.log)-1].TimeUs()}
		f.advance(time.Millisecond)
		for _, key := range changed {
			f.write("alice", newPut(key, nil))
		}
		f.checkpoint()
		isWritten := false
		keys, err := f.readPastWithRetries(query, func() {
			if !isWritten {
				isWritten = true
				f.write("alice", newPut(skippedKeys[len(skippedKeys)/8], nil))
				f.checkpoint()
			}
		})
		expected := slices.Insert(changed, len(changed)-1, skippedKeys[len(skippedKeys)/8])
		if !slices.Equal(slices.Compact(keys), expected) {
			t.Errorf("got the keys %.9q and the failure %v, expected %.9q", keys, err, expected)
		}
	}
}

// After each attempt, a merge puts a later write of the account into the only run.
func TestDifferenceResumesAfterMerges(t *testing.T) {
	f := newSmallCacheFixture(t)
	f.config.CompactionPolicy = compaction.Policy{GrowthFactor: 1, MaxRunCount: 1}
	f.takeOver()
	skippedKeys := f.putSkippedKeys()
	query := record.Query{Kind: record.QueryDifference, KeysOnly: true, AtUs: f.log[len(f.log)-1].TimeUs()}
	f.advance(time.Millisecond)
	putAndMerge := func(key string) {
		f.bucket.maxLatency = time.Millisecond
		f.write("alice", newPut(key, []byte("changed")))
		f.checkpoint()
		f.advance(20 * time.Second)
		// The tables of a merge are cold, so each attempt begins with several rounds for their metadata.
		f.bucket.maxLatency = 400 * time.Millisecond
	}
	putAndMerge("z")
	writtenKey, startCount := skippedKeys[len(skippedKeys)/8], f.owner.engine.GetStats().CompactionCount
	keys, err := f.readPastWithRetries(query, func() {
		putAndMerge(writtenKey)
		writtenKey = "z"
	})
	if expected := []string{skippedKeys[len(skippedKeys)/8], "z"}; !slices.Equal(keys, expected) {
		t.Errorf("got the keys %.9q and the failure %v, expected %.9q", keys, err, expected)
	}
	if f.owner.engine.GetStats().CompactionCount == startCount {
		t.Error("no merge has run between the attempts")
	}
}

// The key is overwritten between the attempts, and the next page reads it again as its cursor.
func TestPastExportResumesAmongVersionsFromBeforeUpgrade(t *testing.T) {
	for _, pastCount := range []int{0, 90_000} {
		f := newSmallCacheFixture(t)
		f.setClusterVersion(clusterversion.V4)
		key := fmt.Sprintf("%x", generateBytes(f.random, 250))
		f.write("alice", newPut("z", nil))
		query := record.Query{Kind: record.QueryExport}
		var pastRevision record.Position
		for count := range 100_000 {
			if revision := f.write("alice", newPut(key, nil)); count == pastCount {
				pastRevision, query.AtUs = revision, f.log[len(f.log)-1].TimeUs()
				f.advance(time.Millisecond)
			}
		}
		f.checkpoint()
		keys, err := f.readPastWithRetries(query, func() {
			f.write("alice", newPut(key, nil))
			f.checkpoint()
		})
		if expected := []string{key, "z"}; !slices.Equal(keys, expected) {
			t.Fatalf("got the keys %.9q and the failure %v, expected %.9q", keys, err, expected)
		}
		query.Account, query.Limit, query.Timeout = []byte("alice"), 1, record.DefaultQueryTimeout
		if page, failure := f.readPastPage(&query); failure != nil || page.Rows[0].Revision != pastRevision {
			t.Errorf("a further read gave %.9v and %v, expected the revision %v", page.Rows, failure, pastRevision)
		}
	}
}
