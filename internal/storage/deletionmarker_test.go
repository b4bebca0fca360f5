package storage_test

import (
	"slices"
	"strconv"

	"github.com/wuhollow/qshard/internal/format/record"
)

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
