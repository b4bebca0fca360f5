package reader

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// maxDueCount bounds the keys of a DueError.
const maxDueCount = 1000

var errEndedEarly = errors.New("the page ends before an expired record")

// DueError reports that a read has met records whose expiry has passed. A record is absent only once the log has its
// delete, so the caller deletes them and reads again. See journal/decisions/expiry.md.
type DueError struct {
	// Keys is in the order of the read.
	Keys []row.Key
	// LastExpiryMs is the highest expiry among them.
	LastExpiryMs int64
}

func (e *DueError) Error() string { return fmt.Sprintf("%d records have expired", len(e.Keys)) }

// GetFirstExpiryMs returns the time at which the result of the last View.AppendPage or View.CheckUnexpired may become
// wrong without a write, or 0.
func (s *Source) GetFirstExpiryMs() int64 { return s.firstExpiryMs }

// GetExpiryBound returns what a task has learned by a scan of its account, or the zero value.
func (s *Source) GetExpiryBound() ExpiryBound { return s.expiryBound }

// addDueRecord collects the record for one DueError. A read that cannot block leaves that to a task.
func (w *pageWriter) addDueRecord(key *row.Key, expiresAtMs int64) error {
	if !w.source.canBlock() {
		return ErrWouldBlock
	}
	if w.due == nil {
		w.due = new(DueError)
	}
	w.due.Keys, w.due.LastExpiryMs = append(w.due.Keys, key.Clone()), max(w.due.LastExpiryMs, expiresAtMs)
	if len(w.due.Keys) >= maxDueCount {
		return w.due
	}
	if w.isLateAtomicList() {
		// One delete gives the list its cursor, so that a single DueError serves all lists.
		return errEndedEarly
	}
	return nil
}

func (w *pageWriter) isLateAtomicList() bool { return w.DeletedKeys != nil && w.Query.AcceptsCursorRow }

// findEarlyCursor returns the last of DeletedKeys that a list has passed before due, or nil.
func (w *pageWriter) findEarlyCursor(due *row.Key) *row.Key {
	index, isFound := slices.BinarySearchFunc(w.DeletedKeys, due, func(key row.Key, due *row.Key) int {
		return key.Compare(due)
	})
	if !w.Query.Reverse {
		index--
	} else if isFound {
		index++
	}
	if index < 0 || index == len(w.DeletedKeys) {
		return nil
	}
	if key, bounds := &w.DeletedKeys[index], getListRange(w.Query); key.Compare(&bounds.Start) >= 0 &&
		key.Compare(&bounds.End) < 0 {
		return key
	}
	return nil
}

// canEndBefore reports whether the page has passed EarlyCursor, so that the next one makes progress.
func (w *pageWriter) canEndBefore(due *row.Key) bool {
	switch {
	case w.isLateAtomicList():
		w.EarlyCursor = w.findEarlyCursor(due)
		return w.rowCount > 0 || w.EarlyCursor != nil
	case w.EarlyCursor == nil:
		return false
	case w.Query.Kind == record.QueryCollections:
		return true
	case w.Query.Reverse:
		return due.Compare(w.EarlyCursor) < 0
	}
	return due.Compare(w.EarlyCursor) > 0
}

func (w *pageWriter) endEarly() (err error) {
	if w.rowCount == 0 {
		err = w.add(new(record.NewCursorRow(w.EarlyCursor.Collection, w.EarlyCursor.Name)))
	}
	w.hasMore = true
	return err
}

// isOmitted reports whether an export treats next like a tombstone.
func (w *pageWriter) isOmitted(next *row.Row) bool {
	return next.IsDue(w.Query.NowMs) && w.OmittedThrough != nil && next.Compare(w.OmittedThrough) <= 0
}

// CheckUnexpired fails with a DueError if account, whose revision is revision, has records that expire by nowMs.
func (v *View) CheckUnexpired(s *Source, account []byte, revision record.Position, nowMs int64) error {
	w := pageWriter{Request: Request{Query: &record.Query{Account: account, NowMs: nowMs}}, source: s, view: v}
	s.firstExpiryMs, w.revision = 0, revision
	return w.checkAccountUnexpired()
}

// checkAccountUnexpired precedes any use of the account's revision, which each expiry advances.
func (w *pageWriter) checkAccountUnexpired() error {
	if w.SkipsAccountExpiry || w.revision.IsZero() {
		return nil
	}
	bound, err := w.checkUnexpired(getAccountRange(w.Query.Account, nil, nil))
	if bound != nil {
		bound.Index = w.revision.Index
		w.source.expiryBound = *bound
	}
	return err
}

// checkUnexpired fails with a DueError if bounds has expired records. It looks up those that the view's ExpiryBound
// lists, and scans keys only as far back as the oldest memtable or run that may have another. A task that has completed
// such a search also returns an ExpiryBound for bounds, without its Index.
func (w *pageWriter) checkUnexpired(bounds row.Range) (*ExpiryBound, error) {
	if w.Query.NowMs == 0 {
		return nil, nil
	}
	known := w.view.ExpiryBound
	passed, later := known.splitRecords(w.Query.NowMs)
	if len(passed) > maxExpiryLookupCount || w.noteExpiry(known.FirstMs) {
		known, passed, later = ExpiryBound{}, nil, nil
	}
	if len(passed) > 0 && !w.source.canBlock() {
		// Only a task updates the bound, and only its view is never narrowed.
		return nil, ErrWouldBlock
	} else if len(later) > 0 {
		w.noteExpiry(later[0].expiresAtMs)
	}
	inputs, err := w.selectExpiringInputs(&bounds, known.Index, w.Query.NowMs)
	w.noteExpiry(inputs.skippedFirstMs)
	if err != nil || len(inputs.layers)+len(inputs.parts)+len(passed) == 0 {
		return nil, err
	}
	if !w.source.canBlock() {
		return nil, w.scanExpiries(&inputs, bounds, nil)
	}
	if len(known.records) > 0 {
		// An expiry in a skipped input would end the new bound early, and the scan after that would cover all inputs.
		if inputs, err = w.selectExpiringInputs(&bounds, known.Index, math.MaxInt64); err != nil {
			return nil, err
		}
	}
	due, err := w.findDueRecords(passed, &bounds)
	for index := 0; index < len(due) && err == nil; index++ {
		err = w.addDueRecord(&due[index].key, due[index].expiresAtMs)
	}
	bound := &ExpiryBound{
		FirstMs: table.SelectFirstExpiry(known.FirstMs, inputs.skippedFirstMs), records: append(due, later...),
	}
	if err == nil {
		err = w.scanExpiries(&inputs, bounds, bound)
	}
	if bound.sortRecords(); err != nil {
		bound = nil
	}
	if w.due != nil {
		slices.SortFunc(w.due.Keys, func(first, second row.Key) int { return first.Compare(&second) })
		return bound, w.due
	}
	return bound, err
}

// scanExpiries collects the expired records of inputs, and adds all that expire to bound, unless that is nil.
func (w *pageWriter) scanExpiries(inputs *expiringInputs, bounds row.Range, bound *ExpiryBound) (err error) {
	if len(inputs.layers)+len(inputs.parts) == 0 {
		return nil
	}
	c := &scan{
		source: w.source, layers: inputs.layers, bounds: bounds, expectedRowCount: record.MaxPageLimit,
		isKeysOnly: true,
	}
	for rows, next := c.open(inputs.parts), new(row.Row); next != nil && err == nil; {
		if next, err = rows.Next(); next != nil && next.ExpiresAtMs != 0 {
			if bound != nil {
				bound.addRecord(&next.Key, next.ExpiresAtMs)
			}
			if w.noteExpiry(next.ExpiresAtMs) {
				err = w.addDueRecord(&next.Key, next.ExpiresAtMs)
			}
		}
		err = cmp.Or(err, w.countWork(1))
	}
	return err
}

// noteExpiry reports whether expiryMs has passed. Otherwise the result is right only until then.
func (w *pageWriter) noteExpiry(expiryMs int64) (hasPassed bool) {
	if hasPassed = expiryMs != 0 && expiryMs <= w.Query.NowMs; !hasPassed {
		w.source.firstExpiryMs = table.SelectFirstExpiry(w.source.firstExpiryMs, expiryMs)
	}
	return hasPassed
}

// expiringInputs are the newest memtables and layers of a view.
type expiringInputs struct {
	parts  []memtable.Account
	layers []layer
	// skippedFirstMs is the first expiry that the older ones may have, or 0.
	skippedFirstMs int64
}

// selectExpiringInputs returns the inputs through the oldest in which a record within bounds, written after logIndex,
// may expire by throughMs.
func (w *pageWriter) selectExpiringInputs(
	bounds *row.Range, logIndex uint64, throughMs int64,
) (inputs expiringInputs, err error) {
	isSelected := func(firstMs int64) bool {
		if firstMs != 0 && firstMs <= throughMs {
			return true
		}
		inputs.skippedFirstMs = table.SelectFirstExpiry(inputs.skippedFirstMs, firstMs)
		return false
	}
	inputs.layers, err = w.listExpiringLayers(bounds, logIndex, isSelected)
	parts := w.view.Memtables
	for len(inputs.layers) == 0 && len(parts) > 0 {
		if oldest := &parts[len(parts)-1]; oldest.Revision.Index > logIndex && isSelected(oldest.FirstExpiryMs) {
			break
		}
		parts = parts[:len(parts)-1]
	}
	inputs.parts = parts
	return inputs, err
}

// listExpiringLayers returns the layers through the oldest for whose first expiry isSelected holds. It ignores tables
// outside bounds, and writes through logIndex.
func (w *pageWriter) listExpiringLayers(
	bounds *row.Range, logIndex uint64, isSelected func(firstMs int64) bool,
) ([]layer, error) {
	if w.view.hidesTables() {
		return nil, nil
	} else if w.view.Manifest == nil {
		return nil, ErrWouldBlock
	}
	mayHaveExpired := func(run manifest.Run) bool {
		if run.Summarize().FirstExpiryMs == 0 {
			return false
		}
		var firstMs int64
		for _, info := range run.FindTables(bounds) {
			if info.MaxIndex > logIndex {
				firstMs = table.SelectFirstExpiry(firstMs, info.FirstExpiryMs)
			}
		}
		return isSelected(firstMs)
	}
	runs := w.view.Manifest.Runs
	for len(runs) > 0 && !mayHaveExpired(runs[len(runs)-1]) {
		runs = runs[:len(runs)-1]
	}
	if len(runs) == 0 {
		return nil, nil
	}
	layers, err := (&View{Manifest: &manifest.Manifest{Runs: runs}}).appendLayers(nil, w.source, &bounds.Start)
	for len(layers) > 0 {
		if oldest := &layers[len(layers)-1]; oldest.account.Revision.Index > logIndex && mayHaveExpired(oldest.run) {
			break
		}
		layers = layers[:len(layers)-1]
	}
	return layers, err
}
