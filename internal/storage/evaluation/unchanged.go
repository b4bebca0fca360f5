package evaluation

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// maxCheckedEntryCount bounds the time for which the search for an edit in one memtable holds the event loop.
const maxCheckedEntryCount = 1 << 16

// isUnchanged evaluates write.IfUnchangedAfter, given the account's parts of the memtables. Tables forget
// deletes and a loss reuses indexes, so it fails for a position before the checkpoint or of another epoch.
func (e *Evaluator) isUnchanged(write *record.Write, parts []memtable.Account) bool {
	state, after := e.store.GetState(), write.IfUnchangedAfter
	if after.Epoch != state.GetLogEnd().Epoch || after.Index < state.CoveredIndex {
		return false
	}
	for index := range parts {
		if hasChangeAfter(&parts[index], write, after.Index) {
			return false
		}
	}
	return true
}

func hasChangeAfter(part *memtable.Account, write *record.Write, logIndex uint64) bool {
	if part.Revision.Index <= logIndex {
		return false
	}
	if write.IfAccountExists {
		return part.MayHaveEditAfter(logIndex, maxCheckedEntryCount)
	}
	if write.DeleteAccount || part.DeletionIndex > logIndex {
		return true
	}
	for _, operation := range write.Operations() {
		var found row.Row
		key := row.Key{Account: write.Account, Collection: operation.Collection, Name: operation.Key}
		if part.FindRow(&key, &found) && found.Revision.Index > logIndex {
			return true
		}
	}
	return false
}
