package compaction

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// searchStepBytes is about the most input that a RowSearch holds at once.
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
	steps, err := r.planSteps(source, append(m.ListCurrentTables(), listUnerasedTables(m)...))
	if err == nil && len(steps) > 0 {
		steps, err = r.planSteps(source, slices.Collect(m.AllTables()))
	}
	for ; err == nil && !isFound && len(steps) > 0; steps = steps[1:] {
		isFound, err = r.searchStep(source, steps[0])
	}
	return isFound, err
}

// planSteps returns steps that cover the account's rows in tables, or none if one of these records the deletion.
func (r RowSearch) planSteps(source *reader.Source, tables []*table.Info) (steps []*Step, err error) {
	bounds := row.Range{Start: row.Key{Account: r.Account}, End: row.Key{Account: row.GetSuccessor(r.Account)}}
	tables = slices.DeleteFunc(tables, func(info *table.Info) bool { return !info.CoversAccount(r.Account) })
	isErased := false
	err = visitMetadata(source, tables, func(metadata *table.Metadata) {
		var account row.Row
		if !metadata.FindAccount(r.Account, &account) {
			return
		}
		isErased = isErased || r.Deletion.Index <= account.DeletionIndex && account.DeletionIndex <= r.ErasedIndex
		p := newPartitioner(searchStepBytes, 1)
		p.addTable(metadata, &bounds)
		steps = append(steps, p.createSteps(&input{runs: []manifest.Run{{metadata.Info}}}, bounds)...)
	})
	if isErased {
		return nil, nil
	}
	return steps, err
}

func (r RowSearch) searchStep(source *reader.Source, step *Step) (isFound bool, err error) {
	defer source.Close()
	if err := step.Fetch(source); err != nil {
		return false, err
	}
	defer step.releaseSpans()
	for rows := step.mergeInputs(); ; {
		if next, _, err := rows.Next(); next == nil || !next.Revision.IsAfter(r.Deletion) {
			return next != nil, err
		}
	}
}
