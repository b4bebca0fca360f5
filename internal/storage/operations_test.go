package storage_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

func newAdd(key string, addition record.Addition) record.Operation {
	operation := newPut(key, addition.Encode())
	operation.Kind = record.OperationAdd
	return operation
}

func newAppend(prefix string) record.Operation {
	operation := newPut(prefix, []byte("appended"))
	operation.Kind = record.OperationAppend
	return operation
}

func encodeSums(sums ...int64) (results []byte) {
	for _, sum := range sums {
		results = record.AppendSum(results, sum)
	}
	return results
}

func (f *fixture) getNextRevision() record.Revision {
	return record.Revision{Position: record.Position{Epoch: f.epoch, Index: uint64(len(f.log)) + 1}}
}

// resolve evaluates write as an owner does, and appends it if it is accepted. duringLookup runs once, within the
// first Prefetch, which must then be needed.
func (f *fixture) resolve(write *record.Write, duringLookup func()) evaluation.Verdict {
	f.tb.Helper()
	verdict := f.shard.Evaluate(write, nil, f.getNextRevision())
	for lookupCount := 0; verdict.Kind == evaluation.VerdictPending; lookupCount++ {
		if lookupCount == 2 {
			f.tb.Fatal("the verdict is still pending after two lookups")
		}
		lookup := f.runLookup(write, duringLookup)
		verdict, duringLookup = f.shard.Evaluate(write, lookup, f.getNextRevision()), nil
	}
	if duringLookup != nil {
		f.tb.Fatalf("the verdict %+v needed no lookup", verdict)
	}
	if verdict.Kind == evaluation.VerdictAccept {
		verdict.Position = f.appendEntry(record.EntryWrite, verdict.Resolved.Encoded)
	}
	return verdict
}

// runLookup calls duringLookup, unless that is nil, between the lookup's start and its end.
func (f *fixture) runLookup(write *record.Write, duringLookup func()) (result *evaluation.Lookup) {
	f.shard.Prefetch(write, f.getNextRevision(), func(lookup *evaluation.Lookup, failure *record.Error) {
		expectCode(f.tb, failure, record.CodeOK)
		result = lookup
	})
	if duringLookup != nil {
		duringLookup()
	}
	f.waitUntil("the lookup ends", func() bool { return result != nil })
	return result
}

func TestAddChecksValueAndBounds(t *testing.T) {
	for _, test := range []struct {
		stored   string
		addition record.Addition
		expected []byte
	}{
		{"41", record.NewAddition(1), encodeSums(42)},
		{"-1", record.NewAddition(math.MinInt64 + 1), encodeSums(math.MinInt64)},
		{"1", record.Addition{Delta: -1, Min: 0, Max: 0}, encodeSums(0)},
		{"0", record.Addition{Delta: -1, Min: 0, Max: 5}, nil},
		{"5", record.Addition{Delta: 1, Min: 0, Max: 5}, nil},
		{"1", record.NewAddition(math.MaxInt64), nil},
		{"-1", record.NewAddition(math.MinInt64), nil},
		{"9223372036854775808", record.NewAddition(-1), nil},
		{"", record.NewAddition(1), nil},
		{"+1", record.NewAddition(1), nil},
		{"01", record.NewAddition(1), nil},
		{"1.0", record.NewAddition(1), nil},
	} {
		f := newFixture(t, 1, storage.Config{})
		for _, step := range []func(){f.markDurable, f.checkpoint, func() { f.checkpoint(); f.takeOver() }} {
			f.write("alice", newPut("n", []byte(test.stored)))
			step()
			verdict := f.resolve(f.newWrite("alice", newAdd("n", test.addition)), nil)
			if (verdict.Kind == evaluation.VerdictConditionFailed) != (test.expected == nil) ||
				!bytes.Equal(verdict.Results, test.expected) {
				t.Fatalf("%+v on %q gave %+v, expected the results %x",
					test.addition, test.stored, verdict, test.expected)
			}
		}
	}
}

func TestAddSeesAddDuringItsLookup(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("n", []byte("10")))
	f.checkpoint()
	f.takeOver()
	verdict := f.resolve(f.newWrite("alice", newAdd("n", record.NewAddition(1))), func() {
		f.resolve(f.newWrite("alice", newAdd("n", record.NewAddition(5))), nil)
	})
	if !bytes.Equal(verdict.Results, encodeSums(16)) {
		t.Fatalf("the verdict is %+v, expected the sum 16", verdict)
	}
}

func TestRetryGetsFirstResults(t *testing.T) {
	for _, count := range []int{1, record.MaxOperationCount} {
		f := newFixture(t, 1, storage.Config{})
		var operations []record.Operation
		var sums []int64
		for index := range count {
			operations = append(operations, newAdd(fmt.Sprint(index/2), record.NewAddition(1<<40)))
			sums = append(sums, int64(1+index%2)<<40)
		}
		write := f.newWrite("alice", operations...)
		first := f.resolve(write, nil)
		f.resolve(f.newWrite("alice", operations...), nil)
		for index, step := range []func(){f.markDurable, f.takeOver, f.checkpoint, f.takeOver} {
			step()
			verdict := f.resolve(write, nil)
			if verdict.Kind != evaluation.VerdictDuplicate || verdict.Position != first.Position ||
				!bytes.Equal(verdict.Results, encodeSums(sums...)) {
				t.Fatalf("after step %d the retry of %d adds has the verdict %d at %v and %d bytes of results",
					index, count, verdict.Kind, verdict.Position, len(verdict.Results))
			}
			other := encodeWrite(t, write.WriteHeader, newAdd("0", record.NewAddition(2)))
			expectCode(t, f.resolve(other, nil).Failure, record.CodeInvalidArgument)
		}
		if report := f.verify(); len(report.Problems) > 0 {
			t.Fatalf("the bucket has the problems %v", report.Problems)
		}
	}
}

func TestRetryGetsRejectionOfLastOperation(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	write := f.newWrite("alice", newPut("1", nil))
	f.appendEntry(record.EntryRejection, record.EncodeRejection(write, record.MaxOperationCount-1))
	for _, step := range []func(){f.checkpoint, f.takeOver} {
		step()
		if verdict := f.evaluate(write); !verdict.IsRejection || verdict.OperationIndex != record.MaxOperationCount-1 {
			t.Fatalf("the verdict is %+v, expected a rejection of the last operation", verdict)
		}
	}
}

// An import from another cluster can hold keys that this log has yet to reach.
func TestAppendNeverOverwritesRecord(t *testing.T) {
	// The takeover begins epoch 2 at index 3. Then the log grows by passedCount entries during the lookup.
	existingIndexes, deletedIndex := []uint64{4, 6, 7, 9}, uint64(7)
	for passedCount := range uint64(8) {
		f := newFixture(t, 1, storage.Config{})
		formatKey := func(index uint64) string {
			revision := record.Revision{Position: record.Position{Epoch: 2, Index: index}}
			return string(record.FormatAppendedKey([]byte("m/"), revision, 0))
		}
		var puts []record.Operation
		for _, index := range existingIndexes {
			puts = append(puts, newPut(formatKey(index), []byte("imported")))
		}
		f.write("alice", puts...)
		f.checkpoint()
		tombstone := newPut(formatKey(deletedIndex), nil)
		tombstone.Delete = true
		f.write("alice", tombstone)
		f.checkpoint()
		f.takeOver()
		verdict := f.resolve(f.newWrite("alice", newAppend("m/")), func() {
			for range passedCount {
				f.write("bob", newPut("1", nil))
			}
		})
		index := 4 + passedCount
		exists, isLast := slices.Contains(existingIndexes, index) && index != deletedIndex, index > 9
		page, _ := f.read(newGet("alice", formatKey(index)))
		if value := string(append(page.Rows, record.Row{})[0].Value); exists != (value == "imported") ||
			isLast != (value == "appended") || isLast == (verdict.Kind == evaluation.VerdictConditionFailed) {
			t.Errorf("the append at index %d has the verdict %+v, and left the value %q", index, verdict, value)
		}
	}
}

func TestAppendPassesRecordThatItsLookupHasFound(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	// The takeover begins epoch 2 at index 3.
	revision := record.Revision{Position: record.Position{Epoch: 2, Index: 4}}
	f.write("alice", newPut(string(record.FormatAppendedKey([]byte("m/"), revision, 0)), nil))
	f.checkpoint()
	f.takeOver()
	write := f.newWrite("alice", newAppend("m/"))
	lookup := f.runLookup(write, nil)
	for range 3 {
		f.write("bob", newPut("1", nil))
	}
	if verdict := f.shard.Evaluate(write, lookup, f.getNextRevision()); verdict.Kind != evaluation.VerdictAccept &&
		verdict.Kind != evaluation.VerdictPending {
		t.Errorf("the verdict is %+v, although the key is now after that record", verdict)
	}
}

// A lookup searches once for all appends that precede the same record.
func TestEachOfManyAppendsFindsItsExistingKey(t *testing.T) {
	const appendCount = 100
	for existingIndex := range appendCount {
		f := newFixture(t, 1, storage.Config{})
		// The takeover begins epoch 2 at index 3.
		revision := record.Revision{Position: record.Position{Epoch: 2, Index: 4}}
		appends := make([]record.Operation, appendCount)
		for index := range appends {
			appends[index] = newAppend(fmt.Sprint(index % 2))
			appends[index].Collection = fmt.Append(nil, index%3)
		}
		newCollidingPut := func(index int) record.Operation {
			put := newPut(string(record.FormatAppendedKey(appends[index].Key, revision, index)), nil)
			put.Collection = appends[index].Collection
			return put
		}
		tombstone := newCollidingPut((existingIndex + appendCount - 6) % appendCount)
		f.write("alice", newCollidingPut(existingIndex), tombstone)
		f.checkpoint()
		tombstone.Delete = true
		f.write("alice", tombstone)
		f.checkpoint()
		f.takeOver()
		verdict := f.resolve(f.newWrite("alice", appends...), func() {})
		// That is the first append with the collection and prefix of the existing key.
		if verdict.Kind != evaluation.VerdictConditionFailed || verdict.OperationIndex != existingIndex%6 {
			t.Fatalf("the verdict is %+v, expected a rejection of operation %d", verdict, existingIndex%6)
		}
	}
}

func TestAppendFailsOnlyBeforeAppendedKeyOfItsPrefix(t *testing.T) {
	formatKey := func(prefix string, index uint64, timeline record.TimelineID, operationIndex int) string {
		revision := record.Revision{Position: record.Position{Epoch: 2, Index: index}, Timeline: timeline}
		return string(record.FormatAppendedKey([]byte(prefix), revision, operationIndex))
	}
	// The takeover begins epoch 2 at index 3, so the two appends have the index 4.
	for name, test := range map[string]struct {
		keys                 []string
		isDeleted, isExpired bool
		expectedFailedIndex  int
	}{
		"later":          {keys: []string{formatKey("m", 900, 0, 0)}},
		"other timeline": {keys: []string{formatKey("m", 900, 0x7c1e55a09b3d62f1, 0)}},
		"between the appends": {
			keys: []string{formatKey("m", 4, 0, 0) + "x", formatKey("m", 900, 0, 0)}, expectedFailedIndex: 1,
		},
		"earlier":           {keys: []string{formatKey("m", 3, 0, 0)}, expectedFailedIndex: -1},
		"other prefix":      {keys: []string{formatKey("m1", 900, 0, 0)}, expectedFailedIndex: -1},
		"prefix with an ID": {keys: []string{formatKey("m3f9c2a7be01d4c55", 900, 0, 0)}, expectedFailedIndex: -1},
		"round prefix":      {keys: []string{formatKey("m1799593200000000", 900, 0, 0)}, expectedFailedIndex: -1},
		"long number":       {keys: []string{"m" + strings.Repeat("1234567", 4)}, expectedFailedIndex: -1},
		"plain key":         {keys: []string{"m5"}, expectedFailedIndex: -1},
		"deleted":           {keys: []string{formatKey("m", 900, 0, 0)}, isDeleted: true, expectedFailedIndex: -1},
		"expired":           {keys: []string{formatKey("m", 900, 0, 0)}, isExpired: true, expectedFailedIndex: -1},
	} {
		for _, isInTables := range []bool{false, true} {
			f := newFixture(t, 1, storage.Config{})
			var puts []record.Operation
			for _, key := range test.keys {
				puts = append(puts, newPut(key, nil))
			}
			f.write("alice", puts...)
			if puts[0].Delete = test.isDeleted; test.isExpired {
				puts[0].ExpiresAtMs = f.getWallTimeMs()
			}
			if f.write("alice", puts...); isInTables {
				f.checkpoint()
			}
			f.takeOver()
			verdict, failedIndex := f.resolve(f.newWrite("alice", newAppend("m"), newAppend("m")), nil), -1
			if verdict.Kind != evaluation.VerdictAccept {
				failedIndex = verdict.OperationIndex
			}
			if failedIndex != test.expectedFailedIndex || verdict.Failure != nil {
				t.Errorf("%s: the verdict is %+v, expected the index %d", name, verdict, test.expectedFailedIndex)
			}
		}
	}
}
