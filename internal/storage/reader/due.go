package reader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// MaxDueCount bounds the keys of a DueError.
	MaxDueCount = 1000
	// listedKeyBytes is the memory of a key in a growing slice, without the bytes of its names.
	listedKeyBytes = 160
)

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

// SortKeys puts Keys into ascending order.
func (e *DueError) SortKeys() {
	slices.SortFunc(e.Keys, func(first, second row.Key) int { return first.Compare(&second) })
}

// addDueRecord collects the record for one DueError. A read that cannot block leaves that to a task.
func (w *pageWriter) addDueRecord(key *row.Key, expiresAtMs int64) error {
	if !w.source.canBlock() {
		return ErrWouldBlock
	}
	var previous row.Key
	if w.due == nil {
		w.due = new(DueError)
	} else {
		previous = w.due.Keys[len(w.due.Keys)-1]
	}
	clone, copiedBytes := key.CloneAfter(&previous)
	w.due.Keys, w.due.LastExpiryMs = append(w.due.Keys, clone), max(w.due.LastExpiryMs, expiresAtMs)
	if len(w.due.Keys) >= MaxDueCount || w.source.reservePage(int64(listedKeyBytes+copiedBytes)) != nil {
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

// checkUnexpired fails with a DueError if bounds has expired records.
func (w *pageWriter) checkUnexpired(bounds row.Range) error {
	if w.isBeforeExpiryBound() {
		return nil
	}
	inputs, err := w.selectDueInputs(&bounds)
	if err == nil {
		err = w.addDueRecords(&inputs, bounds)
	}
	if w.due != nil {
		return w.due
	}
	return err
}

func (w *pageWriter) addDueRecords(inputs *expiringInputs, bounds row.Range) error {
	return w.scanKeys(inputs, bounds, func(next *row.Row) error {
		if next.ExpiresAtMs != 0 && w.noteExpiry(next.ExpiresAtMs) {
			return w.addDueRecord(&next.Key, next.ExpiresAtMs)
		}
		return nil
	})
}

// scanKeys calls visit for each row of inputs, without its value, until that fails.
func (w *pageWriter) scanKeys(inputs *expiringInputs, bounds row.Range, visit func(*row.Row) error) (err error) {
	if inputs.isEmpty() {
		return nil
	}
	c := &scan{
		source: w.source, layers: inputs.layers, bounds: bounds, expectedRowCount: record.MaxPageLimit,
		isKeysOnly: true,
	}
	for rows, next := c.open(inputs.parts), new(row.Row); next != nil && err == nil; {
		if next, err = rows.Next(); next != nil {
			err = visit(next)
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

func (i *expiringInputs) isEmpty() bool { return len(i.layers)+len(i.parts) == 0 }

// selectDueInputs is selectExpiringInputs for the query's time.
func (w *pageWriter) selectDueInputs(bounds *row.Range) (expiringInputs, error) {
	inputs, err := w.selectExpiringInputs(bounds, w.Query.NowMs)
	w.noteExpiry(inputs.skippedFirstMs)
	return inputs, err
}

// selectExpiringInputs returns the inputs through the oldest in which a record within bounds may expire by throughMs.
func (w *pageWriter) selectExpiringInputs(bounds *row.Range, throughMs int64) (inputs expiringInputs, err error) {
	isSelected := func(firstMs int64) bool {
		if firstMs != 0 && firstMs <= throughMs {
			return true
		}
		inputs.skippedFirstMs = table.SelectFirstExpiry(inputs.skippedFirstMs, firstMs)
		return false
	}
	inputs.layers, err = w.listExpiringLayers(bounds, isSelected)
	parts := w.view.Memtables
	for len(inputs.layers) == 0 && len(parts) > 0 && !isSelected(parts[len(parts)-1].FirstExpiryMs) {
		parts = parts[:len(parts)-1]
	}
	inputs.parts = parts
	return inputs, err
}

// listExpiringLayers returns the layers through the oldest for whose first expiry isSelected holds. It ignores tables
// outside bounds.
func (w *pageWriter) listExpiringLayers(bounds *row.Range, isSelected func(firstMs int64) bool) ([]layer, error) {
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
			firstMs = table.SelectFirstExpiry(firstMs, info.FirstExpiryMs)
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
	for len(layers) > 0 && !mayHaveExpired(layers[len(layers)-1].run) {
		layers = layers[:len(layers)-1]
	}
	return layers, err
}
