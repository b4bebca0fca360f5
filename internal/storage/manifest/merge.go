package manifest

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Output is the tables that a checkpoint or merge has written. Either run may be empty.
type Output struct {
	Main Run
	// Overflow has the replaced versions that did not fit in the table of their key range.
	Overflow Run
}

// ListRuns returns the runs that are not empty, in the order of Manifest.Runs.
func (o Output) ListRuns() []Run { return slices.DeleteFunc([]Run{o.Main, o.Overflow}, Run.isEmpty) }

// Extend returns o followed by the output of a later key range.
func (o Output) Extend(later Output) Output {
	return Output{slices.Concat(o.Main, later.Main), slices.Concat(o.Overflow, later.Overflow)}
}

// Merge is the progress of an unfinished merge of the runs [Start, End), which any later owner
// continues. Reads use those runs until Output covers all keys and replaces them.
type Merge struct {
	Start, End int
	// Output covers the keys before NextKey.
	NextKey row.Key
	Output  Output
}

// NextHeads is the progress of an earlier release's unfinished rewrite of the heads.
type NextHeads struct {
	// Index is the HeadsIndex that they will have, or 0 if there is no such rewrite.
	Index uint64
	// Run covers the keys before NextKey.
	NextKey row.Key
	Run     Run
}

// FindRuns returns the index at which m has the adjacent runs, or -1.
func (m *Manifest) FindRuns(runs []Run) int {
	index := slices.IndexFunc(m.Runs, runs[0].Equal)
	if index < 0 || !slices.EqualFunc(m.Runs[index:min(index+len(runs), len(m.Runs))], runs, Run.Equal) {
		return -1
	}
	return index
}

// FindMerge returns an unfinished merge of any of the runs [start, end), or nil.
func (m *Manifest) FindMerge(start, end int) *Merge {
	for index := range m.Merges {
		if merge := &m.Merges[index]; merge.Start < end && start < merge.End {
			return merge
		}
	}
	return nil
}

// The methods below change a copy of a manifest, and no slice that it shares with the original.

func (m *Manifest) removeMerge(start int) {
	m.Merges = slices.DeleteFunc(slices.Clone(m.Merges), func(merge Merge) bool { return merge.Start == start })
}

// SetMerge records the progress of a merge.
func (m *Manifest) SetMerge(merge Merge) {
	m.removeMerge(merge.Start)
	m.Merges = append(m.Merges, merge)
	slices.SortFunc(m.Merges, func(a, b Merge) int { return a.Start - b.Start })
}

// FinishMerge replaces the runs of merge with its output.
func (m *Manifest) FinishMerge(merge Merge) {
	m.removeMerge(merge.Start)
	m.ReplaceRuns(merge.Start, merge.End, merge.Output.ListRuns())
}

// ReplaceRuns replaces the runs [start, end), and renumbers those of the unfinished merges.
func (m *Manifest) ReplaceRuns(start, end int, runs []Run) {
	m.Runs, m.Merges = slices.Concat(m.Runs[:start], runs, m.Runs[end:]), slices.Clone(m.Merges)
	addedCount := len(runs) - (end - start)
	for index := range m.Merges {
		merge := &m.Merges[index]
		if merge.Start >= end {
			merge.Start += addedCount
		}
		if merge.End >= end {
			merge.End += addedCount
		}
	}
	m.Merges = slices.DeleteFunc(m.Merges, func(merge Merge) bool { return merge.Start == merge.End })
}

// Replacements maps a table to those that replace it, which may be none.
type Replacements map[table.ID]Run

// ReplaceTables applies replacements to the runs and the unfinished merges.
func (m *Manifest) ReplaceTables(replacements Replacements) {
	m.Merges = slices.Clone(m.Merges)
	for index := range m.Merges {
		output := &m.Merges[index].Output
		*output = Output{output.Main.replaceTables(replacements), output.Overflow.replaceTables(replacements)}
	}
	for index := len(m.Runs) - 1; index >= 0; index-- {
		m.ReplaceRuns(index, index+1, replaceTables(m.Runs[index:index+1], replacements))
	}
}

// EraseProgressKeys removes the record names of the accounts in deletions from each NextKey. Their tables
// must be replaced already. A rewrite goes back to the start of such an account, which repeats no work. It
// is discarded only if its output still has the account, which was then written again within its input.
// The first laterRunCount runs follow the deletions, so their merges, which may be running, stay as they are.
func (m *Manifest) EraseProgressKeys(deletions map[string]uint64, laterRunCount int) {
	rewind := func(nextKey *row.Key, output Run) (isValid bool) {
		if deletions[string(nextKey.Account)] == 0 {
			return true
		}
		*nextKey = row.Key{Account: nextKey.Account}
		return len(output) == 0 || output[len(output)-1].Last.Compare(nextKey) < 0
	}
	var merges []Merge
	for _, merge := range m.Merges {
		if merge.End <= laterRunCount || rewind(&merge.NextKey, merge.Output.Main) {
			merges = append(merges, merge)
		}
	}
	m.Merges = merges
}

func replaceTables(runs []Run, replacements Replacements) (result []Run) {
	for _, run := range runs {
		result = append(result, run.replaceTables(replacements))
	}
	return slices.DeleteFunc(result, Run.isEmpty)
}

func (r Run) replaceTables(replacements Replacements) (result Run) {
	for _, info := range r {
		if replacement, isReplaced := replacements[info.ID]; isReplaced {
			result = append(result, replacement...)
		} else {
			result = append(result, info)
		}
	}
	return result
}
