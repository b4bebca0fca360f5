package reader

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// A page about the past cannot end before its first row, however many keys precede that, nor within a key. So an
// attempt that fails leaves how far it has come, and the next attempt at that page resumes there.

// skippedRange says that a page has no key after its cursor and before end.
type skippedRange struct {
	end row.Key
	// A write after logIndex can add a key to the page. It is 0 for an export, to which none can.
	logIndex uint64
}

func countKeyBytes(key *row.Key) int { return len(key.Account) + len(key.Collection) + len(key.Name) }

// getPageID covers all that decides which keys a page skips.
func (w *pastWriter) getPageID() progressID {
	query := w.Query
	return newProgressID("%d %d %t %d %d %q %q %q", w.logEnd.Epoch, query.Kind, query.SelectsEdits,
		getExpiryTimeMs(query), w.scan.index, query.Account, query.Collection, query.Key)
}

// saveSkippedRange follows a failure.
func (w *pastWriter) saveSkippedRange() {
	if w.skippedEnd == nil {
		return
	}
	next := skippedRange{end: *w.skippedEnd}
	if w.Query.Kind != record.QueryExport {
		next.logIndex = w.logEnd.Index
	}
	w.source.pool.skippedRanges.save(w.getPageID(), next, countKeyBytes(&next.end), func(old *skippedRange) bool {
		return cmp.Or(cmp.Compare(old.logIndex, next.logIndex), old.end.Compare(&next.end)) > 0
	})
}

// findSkippedEnd returns the key at which an earlier attempt lets the scan start, or nil.
func (w *pastWriter) findSkippedEnd() (*row.Key, error) {
	skipped, isFound := w.source.pool.skippedRanges.find(w.getPageID())
	if !isFound {
		return nil, nil
	} else if w.Query.Kind == record.QueryExport || w.revision.Index <= skipped.logIndex {
		return &skipped.end, nil
	}
	// The range now ends at its first key that was written since.
	layers, err := w.listHistoryLayers(skipped.logIndex)
	if err == nil {
		err = w.openScan(layers)
	}
	for cursor := w.getCursor(); err == nil; {
		var h *keyHistory
		switch h, err = w.readNextKey(); {
		case err != nil:
		case h == nil || h.key.Compare(&skipped.end) >= 0:
			return &skipped.end, nil
		case h.last.Index > skipped.logIndex && h.key.Compare(cursor) > 0:
			return &h.key, nil
		}
	}
	return nil, err
}

// listHistoryLayers returns the layers with the account's writes after logIndex. Unlike the manifest's runs, those of
// the history are not merged with all older keys.
func (w *pastWriter) listHistoryLayers(logIndex uint64) ([]layer, error) {
	retained := &w.view.Manifest.History
	var runs []manifest.Run
	for _, interval := range slices.Backward(retained.Intervals[retained.FindIndex(logIndex):]) {
		runs = append(runs, interval.Runs...)
	}
	layers, err := w.listLayersOf(runs)
	return slices.DeleteFunc(layers, func(l layer) bool { return l.account.Revision.Index <= logIndex }), err
}

// versionScan is what an attempt has learned of one key, from its rows and from its versions through last.
type versionScan struct {
	history keyHistory
	last    row.Key
	// runs are those that it has read. A merge may move a version across last, but a newer run has only later writes.
	runs []manifest.Run
}

func (v *versionScan) isValidFor(layers []layer) bool {
	return len(layers) >= len(v.runs) && slices.EqualFunc(layers[len(layers)-len(v.runs):], v.runs,
		func(l layer, run manifest.Run) bool { return l.run.Equal(run) })
}

// readUnseekableVersions passes the remaining versions of h.key, which were stored before cluster version 5. If they
// are many, it saves its progress also after the last, because the next page reads its cursor's key again.
func (w *pastWriter) readUnseekableVersions(h *keyHistory) (err error) {
	p, scans := &w.scan, &w.source.pool.versionScans
	var id progressID
	var last row.Row
	var replacement record.Position
	count := 0
	for ; err == nil && p.isAtVersionOf(h); count++ {
		p.addRow(h, p.nextVersion, p.versionReplacement)
		last = row.Row{Key: h.key, Revision: p.nextVersion.Revision, IsTombstone: p.nextVersion.IsTombstone}
		replacement = p.versionReplacement
		if count == minSeekVersionCount {
			id = newProgressID("%d %d %d %d %q", w.logEnd.Epoch, w.Query.Kind, p.index, p.deletionIndex, h.key)
			if saved, isFound := scans.find(id); isFound && saved.isValidFor(p.versionScan.layers) {
				p.addHistory(h, &saved.history)
				if err = p.openVersionsAt(saved.last); err != nil {
					return err
				}
				continue
			}
		}
		err = cmp.Or(p.advanceVersions(), w.countWork(1))
	}
	if count > minSeekVersionCount {
		next := versionScan{history: *h, last: last.GetVersionKey(replacement, false)}
		next.history.past.value.data, next.history.current = bytes.Clone(h.past.value.data), recordState{}
		for _, l := range p.versionScan.layers {
			next.runs = append(next.runs, l.run)
		}
		scans.save(id, next, next.history.getMemoryBytes()+countKeyBytes(&next.last), func(old *versionScan) bool {
			return old.isValidFor(p.versionScan.layers) && old.last.Compare(&next.last) > 0
		})
	}
	return err
}

// addHistory is addRow for all rows that another scan has read of the key.
func (p *pastScan) addHistory(h, other *keyHistory) {
	if !other.first.IsZero() && (h.first.IsZero() || h.first.IsAfter(other.first)) {
		h.first = other.first
	}
	h.last, h.lastEdit = record.MaxPosition(h.last, other.last), record.MaxPosition(h.lastEdit, other.lastEdit)
	h.lastExpiry = record.MaxPosition(h.lastExpiry, other.lastExpiry)
	// A record that expires is from a later cluster version, so this scan has read it too.
	if other.past.revision.IsAfter(h.past.revision) {
		h.past = other.past
	}
}
