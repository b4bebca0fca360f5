package reader

import (
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// ExpiryBound says, if IsKnown, that no record of a view expires before FirstMs, of which 0 stands for never.
type ExpiryBound struct {
	IsKnown bool
	FirstMs int64
}

// UnknownExpiryError reports that a result depends on all records of an account, some of which may expire by NowMs.
// The caller finds and deletes those, once for all reads of the account, and reads again.
type UnknownExpiryError struct{ NowMs int64 }

func (e *UnknownExpiryError) Error() string {
	return fmt.Sprintf("records of the account may expire by %d", e.NowMs)
}

// Unwrap makes a caller on the event loop start a task.
func (e *UnknownExpiryError) Unwrap() error { return ErrWouldBlock }

// CheckUnexpired fails with an UnknownExpiryError if account, whose revision is revision, may have records that expire
// by nowMs.
func (v *View) CheckUnexpired(s *Source, account []byte, revision record.Position, nowMs int64) error {
	w := pageWriter{Request: Request{Query: &record.Query{Account: account, NowMs: nowMs}}, source: s, view: v}
	s.firstExpiryMs, w.revision = 0, revision
	return w.checkAccountUnexpired()
}

// checkAccountUnexpired precedes any use of the account's revision, which each expiry advances. It scans only what is
// small and in memory.
func (w *pageWriter) checkAccountUnexpired() error {
	if w.SkipsAccountExpiry || w.revision.IsZero() || w.isBeforeExpiryBound() {
		return nil
	}
	if !w.view.ExpiryBound.IsKnown {
		bounds := getAccountRange(w.Query.Account, nil, nil)
		inputs, err := w.selectDueInputs(&bounds)
		if err != nil || inputs.isEmpty() {
			return err
		}
		if !w.source.canBlock() {
			if err = w.addDueRecords(&inputs, bounds); !errors.Is(err, ErrWouldBlock) {
				return err
			}
		}
	}
	return &UnknownExpiryError{w.Query.NowMs}
}

func (w *pageWriter) isBeforeExpiryBound() bool {
	return w.Query.NowMs == 0 || w.view.ExpiryBound.IsKnown && !w.noteExpiry(w.view.ExpiryBound.FirstMs)
}

// ExpirySearch visits the records of an account that have an expiry, in key order.
type ExpirySearch struct {
	// Cursor has the account. Its names are those of the last row that the search has passed, also after a failure.
	Cursor row.Key
	// The search skips the oldest memtables and runs, if none of their records expires by ThroughMs. SkippedFirstMs is
	// then the first expiry that those may have.
	ThroughMs, SkippedFirstMs int64
	// IsComplete says that the search has passed the account's last row.
	IsComplete bool
}

// Run is task code. It continues the search in view, and calls shouldPause after each row. visit must not retain next.
func (e *ExpirySearch) Run(s *Source, view *View, visit func(next *row.Row), shouldPause func() bool) error {
	w, start := pageWriter{source: s, view: view}, e.Cursor
	bounds := getAccountRange(start.Account, start.Collection, row.GetNextName(start.Name))
	inputs, err := w.selectExpiringInputs(&bounds, e.ThroughMs)
	if err != nil {
		return err
	}
	// The bounds keep the previous arrays.
	e.Cursor.Collection, e.Cursor.Name, e.SkippedFirstMs = nil, nil, inputs.skippedFirstMs
	e.moveCursor(&start)
	err = w.scanKeys(&inputs, bounds, func(next *row.Row) error {
		if next.Revision.IsZero() {
			return nil
		}
		if next.ExpiresAtMs != 0 {
			visit(next)
		}
		if e.moveCursor(&next.Key); shouldPause() {
			return errEndedEarly
		}
		return nil
	})
	if e.IsComplete = err == nil; errors.Is(err, errEndedEarly) {
		return nil
	}
	return err
}

func (e *ExpirySearch) moveCursor(key *row.Key) {
	e.Cursor.Collection = append(e.Cursor.Collection[:0], key.Collection...)
	e.Cursor.Name = append(e.Cursor.Name[:0], key.Name...)
}
