package evaluation

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// An import can hold appended keys with revisions that this log has yet to reach. An append before such a key would
// escape a reader that lists after its last key, so the append fails if one is the first record from its own key on.
// An expired record does not count, since a put may replace it without its delete.

// noTables makes a view read only its memtables.
var noTables = new(manifest.Manifest)

// getAppendRange returns the keys from that of an append through all later ones of its prefix.
func getAppendRange(account []byte, operation *record.Operation, revision record.Revision, index int) row.Range {
	key, end := record.FormatAppendedKey(operation.Key, revision, index), record.GetAppendedKeyEnd(operation.Key)
	return row.Range{
		Start: row.Key{Account: account, Collection: operation.Collection, Name: key},
		End:   row.Key{Account: account, Collection: operation.Collection, Name: end},
	}
}

// recordSearch is the first record within bounds. It serves the later keys up to that, as most appends of a write are.
type recordSearch struct {
	bounds row.Range
	found  row.Row
}

func (r *recordSearch) covers(bounds *row.Range) bool {
	return r.bounds.End.Compare(&bounds.End) == 0 && r.bounds.Start.Compare(&bounds.Start) <= 0 &&
		(r.found.Name == nil || bytes.Compare(bounds.Start.Name, r.found.Name) <= 0)
}

// precedesAppendedKey reports whether the append at index must fail. bounds is its getAppendRange.
func (a *accountState) precedesAppendedKey(index int, prefix []byte, bounds *row.Range) (bool, error) {
	if !a.lastSearch.covers(bounds) {
		found, err := a.findFirstRecord(index, bounds)
		if err != nil {
			return false, err
		}
		a.lastSearch = recordSearch{*bounds, found}
		// The caller may reuse the key's buffer.
		a.lastSearch.bounds.Start.Name = bytes.Clone(bounds.Start.Name)
	}
	name := a.lastSearch.found.Name
	return bytes.Equal(name, bounds.Start.Name) || record.IsAppendedKey(prefix, name), nil
}

func (a *accountState) findFirstRecord(index int, bounds *row.Range) (row.Row, error) {
	view, nowMs := &a.view, a.clock.DeletableMs
	if a.lookup != nil {
		view = &reader.View{Memtables: a.view.Memtables, Manifest: noTables}
		recent, err := view.FindFirstRecord(a.source, bounds, nowMs)
		stored := &a.lookup.firstRecords[index]
		if stored.Name == nil || recent.Name != nil && bytes.Compare(recent.Name, stored.Name) <= 0 {
			return recent, err
		}
		// The log has grown since the lookup, and the key with it.
		isPassed := bytes.Compare(stored.Name, bounds.Start.Name) < 0
		// Without the tables, only a record that no memtable has changed gives an error.
		_, _, err = a.view.FindRecordRevision(a.source, &stored.Key)
		if err != nil && !isPassed && !stored.IsDue(nowMs) {
			return *stored, nil
		}
		view.Manifest = a.tables
	}
	a.countRead(view)
	return view.FindFirstRecord(a.source, bounds, nowMs)
}
