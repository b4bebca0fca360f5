package storage_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

// model is the state of a shard after a prefix of its log. It is immutable.
type model map[string]modelAccount

type modelAccount struct {
	revision record.Position
	// records is keyed by collection, a zero byte and key.
	records map[string]record.Row
}

func joinKey(collection, key []byte) string { return string(collection) + "\x00" + string(key) }

func (m model) apply(entry record.Entry) model {
	if entry.Kind() != record.EntryWrite {
		return m
	}
	write, next := entry.Write(), model{}
	maps.Copy(next, m)
	if write.DeleteAccount {
		delete(next, string(write.Account))
		return next
	}
	account := modelAccount{entry.Position(), map[string]record.Row{}}
	maps.Copy(account.records, m[string(write.Account)].records)
	for _, operation := range write.Operations() {
		if key := joinKey(operation.Collection, operation.Key); operation.Delete {
			delete(account.records, key)
		} else {
			account.records[key] = record.Row{
				Collection: operation.Collection, Key: operation.Key, Value: operation.Value,
				Revision: entry.Position(),
			}
		}
	}
	next[string(write.Account)] = account
	return next
}

func (a modelAccount) listRows() (rows []record.Row) {
	for _, key := range slices.Sorted(maps.Keys(a.records)) {
		rows = append(rows, a.records[key])
	}
	return rows
}

func (m model) checkConditions(write *record.Write) evaluation.Verdict {
	account, isPresent := m[string(write.Account)]
	if write.HasIfAccountRevision && (!isPresent || account.revision != write.IfAccountRevision) {
		return evaluation.Verdict{Kind: evaluation.VerdictConditionFailed, OperationIndex: record.NoOperation}
	}
	for index, operation := range write.Operations() {
		found, isPresent := account.records[joinKey(operation.Collection, operation.Key)]
		if operation.IfAbsent && isPresent ||
			operation.HasIfRevision && (!isPresent || found.Revision != operation.IfRevision) {
			return evaluation.Verdict{Kind: evaluation.VerdictConditionFailed, OperationIndex: index}
		}
	}
	return evaluation.Verdict{Kind: evaluation.VerdictAccept}
}

// answer returns the result of query in the form of describeResult.
func (m model) answer(query record.Query) string {
	account, isPresent := m[string(query.Account)]
	page, cursor := record.Page{}, joinKey(query.Collection, query.Key)
	for _, next := range account.listRows() {
		order := strings.Compare(joinKey(next.Collection, next.Key), cursor)
		isSameCollection := string(next.Collection) == string(query.Collection)
		switch {
		case query.Kind == record.QueryRecord && order == 0, query.Kind == record.QueryExport && order > 0,
			query.Kind == record.QueryRecords && isSameCollection && !query.Reverse && order > 0:
			page.Rows = append(page.Rows, next)
		case query.Kind == record.QueryRecords && isSameCollection &&
			query.Reverse && (order < 0 || len(query.Key) == 0):
			page.Rows = slices.Insert(page.Rows, 0, next)
		case query.Kind == record.QueryCollections && order > 0 && !isSameCollection:
			page.Rows, query.Collection = append(page.Rows, record.Row{Collection: next.Collection}), next.Collection
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m)) {
		if query.Kind == record.QueryAccounts && name > string(query.Account) {
			page.Rows = append(page.Rows, record.Row{Key: []byte(name), Revision: m[name].revision})
		}
	}
	if query.Kind == record.QueryAccount || query.Kind == record.QueryExport {
		page.Revision = account.revision
	}
	if query.Kind == record.QueryRecord && len(page.Rows) == 0 ||
		(query.Kind == record.QueryAccount || query.Kind == record.QueryExport) && !isPresent {
		return record.CodeNotFound.String()
	}
	page.HasMore = len(page.Rows) > query.Limit
	if page.HasMore {
		page.Rows = page.Rows[:query.Limit]
	}
	return describeResult(page, nil)
}

func describeResult(page record.Page, failure *record.Error) string {
	if failure != nil {
		return failure.Code.String()
	}
	text := fmt.Appendf(nil, "revision %v, has more %v", page.Revision, page.HasMore)
	for _, next := range page.Rows {
		text = fmt.Appendf(text, "\n%s/%s %v %x", next.Collection, next.Key, next.Revision, next.Value)
	}
	return string(text)
}

// newDeletionMarker returns the marker of a backfill since one of the last writes, which id selects.
func (r *modelRun) newDeletionMarker(id record.RequestID) record.Operation {
	var sinceUs int64
	if len(r.log) > 0 {
		sinceUs = r.log[max(len(r.log)-1-int(id[14]), 0)].TimeUs()
	}
	return record.Operation{
		Collection: []byte(record.BackfillMarkerCollection), Key: []byte(record.FormatDeletionMarkerKey(sinceUs)),
		Delete: true,
	}
}

// checkLastDeletions runs checkDeletion for each account's last deletion, if that has a marker.
func (r *modelRun) checkLastDeletions() {
	for index, entry := range r.log {
		if entry.Kind() != record.EntryWrite {
			continue
		}
		write := entry.Write()
		if !write.DeleteAccount || hasDeletion(r.log[index+1:], write.Account) {
			continue
		}
		for _, marker := range write.Operations() {
			sinceUs, _ := strconv.ParseInt(string(marker.Key[:16]), 10, 64)
			if 0 < sinceUs && sinceUs < entry.TimeUs() {
				r.checkDeletion(entry, sinceUs, 0)
				r.checkDeletion(entry, sinceUs-1, entry.Position().Index)
			}
		}
	}
}

// checkDeletion requires that the keys changed since sinceUs all follow deletion, and come with expectedIndex.
func (r *modelRun) checkDeletion(deletion record.Entry, sinceUs int64, expectedIndex uint64) {
	account, entryCount := deletion.Write().Account, len(r.log)
	query := record.Query{Kind: record.QueryChangedKeys, Account: account, AtUs: sinceUs, Limit: record.MaxPageLimit}
	startIndex := slices.IndexFunc(r.log, func(entry record.Entry) bool { return entry.TimeUs() > sinceUs })
	switch page, failure := r.readPastPage(&query); {
	case len(r.log) != entryCount || hasDeletion(r.log[deletion.Position().Index:], account):
		// A write that was being evaluated has changed the expected result.
	case failure == nil:
		if page.Snapshot != expectedIndex || slices.ContainsFunc(page.Rows, func(changed record.Row) bool {
			return !changed.Revision.IsAfter(deletion.Position())
		}) {
			r.tb.Fatalf("after the deletion of %s at %v, the changed keys are %+v; expected the deletion index %d",
				account, deletion.Position(), page, expectedIndex)
		}
	case failure.Code == record.CodeUnavailable && r.bucket.failureRatio > 0:
	case failure.Code == record.CodeCursorExpired && r.mayHaveExpired(uint64(startIndex)):
	default:
		r.tb.Fatalf("the query of the changed keys of %s failed: %v", account, failure)
	}
}
