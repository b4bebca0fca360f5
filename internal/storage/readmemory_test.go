package storage_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

func TestExportsCountSharedMemtableOnce(t *testing.T) {
	const accountCount = 20
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: 16 << 20, IdleDelay: time.Hour})
	for index := range accountCount {
		f.write(fmt.Sprint("user", index), newPut("1", make([]byte, 50_000)), newPut("2", nil))
	}
	var queries []record.Query
	for index := range accountCount {
		query := record.Query{Kind: record.QueryExport, Account: fmt.Append(nil, "user", index), Limit: 1}
		page, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		query.Collection, query.Key, query.Snapshot = page.Rows[0].Collection, page.Rows[0].Key, page.Snapshot
		queries = append(queries, query)
		f.write(string(query.Account), newPut("3", nil))
	}
	f.checkpoint()
	f.advance(time.Second)
	if usedBytes := f.owner.engine.GetStats().MemtableBytes; usedBytes < 1_000_000 || usedBytes > 2_000_000 {
		t.Errorf("MemtableBytes is %d, expected one memtable of 1 to 2 MB", usedBytes)
	}
	for _, query := range queries {
		_, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		_, _ = f.read(record.Query{Kind: record.QueryRelease, Account: query.Account, Snapshot: query.Snapshot})
	}
	f.advance(10 * time.Second)
	if usedBytes := f.owner.engine.GetStats().MemtableBytes; usedBytes >= 1_000_000 {
		t.Errorf("MemtableBytes is %d after the last export has ended", usedBytes)
	}
}

func measureLiveBytes() int64 {
	var stats runtime.MemStats
	// The second cycle empties the pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestConcurrentAccountListsHaveBoundedMemory(t *testing.T) {
	const accountCount, callerCount, limitBytes = 30_000, 100, 4 << 20
	f := newFixture(t, 1, storage.Config{MaxReadBytes: limitBytes, IdleDelay: time.Hour})
	// A table keeps the lists waiting for the bucket.
	f.write("zoe", newPut("1", nil))
	f.checkpoint()
	for index := range accountCount {
		f.write(fmt.Sprintf("%05d", index*7919%accountCount), newPut("1", nil))
	}
	startBytes, doneCount := measureLiveBytes(), 0
	for range callerCount {
		query := record.Query{Kind: record.QueryAccounts, Account: []byte("00100"), Limit: 10}
		startRead(t, f.shard, query, func(page record.Page, failure *record.Error) {
			doneCount++
			if failure != nil || len(page.Rows) != 10 || string(page.Rows[9].Key) != "00110" {
				t.Errorf("a list returned %v and %v", page.Rows, failure)
			}
		})
	}
	f.advance(10 * time.Millisecond)
	if addedBytes := measureLiveBytes() - startBytes; addedBytes > limitBytes {
		t.Errorf("the lists hold %d bytes, expected at most %d", addedBytes, limitBytes)
	}
	f.waitUntil("the lists end", func() bool { return doneCount == callerCount })
}

func TestEmptyRangesHaveBoundedMemory(t *testing.T) {
	const accountCount, limitBytes = 64, 4 << 20
	f := newFixture(t, 1, storage.Config{MaxReadBytes: limitBytes, IdleDelay: time.Hour})
	var deletes, puts []record.Operation
	for index := range 128 {
		deletes = append(deletes, record.Operation{
			Collection: []byte("posts"), Key: fmt.Appendf(nil, "%03d", 2*index), Delete: true,
		})
		puts = append(puts, newPut(fmt.Sprintf("%03d", 2*index+1), nil))
	}
	startBytes := measureLiveBytes()
	for index := range accountCount {
		query := newListOfTen(false)
		query.Account, query.Limit = fmt.Appendf(nil, "%02048d", index), 1000
		for step, operations := range [][]record.Operation{deletes, puts} {
			f.write(string(query.Account), operations...)
			if page, failure := f.read(query); failure != nil || len(page.Rows) != step*len(puts) {
				t.Fatalf("the list after write %d returned %d rows and %v", step, len(page.Rows), failure)
			}
		}
	}
	addedBytes := measureLiveBytes() - startBytes - f.owner.engine.GetStats().MemtableBytes
	if addedBytes > limitBytes {
		t.Errorf("the empty ranges hold %d bytes, expected at most %d", addedBytes, limitBytes)
	}
}

func TestLoneLookupOfManyConditionsIsNotRefused(t *testing.T) {
	f := newFixture(t, 1, storage.Config{MaxReadBytes: 2 << 20, IdleDelay: time.Hour})
	var conditions []record.Operation
	for index := range 20_000 {
		operation := newPut(fmt.Sprintf("%x", generateBytes(f.random, 256)), nil)
		revision := f.write("alice", operation)
		if index%40 == 0 {
			operation.HasIfRevision, operation.IfRevision = true, revision
			conditions = append(conditions, operation)
		}
	}
	f.checkpoint()
	if verdict := f.evaluate(f.newWrite("alice", conditions...)); verdict.Kind != evaluation.VerdictAccept {
		t.Errorf("the verdict is %+v, expected VerdictAccept", verdict)
	}
}

func TestReadFromBucketDisplacesNoOtherPage(t *testing.T) {
	newList := func(account string) record.Query {
		query := newListOfTen(false)
		query.Account = []byte(account)
		return query
	}
	for name, test := range map[string]struct{ cold, other record.Query }{
		"small beside large local": {newGet("small", "0"), newList("unstored")},
		"large beside large local": {newList("large"), newList("unstored")},
		"small beside large cold":  {newGet("small", "0"), newList("large")},
	} {
		f := newFixture(t, 1, storage.Config{MaxReadBytes: 2 << 20, IdleDelay: time.Hour})
		writeLargeValues := func(account string) {
			for index := range 3 {
				f.write(account, newPut(fmt.Sprint(index), generateBytes(f.random, record.MaxValueBytes)))
			}
		}
		writeLargeValues("large")
		f.write("small", newPut("0", nil))
		f.checkpoint()
		writeLargeValues("unstored")
		isColdRunning, pendingCount := true, 0
		startRead(t, f.shard, test.cold, func(_ record.Page, failure *record.Error) {
			isColdRunning = false
			if failure != nil {
				t.Errorf("%s: the cold read failed: %v", name, failure)
			}
		})
		f.waitUntil("the reads end", func() bool {
			if isColdRunning && pendingCount == 0 {
				pendingCount++
				startRead(t, f.shard, test.other, func(_ record.Page, failure *record.Error) {
					pendingCount--
					if failure != nil {
						isColdRunning = false
						t.Errorf("%s: the other read failed: %v", name, failure)
					}
				})
			}
			return !isColdRunning && pendingCount == 0
		})
	}
}

func TestCatalogBeyondBlockCacheTakesFromLogsAndThenIsReported(t *testing.T) {
	const memtableBytes, cacheBytes = 256 << 10, 16 << 10
	f := newFixture(t, 1, storage.Config{
		MemtableLimitBytes: memtableBytes, TableBytes: 2000,
		Cache: newCache(t, cache.Config{MemoryLimitBytes: cacheBytes}),
	})
	accountCount := 0
	growTo := func(tableCount int64) (excessBytes int64, isReported bool) {
		for f.owner.engine.GetStats().TableCount < tableCount {
			for range 10 {
				f.fill(fmt.Sprint("account-", accountCount), 0, 2)
				accountCount++
			}
			f.checkpoint()
			f.advance(time.Minute)
		}
		return f.owner.engine.CountExcessCatalogBytes(), f.hasFailure(status.JobDiskCache, "")
	}
	if excessBytes, isReported := growTo(100); excessBytes < 100*300 || isReported {
		t.Errorf("100 tables take %d bytes from the logs, and are reported: %t", excessBytes, isReported)
	}
	if excessBytes, isReported := growTo(400); excessBytes != memtableBytes/2 || !isReported {
		t.Errorf("400 tables take %d bytes from the logs, and are reported: %t", excessBytes, isReported)
	}
}
