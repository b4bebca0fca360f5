// Package compaction turns memtables and tables into new tables, and decides when that pays.
//
// Every rewrite is a list of steps over disjoint key ranges. A step has about one table of input
// and normally makes one table, so memory does not grow with the size of a run, and the steps of one
// rewrite run in parallel.
package compaction

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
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
	// HorizonMs drops the requests before this timestamp, and their results.
	HorizonMs int64
	// IsOldest says that no older run exists, so tombstones and deletions have nothing to hide.
	IsOldest bool
	// KeepsVersions keeps, as version rows, those that were replaced after the log index HistoryStartIndex.
	KeepsVersions     bool
	HistoryStartIndex uint64
	// HasSeekableVersions selects the keys of new version rows. It requires cluster version 5.
	HasSeekableVersions bool
	// OmitsExpiryMarks clears row.Row.IsExpiry, which requires cluster version 6.
	OmitsExpiryMarks bool
	// HasFullRequestKeys selects the keys of new request rows. It requires cluster version 6.
	HasFullRequestKeys bool
	// Range limits a merge. The zero value has all keys.
	Range MergeRange
	// deletions maps an account to the log index through which all of it is dropped. keepsDeletions exempts
	// the deletion itself.
	deletions      map[string]uint64
	keepsDeletions bool
}

// getErasedIndex returns the log index through which account is dropped, or 0.
func (r *Rules) getErasedIndex(account []byte) uint64 {
	index := r.deletions[string(account)]
	if index > 0 && r.keepsDeletions {
		return index - 1
	}
	return index
}

// getFirstKey returns the first key of a merge, which drops the timelines and the requests before HorizonMs.
func (r *Rules) getFirstKey() row.Key { return dedupe.GetFirstRowKey(max(r.HorizonMs, 1)) }

func (r *Rules) isInHistory(logIndex uint64) bool {
	return r.KeepsVersions && logIndex > r.HistoryStartIndex
}

// keepsRow decides about a row that no deletion hides. replacement is zero for the newest of its key.
func (r *Rules) keepsRow(next *row.Row, replacement record.Position) bool {
	switch {
	case next.IsResults():
		return replacement.IsZero() && dedupe.GetRowTimeMs(&next.Key) >= r.HorizonMs
	case !replacement.IsZero():
		return len(next.Collection) > 0 && !next.IsVersion() && r.isInHistory(replacement.Index)
	case next.IsVersion():
		_, replacement = next.ParseVersionKey()
		return r.isInHistory(replacement.Index)
	}
	return true
}

// getMinIndex returns the lowest log index that is kept of an account.
func (r *Rules) getMinIndex(account *row.Row) uint64 {
	if erasedIndex := r.getErasedIndex(account.Account); account.Revision.Index <= erasedIndex {
		return erasedIndex + 1
	}
	if r.IsOldest {
		// A backfill's marker has the index of its deletion, and is dropped with it.
		return max(r.CoveredIndex, account.DeletionIndex) + 1
	}
	return max(r.CoveredIndex+1, account.DeletionIndex)
}

// input is what the steps of a rewrite share. It is immutable.
type input struct {
	rules     Rules
	memtables []*memtable.Sorted
	requests  []*dedupe.Rows
	// sortedRows has the timelines, the results and the replaced rows of the memtables.
	sortedRows [][]row.Row
	runs       []manifest.Run
}

// Step rewrites one key range.
type Step struct {
	// InputBytes estimates the stored size of the step's rows.
	InputBytes int64
	// Replaces is the table that a step of an erasure rewrites, in the history or outside it.
	Replaces    table.ID
	IsInHistory bool
	// OldestDeletionIndex is the lowest log index among the deletions that such a step applies.
	OldestDeletionIndex uint64
	// Overflow gets the replaced versions that do not fit in the output; see accountWriter. The caller must
	// set it if the rules keep versions.
	Overflow Output
	// IsOutputFull, unless nil, makes Merge stop before the next key.
	IsOutputFull func() bool

	input  *input
	bounds row.Range
	spans  []reader.StoredSpan
	// erased is the table of Replaces.
	erased *table.Info
	// timeline precedes the rows within bounds, in the first table.
	timeline []row.Row
}

// ListInputTables returns the tables that the steps of one plan rewrite, together with the earlier ranges of a merge.
func ListInputTables(steps []*Step) (tables []*table.Info) {
	for _, step := range steps {
		if step.erased == nil {
			return slices.Concat(step.input.runs...)
		}
		tables = append(tables, step.erased)
	}
	return tables
}

// GetEndKey returns the exclusive end of the step's key range.
func (s *Step) GetEndKey() row.Key { return s.bounds.End }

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
		// An overflow run has the last account's row although its rows of it are after the bounds.
		info := run.FindTable(&row.Key{Account: s.bounds.End.Account})
		if info != nil && !slices.Contains(tables, info) {
			tables = append(tables, info)
		}
	}
	loaded, err := source.LoadMetadataForPass(&s.bounds, tables...)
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

func (s *Step) mergeInputs() *row.FullMerger {
	var inputs []row.Iterator
	for _, rows := range s.input.sortedRows {
		inputs = append(inputs, row.IterateSlice(rows, &s.bounds))
	}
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
	return row.NewFullMerger(inputs)
}

func (s *Step) releaseSpans() {
	for index := range s.spans {
		s.spans[index].Release()
	}
	s.spans = nil
}

func (s *Step) shouldStopBefore(next *row.Row) bool {
	return s.IsOutputFull != nil && s.IsOutputFull() && next.Compare(&s.bounds.Start) > 0
}

// Merge writes the rows that the rules keep, and frees the fetched input. It does not block. If it stops
// early, it reduces the step to the remaining keys, which need another Fetch and new outputs.
func (s *Step) Merge(output Output) (hasMore bool, err error) {
	rules, rows := &s.input.rules, s.mergeInputs()
	defer s.releaseSpans()
	writer := accountWriter{
		main: accountOutput{Output: output}, overflow: accountOutput{Output: s.Overflow},
		isSeekable: rules.HasSeekableVersions,
	}
	for index := range s.timeline {
		output.Add(&s.timeline[index])
	}
	s.timeline = nil
	// minIndex is the lowest log index that is visible in the current account.
	minIndex := rules.CoveredIndex + 1
	for {
		next, replacement, err := rows.Next()
		if next == nil {
			writer.finish(&s.bounds.End)
			return false, err
		}
		if replacement.IsZero() && s.shouldStopBefore(next) {
			writer.finish(&next.Key)
			s.bounds.Start = next.Clone()
			return true, nil
		}
		if next.IsAccount() && replacement.IsZero() {
			minIndex = rules.getMinIndex(next)
		}
		next.IsExpiry = next.IsExpiry && !rules.OmitsExpiryMarks
		if rules.IsOldest && next.IsTombstone && replacement.IsZero() {
			// The tombstone hides nothing, but the history needs the key's last write.
			replacement = next.Revision
		}
		switch {
		case next.Revision.Index < minIndex || !rules.keepsRow(next, replacement):
		case !replacement.IsZero():
			writer.addReplacedRow(next, replacement)
		case next.IsRequest():
			output.Add(next)
		case next.IsAccount():
			if next.DeletionIndex <= rules.CoveredIndex || rules.IsOldest {
				next.DeletionIndex = 0
			}
			writer.addAccount(next, next.Compare(&s.bounds.Start) < 0)
		default:
			writer.addRow(next)
		}
	}
}
