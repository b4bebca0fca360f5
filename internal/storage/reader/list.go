package reader

import (
	"bytes"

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
		bounds.Start.Name = row.GetSuccessor(query.Key)
	}
	return bounds
}

func (w *pageWriter) findResidentLayers(bounds row.Range, isReverse bool) (resident []layer, lowest cutoff, err error) {
	resident, err = w.view.appendLayers(nil, w.source, residentRuns, bounds.GetOrigin(isReverse))
	if count := len(resident); err == nil && count > 0 && resident[count-1].isHeads {
		lowest, err = findCutoff(w.source, resident[count-1], bounds)
	}
	return resident, lowest, err
}

// writeRange appends the records within bounds: those above the cutoff from the resident runs, and
// the others, if the page reaches them, from all runs.
func (w *pageWriter) writeRange(bounds row.Range, isReverse bool) error {
	defer w.closeEmptyRange()
	if bounds.IsEmpty() {
		return nil
	}
	resident, lowest, err := w.findResidentLayers(bounds, isReverse)
	if err != nil {
		return err
	}
	if !lowest.isPresent {
		return w.writeLayers(resident, bounds, isReverse)
	}
	above, below := row.Range{Start: lowest.key, End: bounds.End}, bounds.Intersect(&row.Range{End: lowest.key})
	if !isReverse {
		if err := w.writeHistory(below, false); err != nil {
			return err
		}
		return w.writeLayers(resident, above, false)
	}
	err = w.writeLayers(resident, above, true)
	if err != nil || w.hasMore {
		return err
	}
	coversCutoff := len(bounds.Start.Name) == 0 && lowest.key.Compare(&bounds.End) <= 0
	if coversCutoff && w.rowCount == w.limit {
		w.hasMore, err = w.hasRecordBelow(resident, below, lowest.recordCount)
		if err != nil || w.hasMore {
			return err
		}
	}
	return w.writeHistory(below, true)
}

// hasRecordBelow reports whether the resident runs prove that a record is within below, all the keys
// under a cutoff that counts recordCount.
func (w *pageWriter) hasRecordBelow(resident []layer, below row.Range, recordCount int) (bool, error) {
	c := &scan{
		source: w.source, layers: resident[:len(resident)-1], bounds: below, isReverse: true, expectedRowCount: 1,
	}
	c.isKeysOnly = true
	for rows := c.open(w.view.Memtables); recordCount > 0; {
		next, err := rows.Next()
		if next == nil || !next.IsTombstone {
			return true, err
		}
		if !next.Revision.IsZero() {
			recordCount--
		}
	}
	return false, nil
}

func (w *pageWriter) writeHistory(bounds row.Range, isReverse bool) error {
	layers, err := w.view.appendLayers(nil, w.source, allRuns, bounds.GetOrigin(isReverse))
	if err != nil {
		return err
	}
	return w.writeLayers(layers, bounds, isReverse)
}

// writeLayers appends the records within bounds of the memtables and layers, and skips the empty ranges.
func (w *pageWriter) writeLayers(layers []layer, bounds row.Range, isReverse bool) error {
	for emptyRanges := w.view.EmptyRanges.findOverlapping(&bounds); !emptyRanges.IsEmpty(); {
		emptyRange, before := &w.view.EmptyRanges[emptyRanges.TakeNext(isReverse)], bounds
		*before.GetOrigin(!isReverse), *bounds.GetOrigin(isReverse) =
			*emptyRange.GetOrigin(isReverse), *emptyRange.GetOrigin(!isReverse)
		if err := w.writeScan(layers, before, isReverse); err != nil || w.hasMore {
			return err
		}
		w.Recorder.extend(&emptyRange.Start, &emptyRange.End, false, isReverse)
	}
	return w.writeScan(layers, bounds, isReverse)
}

func (w *pageWriter) writeScan(layers []layer, bounds row.Range, isReverse bool) error {
	if w.hasMore || bounds.IsEmpty() {
		return nil
	}
	c := &scan{
		source: w.source, layers: layers, bounds: bounds,
		isReverse: isReverse, expectedRowCount: w.limit - w.rowCount + 1,
		isSequential: len(w.Query.Key) > 0 && w.limit >= record.DefaultPageLimit, pageRowCount: w.limit,
		defersValues: true, isKeysOnly: w.Query.KeysOnly || w.rowCount == w.limit,
		maxRoundBytes: int64(w.maxValueBytes),
	}
	rows, err := c.open(w.view.Memtables), w.countWork(scanCost)
	for err == nil && !w.hasMore {
		var next *row.Row
		next, err = rows.Next()
		if next == nil {
			break
		}
		err = w.countWork(1)
		switch {
		case err != nil || next.Revision.IsZero():
		case next.IsTombstone:
			w.tombstoneCount++
			if w.tombstoneCount >= minEmptyRangeRowCount {
				if w.Recorder == nil {
					return ErrUnknownEmptyRange
				}
				c.plannedRowCount = max(c.plannedRowCount, w.tombstoneCount)
			}
			w.Recorder.extend(&next.Key, &next.Key, true, isReverse)
		default:
			w.closeEmptyRange()
			c.expectedRowCount--
			err = w.addRecord(next)
		}
	}
	return err
}

func (w *pageWriter) closeEmptyRange() {
	w.Recorder.close(w.tombstoneCount)
	w.tombstoneCount = 0
}

// writeCollections seeks past each collection, so its cost does not depend on their sizes. One with a
// record has a row in the resident runs, if only its cutoff.
func (w *pageWriter) writeCollections() error {
	bounds := getAccountRange(w.Query.Account, w.Query.Collection, row.MaxName)
	resident, err := w.view.appendLayers(nil, w.source, residentRuns, &bounds.Start)
	for err == nil && !w.hasMore {
		c := &scan{source: w.source, layers: resident, bounds: bounds, expectedRowCount: 1, isKeysOnly: true}
		var first *row.Row
		first, err = c.open(w.view.Memtables).Next()
		if first == nil {
			break
		}
		bounds.Start.Collection = bytes.Clone(first.Collection)
		// An empty page has more exactly if the collection has a record.
		probe := pageWriter{Request: w.Request, source: w.source, view: w.view, workRowCount: w.workRowCount}
		err = probe.writeRange(getCollectionRange(w.Query.Account, bounds.Start.Collection), true)
		w.workRowCount = probe.workRowCount
		if err == nil && probe.hasMore {
			err = w.add(&record.Row{Collection: bounds.Start.Collection})
		}
	}
	return err
}
