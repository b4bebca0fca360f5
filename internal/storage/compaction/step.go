// Package compaction turns memtables and tables into new tables, and decides when that pays.
//
// Every rewrite is a list of steps over disjoint key ranges. A step has about one table of input
// and makes at most one table, so memory does not grow with the size of a run, and the steps of one
// rewrite run in parallel.
package compaction

import (
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Rules say which rows a rewrite drops, besides those that newer ones hide.
type Rules struct {
	// CoveredIndex drops the rows up to this log index, because other tables hold them.
	CoveredIndex uint64
	// HorizonMs drops the requests before this timestamp.
	HorizonMs int64
	// IsOldest says that no older run exists, so tombstones and deletions have nothing to hide.
	IsOldest bool
	// deletions maps an account to the log index through which all of it is dropped.
	deletions map[string]uint64
}

// getBounds returns the keys that HorizonMs keeps.
func (r *Rules) getBounds() row.Range {
	return row.Range{Start: dedupe.GetFirstRowKey(r.HorizonMs), End: row.Everything.End}
}

// getMinIndex returns the lowest log index that is kept of an account.
func (r *Rules) getMinIndex(account *row.Row) uint64 {
	if erasedIndex := r.deletions[string(account.Account)]; account.Revision.Index <= erasedIndex {
		return erasedIndex + 1
	}
	return max(r.CoveredIndex+1, account.DeletionIndex)
}

// input is what the steps of a rewrite share. It is immutable.
type input struct {
	rules     Rules
	memtables []*memtable.Sorted
	requests  []*dedupe.Rows
	runs      []manifest.Run
}

// Step rewrites one key range.
type Step struct {
	// InputBytes estimates the stored size of the step's rows.
	InputBytes int64
	// Replaces is the table that a step of an erasure rewrites.
	Replaces table.ID

	input  *input
	bounds row.Range
	spans  []reader.StoredSpan
}

// Fetch reads the step's part of the input tables.
func (s *Step) Fetch(source *reader.Source) error {
	var tables []*table.Info
	for _, run := range s.input.runs {
		overlapping := run.FindTables(&s.bounds)
		// The first account's deletion applies even if the run's rows of it are before the bounds.
		if info := run.FindTable(&s.bounds.Start); info != nil && (len(overlapping) == 0 || info != overlapping[0]) {
			tables = append(tables, info)
		}
		tables = append(tables, overlapping...)
	}
	loaded, err := source.LoadMetadata(tables...)
	if err != nil {
		return err
	}
	spans := make([]reader.Span, len(loaded))
	for index, metadata := range loaded {
		spans[index] = reader.NewSpan(metadata, &s.bounds)
	}
	s.spans, err = source.FetchSpans(spans)
	return err
}

func (s *Step) mergeInputs() row.Iterator {
	var inputs []row.Iterator
	for _, requests := range s.input.requests {
		inputs = append(inputs, requests.Iterate(&s.bounds))
	}
	for _, sorted := range s.input.memtables {
		inputs = append(inputs, sorted.Iterate(&s.bounds, true))
	}
	for index := range s.spans {
		span := &s.spans[index]
		inputs = append(inputs, span.Metadata.IterateAccounts(&s.bounds), span.IterateRows(&s.bounds))
	}
	return row.Merge(inputs, false)
}

func (s *Step) releaseSpans() {
	for index := range s.spans {
		s.spans[index].Release()
	}
	s.spans = nil
}

// Output receives the rows of a step. It must copy what it keeps of them.
type Output interface {
	Add(*row.Row)
	AddContinuedAccount(*row.Row)
}

// Merge writes the rows that the rules keep, and frees the fetched input. It does not block.
func (s *Step) Merge(output Output) error {
	rules, rows := &s.input.rules, s.mergeInputs()
	defer s.releaseSpans()
	// minIndex is the lowest log index that is visible in the current account.
	minIndex := rules.CoveredIndex + 1
	// continued is the row of an account that began before the bounds, until a record of it is kept.
	var continued *row.Row
	for {
		next, err := rows.Next()
		if next == nil {
			return err
		}
		if next.IsAccount() {
			minIndex, continued = rules.getMinIndex(next), nil
		}
		if next.Revision.Index < minIndex || rules.IsOldest && (next.IsTombstone || next.IsDeletedAccount()) {
			continue
		}
		if rules.IsOldest || next.DeletionIndex <= rules.CoveredIndex {
			next.DeletionIndex = 0
		}
		if next.IsAccount() && next.Compare(&s.bounds.Start) < 0 {
			continued = &row.Row{Key: next.Clone(), Revision: next.Revision, DeletionIndex: next.DeletionIndex}
			continue
		}
		if continued != nil {
			output.AddContinuedAccount(continued)
			continued = nil
		}
		output.Add(next)
	}
}
