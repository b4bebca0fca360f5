package reader

import (
	"bytes"
	"cmp"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// getAccountRange returns the keys of account from (collection, name) on.
func getAccountRange(account, collection, name []byte) row.Range {
	return row.Range{
		Start: row.Key{Account: account, Collection: collection, Name: name},
		End:   row.Key{Account: account, Collection: row.MaxName},
	}
}

func getCollectionRange(account, collection []byte) row.Range {
	return row.Range{
		Start: row.Key{Account: account, Collection: collection},
		End:   row.Key{Account: account, Collection: collection, Name: row.MaxName},
	}
}

// getListRange returns the keys of a QueryRecords, which may be none.
func getListRange(query *record.Query) row.Range {
	bounds := getCollectionRange(query.Account, query.Collection)
	bounds.Start.Name = query.Start
	if len(query.End) > 0 && bytes.Compare(query.End, row.MaxName) < 0 {
		bounds.End.Name = query.End
	}
	switch {
	case len(query.Key) == 0:
	case query.Reverse && bytes.Compare(query.Key, bounds.End.Name) < 0:
		bounds.End.Name = query.Key
	case !query.Reverse && bytes.Compare(query.Key, query.Start) >= 0:
		bounds.Start.Name = row.GetNextName(query.Key)
	}
	return bounds
}

// writeList appends the records of a QueryRecords.
func (w *pageWriter) writeList() error {
	bounds := getListRange(w.Query)
	if w.merged = w.view.findMergedRows(w.source, w.Query); w.merged != nil {
		covered, rest := w.merged.split(bounds)
		err := w.writeLayers(nil, covered, true)
		if w.merged, bounds = nil, rest; err != nil || w.hasMore {
			w.closeEmptyRange()
			return err
		}
	}
	return w.writeRange(bounds, w.Query.Reverse)
}

// writeRange appends the records within bounds.
func (w *pageWriter) writeRange(bounds row.Range, isReverse bool) error {
	defer w.closeEmptyRange()
	if bounds.IsEmpty() {
		return nil
	}
	layers, err := w.view.appendLayers(nil, w.source, bounds.GetOrigin(isReverse))
	if err != nil {
		return err
	}
	return w.writeLayers(layers, bounds, isReverse)
}

// writeLayers appends the records within bounds of the memtables and layers, and skips the empty ranges.
func (w *pageWriter) writeLayers(layers []layer, bounds row.Range, isReverse bool) error {
	for !w.hasMore && !bounds.IsEmpty() {
		emptyRange, err := w.writeScan(layers, bounds, isReverse)
		if emptyRange == nil {
			return err
		}
		w.gapCost += scanCost
		for emptyRange != nil && !w.hasMore && err == nil {
			*bounds.GetOrigin(isReverse) = *emptyRange.GetOrigin(!isReverse)
			w.Recorder.extend(&emptyRange.Start, &emptyRange.End, false, isReverse)
			emptyRange, err = w.writeIsolatedRecord(&bounds, isReverse)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeIsolatedRecord saves a seek in every layer if bounds begin with a record that lies alone between two empty
// ranges, and is in a memtable, like a new job of a queue. It then appends that record, and returns the second range.
func (w *pageWriter) writeIsolatedRecord(bounds *row.Range, isReverse bool) (*row.Range, error) {
	key, nextRange := w.view.EmptyRanges.findIsolatedKey(bounds.GetOrigin(isReverse), isReverse)
	if key == nil || key.Compare(&bounds.Start) < 0 || key.Compare(&bounds.End) >= 0 {
		return nil, nil
	}
	var found row.Row
	if !w.view.findMemtableRow(key, &found) || found.IsTombstone || w.isOmitted(&found) {
		return nil, nil
	}
	w.Recorder.passRecord(key, w.gapCost, isReverse)
	w.gapCost = 0
	return nextRange, cmp.Or(w.countWork(isolatedRecordCost), w.addRecord(&found))
}

// writeScan ends early at an empty range that is worth a seek, and returns it.
func (w *pageWriter) writeScan(layers []layer, bounds row.Range, isReverse bool) (*row.Range, error) {
	memory := w.source.getScanMemory()
	defer memory.release()
	c := &memory.scan
	*c = scan{
		source: w.source, layers: layers, merged: w.merged, bounds: bounds,
		isReverse: isReverse, expectedRowCount: w.limit - w.rowCount + 1,
		isSequential: len(w.Query.Key) > 0 && w.limit >= record.DefaultPageLimit, pageRowCount: w.limit,
		defersValues: true, isKeysOnly: w.Query.KeysOnly || w.rowCount == w.limit,
	}
	rows, err := c.openIn(memory, w.view.Memtables), w.countWork(scanCost)
	for tombstoneCount := 0; err == nil && !w.hasMore; {
		var next *row.Row
		next, err = rows.Next()
		if next == nil {
			break
		}
		err = w.countWork(1)
		switch {
		case err != nil || next.Revision.IsZero():
		case next.IsTombstone || w.isOmitted(next):
			w.gapCost++
			w.Recorder.extend(&next.Key, &next.Key, true, isReverse)
			if tombstoneCount++; tombstoneCount >= minSkippingRowCount {
				if emptyRange, _ := w.view.EmptyRanges.findContaining(&next.Key); emptyRange != nil {
					return emptyRange, nil
				}
			}
			if w.gapCost >= minEmptyRangeRowCount {
				if w.Recorder == nil {
					return nil, ErrUnknownEmptyRange
				}
				c.plannedRowCount = max(c.plannedRowCount, tombstoneCount)
			}
		default:
			w.Recorder.passRecord(&next.Key, w.gapCost, isReverse)
			tombstoneCount, w.gapCost = 0, 0
			c.expectedRowCount--
			if err = w.addRecord(next); next == &memory.merged.current && err == nil && !w.hasMore {
				err = w.addMergedRows(&memory.merged, memory.merger.PeekOther())
			}
		}
	}
	return nil, err
}

func (w *pageWriter) closeEmptyRange() {
	w.Recorder.close(w.gapCost)
	w.gapCost = 0
}

// writeCollections seeks past each collection, so its cost does not depend on their sizes. Each seek needs the result
// of the previous one and may take GETs, so a page that is late ends early.
func (w *pageWriter) writeCollections() error {
	bounds := getAccountRange(w.Query.Account, w.Query.Collection, row.MaxName)
	layers, err := w.view.appendLayers(nil, w.source, &bounds.Start)
	for err == nil && !w.hasMore {
		if w.rowCount > 0 && w.isLate() {
			w.hasMore = true
			break
		}
		c := &scan{source: w.source, layers: layers, bounds: bounds, expectedRowCount: 1, isKeysOnly: true}
		var first *row.Row
		first, err = c.open(w.view.Memtables).Next()
		if first == nil {
			break
		}
		bounds.Start.Collection = bytes.Clone(first.Collection)
		// An empty page has more exactly if the collection has a record.
		probe := w.beginPart()
		err = probe.writeRange(getCollectionRange(w.Query.Account, bounds.Start.Collection), true)
		w.endPart(&probe)
		if err == nil && probe.hasMore {
			err = w.add(&record.Row{Collection: bounds.Start.Collection})
		}
	}
	return err
}
