package storage_test

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// listLargestOperations fills a write with names.
func listLargestOperations(newOperation func(key string) record.Operation, hasDistinctKeys bool) []record.Operation {
	operations := make([]record.Operation, 4000)
	for index := range operations {
		number := 0
		if hasDistinctKeys {
			number = index
		}
		operations[index] = newOperation(fmt.Sprintf("%0*d", record.MaxKeyPrefixBytes, number))
		operations[index].Collection = bytes.Repeat([]byte("c"), record.MaxCollectionBytes)
	}
	return operations
}

func newIncrement(key string) record.Operation {
	return newAdd(key, record.Addition{Delta: 1, Max: 1})
}

// expectCopyCount checks that run allocates at most maxCount times the size of write.
func expectCopyCount(t *testing.T, name string, write *record.Write, maxCount float64, run func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	if count := float64(after.TotalAlloc-before.TotalAlloc) / float64(len(write.Encoded)); count > maxCount {
		t.Errorf("%s allocates %.2f times the write's size, expected at most %.2f", name, count, maxCount)
	}
}

func TestLargestWriteIsCopiedOnceByEachStep(t *testing.T) {
	for name, operations := range map[string][]record.Operation{
		"adds": listLargestOperations(newIncrement, true), "appends": listLargestOperations(newAppend, false),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, storage.Config{})
			write := f.newWrite("alice", operations...)
			var verdict evaluation.Verdict
			expectCopyCount(t, "the evaluation", write, 1.6, func() {
				verdict = f.shard.Evaluate(write, nil, f.getNextRevision())
			})
			if verdict.Kind != evaluation.VerdictAccept {
				t.Fatalf("the verdict is %+v, expected an acceptance", verdict)
			}
			for index, operation := range verdict.Resolved.Operations() {
				expected := operations[index].Key
				if name == "appends" {
					expected = record.FormatAppendedKey(expected, f.getNextRevision(), index)
				}
				if !bytes.Equal(operation.Key, expected) {
					t.Fatalf("operation %d has the key %s, expected %s", index, operation.Key, expected)
				}
			}
			filter := change.Filter{Collections: []string{string(operations[0].Collection)}}
			expectCopyCount(t, "the change", write, 1.2, func() { filter.EncodeSelection(verdict.Resolved) })
		})
	}
}

func TestLookupOfLargestWriteDoesNotCopyItsNames(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	f.takeOver()
	write := f.newWrite("alice", listLargestOperations(newIncrement, true)...)
	// A node's copy has no spare capacity either.
	write = new(record.ViewWrite(slices.Clone(write.Encoded)))
	expectCopyCount(t, "the lookup", write, 0.6, func() { f.runLookup(write, nil) })
}

func TestLoadOfLargestWriteFromHistoryAllocatesLittle(t *testing.T) {
	f := newFixture(t, 1, storage.Config{HistoryRetention: testRetention})
	operations := listLargestOperations(func(key string) record.Operation { return newPut(key, nil) }, true)
	f.write("alice", operations...)
	f.checkpoint()
	write, interval := f.newWrite("alice", operations...), &f.loadManifest().History.Intervals[0]
	source := reader.NewSource(t.Context(), f.getAuditClient(), nil, nil)
	expectCopyCount(t, "the load", write, 3.5, func() {
		entries, err := history.ReadWrites(source, interval, math.MaxInt64)
		if err != nil || len(entries) != 1 ||
			!bytes.Equal(entries[0].Write().Encoded[len(write.ID):], write.Encoded[len(write.ID):]) {
			t.Errorf("the load gave %d entries and the error %v, expected the write", len(entries), err)
		}
	})
}
