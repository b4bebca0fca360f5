package reader

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// A page about the past cannot end before its first row, however many keys precede that. So an attempt that fails
// leaves the range of keys that it has skipped, and the next attempt at that page resumes after it.

// maxSkippedRangeCount bounds skippedRanges, at one key each.
const maxSkippedRangeCount = 256

// pastPageID is a hash of all that decides which keys a page skips.
type pastPageID [sha256.Size]byte

// skippedRange says that a page has no key after its cursor and before end.
type skippedRange struct {
	end row.Key
	// revisionIndex is the account's for a difference, to which a later write can add a key, and 0 for an export.
	revisionIndex uint64
}

// skippedRanges is safe for concurrent use.
type skippedRanges struct {
	mutex  sync.Mutex
	byPage map[pastPageID]skippedRange
}

func (r *skippedRanges) find(id pastPageID) (_ skippedRange, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found, isFound := r.byPage[id]
	return found, isFound
}

// save keeps the better of two ranges, since attempts may overlap.
func (r *skippedRanges) save(id pastPageID, next skippedRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	old, isFound := r.byPage[id]
	if isFound && (old.revisionIndex > next.revisionIndex ||
		old.revisionIndex == next.revisionIndex && old.end.Compare(&next.end) >= 0) {
		return
	}
	if r.byPage == nil || !isFound && len(r.byPage) == maxSkippedRangeCount {
		r.byPage = map[pastPageID]skippedRange{}
	}
	r.byPage[id] = next
}

// getPageID includes the epoch because a later owner can reuse the log indexes of lost writes.
func (w *pastWriter) getPageID() pastPageID {
	query, timeUs := w.Query, w.Query.AtUs
	if query.IsExportAtRevision() {
		timeUs = -query.NowMs
	}
	return sha256.Sum256(fmt.Appendf(nil, "%d %d %d %d %q %q %q",
		w.logEpoch, query.Kind, timeUs, w.scan.index, query.Account, query.Collection, query.Key))
}

// saveSkippedRange follows a failure.
func (w *pastWriter) saveSkippedRange() {
	if w.skippedEnd == nil {
		return
	}
	skipped := skippedRange{end: *w.skippedEnd}
	if w.Query.Kind == record.QueryDifference {
		skipped.revisionIndex = w.revision.Index
	}
	w.source.pool.skippedRanges.save(w.getPageID(), skipped)
}

// findSkippedEnd returns the key at which an earlier attempt lets the scan of layers start, or nil.
func (w *pastWriter) findSkippedEnd(layers []layer) (*row.Key, error) {
	skipped, isFound := w.source.pool.skippedRanges.find(w.getPageID())
	if !isFound {
		return nil, nil
	} else if w.Query.Kind != record.QueryDifference || w.revision.Index <= skipped.revisionIndex {
		return &skipped.end, nil
	}
	// The range now ends at its first key that was written since. Only the newest layers can have that.
	count := len(layers)
	for count > 0 && layers[count-1].account.Revision.Index <= skipped.revisionIndex {
		count--
	}
	if count > 0 && count == len(layers) {
		// The search would repeat the whole scan, without saving its progress.
		return nil, nil
	} else if err := w.openScan(layers[:count]); err != nil {
		return nil, err
	}
	for cursor := w.getCursor(); ; {
		switch h, err := w.readNextKey(); {
		case err != nil:
			return nil, err
		case h == nil || h.key.Compare(&skipped.end) >= 0:
			return &skipped.end, nil
		case h.last.Index > skipped.revisionIndex && h.key.Compare(cursor) > 0:
			return &h.key, nil
		}
	}
}
