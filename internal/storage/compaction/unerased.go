package compaction

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// searchStepBytes is about the most that a RowSearch holds of blocks at once.
const searchStepBytes = 2 << 20

// RowSearch looks for rows of Account that a deletion at the position Deletion would have removed.
type RowSearch struct {
	Account  []byte
	Deletion record.Position
	// ErasedIndex is the log index through which all deletions are erased. It is at least Deletion.Index.
	ErasedIndex uint64
}

// FindRow reports whether a table of m has such a row, which proves that the log has no such deletion.
func (r RowSearch) FindRow(source *reader.Source, m *manifest.Manifest) (isFound bool, err error) {
	// An account leaves the current tables only by a deletion, so these spare most searches the history.
	tables, isFound, err := r.searchMetadata(source, append(m.ListCurrentTables(), listUnerasedTables(m)...))
	if err == nil && len(tables) > 0 {
		tables, isFound, err = r.searchMetadata(source, r.listCandidateTables(m))
	}
	for err == nil && !isFound && len(tables) > 0 {
		results := make([]bool, countBatchTables(tables))
		err = source.RunParallel(len(results), func(source *reader.Source, index int) (err error) {
			results[index], err = r.searchKeys(source, tables[index], searchStepBytes/len(results))
			return err
		})
		tables, isFound = tables[len(results):], slices.Contains(results, true)
	}
	return isFound, err
}

// listCandidateTables leaves out the tables of the checkpoints that begin after the deletion. The newest runs come
// first, because a merge may replace them during a long search.
func (r RowSearch) listCandidateTables(m *manifest.Manifest) []*table.Info {
	later := m.History
	if later.StartIndex < r.Deletion.Index {
		later.Intervals = later.Intervals[min(later.FindIndex(r.Deletion.Index-1)+1, len(later.Intervals)):]
	}
	isLater := map[table.ID]bool{}
	for _, info := range later.ListTables() {
		isLater[info.ID] = true
	}
	return slices.DeleteFunc(slices.Collect(m.AllTables()), func(info *table.Info) bool { return isLater[info.ID] })
}

// searchMetadata returns those of tables that have the account, and whether one of its account rows is a match.
// It returns neither if one of tables records the deletion.
func (r RowSearch) searchMetadata(
	source *reader.Source, tables []*table.Info,
) (selected []*table.Info, isFound bool, err error) {
	tables = slices.DeleteFunc(tables, func(info *table.Info) bool { return !info.CoversAccount(r.Account) })
	isErased := false
	err = visitMetadata(source, tables, func(metadata *table.Metadata) {
		var account row.Row
		if !metadata.FindAccount(r.Account, &account) {
			return
		}
		isErased = isErased || r.Deletion.Index <= account.DeletionIndex && account.DeletionIndex <= r.ErasedIndex
		selected, isFound = append(selected, metadata.Info), isFound || !account.Revision.IsAfter(r.Deletion)
	})
	if isErased {
		return nil, false, nil
	}
	return selected, isFound, err
}

func (r RowSearch) searchKeys(source *reader.Source, info *table.Info, chunkBytes int) (isFound bool, err error) {
	loaded, err := source.LoadMetadata(info)
	if err != nil {
		return false, err
	}
	bounds := row.Range{Start: row.Key{Account: r.Account}, End: row.Key{Account: row.GetNextName(r.Account)}}
	for rows := source.StreamKeys(loaded[0], &bounds, chunkBytes); ; {
		if next, err := rows.Next(); next == nil || !next.Revision.IsAfter(r.Deletion) {
			return next != nil, err
		}
	}
}
