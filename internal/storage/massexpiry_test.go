package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// The deletes of all records take longer than the timeout, or the shard admits only a few thousand for each page.
func TestPagesEndEarlyWhileManyRecordsExpire(t *testing.T) {
	const recordCount = 9000
	liveKeys := []string{"03000", "03001", "08000"}
	reversedKeys := slices.Clone(liveKeys)
	slices.Reverse(reversedKeys)
	for name, test := range map[string]struct {
		query    record.Query
		expected []string
	}{
		"list": {record.Query{Kind: record.QueryRecords, Collection: []byte("posts")}, liveKeys},
		"reverse list": {
			record.Query{Kind: record.QueryRecords, Collection: []byte("posts"), Reverse: true}, reversedKeys,
		},
		"export":      {record.Query{Kind: record.QueryExport}, liveKeys},
		"collections": {record.Query{Kind: record.QueryCollections}, nil},
	} {
		for _, isRefused := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/refused=", isRefused), func(t *testing.T) {
				l := newExpiryLog(t)
				l.isSweepBlocked = true
				l.putExpiring("alice", recordCount, time.Minute, func(index int) bool {
					return !slices.Contains(test.expected, fmt.Sprintf("%05d", index))
				})
				l.checkpoint()
				l.advance(time.Minute)
				query := test.query
				query.Account, query.Limit, query.AcceptsCursorRow = []byte("alice"), 2, true
				if !isRefused {
					query.Timeout = 2 * time.Second
				}
				keys, cursorRowCount := l.listKeysInPages(query, isRefused)
				if !slices.Equal(keys, test.expected) || l.deleteCount != recordCount-len(keys) || cursorRowCount == 0 {
					t.Errorf("the pages have the keys %q and %d cursor rows after %d deletes, expected %q, some and %d",
						keys, cursorRowCount, l.deleteCount, test.expected, recordCount-len(keys))
				}
			})
		}
	}
}

func (l *expiryLog) listKeysInPages(query record.Query, limitsDeletes bool) (keys []string, cursorRowCount int) {
	for hasMore := true; hasMore; {
		if limitsDeletes {
			l.maxDeleteCount = l.deleteCount + 1000
		}
		page, failure := l.read(query)
		expectCode(l.tb, failure, record.CodeOK)
		for _, row := range page.Rows {
			if row.IsCursor() {
				cursorRowCount++
			} else {
				keys = append(keys, string(row.Key))
			}
			if query.Kind != record.QueryCollections {
				query.Collection, query.Key = row.Collection, row.Key
			}
		}
		query.Snapshot, hasMore = page.Snapshot, page.HasMore
	}
	return keys, cursorRowCount
}

// The lists overlap, and each is continued from its own cursor.
func TestAtomicListOutlastsMassExpiry(t *testing.T) {
	const recordCount, rangeCount = 9000, 60
	// The deletes before the first live record take more than half of the timeout, so a page needs a cursor row.
	isLive := func(index int) bool { return index == 5999 || index == 7499 || index == 8999 }
	lists := []record.Query{{}, {Reverse: true}, {Start: []byte("04500")}, {End: []byte("04500"), Reverse: true}}
	for start := 0; start < recordCount; start += recordCount / rangeCount {
		lists = append(lists, record.Query{
			Start: fmt.Appendf(nil, "%05d", start), End: fmt.Appendf(nil, "%05d", start+recordCount/rangeCount),
		})
	}
	for listCount, timeout := range map[int]time.Duration{1: 2 * time.Second, len(lists): 5 * time.Second} {
		l := newExpiryLog(t)
		l.isSweepBlocked = true
		l.putExpiring("alice", recordCount, time.Minute, func(index int) bool { return !isLive(index) })
		l.checkpoint()
		l.advance(time.Minute)
		keysByList, cursorRowCount := l.listKeysAtomically(slices.Clone(lists[:listCount]), timeout)
		for number, list := range lists[:listCount] {
			var expected []string
			for index := range recordCount {
				key := fmt.Sprintf("%05d", index)
				if isLive(index) && key >= string(list.Start) && (list.End == nil || key < string(list.End)) {
					expected = append(expected, key)
				}
			}
			if list.Reverse {
				slices.Reverse(expected)
			}
			if !slices.Equal(keysByList[number], expected) || cursorRowCount == 0 {
				t.Errorf("list %d of %d has the keys %q, and all have %d cursor rows; expected %q and some",
					number, listCount, keysByList[number], cursorRowCount, expected)
			}
		}
	}
}

// listKeysAtomically repeats an atomic read of the lists that have more.
func (l *expiryLog) listKeysAtomically(
	lists []record.Query, timeout time.Duration,
) (keysByList [][]string, cursorRowCount int) {
	keysByList = make([][]string, len(lists))
	var unfinished []int
	for number := range lists {
		unfinished = append(unfinished, number)
	}
	for len(unfinished) > 0 {
		query := record.Query{Kind: record.QueryAtomic, Account: []byte("alice"), Timeout: timeout}
		for _, number := range unfinished {
			list := lists[number]
			list.Kind, list.Collection, list.Limit = record.QueryRecords, []byte("posts"), 2
			list.AcceptsCursorRow = true
			query.Key = record.AppendAtomicRead(query.Key, list)
		}
		results, failure := l.read(query)
		expectCode(l.tb, failure, record.CodeOK)
		var continued []int
		for offset, number := range unfinished {
			page, _ := record.ParsePage(results.Rows[offset].Value, nil)
			for _, row := range page.Rows {
				if lists[number].Key = row.Key; row.IsCursor() {
					cursorRowCount++
				} else {
					keysByList[number] = append(keysByList[number], string(row.Key))
				}
			}
			if page.HasMore {
				continued = append(continued, number)
			}
		}
		unfinished = continued
	}
	return keysByList, cursorRowCount
}

// A third of the records have expired when the export begins, and another third expires after its first page.
func TestExportOutlastsExpiryAndTakeover(t *testing.T) {
	lifetimes := []time.Duration{time.Minute, 2 * time.Minute, 24 * time.Hour}
	for _, recordCount := range []int{30, 9000} {
		for _, isCheckpointed := range []bool{false, true} {
			l := &expiryLog{fixture: newFixture(t, 1, storage.Config{HistoryRetention: time.Hour})}
			l.isSweepBlocked = true
			l.shard.SetExpiryLog(l)
			var puts []record.Operation
			var expected, actual []string
			for index := range recordCount {
				key := fmt.Sprintf("%05d", index)
				puts = append(puts, l.newExpiringPut(key, lifetimes[index%3]))
				if index%3 != 0 {
					expected = append(expected, key)
				}
			}
			l.write("alice", puts...)
			l.advance(time.Minute)
			query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: recordCount / 10}
			first, failure := l.read(query)
			expectCode(t, failure, record.CodeOK)
			l.advance(time.Minute)
			_, failure = l.read(record.Query{Kind: record.QueryAccount, Account: query.Account})
			expectCode(t, failure, record.CodeOK)
			if l.write("alice", newPut("00020", nil), newPut("later", nil)); isCheckpointed {
				l.checkpoint()
			}
			l.takeOverExpiry()
			for page := first; ; {
				if page.Revision != first.Revision {
					t.Fatalf("a page has the revision %v, expected %v", page.Revision, first.Revision)
				}
				for _, row := range page.Rows {
					if row.IsCursor() || row.Revision.IsAfter(first.Revision) {
						t.Fatalf("the row %s has the revision %v, expected a record's", row.Key, row.Revision)
					}
					actual, query.Collection, query.Key = append(actual, string(row.Key)), row.Collection, row.Key
				}
				if !page.HasMore {
					break
				}
				query.SetExportRevision(first.Revision, first.Snapshot)
				page, failure = l.readPastPage(new(query))
				expectCode(t, failure, record.CodeOK)
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("the export has %d keys, expected the %d unexpired ones", len(actual), len(expected))
			}
			// No page may omit a record before its delete is logged.
			l.refusal = record.Errorf(record.CodeUnavailable, "the shard refuses writes")
			for index := 0; index < recordCount; index += 3 * (recordCount/100 + 1) {
				_, failure = l.read(newGet("alice", fmt.Sprintf("%05d", index)))
				expectCode(t, failure, record.CodeNotFound)
			}
		}
	}
}

// A backfill skips from a full page to its next key, so it needs no delete beyond that page.
func TestChangedKeysLogOnlyDeletesOfTheirPage(t *testing.T) {
	const recordCount = 9000
	for _, isWrittenSince := range []bool{false, true} {
		l := &expiryLog{fixture: newFixture(t, 1, storage.Config{HistoryRetention: time.Hour}), isSweepBlocked: true}
		l.shard.SetExpiryLog(l)
		l.write("bob", newPut("1", nil))
		l.advance(time.Second)
		sinceMs := l.getWallTimeMs()
		l.advance(time.Second)
		l.putExpiring("alice", recordCount, time.Minute, nil)
		l.checkpoint()
		l.advance(time.Second)
		if !isWrittenSince {
			sinceMs = l.getWallTimeMs()
		}
		l.advance(time.Minute)
		page, failure := l.readPastPage(&record.Query{
			Kind: record.QueryChangedKeys, Account: []byte("alice"), AtUs: sinceMs * 1000, Limit: record.MaxPageLimit,
			Collection: []byte("a"), Key: []byte("1"), End: []byte("z\x002"),
		})
		expectCode(t, failure, record.CodeOK)
		if !page.HasMore || l.deleteCount < len(page.Rows) || l.deleteCount > 3*record.MaxPageLimit {
			t.Errorf("the page has %d rows and HasMore=%t after %d deletes, expected a full one after 1000 to 3000",
				len(page.Rows), page.HasMore, l.deleteCount)
		}
	}
}

// A page that ends with an empty value restarts the timeout of a rollback.
func TestDifferenceEndsEarlyWhileManyRecordsExpire(t *testing.T) {
	l := &expiryLog{fixture: newFixture(t, 1, storage.Config{HistoryRetention: time.Hour}), isSweepBlocked: true}
	l.shard.SetExpiryLog(l)
	l.write("alice", newPut("permanent", nil))
	l.advance(time.Second)
	atUs := l.getWallTimeMs() * 1000
	l.advance(time.Second)
	l.putExpiring("alice", 9000, time.Minute, nil)
	l.checkpoint()
	l.advance(time.Minute)
	query := record.Query{
		Kind: record.QueryDifference, Account: []byte("alice"), AtUs: atUs, Limit: record.MaxPageLimit, KeysOnly: true,
		Timeout: 2 * time.Second,
	}
	for hasMore := true; hasMore; {
		page, failure := l.readPastPage(&query)
		expectCode(t, failure, record.CodeOK)
		if slices.ContainsFunc(page.Rows, func(row record.Row) bool { return len(row.Value) > 0 }) {
			t.Fatalf("the page has the rows %+v, expected no difference", page.Rows)
		}
		hasMore = page.HasMore
	}
	if l.deleteCount != 9000 {
		t.Errorf("the pages have logged %d deletes, expected 9000", l.deleteCount)
	}
}
