package storage_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

const deletedRecordCount = 20_000

func (f *fixture) writeKeys(start, end int, isDelete bool) {
	for ; start < end; start += record.MaxV4OperationCount {
		var operations []record.Operation
		for key := start; key < min(start+record.MaxV4OperationCount, end); key++ {
			operations = append(operations, record.Operation{
				Collection: []byte("posts"), Key: fmt.Appendf(nil, "%07d", key), Delete: isDelete,
			})
		}
		f.write("alice", operations...)
	}
}

// newDeletedFixture returns a collection whose keys from 5 to deletedRecordCount+4 are deleted.
func newDeletedFixture(t *testing.T, config storage.Config, areTombstonesInTables bool) *fixture {
	config.IdleDelay, config.BlockBytes = time.Hour, 4096
	f := newFixture(t, 1, config)
	// Another account keeps the garbage too small for a merge.
	f.fill("bob", 0, 2000)
	f.writeKeys(0, deletedRecordCount+10, false)
	f.checkpoint()
	f.writeKeys(5, deletedRecordCount+5, true)
	if areTombstonesInTables {
		f.checkpoint()
	}
	return f
}

func newListOfTen(isReverse bool) record.Query {
	return record.Query{
		Kind: record.QueryRecords, Account: []byte("alice"), Collection: []byte("posts"), Limit: 10, Reverse: isReverse,
	}
}

func TestListsShareOnePassOverTombstones(t *testing.T) {
	for variant := range 4 {
		f := newDeletedFixture(t, storage.Config{
			Cache: newCache(t, cache.Config{MemoryLimitBytes: 16 << 20}),
		}, variant >= 2)
		query, doneCount, getCount := newListOfTen(variant%2 == 1), 0, f.bucket.getCount
		for range 50 {
			startRead(t, f.shard, query, func(page record.Page, failure *record.Error) {
				doneCount++
				if failure != nil || len(page.Rows) != 10 || page.HasMore {
					t.Errorf("variant %d: a list returned %d rows and %v", variant, len(page.Rows), failure)
				}
			})
			f.advance(10 * time.Millisecond)
		}
		f.waitUntil("the lists end", func() bool { return doneCount == 50 })
		getCount = f.bucket.getCount - getCount
		if getCount > 100 {
			t.Errorf("variant %d: 50 lists made %d GETs", variant, getCount)
		}
		// Work on the loop is bounded, so a list that finishes there has skipped the tombstones.
		for _, isReverse := range []bool{false, true} {
			_, _ = f.read(newListOfTen(isReverse))
			if _, _, pending := f.shard.Read(new(newListOfTen(isReverse)), nil); pending != nil {
				t.Errorf("variant %d: a later list needs a task", variant)
			}
		}
	}
}

func TestPutAmongTombstonesIsListed(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 10 * time.Second} {
		f := newDeletedFixture(t, storage.Config{}, false)
		startRead(t, f.shard, newListOfTen(false), func(record.Page, *record.Error) {})
		f.advance(delay)
		f.writeKeys(7000, 7001, false)
		f.advance(10 * time.Second)
		for _, isReverse := range []bool{false, true} {
			page, _ := f.read(newListOfTen(isReverse))
			if len(page.Rows) != 10 || string(page.Rows[5].Key) != "0007000" || !page.HasMore {
				t.Errorf("a put %v after the first list is missing from %d rows", delay, len(page.Rows))
			}
		}
	}
}

func TestReadEndsWithItsCallerOrShard(t *testing.T) {
	caller := reads.Caller{Connection: "connection", CallID: 7}
	for name, test := range map[string]struct {
		timeout  time.Duration
		end      func(*fixture)
		expected record.Code
	}{
		"timeout":      {time.Millisecond, func(*fixture) {}, record.CodeUnavailable},
		"cancellation": {0, func(f *fixture) { f.owner.engine.CancelRead(caller) }, record.CodeUnavailable},
		"connection":   {0, func(f *fixture) { f.owner.engine.CancelReads("connection") }, record.CodeUnavailable},
		"shard":        {0, func(f *fixture) { f.shard.Close() }, record.CodeNotOwner},
		"other caller": {0, func(f *fixture) { f.owner.engine.CancelReads("other") }, record.CodeOK},
	} {
		f, query, isDone := newDeletedFixture(t, storage.Config{}, true), newListOfTen(false), false
		query.Timeout = test.timeout
		_, _, pending := f.shard.Read(&query, nil)
		pending.Caller = caller
		pending.Start(func(_ []byte, failure *record.Error) {
			isDone = true
			expectCode(t, failure, test.expected)
		})
		f.advance(time.Millisecond)
		test.end(f)
		start := f.now
		f.waitUntil("the read ends", func() bool { return isDone })
		// The test bucket finishes the round that is in flight.
		elapsed := f.now - start
		if elapsed <= 3*f.bucket.maxLatency == (test.expected == record.CodeOK) ||
			f.owner.engine.GetStats().PendingReadCount != 0 {
			t.Errorf("%s: the read ended after %v", name, elapsed)
		}
	}
}

func TestFailedReadIsReportedUntilOneSucceeds(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.fill("alice", 0, 1)
	f.checkpoint()
	f.advance(time.Second)
	for _, isDown := range []bool{true, false} {
		f.bucket.isDown = isDown
		_, failure := f.read(newGet("alice", "0000000"))
		if failure != nil != isDown || len(f.owner.engine.ListFailures()) > 0 != isDown {
			t.Errorf("isDown is %v, and the failures are %v", isDown, f.owner.engine.ListFailures())
		}
	}
}

func TestAbandonedExportsDoNotBlockOthers(t *testing.T) {
	f := newFixture(t, 1, storage.Config{IdleDelay: time.Hour})
	f.fill("alice", 0, 2)
	f.fill("bob", 0, 3)
	query := record.Query{Kind: record.QueryExport, Account: []byte("bob"), Limit: 1}
	for range 3 {
		for range 300 {
			_, _ = f.read(record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1})
		}
		page, failure := f.read(query)
		expectCode(t, failure, record.CodeOK)
		query.Collection, query.Key, query.Snapshot = page.Rows[0].Collection, page.Rows[0].Key, page.Snapshot
	}
}

// expectListedKeys lists all records of alice, and reports whether that needed no task.
func (f *fixture) expectListedKeys(expected map[string]bool, isReverse bool) (isImmediate bool) {
	f.tb.Helper()
	query := newListOfTen(isReverse)
	query.Limit = record.MaxPageLimit
	_, _, pending := f.shard.Read(&query, nil)
	page, failure := f.read(query)
	var keys []string
	for _, listed := range page.Rows {
		keys = append(keys, string(listed.Key))
	}
	if isReverse {
		slices.Reverse(keys)
	}
	if failure != nil || !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) {
		f.tb.Fatalf("the list gave %d keys and %v, expected %d keys", len(keys), failure, len(expected))
	}
	return pending == nil
}

func (f *fixture) setKeys(keys []string, isDelete bool, live map[string]bool) {
	var operations []record.Operation
	for _, key := range keys {
		operation := newPut(key, nil)
		operation.Delete = isDelete
		operations = append(operations, operation)
		if live[key] = true; isDelete {
			delete(live, key)
		}
	}
	f.write("alice", operations...)
}

// Work on the loop is bounded, so a list that finishes there has skipped the tombstones.
func TestListOfQueueWithRandomKeysSkipsFinishedJobs(t *testing.T) {
	const roundCount, jobCount, remainingCount = 200, 300, 20
	for _, isReverse := range []bool{false, true} {
		f, live, slowCount := newFixture(t, 1, storage.Config{IdleDelay: time.Hour}), map[string]bool{}, 0
		for round := range roundCount {
			var keys []string
			for range jobCount {
				keys = append(keys, fmt.Sprintf("%016x", f.random.Uint64()))
			}
			f.setKeys(keys, false, live)
			f.expectListedKeys(live, isReverse)
			f.setKeys(keys[remainingCount:], true, live)
			if !f.expectListedKeys(live, isReverse) && round >= roundCount/2 {
				slowCount++
			}
			f.setKeys(keys[:remainingCount], true, live)
		}
		if slowCount > roundCount/20 {
			t.Errorf("%d of the last %d short lists scanned many tombstones", slowCount, roundCount/2)
		}
	}
}

func TestListsAmongEmptyRangesMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		f, live := newFixture(t, seed, storage.Config{IdleDelay: time.Hour}), map[string]bool{}
		for range 400 {
			// Keys are reused, and one can be a prefix of the next.
			keys, start := map[string]bool{}, f.random.IntN(3000)
			isDelete := len(live) > 300 || f.random.IntN(2) == 0
			for range 1 + f.random.IntN(pick(f.random, 3, 400)) {
				keys[fmt.Sprint(start+f.random.IntN(600))] = true
			}
			f.setKeys(slices.Sorted(maps.Keys(keys)), isDelete, live)
			switch f.random.IntN(20) {
			case 0:
				f.checkpoint()
			case 1, 2, 3:
				// The next write overlaps this read.
				startRead(t, f.shard, newListOfTen(f.random.IntN(2) == 0), func(record.Page, *record.Error) {})
			default:
				f.expectListedKeys(live, f.random.IntN(2) == 0)
			}
		}
	}
}
