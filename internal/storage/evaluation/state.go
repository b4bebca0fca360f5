package evaluation

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// maxInlineConditionCount bounds the records of a write that are looked up in tables on the loop.
const maxInlineConditionCount = 32

// recordState is what an operation needs to know about its record.
type recordState struct {
	// revision is zero if the record is absent.
	revision    record.Position
	expiresAtMs int64
	// integer is read only for an add. It is 0 if the record is absent.
	integer      int64
	isNotInteger bool
}

func newRecordState(revision record.Position, value []byte, expiresAtMs int64) recordState {
	integer, isInteger := record.ParseInteger(value)
	return recordState{revision, expiresAtMs, integer, !isInteger && !revision.IsZero()}
}

// readRecordState reads the value only for an add.
func readRecordState(
	source *reader.Source, view *reader.View, key *row.Key, kind record.OperationKind,
) (recordState, error) {
	if kind == record.OperationAdd {
		found, err := view.FindRecord(source, key)
		return newRecordState(found.Revision, found.Value, found.ExpiresAtMs), err
	}
	revision, expiresAtMs, err := view.FindRecordRevision(source, key)
	return recordState{revision: revision, expiresAtMs: expiresAtMs}, err
}

// satisfies reports whether the conditions that operation names hold.
func (s recordState) satisfies(operation *record.Operation) bool {
	if s.revision.IsZero() {
		return !operation.IfExists && !operation.HasIfRevision
	}
	return !operation.IfAbsent && (!operation.HasIfRevision || s.revision == operation.IfRevision)
}

// accountState reads one account at the end of the log, on the loop. Its methods fail with reader.ErrWouldBlock if
// they need a Prefetch.
type accountState struct {
	source *reader.Source
	view   reader.View
	// lookup, unless nil, stands for the tables, which view then lacks.
	lookup    *Lookup
	tables    *manifest.Manifest
	readCount int
	clock     reads.ExpiryClock
	expired   ExpiredRecords
	// lastSearch is that of the previous append.
	lastSearch recordSearch
	// hasExpectedRevision says that the write has IfAccountRevision, and that the log satisfies it.
	hasExpectedRevision bool
}

// maybeUseLookup reads lookup instead of the tables. What the memtables do not decide has not changed since it began.
func (a *accountState) maybeUseLookup() {
	if a.lookup == nil {
		return
	}
	a.tables, a.view.Manifest = a.view.Manifest, nil
}

func (a *accountState) satisfiesAccountConditions(write *record.Write) (bool, error) {
	if !hasAccountCondition(write) {
		return true, nil
	}
	revision, err := a.view.FindRevision(a.source, write.Account)
	if err != nil && a.lookup != nil {
		revision, err = a.lookup.accountRevision, nil
	}
	return !revision.IsZero() && (!write.HasIfAccountRevision || revision == write.IfAccountRevision), err
}

// findRecord returns the state of key, which the operation at index names. An expired record counts as absent.
func (a *accountState) findRecord(index int, key *row.Key, kind record.OperationKind) (recordState, error) {
	a.countRead(&a.view)
	state, err := readRecordState(a.source, &a.view, key, kind)
	if err != nil && a.lookup != nil {
		state, err = a.lookup.records[index], nil
	}
	if state.expiresAtMs != 0 && state.expiresAtMs <= a.clock.DueMs {
		a.addExpired(key, state.expiresAtMs)
		return recordState{}, err
	}
	return state, err
}

// countRead hides the tables from view once the write has used its share of the loop.
func (a *accountState) countRead(view *reader.View) {
	a.readCount++
	// Tables without runs cost nothing.
	if m := view.Manifest; a.readCount > maxInlineConditionCount && m != nil && len(m.Runs) > 0 {
		view.Manifest = nil
	}
}
