package storage_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/history"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// historyAuditor compares the tables of each committed manifest with the log, so that a wrong one is
// found even if no read follows.
type historyAuditor struct {
	*modelRun
	// oldestIndexes caches the lowest log index among each account's rows in a table.
	oldestIndexes map[table.ID]map[string]uint64
	// intervalWrites caches the writes of an interval by the IDs of its tables.
	intervalWrites map[string][]record.Entry
}

func TestEveryManifestRetainsAndErasesHistory(t *testing.T) {
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			a := &historyAuditor{newModelRun(t, seed), map[table.ID]map[string]uint64{}, map[string][]record.Entry{}}
			a.bucket.checkWrite = a.checkManifest
			for range 700 {
				a.takeStep()
			}
			a.checkQuiescence()
		})
	}
}

func (a *historyAuditor) checkManifest(key string, data []byte, expectedETag string) {
	if key != manifest.GetObjectKey(0) || a.getObject(key).ETag != expectedETag {
		return
	}
	m, err := a.decodeManifest(bucket.Object{Data: data})
	a.expectSuccess(err)
	source := reader.NewSource(a.tb.Context(), a.getAuditClient(), nil, nil)
	erased := collectLastDeletions(a.log[:m.ErasedIndex])
	for info := range m.AllTables() {
		for account, index := range a.findOldestIndexes(source, info) {
			if index < erased[account] {
				a.tb.Fatalf("table %v has a row of %s from index %d, which is erased through index %d",
					info.ID, account, index, erased[account])
			}
		}
		a.checkKeyIsNotErased(info.First, erased)
		a.checkKeyIsNotErased(info.Last, erased)
	}
	for _, merge := range m.Merges {
		a.checkKeyIsNotErased(merge.NextKey, erased)
	}
	a.checkIntervals(source, m, erased)
}

func (a *historyAuditor) expectSuccess(err error) {
	a.tb.Helper()
	if err != nil {
		a.tb.Fatal(err)
	}
}

func collectLastDeletions(entries []record.Entry) map[string]uint64 {
	indexes := map[string]uint64{}
	for _, entry := range entries {
		if entry.Kind() == record.EntryWrite && entry.Write().DeleteAccount {
			indexes[string(entry.Write().Account)] = entry.Position().Index
		}
	}
	return indexes
}

func (a *historyAuditor) findOldestIndexes(source *reader.Source, info *table.Info) map[string]uint64 {
	if indexes, isCached := a.oldestIndexes[info.ID]; isCached {
		return indexes
	}
	loaded, err := source.LoadMetadata(info)
	a.expectSuccess(err)
	stored, err := source.FetchSpans([]reader.Span{reader.NewSpan(loaded[0], &row.Everything)})
	a.expectSuccess(err)
	indexes := map[string]uint64{}
	a.oldestIndexes[info.ID] = indexes
	for rows := stored[0].IterateRows(&row.Everything); ; {
		next, err := rows.Next()
		a.expectSuccess(err)
		if next == nil {
			return indexes
		}
		if index, isKnown := indexes[string(next.Account)]; !isKnown || next.Revision.Index < index {
			indexes[string(next.Account)] = next.Revision.Index
		}
	}
}

// checkKeyIsNotErased requires that a record which the manifest itself names was written after its account's
// erased deletion, or is that deletion's marker.
func (a *historyAuditor) checkKeyIsNotErased(key row.Key, erased map[string]uint64) {
	if key.IsVersion() {
		key, _ = key.ParseVersionKey()
	}
	erasedIndex := erased[string(key.Account)]
	if erasedIndex == 0 || len(key.Collection) == 0 {
		return
	}
	for _, entry := range listWrites(a.log[erasedIndex-1:], key.Account) {
		write := entry.Write()
		for _, operation := range write.Operations() {
			// A cutoff row and the end of a range are named by the next name after a key.
			if bytes.Equal(operation.Collection, key.Collection) &&
				bytes.Equal(operation.Key, bytes.TrimRight(key.Name, "\x00")) {
				return
			}
		}
	}
	a.tb.Fatalf("the manifest names the record %q, which is erased through index %d", key, erasedIndex)
}

// checkIntervals requires each write after the start of the history exactly once, unless an erasure or
// a deletion in its own interval has removed it.
func (a *historyAuditor) checkIntervals(source *reader.Source, m *manifest.Manifest, erased map[string]uint64) {
	startIndex := m.History.StartIndex
	for _, interval := range append(m.History.Intervals, manifest.Interval{EndIndex: m.Checkpoint.Position.Index}) {
		entries := a.log[startIndex:interval.EndIndex]
		deleted := collectLastDeletions(entries)
		expected := slices.DeleteFunc(slices.Clone(entries), func(entry record.Entry) bool {
			return entry.Kind() != record.EntryWrite || entry.Position().Index < max(
				erased[string(entry.Write().Account)], deleted[string(entry.Write().Account)])
		})
		actual := a.readInterval(source, &interval)
		if unerased := a.log[m.ErasedIndex:m.Checkpoint.Position.Index]; hasInheritedDeletion(unerased, m.Epoch) {
			expected = omitErasedByPart(expected, actual, unerased)
		}
		if !slices.EqualFunc(actual, expected, haveSamePosition) {
			a.tb.Fatalf("the interval after index %d through %d has %d writes, which are not the expected %d",
				startIndex, interval.EndIndex, len(actual), len(expected))
		}
		startIndex = interval.EndIndex
	}
}

func haveSamePosition(a, b record.Entry) bool { return a.Position() == b.Position() }

// hasInheritedDeletion reports whether an erasure in epoch may have parts.
func hasInheritedDeletion(unerased []record.Entry, epoch record.Epoch) bool {
	return slices.ContainsFunc(unerased, func(entry record.Entry) bool {
		return entry.Kind() == record.EntryWrite && entry.Write().DeleteAccount && entry.Position().Epoch < epoch
	})
}

// omitErasedByPart allows for the parts of an erasure. If actual lacks a write that a deletion in unerased hides, it
// must lack all that the first such deletion hides.
func omitErasedByPart(expected, actual, unerased []record.Entry) []record.Entry {
	erased := map[string]uint64{}
	for _, entry := range expected {
		if slices.ContainsFunc(actual, func(other record.Entry) bool { return haveSamePosition(entry, other) }) {
			continue
		}
		for _, later := range listWrites(unerased, entry.Write().Account) {
			if later.Write().DeleteAccount && later.Position().Index > entry.Position().Index {
				erased[string(entry.Write().Account)] = later.Position().Index
				break
			}
		}
	}
	return slices.DeleteFunc(expected, func(entry record.Entry) bool {
		return entry.Position().Index < erased[string(entry.Write().Account)]
	})
}

// readInterval also compares each write with the log.
func (a *historyAuditor) readInterval(source *reader.Source, interval *manifest.Interval) []record.Entry {
	var ids []table.ID
	for _, info := range slices.Concat(interval.Runs...) {
		ids = append(ids, info.ID)
	}
	if entries, isCached := a.intervalWrites[fmt.Sprint(ids)]; isCached {
		return entries
	}
	entries, err := history.ReadWrites(source, interval, math.MaxInt64)
	a.expectSuccess(err)
	for _, entry := range entries {
		actual, expected := describeChange(entry), describeChange(a.log[entry.Position().Index-1])
		if actual != expected {
			a.tb.Fatalf("the history has the write\n%.200s\nexpected\n%.200s", actual, expected)
		}
	}
	a.intervalWrites[fmt.Sprint(ids)] = entries
	return entries
}
