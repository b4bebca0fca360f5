package storage_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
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

func TestAtomicListOutlastsMassExpiry(t *testing.T) {
	l := newExpiryLog(t)
	l.isSweepBlocked = true
	l.putExpiring("alice", 9000, time.Minute, nil)
	l.checkpoint()
	l.advance(time.Minute)
	list := record.Query{Kind: record.QueryRecords, Collection: []byte("posts"), Limit: 1, AcceptsCursorRow: true}
	_, failure := l.read(record.Query{
		Kind: record.QueryAtomic, Account: []byte("alice"), Key: record.AppendAtomicRead(nil, list),
		Timeout: 2 * time.Second,
	})
	var err error
	if failure != nil {
		err = failure
	}
	knownbug.ExpectFailure(t, "mass-expiry-blocks-atomic-list", "has passed its timeout", err)
}

func TestExportOutlastsExpiryAndTakeover(t *testing.T) {
	l := newExpiryLog(t)
	l.putExpiring("alice", 2, time.Minute, func(index int) bool { return index == 1 })
	query := record.Query{Kind: record.QueryExport, Account: []byte("alice"), Limit: 1}
	first, failure := l.read(query)
	expectCode(t, failure, record.CodeOK)
	l.takeOverExpiry()
	l.advance(time.Minute)
	query.Collection, query.Key = first.Rows[0].Collection, first.Rows[0].Key
	second, failure := l.read(query)
	expectCode(t, failure, record.CodeOK)
	var err error
	if second.Revision != first.Revision {
		err = fmt.Errorf("the export must start again, at revision %v", second.Revision)
	}
	knownbug.ExpectFailure(t, "expiry-ends-export-without-snapshot", "must start again", err)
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

// The plan of a rollback joins pages within one timeout.
func TestRollbackPlanOutlastsMassExpiry(t *testing.T) {
	l := &expiryLog{fixture: newFixture(t, 1, storage.Config{HistoryRetention: time.Hour}), isSweepBlocked: true}
	l.shard.SetExpiryLog(l)
	l.write("alice", newPut("permanent", nil))
	l.advance(time.Second)
	atUs := l.getWallTimeMs() * 1000
	l.advance(time.Second)
	l.putExpiring("alice", 9000, time.Minute, nil)
	l.checkpoint()
	l.advance(time.Minute)
	const timeout = 2 * time.Second
	startedAt := l.now
	_, failure := l.readPast(record.Query{
		Kind: record.QueryDifference, Account: []byte("alice"), AtUs: atUs, Limit: record.MaxPageLimit, KeysOnly: true,
	})
	expectCode(t, failure, record.CodeOK)
	var err error
	if duration := l.now - startedAt; duration > timeout {
		err = fmt.Errorf("the pages exceed the timeout of %v: %v for %d deletes", timeout, duration, l.deleteCount)
	}
	knownbug.ExpectFailure(t, "mass-expiry-blocks-rollback", "exceed the timeout", err)
}
