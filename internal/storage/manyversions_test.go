package storage_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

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
	for index, versionCount := range []int{10_000, 100_000} {
		f, query := newDifferenceFixture(t, 1, []byte("good"))
		for range versionCount {
			f.putFirstKeys(1, nil)
		}
		f.checkpoint()
		allocatedBytes[index] = measureAllocation(func() {
			_, failure := f.readPast(query)
			expectCode(t, failure, record.CodeOK)
		})
	}
	var err error
	if allocatedBytes[1] > 2*allocatedBytes[0] {
		err = fmt.Errorf("the work grows with the versions: %v bytes", allocatedBytes)
	}
	knownbug.ExpectFailure(t, "many-versions-time-out-past-read", "grows with the versions", err)
}

// A merge sorts a run's last version of a key among those of the next run, so no seek by log index finds it.
func TestPastExportMatchesLogAmongManyVersions(t *testing.T) {
	const writeCount, deletionOffset = 40_000, 10_000
	f := newFixture(t, 1, storage.Config{HistoryRetention: 24 * time.Hour, ErasureDelay: 24 * time.Hour})
	// A state maps each key to its value and revision.
	state, pastStates := map[string]string{}, map[int64]map[string]string{}
	for count := range writeCount {
		operation := newPut(fmt.Sprint(f.random.IntN(3)), fmt.Append(nil, count))
		if f.random.IntN(4) == 0 {
			operation.Delete, operation.Value = true, nil
			f.write("alice", operation)
			delete(state, string(operation.Key))
		} else {
			state[string(operation.Key)] = fmt.Sprintf("%s@%v", operation.Value, f.write("alice", operation))
		}
		if count%400 == 0 {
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
