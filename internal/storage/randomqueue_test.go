package storage_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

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
