package compaction

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// listUnerasedTables returns the tables of m that have a deletion which is not erased yet.
func listUnerasedTables(m *manifest.Manifest) []*table.Info {
	return slices.DeleteFunc(slices.Collect(m.AllTables()), func(info *table.Info) bool {
		return info.MaxDeletionIndex <= m.ErasedIndex
	})
}

// FindDeletions returns the log index of each account's last deletion in the tables of m, if it is not erased yet.
func FindDeletions(source *reader.Source, m *manifest.Manifest) (map[string]uint64, error) {
	deletions := map[string]uint64{}
	err := visitMetadata(source, listUnerasedTables(m), func(metadata *table.Metadata) {
		accounts := metadata.IterateAccounts(&row.Everything)
		for next, _ := accounts.Next(); next != nil; next, _ = accounts.Next() {
			if next.DeletionIndex > max(m.ErasedIndex, deletions[string(next.Account)]) {
				deletions[string(next.Account)] = next.DeletionIndex
			}
		}
	})
	return deletions, err
}

// PlanErasure returns a step for each table of m that has bytes of an account in deletions. They remove the
// account's name too, since its deletion has nothing to hide once they are applied. Only the history
// keeps the deletion, so a table that it shares with a run can have two steps.
func PlanErasure(source *reader.Source, m *manifest.Manifest, deletions map[string]uint64) ([]*Step, error) {
	// The commit drops any heads.
	current := *m
	current.DropHeads()
	steps, err := planTableErasures(source, current.ListCurrentTables(),
		Rules{deletions: deletions, KeepsVersions: true})
	if err != nil {
		return nil, err
	}
	historySteps, err := planTableErasures(source, m.History.ListTables(),
		Rules{deletions: deletions, KeepsVersions: true, keepsDeletions: true})
	for _, step := range historySteps {
		step.IsInHistory = true
	}
	return append(steps, historySteps...), err
}

// planTableErasures returns a step for each of tables that has an account which rules drop.
func planTableErasures(source *reader.Source, tables []*table.Info, rules Rules) (steps []*Step, err error) {
	names := slices.Sorted(maps.Keys(rules.deletions))
	selectCovered := func(info *table.Info) []string {
		start, _ := slices.BinarySearch(names, string(info.First.Account))
		end, _ := slices.BinarySearch(names, string(row.GetNextName(info.Last.Account)))
		return names[start:end]
	}
	tables = slices.DeleteFunc(tables, func(info *table.Info) bool { return len(selectCovered(info)) == 0 })
	err = visitMetadata(source, tables, func(metadata *table.Metadata) {
		info := metadata.Info
		var oldestIndex uint64
		for _, name := range selectCovered(info) {
			var account row.Row
			if index := rules.deletions[name]; (oldestIndex == 0 || index < oldestIndex) &&
				metadata.FindAccount([]byte(name), &account) &&
				account.Revision.Index <= rules.getErasedIndex([]byte(name)) {
				oldestIndex = index
			}
		}
		if oldestIndex == 0 {
			return
		}
		step := &Step{
			Replaces: info.ID, OldestDeletionIndex: oldestIndex, input: &input{rules: rules},
			bounds: info.GetRange(), erased: info,
		}
		// A table with no other account is dropped unread.
		if !bytes.Equal(info.First.Account, info.Last.Account) {
			step.InputBytes, step.input.runs = info.SizeBytes(), []manifest.Run{{info}}
		}
		steps = append(steps, step)
	})
	return steps, err
}
