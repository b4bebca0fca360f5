package evaluation

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// DetachedLookup is the part of Evaluate that reads frozen memtables and cached tables, for another thread.
//
// Evaluate first consults the later memtables. So it stays valid through any writes, until a checkpoint
// moves entries into the tables. Evaluate then reads those itself.
type DetachedLookup struct {
	Write record.Write

	tables *manifest.Manifest
	frozen []*memtable.Memtable
	// parts is reused for the view of frozen.
	parts    []memtable.Account
	lookup   Lookup
	isFailed bool
}

// NeedsTables reports whether write has conditions that Evaluate would look up in tables on the loop. It is false
// for computed operations: a busy counter is in the memtables, and an appended key is not known in advance.
func (e *Evaluator) NeedsTables(write *record.Write) bool {
	tables := e.store.GetState().Manifest
	return write.OperationCount <= maxInlineConditionCount && tables != nil && len(tables.Runs) > 0 &&
		!write.HasComputedOperations && HasCondition(write)
}

// DetachLookup prepares l for Run. l.Write must satisfy NeedsTables.
func (e *Evaluator) DetachLookup(l *DetachedLookup) {
	state := e.store.GetState()
	l.tables, l.frozen = state.Manifest, append(l.frozen[:0], state.Frozen...)
	l.lookup = Lookup{
		evaluator: e, coveredIndex: state.CoveredIndex, records: l.lookup.records[:0], lacksRequest: true,
	}
	if count := len(l.frozen); count > 0 {
		l.lookup.searchedIndex = l.frozen[count-1].GetCheckpoint().Position.Index
	}
}

// Run may be called on any thread, and never blocks.
func (l *DetachedLookup) Run(source *reader.Source) {
	var err error
	view, account := reader.View{Manifest: l.tables, Memtables: l.parts[:0]}, l.Write.Account
	key := memtable.NewAccountKey(account)
	for _, frozen := range slices.Backward(l.frozen) {
		view.AddMemtable(frozen, key)
	}
	source.Begin()
	if hasAccountCondition(&l.Write) {
		l.lookup.accountRevision, err = view.FindRevision(source, account)
	}
	for _, operation := range l.Write.Operations() {
		var state recordState
		if err == nil && operation.HasCondition() {
			key := row.Key{Account: account, Collection: operation.Collection, Name: operation.Key}
			state, err = readRecordState(source, &view, &key, operation.Kind)
		}
		l.lookup.records = append(l.lookup.records, state)
	}
	l.tables, l.parts, l.isFailed = nil, view.Memtables, err != nil
}

// GetResult returns the argument for Evaluate, which is nil if the caches did not suffice.
func (l *DetachedLookup) GetResult() *Lookup {
	if l.isFailed {
		return nil
	}
	return &l.lookup
}

// Release keeps l from pinning a closed shard or its memtables.
func (l *DetachedLookup) Release() {
	clear(l.frozen)
	clear(l.parts)
	l.lookup.evaluator = nil
}
