package reader

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// findLaterDeletion returns the log index of the account's last deletion if that follows the scan's index,
// and otherwise 0. Merges and erasures remove a deletion from the runs, but never from the history.
func (w *pastWriter) findLaterDeletion() (uint64, error) {
	deletionIndex := max(w.scan.deletionIndex, w.scan.index)
	retained, key := &w.view.Manifest.History, &row.Key{Account: w.Query.Account}
	var tables []*table.Info
	for _, interval := range retained.Intervals[retained.FindIndex(deletionIndex):] {
		for _, run := range interval.Runs {
			info := run.FindTable(key)
			if info != nil && info.MaxDeletionIndex > deletionIndex {
				tables = append(tables, info)
			}
		}
	}
	for batch := range slices.Chunk(tables, lookupParallelism) {
		for index, info := range batch {
			partition, err := w.source.loadKeyPartition(info, key, func() []*table.Info { return batch[index+1:] })
			if err != nil {
				return 0, err
			}
			var account table.Account
			if partition.FindAccount(key.Account, &account) {
				deletionIndex = max(deletionIndex, account.DeletionIndex)
			}
		}
	}
	if deletionIndex == w.scan.index {
		return 0, nil
	}
	return deletionIndex, nil
}

// hasDeletionMarker reports whether the backfill with the query's time made the result of findLaterDeletion.
func (w *pastWriter) hasDeletionMarker(deletionIndex uint64) (bool, error) {
	key := &row.Key{
		Account: w.Query.Account, Collection: []byte(record.BackfillMarkerCollection),
		Name: []byte(record.FormatDeletionMarkerKey(w.Query.AtUs)),
	}
	var marker row.Row
	for index := range w.view.Memtables {
		if part := &w.view.Memtables[index]; part.DeletionIndex == deletionIndex {
			return part.FindRow(key, &marker) && marker.Revision.Index == deletionIndex, nil
		}
	}
	retained := &w.view.Manifest.History
	number := retained.FindIndex(deletionIndex - 1)
	if number == len(retained.Intervals) {
		return false, nil
	}
	for _, run := range retained.Intervals[number].Runs {
		view := View{Manifest: &manifest.Manifest{Runs: []manifest.Run{run}}}
		isFound, err := view.findStoredRow(w.source, key, valueFilter{isKeysOnly: true}, &marker)
		if isFound || err != nil {
			return isFound && marker.Revision.Index == deletionIndex, err
		}
	}
	return false, nil
}

// writeChangedKeys answers a QueryChangedKeys.
func (w *pastWriter) writeChangedKeys(layers []layer) error {
	deletionIndex, err := w.findLaterDeletion()
	isMarked := false
	if deletionIndex != 0 && !w.Query.SelectsEdits {
		isMarked, err = w.hasDeletionMarker(deletionIndex)
	}
	if err != nil {
		return err
	}
	if w.Snapshot = deletionIndex; isMarked {
		w.Snapshot = 0
	}
	last := row.Key{Account: w.Query.Account, Collection: row.MaxName}
	if len(w.Query.End) > 0 {
		last.Collection, last.Name, _ = bytes.Cut(w.Query.End, []byte{0})
	}
	changed, olderRuns := w.splitLayers(layers)
	older := &View{Manifest: &manifest.Manifest{Runs: olderRuns}}
	resumedKey, err := w.findSkippedEnd()
	if w.skippedEnd = resumedKey; err != nil {
		return err
	}
	for err = w.openScan(changed); err == nil && !w.hasMore; {
		var h *keyHistory
		h, err = w.readNextKey()
		if h == nil || h.key.Compare(&last) > 0 {
			break
		}
		// The next page begins with this one's last key, so the cursor's own row is no progress.
		isCursor, previousCount := h.key.Compare(w.getCursor()) == 0, w.rowCount
		if !isCursor && resumedKey != nil && h.key.Compare(resumedKey) < 0 {
			err = w.openScanAt(changed, resumedKey)
			continue
		}
		if h.last.Index > max(w.scan.index, deletionIndex) {
			err = w.addChangedKey(h, older)
		}
		switch {
		case isCursor:
		case !w.hasSelectedKey:
			w.skippedEnd, w.hasSelectedKey = &h.key, w.rowCount > previousCount
		case w.isLate() && w.scan.rowCount >= maxBatchKeyCount:
			w.hasMore = true
		}
		if w.hasMore {
			// The page tells nothing about later keys, which the client may skip.
			last = h.key.Clone()
		}
	}
	if err != nil {
		return err
	}
	return w.checkRangeUnexpired(&last)
}

// checkRangeUnexpired covers the unchanged records from the query's cursor through last, whose expiry is a change. It
// tries the whole account first, because only that result spares later queries the scan.
func (w *pastWriter) checkRangeUnexpired(last *row.Key) error {
	if w.Query.SelectsEdits {
		return nil
	}
	if !w.SkipsAccountExpiry {
		return w.checkAccountUnexpired()
	}
	bounds := getAccountRange(w.Query.Account, w.Query.Collection, w.Query.Key)
	if len(w.Query.End) > 0 || w.hasMore {
		bounds.End.Collection, bounds.End.Name = last.Collection, row.GetNextName(last.Name)
	}
	if bounds.IsEmpty() {
		return nil
	}
	return w.checkUnexpired(bounds)
}

// addChangedKey omits a record that had expired at the query's time, however late its delete was logged.
func (w *pastWriter) addChangedKey(h *keyHistory, older *View) error {
	if h.hasExpired() && h.lastEdit.Index <= w.scan.index {
		if w.Query.SelectsEdits {
			return nil
		}
		if h.past.revision.IsZero() {
			if err := w.findPastRecord(older, w.source, h); err != nil {
				return err
			}
		}
		if h.past.expiresAtMs != 0 && !h.past.exists {
			return nil
		}
	}
	return w.add(&record.Row{Collection: h.key.Collection, Key: h.key.Name, Revision: h.getEditRevision(w.scan.index)})
}

// splitLayers returns the newest layers that hold all writes after the scan's index, and the runs of the others.
func (w *pastWriter) splitLayers(layers []layer) (changed []layer, olderRuns []manifest.Run) {
	count := len(layers)
	for count > 0 && layers[count-1].account.Revision.Index <= w.scan.index {
		count--
	}
	switch count {
	case len(layers):
		return layers, nil
	case 0:
		return nil, w.view.Manifest.Runs
	}
	return layers[:count], listRunsAfter(w.view.Manifest.Runs, layers[count-1])
}
