package storage_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// describeChange ignores what tables do not keep of a write.
func describeChange(entry record.Entry) string {
	write := entry.Write()
	var operations []string
	for _, operation := range write.Operations() {
		operations = append(operations, fmt.Sprintf("%s/%s %v %x", operation.Collection, operation.Key, operation.Delete, operation.Value))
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
	return slices.ContainsFunc(listWrites(entries, account), func(entry record.Entry) bool { return entry.Write().DeleteAccount })
}

// getEngineTimeUs returns the time that the engine derives from the fixture's horizon.
func (f *fixture) getEngineTimeUs() int64 {
	return f.getWallTimeMs()*1000 + (record.RequestIDLifetime - f.requestLifetime).Microseconds()
}

// mayHaveExpired reports whether a write after the log index is older than the retention. A checkpoint
// that ends with other entries expires with its last write.
func (r *modelRun) mayHaveExpired(index uint64) bool {
	limitUs := r.getEngineTimeUs() + time.Millisecond.Microseconds() - r.config.HistoryRetention.Microseconds()
	for index > 0 && (index == uint64(len(r.log)) || r.log[index].Kind() != record.EntryWrite) {
		index--
	}
	return r.config.HistoryRetention == 0 || slices.ContainsFunc(r.log[index:], func(entry record.Entry) bool {
		return entry.Kind() == record.EntryWrite && entry.TimeUs() <= limitUs
	})
}

// consumeChanges reads and checks the consumer's next page. The consumer sometimes goes back.
func (r *modelRun) consumeChanges() {
	if r.random.IntN(30) == 0 {
		r.consumer = storage.ChangeQuery{AfterIndex: uint64(r.random.IntN(r.durableIndex + 1))}
		if len(r.log) > 0 && r.random.IntN(2) == 0 {
			r.consumer = storage.ChangeQuery{SinceUs: pick(r.random, r.log...).TimeUs()}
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
		if index := slices.IndexFunc(r.log, func(entry record.Entry) bool { return entry.TimeUs() >= query.SinceUs }); index >= 0 {
			query.AfterIndex = uint64(index)
		}
	}
	switch {
	case failure != nil && failure.Code == record.CodeCursorExpired && r.mayHaveExpired(query.AfterIndex):
		r.consumer = storage.ChangeQuery{AfterIndex: uint64(r.durableIndex)}
		return
	case failure != nil && failure.Code != record.CodeUnavailable:
		r.tb.Fatalf("ReadChanges(%+v) failed: %v", query, failure)
	case failure != nil || page.IsLoading:
		return
	case page.EndIndex > uint64(r.durableIndex) || len(page.Entries) > query.MaxCount:
		r.tb.Fatalf("ReadChanges(%+v) returned %d entries through index %d, but the durable index is %d", query, len(page.Entries), page.EndIndex, r.durableIndex)
	}
	var actual, expected []string
	for _, entry := range page.Entries {
		if actual = append(actual, describeChange(entry)); hasDeletion(r.log[entry.Position().Index:], entry.Write().Account) {
			r.tb.Fatalf("the change %v belongs to a deleted account", entry.Position())
		}
	}
	for _, entry := range r.log[min(query.AfterIndex, page.EndIndex):page.EndIndex] {
		if entry.Kind() == record.EntryWrite && !hasDeletion(r.log[entry.Position().Index:r.durableIndex], entry.Write().Account) {
			expected = append(expected, describeChange(entry))
		}
	}
	if !slices.Equal(actual, expected) {
		r.tb.Fatalf("ReadChanges(%+v) returned\n%.80q\nexpected\n%.80q", query, actual, expected)
	}
	r.consumer = storage.ChangeQuery{AfterIndex: page.EndIndex}
}

// checkAllChanges reads the whole retained history of a shard whose log is durable.
func (r *modelRun) checkAllChanges() {
	r.consumer = storage.ChangeQuery{}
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
		if write.DeleteAccount {
			past, changed = modelAccount{}, map[string]record.Row{}
		}
		for _, operation := range write.Operations() {
			changed[joinKey(operation.Collection, operation.Key)] = record.Row{Collection: operation.Collection, Key: operation.Key, Revision: entry.Position()}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(changed)) {
		then, existedThen := past.records[key]
		now, existsNow := current.records[key]
		if next := changed[key]; existedThen != existsNow || !bytes.Equal(then.Value, now.Value) {
			next.Value = record.AppendDifference(nil, record.Difference{ExistedThen: existedThen, ExistsNow: existsNow, PastValue: then.Value})
			rows = append(rows, next)
		}
	}
	return rows
}

// readPast returns the rows of all pages of query. The log must not change meanwhile.
func (f *fixture) readPast(query record.Query) (rows []record.Row, failure *record.Error) {
	query.Timeout = record.MaxQueryTimeout
	for hasMore := true; hasMore && failure == nil; {
		var page record.Page
		isDone := false
		f.shard.ReadPast(&query, storage.Caller{}, func(encoded []byte, result *record.Error) {
			page, _ = record.ParsePage(encoded, nil)
			failure, isDone = result, true
		})
		f.waitUntil("the read ends", func() bool { return isDone })
		if rows, hasMore = append(rows, page.Rows...), page.HasMore; hasMore {
			last := page.Rows[len(page.Rows)-1]
			query.Collection, query.Key, query.Snapshot = last.Collection, last.Key, page.Snapshot
		}
	}
	return rows, failure
}

// checkPast compares an export or a difference as of a random write's time with the model.
func (r *modelRun) checkPast() {
	query := record.Query{Kind: pick(r.random, record.QueryExport, record.QueryDifference), Account: r.generateQuery().Account, Limit: r.keyCount}
	if query.AtUs = pick(r.random, r.log...).TimeUs(); query.AtUs == 0 {
		return
	}
	query.AtUs -= r.random.Int64N(2)
	index := slices.IndexFunc(r.log, func(entry record.Entry) bool { return entry.TimeUs() > query.AtUs })
	if r.getState(); index < 0 {
		index = len(r.log)
	}
	expected := r.states[index][string(query.Account)].listRows()
	if query.Kind == record.QueryDifference {
		expected = r.listDifferences(query.Account, index)
	}
	_, exists := r.getState()[string(query.Account)]
	isDeleted, entryCount := !exists || query.Kind == record.QueryExport && hasDeletion(r.log[index:], query.Account), len(r.log)
	switch actual, failure := r.readPast(query); {
	case len(r.log) != entryCount:
		// A write that was being evaluated has changed the expected result.
	case failure == nil && !isDeleted:
		if actual, expected := describeResult(record.Page{Rows: actual}, nil), describeResult(record.Page{Rows: expected}, nil); actual != expected {
			r.tb.Fatalf("query kind %d of %s at index %d returned\n%s\nexpected\n%s", query.Kind, query.Account, index, actual, expected)
		}
	case failure == nil:
		r.tb.Fatalf("query kind %d at index %d found %s, which was deleted later", query.Kind, index, query.Account)
	case failure.Code == record.CodeUnavailable && r.bucket.failureRatio > 0:
	case failure.Code == record.CodeNotFound && (isDeleted || len(expected) == 0):
	case failure.Code == record.CodeCursorExpired && r.mayHaveExpired(uint64(index)):
	default:
		r.tb.Fatalf("query kind %d of %s at index %d failed: %v", query.Kind, query.Account, index, failure)
	}
}
