package evaluation

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// DetachedLookup is the part of Evaluate that reads cached tables, for another thread.
//
// It ignores the memtables, which Evaluate consults first. So it stays valid through any writes, until a checkpoint
// moves entries into the tables. Evaluate then reads those itself.
type DetachedLookup struct {
	Write record.Write

	tables   *manifest.Manifest
	lookup   Lookup
	isFailed bool
}

// NeedsTables reports whether write has conditions that Evaluate would look up in tables on the loop.
func (e *Evaluator) NeedsTables(write *record.Write) bool {
	tables := e.store.GetState().Manifest
	return write.OperationCount <= maxInlineConditionCount && tables != nil && len(tables.Runs) > 0 &&
		HasCondition(write)
}

// DetachLookup prepares l for Run. l.Write must satisfy NeedsTables.
func (e *Evaluator) DetachLookup(l *DetachedLookup) {
	state := e.store.GetState()
	l.tables = state.Manifest
	l.lookup = Lookup{
		evaluator: e, coveredIndex: state.CoveredIndex, revisions: l.lookup.revisions[:0], lacksRequest: true,
	}
}

// Run may be called on any thread, and never blocks.
func (l *DetachedLookup) Run(source *reader.Source) {
	var err error
	view, account := reader.View{Manifest: l.tables}, l.Write.Account
	source.Begin()
	if l.Write.HasIfAccountRevision {
		l.lookup.accountRevision, err = view.FindRevision(source, account)
	}
	for _, operation := range l.Write.Operations() {
		var revision record.Position
		if err == nil && isConditional(&operation) {
			key := row.Key{Account: account, Collection: operation.Collection, Name: operation.Key}
			revision, err = view.FindRecordRevision(source, &key)
		}
		l.lookup.revisions = append(l.lookup.revisions, revision)
	}
	l.tables, l.isFailed = nil, err != nil
}

// GetResult returns the argument for Evaluate, which is nil if the caches did not suffice.
func (l *DetachedLookup) GetResult() *Lookup {
	if l.isFailed {
		return nil
	}
	return &l.lookup
}

// Release keeps l from pinning a closed shard.
func (l *DetachedLookup) Release() { l.lookup.evaluator = nil }
