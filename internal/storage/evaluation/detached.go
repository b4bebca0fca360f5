package evaluation

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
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

	// view has the tables, and later the parts of frozen.
	view     reader.View
	frozen   []*memtable.Memtable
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
	l.view = reader.View{Manifest: state.Manifest, Memtables: l.view.Memtables[:0]}
	l.frozen = append(l.frozen[:0], state.Frozen...)
	l.lookup = Lookup{
		evaluator: e, coveredIndex: state.CoveredIndex, records: l.lookup.records[:0], lacksRequest: true,
	}
	if count := len(l.frozen); count > 0 {
		l.lookup.searchedIndex = l.frozen[count-1].GetCheckpoint().Position.Index
	}
}

// addFrozenParts moves the account's parts of frozen into the view.
func (l *DetachedLookup) addFrozenParts() {
	if len(l.frozen) == 0 {
		return
	}
	key := memtable.NewAccountKey(l.Write.Account)
	for _, frozen := range slices.Backward(l.frozen) {
		l.view.AddMemtable(frozen, key)
	}
	clear(l.frozen)
	l.frozen = l.frozen[:0]
}

// AddToBatch may precede Run on its thread.
func (l *DetachedLookup) AddToBatch(batch *reader.Batch) {
	l.addFrozenParts()
	if hasAccountCondition(&l.Write) {
		batch.AddAccount(&l.view, l.Write.Account)
	}
	for _, operation := range l.Write.Operations() {
		if operation.HasCondition() {
			key := row.Key{Account: l.Write.Account, Collection: operation.Collection, Name: operation.Key}
			batch.AddKey(&l.view, &key)
		}
	}
}

// Run may be called on any thread, and never blocks.
func (l *DetachedLookup) Run(source *reader.Source) {
	var err error
	l.addFrozenParts()
	view, account := &l.view, l.Write.Account
	source.Begin()
	if hasAccountCondition(&l.Write) {
		l.lookup.accountRevision, err = view.FindRevision(source, account)
	}
	for _, operation := range l.Write.Operations() {
		var state recordState
		if err == nil && operation.HasCondition() {
			key := row.Key{Account: account, Collection: operation.Collection, Name: operation.Key}
			state, err = readRecordState(source, view, &key, operation.Kind)
		}
		l.lookup.records = append(l.lookup.records, state)
	}
	view.Manifest, l.isFailed = nil, err != nil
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
	clear(l.view.Memtables)
	l.lookup.evaluator = nil
}
