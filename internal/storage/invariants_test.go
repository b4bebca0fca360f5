package storage_test

import (
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// checkAccountRows checks the account rows of a manifest that is being committed, so that a wrong one
// is found even if no read follows:
//
//  1. A table's bounds cover each account in its directory.
//  2. No table has an account row from before an erased deletion of that account.
//  3. The newest rows of all runs are the accounts at the checkpoint.
func (r *modelRun) checkAccountRows(m *manifest.Manifest) {
	erasedIndexes := map[string]uint64{}
	for _, entry := range r.log[:m.ErasedIndex] {
		if entry.Kind() == record.EntryWrite && entry.Write().DeleteAccount {
			erasedIndexes[string(entry.Write().Account)] = entry.Position().Index
		}
	}
	for info := range m.AllTables() {
		for _, account := range r.listAccountRows(info) {
			erasedIndex := erasedIndexes[string(account.Account)]
			if !info.CoversAccount(account.Account) || account.Revision.Index < erasedIndex {
				r.tb.Fatalf("table %v with the bounds %q to %q has %s at %v, which is erased through index %d",
					info.ID, info.First, info.Last, account.Account, account.Revision, erasedIndex)
			}
		}
	}

	r.getState()
	expected := map[string]record.Position{}
	for name, account := range r.states[m.Checkpoint.Position.Index] {
		expected[name] = account.revision
	}
	tables := slices.Concat(m.Runs...)
	if actual := r.collectRevisions(tables); !maps.Equal(actual, expected) {
		r.tb.Fatalf("the runs have the accounts %v, expected %v", actual, expected)
	}
}

// collectRevisions returns the highest revision of each account in tables, unless that is a deletion.
func (r *modelRun) collectRevisions(tables []*table.Info) map[string]record.Position {
	var accounts []row.Row
	for _, info := range tables {
		accounts = append(accounts, r.listAccountRows(info)...)
	}
	row.SortVersions(accounts)
	revisions := map[string]record.Position{}
	for _, account := range slices.Backward(accounts) {
		revisions[string(account.Account)] = account.Revision
		if account.IsDeletedAccount() {
			delete(revisions, string(account.Account))
		}
	}
	return revisions
}

// listAccountRows returns the directory of a table.
func (r *modelRun) listAccountRows(info *table.Info) []row.Row {
	rows, isCached := r.accountRows[info.ID]
	if isCached {
		return rows
	}
	metadata, err := table.ParseMetadata(info,
		r.getObject(info.ID.ObjectKey()).Data[info.DataBytes:][:info.MetadataBytes])
	if err != nil {
		r.tb.Fatal(err)
	}
	accounts := metadata.IterateAccounts(&row.Everything)
	for next, _ := accounts.Next(); next != nil; next, _ = accounts.Next() {
		rows = append(rows, row.Row{Key: next.Clone(), Revision: next.Revision, DeletionIndex: next.DeletionIndex})
	}
	r.accountRows[info.ID] = rows
	return rows
}
