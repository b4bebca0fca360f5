package storage_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// describeChange ignores what tables do not keep of a write.
func describeChange(entry record.Entry) string {
	write := entry.Write()
	var operations []string
	for _, operation := range write.Operations() {
		operations = append(operations,
			fmt.Sprintf("%s/%s %v %x", operation.Collection, operation.Key, operation.Delete, operation.Value))
	}
	slices.Sort(operations)
	return fmt.Sprint(entry.Position(), entry.TimeUs(), string(write.Account), write.DeleteAccount, operations)
}

// listWrites returns the writes to account among entries.
func listWrites(entries []record.Entry, account []byte) []record.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry record.Entry) bool {
		return entry.Kind() != record.EntryWrite || !bytes.Equal(entry.Write().Account, account)
	})
}

func hasDeletion(entries []record.Entry, account []byte) bool {
	return slices.ContainsFunc(listWrites(entries, account), func(entry record.Entry) bool {
		return entry.Write().DeleteAccount
	})
}

// getEngineTimeUs returns the time that the engine derives from the fixture's horizon.
func (f *fixture) getEngineTimeUs() int64 {
	return f.getWallTimeMs()*1000 + (record.RequestIDLifetime - f.requestLifetime).Microseconds()
}

// mayHaveExpired reports whether a write after the log index is older than the retention.
func (r *modelRun) mayHaveExpired(index uint64) bool {
	limitUs := r.getEngineTimeUs() + time.Millisecond.Microseconds() - r.config.HistoryRetention.Microseconds()
	return r.config.HistoryRetention == 0 || slices.ContainsFunc(r.log[index:], func(entry record.Entry) bool {
		return entry.Kind() == record.EntryWrite && entry.TimeUs() <= limitUs
	})
}

// consumeChanges reads and checks the consumer's next page. The consumer sometimes goes back.
func (r *modelRun) consumeChanges() {
	if r.random.IntN(30) == 0 {
		r.consumer = changelog.Query{AfterIndex: uint64(r.random.IntN(r.durableIndex + 1))}
		if len(r.log) > 0 && r.random.IntN(2) == 0 {
			r.consumer = changelog.Query{SinceUs: pick(r.random, r.log...).TimeUs()}
		}
	}
	r.checkNextChanges()
}

func (r *modelRun) checkNextChanges() {
	query := r.consumer
	query.MaxCount, query.MaxBytes = pick(r.random, 1, 20, 1000), pick(r.random, 1000, 1<<20)
	page, failure := r.shard.ReadChanges(query)
	if query.SinceUs != 0 {
		query.AfterIndex = uint64(len(r.log))
		index := slices.IndexFunc(r.log, func(entry record.Entry) bool { return entry.TimeUs() >= query.SinceUs })
		if index >= 0 {
			query.AfterIndex = uint64(index)
		}
	}
	switch {
	case failure != nil && failure.Code == record.CodeCursorExpired && r.mayHaveExpired(query.AfterIndex):
		r.consumer = changelog.Query{AfterIndex: uint64(r.durableIndex)}
		return
	case failure != nil && failure.Code != record.CodeUnavailable:
		r.tb.Fatalf("ReadChanges(%+v) failed: %v", query, failure)
	case failure != nil || page.IsLoading:
		return
	case page.EndIndex > uint64(r.durableIndex) || len(page.Entries) > query.MaxCount:
		r.tb.Fatalf("ReadChanges(%+v) returned %d entries through index %d, but the durable index is %d",
			query, len(page.Entries), page.EndIndex, r.durableIndex)
	}
	var actual, expected []string
	for _, entry := range page.Entries {
		actual = append(actual, describeChange(entry))
		if hasDeletion(r.log[entry.Position().Index:], entry.Write().Account) {
			r.tb.Fatalf("the change %v belongs to a deleted account", entry.Position())
		}
	}
	for _, entry := range r.log[min(query.AfterIndex, page.EndIndex):page.EndIndex] {
		if entry.Kind() == record.EntryWrite &&
			!hasDeletion(r.log[entry.Position().Index:r.durableIndex], entry.Write().Account) {
			expected = append(expected, describeChange(entry))
		}
	}
	if !slices.Equal(actual, expected) {
		r.tb.Fatalf("ReadChanges(%+v) returned\n%.80q\nexpected\n%.80q", query, actual, expected)
	}
	r.consumer = changelog.Query{AfterIndex: page.EndIndex}
}

// checkAllChanges reads the whole retained history of a shard whose log is durable.
func (r *modelRun) checkAllChanges() {
	r.consumer = changelog.Query{}
	r.waitUntil("the consumer has caught up", func() bool {
		r.checkNextChanges()
		return r.consumer.AfterIndex == uint64(len(r.log))
	})
}

// listDifferences returns the rows of a QueryDifference between the log index and the end of the log.
func (r *modelRun) listDifferences(account []byte, index int) (rows []record.Row) {
	past, current, changed := r.states[index][string(account)], r.getState()[string(account)], map[string]record.Row{}
	for _, entry := range listWrites(r.log[index:], account) {
		write := entry.Write()
		for _, operation := range write.Operations() {
			changed[joinKey(operation.Collection, operation.Key)] = record.Row{
				Collection: operation.Collection, Key: operation.Key, Revision: entry.Position(),
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		then, existedThen := past.records[key]
		now, existsNow := current.records[key]
		if next := changed[key]; existedThen != existsNow || !bytes.Equal(then.Value, now.Value) {
			next.Value = record.AppendDifference(nil, record.Difference{
				ExistedThen: existedThen, ExistsNow: existsNow, PastValue: then.Value,
			})
			rows = append(rows, next)
		}
	}
	return rows
}

// readPast returns the rows of all pages of query. The log must not change meanwhile.
func (f *fixture) readPast(query record.Query) (rows []record.Row, failure *record.Error) {
	for hasMore := true; hasMore && failure == nil; {
		var page record.Page
		page, failure = f.readPastPage(&query)
		rows, hasMore = append(rows, page.Rows...), page.HasMore
	}
	return rows, failure
}

// readPastPage also moves query to the next page, if there is one.
func (f *fixture) readPastPage(query *record.Query) (page record.Page, failure *record.Error) {
	isDone := false
	query.Timeout = cmp.Or(query.Timeout, record.MaxQueryTimeout)
	f.shard.ReadPast(query, reads.Caller{}, func(encoded []byte, result *record.Error) {
		page, _ = record.ParsePage(encoded, nil)
		failure, isDone = result, true
	})
	f.waitUntil("the read ends", func() bool { return isDone })
	if page.HasMore {
		last := page.Rows[len(page.Rows)-1]
		query.Collection = last.Collection
		query.Key = last.Key
		query.CursorRevision = last.Revision
		query.Snapshot = page.Snapshot
	}
	return page, failure
}

// checkPast compares each page of an export or a difference as of a random write's time with the model.
func (r *modelRun) checkPast() {
	r.checkPastPages(func() {})
	r.checkLastDeletions()
}

// checkPastPages calls interleave between the pages.
func (r *modelRun) checkPastPages(interleave func()) {
	query := record.Query{
		Kind: pick(r.random, record.QueryExport, record.QueryDifference), Account: r.generateQuery().Account,
	}
	query.AtUs = pick(r.random, r.log...).TimeUs()
	if query.AtUs == 0 {
		return
	}
	query.AtUs -= r.random.Int64N(2)
	index := slices.IndexFunc(r.log, func(entry record.Entry) bool { return entry.TimeUs() > query.AtUs })
	if index < 0 {
		index = len(r.log)
	}
	for r.checkPastPage(&query, index) {
		// An owner replies only once its log is committed, so no takeover drops what a page has shown.
		r.markDurable()
		interleave()
	}
}

// checkPastPage reports whether query has another page that can be checked.
func (r *modelRun) checkPastPage(query *record.Query, index int) bool {
	query.Limit = pick(r.random, 1+r.keyCount/10, r.keyCount)
	current, exists := r.getState()[string(query.Account)]
	past := r.states[index][string(query.Account)]
	expected := record.Page{Rows: past.listRows(), Revision: past.revision}
	if query.Kind == record.QueryDifference {
		expected = record.Page{Rows: r.listDifferences(query.Account, index), Revision: current.revision}
	}
	expected.Rows = slices.DeleteFunc(expected.Rows, func(next record.Row) bool {
		return joinKey(next.Collection, next.Key) <= joinKey(query.Collection, query.Key)
	})
	isDeleted, entryCount := !exists || hasDeletion(r.log[index:], query.Account), len(r.log)
	switch actual, failure := r.readPastPage(query); {
	case len(r.log) != entryCount:
		// A write that was being evaluated has changed the expected result.
	case failure == nil && query.Kind == record.QueryExport && len(past.records) == 0:
		r.tb.Fatalf("the export at index %d found %s, which had no records", index, query.Account)
	case failure == nil && !isDeleted:
		// A page may end before its limit.
		expected.HasMore = actual.HasMore
		if actual.HasMore {
			expected.Rows = expected.Rows[:min(len(expected.Rows), len(actual.Rows))]
		}
		if query.Kind == record.QueryExport && past.revision != current.revision {
			expected.Revision = record.Position{}
		}
		if actual, expected := describeResult(actual, nil), describeResult(expected, nil); actual != expected {
			r.tb.Fatalf("query kind %d of %s at index %d returned\n%s\nexpected\n%s",
				query.Kind, query.Account, index, actual, expected)
		}
		return actual.HasMore
	case failure == nil:
		r.tb.Fatalf("query kind %d at index %d found %s, which was deleted later", query.Kind, index, query.Account)
	case failure.Code == record.CodeUnavailable && r.bucket.failureRatio > 0:
	case failure.Code == record.CodeNotFound &&
		(isDeleted || query.Kind == record.QueryExport && len(past.records) == 0):
	case failure.Code == record.CodeCursorExpired && r.mayHaveExpired(uint64(index)):
	default:
		r.tb.Fatalf("query kind %d of %s at index %d failed: %v", query.Kind, query.Account, index, failure)
	}
	return false
}

// TestHistoryMatchesModelBetweenPages puts writes, deletions, takeovers, merges and erasures between the
// pages of a read.
func TestHistoryMatchesModelBetweenPages(t *testing.T) {
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			r, stepCount := newModelRun(t, seed), 0
			takeSteps := func() {
				for range pick(r.random, 1, 1, 5, 30) {
					r.takeStep()
					r.consumeChanges()
					stepCount++
				}
				if r.random.IntN(20) == 0 {
					r.advance(4 * time.Second)
				}
			}
			for stepCount < 700 {
				takeSteps()
				if len(r.log) > 0 {
					r.checkPastPages(takeSteps)
				}
			}
		})
	}
}
