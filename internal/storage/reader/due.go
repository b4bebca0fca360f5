package reader

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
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

// ExpiryBound says that no present record of an account that was written through the log index Index expires before
// FirstMs, of which 0 stands for never. Later writes cannot make it wrong.
type ExpiryBound struct {
	Index   uint64
	FirstMs int64
}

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
	return nil
}

// canEndBefore reports whether the page has passed EarlyCursor, so that the next one makes progress.
func (w *pageWriter) canEndBefore(due *row.Key) bool {
	switch {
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
	hasScanned, err := w.checkUnexpired(getAccountRange(w.Query.Account, nil, nil))
	if hasScanned && err == nil {
		w.source.expiryBound = ExpiryBound{w.revision.Index, w.source.firstExpiryMs}
	}
	return err
}

// checkUnexpired fails with a DueError if bounds has expired records. It scans keys only as far back as the oldest
// memtable or run that may have one.
func (w *pageWriter) checkUnexpired(bounds row.Range) (hasScanned bool, err error) {
	if w.Query.NowMs == 0 {
		return false, nil
	}
	known, parts := w.view.ExpiryBound, w.view.Memtables
	if w.noteExpiry(known.FirstMs) {
		known = ExpiryBound{}
	}
	layers, err := w.listExpiringLayers(&bounds, known.Index)
	for len(layers) == 0 && len(parts) > 0 {
		if oldest := &parts[len(parts)-1]; oldest.Revision.Index > known.Index && w.noteExpiry(oldest.FirstExpiryMs) {
			break
		}
		parts = parts[:len(parts)-1]
	}
	if err != nil || len(layers)+len(parts) == 0 {
		return false, err
	}
	c := &scan{
		source: w.source, layers: layers, bounds: bounds, expectedRowCount: record.MaxPageLimit, isKeysOnly: true,
	}
	for rows, next := c.open(parts), new(row.Row); next != nil && err == nil; {
		if next, err = rows.Next(); next != nil && w.noteExpiry(next.ExpiresAtMs) {
			err = w.addDueRecord(&next.Key, next.ExpiresAtMs)
		}
		err = cmp.Or(err, w.countWork(1))
	}
	if w.due != nil {
		return true, w.due
	}
	return true, err
}

// noteExpiry reports whether expiryMs has passed. Otherwise the result is right only until then.
func (w *pageWriter) noteExpiry(expiryMs int64) (hasPassed bool) {
	if hasPassed = expiryMs != 0 && expiryMs <= w.Query.NowMs; !hasPassed {
		w.source.firstExpiryMs = table.SelectFirstExpiry(w.source.firstExpiryMs, expiryMs)
	}
	return hasPassed
}

// listExpiringLayers returns the layers through the oldest in which a record within bounds, written after logIndex, may
// have expired.
func (w *pageWriter) listExpiringLayers(bounds *row.Range, logIndex uint64) ([]layer, error) {
	if w.view.hidesTables() {
		return nil, nil
	} else if w.view.Manifest == nil {
		return nil, ErrWouldBlock
	}
	mayHaveExpired := func(run manifest.Run) (result bool) {
		if run.Summarize().FirstExpiryMs == 0 {
			return false
		}
		for _, info := range run.FindTables(bounds) {
			result = info.MaxIndex > logIndex && w.noteExpiry(info.FirstExpiryMs) || result
		}
		return result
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
