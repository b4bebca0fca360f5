package reader

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// A page about the past takes its keys in batches, each of bounded memory and a few rounds of GETs.
const (
	maxBatchKeyCount = 1024
	// After maxSerialRoundCount rounds, a batch's scan ends. After as many, its lookups end with lookupParallelism
	// tasks of lookupGroupKeyCount each.
	maxSerialRoundCount = 2
	lookupParallelism   = 32
	lookupGroupKeyCount = 4
	// A page that may end early does so at any of these limits, or once it is late.
	maxPageRoundCount = 8
	maxPageBatchCount = 16
	maxScanRowCount   = 1 << 18
	// maxRowOverheadBytes is what the encoding adds to the names and value of a row, or to a page.
	maxRowOverheadBytes = 32
)

// writeKeys writes the rest of the scan. It finds the past of a key in olderRuns if the scan has not.
func (w *pastWriter) writeKeys(olderRuns []manifest.Run, isSelected func(*keyHistory) bool) error {
	var pending []*keyHistory
	for batchCount := 1; !w.hasMore; batchCount++ {
		keys, isAtEnd, err := w.appendKeys(pending, isSelected)
		if err != nil {
			return err
		}
		batch, err := w.writeBatch(keys, olderRuns)
		pending = keys[len(batch):]
		if err != nil || isAtEnd && len(pending) == 0 {
			return err
		}
		if w.canEndEarly() && !w.hasMore && (w.isLate() || w.source.roundCount >= maxPageRoundCount ||
			batchCount >= maxPageBatchCount || w.scan.rowCount >= maxScanRowCount) {
			if err := w.endPageAfter(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// canEndEarly is false for a client that makes a write of each page of a difference. Only a full page is atomic.
func (w *pastWriter) canEndEarly() bool {
	return w.Query.Kind != record.QueryDifference || w.Query.KeysOnly
}

// appendKeys returns no key before the end only if the page has a row.
func (w *pastWriter) appendKeys(
	keys []*keyHistory, isSelected func(*keyHistory) bool,
) (_ []*keyHistory, isAtEnd bool, _ error) {
	sizeBytes, endRowCount := 0, w.scan.rowCount+maxScanRowCount
	startRound := w.source.roundCount
	isOverBudget := func() bool {
		roundCount := w.source.roundCount - startRound
		return w.scan.rowCount >= endRowCount || roundCount >= maxSerialRoundCount || roundCount > 0 && w.isLate()
	}
	for _, h := range keys {
		sizeBytes += h.getMemoryBytes()
	}
	for len(keys) < maxBatchKeyCount && sizeBytes < record.MaxPageBytes &&
		(len(keys)+w.rowCount == 0 || !isOverBudget()) {
		h, err := w.readNextKey()
		if h == nil {
			return keys, true, err
		}
		if isSelected(h) {
			keys, sizeBytes = append(keys, h), sizeBytes+h.getMemoryBytes()
			w.hasSelectedKey = true
		} else if !w.hasSelectedKey {
			w.skippedEnd = &h.key
		}
	}
	return keys, false, nil
}

func (h *keyHistory) getMemoryBytes() int {
	return len(h.key.Account) + len(h.key.Collection) + len(h.key.Name) +
		len(h.past.value.data) + len(h.current.value.data)
}

// writeBatch returns the prefix of keys that it has taken.
func (w *pastWriter) writeBatch(keys []*keyHistory, olderRuns []manifest.Run) (batch []*keyHistory, err error) {
	defer w.source.release(&w.copiedBytes)
	batch, err = w.findPastRecords(keys, olderRuns)
	if err == nil {
		batch, err = w.fetchValues(batch)
	}
	for index := 0; index < len(batch) && err == nil && !w.hasMore; index++ {
		h := batch[index]
		err = w.addKey(h)
		h.past.value, h.current.value = lazyValue{}, lazyValue{}
	}
	return batch, err
}

// findPastRecords returns the prefix of keys whose past is then known. One GET brings thousands of adjacent keys,
// so it looks them up in parallel only once they have proved to be far apart.
func (w *pastWriter) findPastRecords(keys []*keyHistory, runs []manifest.Run) ([]*keyHistory, error) {
	view, endRound := &View{Manifest: &manifest.Manifest{Runs: runs}}, w.source.roundCount+maxSerialRoundCount
	var scattered []*keyHistory
	count := 0
	for sizeBytes := 0; count < len(keys) && sizeBytes < record.MaxPageBytes &&
		len(scattered) < lookupParallelism*lookupGroupKeyCount; count++ {
		switch h := keys[count]; {
		case h.isLookedUp || !h.past.revision.IsZero() || len(runs) == 0:
		case w.source.roundCount >= endRound:
			scattered = append(scattered, h)
		default:
			if err := w.findPastRecord(view, w.source, h); err != nil {
				return nil, err
			}
		}
		// Tables before format version 3 have their values among the keys.
		sizeBytes += len(keys[count].past.value.data)
	}
	if len(scattered) == 0 {
		return keys[:count], nil
	}
	groups := slices.Collect(slices.Chunk(scattered, lookupGroupKeyCount))
	return keys[:count], w.source.RunParallel(len(groups), func(source *Source, index int) error {
		for _, h := range groups[index] {
			if err := w.findPastRecord(view, source, h); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *pastWriter) findPastRecord(view *View, source *Source, h *keyHistory) error {
	var value lazyValue
	found, err := view.findRecord(source, &h.key, valueFilter{isKeysOnly: true, skipped: &value})
	value.data = bytes.Clone(found.Value)
	exists := found.Revision.Index > w.scan.deletionIndex && !found.IsDue(w.scan.expiredThroughMs)
	h.past, h.isLookedUp = recordState{found.Revision, exists, value, found.ExpiresAtMs}, true
	return err
}

// needsComparison reports whether only the values can tell if the key belongs in the page.
func (w *pastWriter) needsComparison(h *keyHistory) bool {
	return w.Query.Kind == record.QueryDifference && h.past.exists && h.current.exists &&
		h.past.value.getSize() == h.current.value.getSize() && h.past.expiresAtMs == h.current.expiresAtMs
}

// fetchValues makes one round of GETs, and returns the prefix of keys that it covers.
func (w *pastWriter) fetchValues(keys []*keyHistory) ([]*keyHistory, error) {
	// The certain keys belong in the page whatever their values are.
	r, count, certainCount, certainBytes := valueRound{source: w.source}, 0, 0, 0
	for valueBytes := 0; count < len(keys) && max(valueBytes, r.sizeBytes) < record.MaxPageBytes &&
		len(r.extents) < maxParallelGetCount && w.rowCount+certainCount <= w.limit; count++ {
		h := keys[count]
		if h.past.exists {
			r.addValue(&h.past.value)
			valueBytes += h.past.value.getSize()
		}
		if w.needsComparison(h) {
			r.addValue(&h.current.value)
		} else if h.past.exists {
			certainBytes += len(h.key.Collection) + len(h.key.Name) + h.past.value.getSize()
			certainCount++
		}
	}
	// Concurrent reads would otherwise refuse each other after most of their work.
	pageBytes := min(w.sizeBytes+certainBytes, record.MaxPageBytes)
	if err := w.reserveSize(pageBytes); err != nil {
		return nil, err
	}
	w.data = slices.Grow(w.data, pageBytes-w.sizeBytes+(certainCount+1)*maxRowOverheadBytes)
	if err := w.source.reserve(&w.copiedBytes, r.localBytes); err != nil {
		return nil, err
	}
	return keys[:count], r.fetch()
}

// addKey adds a record of an export, or a key of a difference unless its state is the same as in the past.
func (w *pastWriter) addKey(h *keyHistory) (err error) {
	if w.Query.Kind == record.QueryDifference && w.noteExpiry(h.current.expiresAtMs) {
		return w.addDueRecord(&h.key, h.current.expiresAtMs)
	} else if w.needsDelete(h) {
		return w.addDueRecord(&h.key, h.past.expiresAtMs)
	}
	var past []byte
	if h.past.exists {
		past, err = h.past.value.loadData(w.source)
	}
	if err != nil || !h.past.exists && !h.current.exists {
		return err
	}
	if w.needsComparison(h) {
		if current, err := h.current.value.loadData(w.source); err != nil || bytes.Equal(current, past) {
			return err
		}
	}
	h.hasRow = true
	if w.Query.Kind != record.QueryDifference {
		return w.addRecord(
			&row.Row{Key: h.key, Value: past, Revision: h.past.revision, ExpiresAtMs: h.past.expiresAtMs})
	}
	difference := record.Difference{
		ExistedThen: h.past.exists, ExistsNow: h.current.exists, PastValue: past,
		HasExpiryNow: h.current.exists && h.current.expiresAtMs != 0,
	}
	w.encodedDifference = record.AppendDifference(w.encodedDifference[:0], difference)
	result := record.Row{
		Collection: h.key.Collection, Key: h.key.Name, Revision: h.getEditRevision(w.scan.index),
		Value: w.encodedDifference,
	}
	if h.past.exists {
		result.ExpiresAtMs = h.past.expiresAtMs
	}
	if result.ExpiresAtMs != 0 && !w.Query.AcceptsExpiry {
		return errExpiryUnknown
	}
	return w.add(&result)
}

// endPageAfter adds a row without a value, so that the next page does not compare the same keys again.
func (w *pastWriter) endPageAfter(batch []*keyHistory) (err error) {
	for _, h := range slices.Backward(batch) {
		if h.hasRow {
			break
		}
		// skipCursor must find the key again, and a merge may drop a tombstone that has replaced nothing.
		if h.current.exists || h.first != h.last {
			err = w.add(&record.Row{Collection: h.key.Collection, Key: h.key.Name, Revision: h.last})
			break
		}
	}
	w.hasMore = w.rowCount > 0
	return err
}
