package reader

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// minSeekVersionCount versions of a key are read before the first seek, which decodes a block of each layer.
// It must be at least 2, so that keyHistory.first differs from last whenever the key has two writes.
const minSeekVersionCount = 1024

var (
	errDeletedSince  = record.Errorf(record.CodeNotFound, "the account was deleted after that time")
	errNoPastRecords = record.Errorf(record.CodeNotFound, "the account had no records then, or was deleted since")
	errExpiryUnknown = record.Errorf(record.CodeInvalidArgument,
		"the rollback would restore a record without its expiry, which this client does not support: upgrade it")
)

// keyHistory is what the rows and versions of one key say about a past log index.
type keyHistory struct {
	key row.Key
	// first and last are the key's oldest and newest put or delete that the scan has read.
	first, last record.Position
	// lastExpiry is the newest delete for an expiry, and lastEdit the newest of the other writes.
	lastEdit, lastExpiry record.Position
	// The revision of past is zero if no row is that old.
	past, current recordState
	// isLookedUp says that past reflects the runs that the scan leaves out. hasRow says that the page has the key.
	isLookedUp, hasRow bool
}

// hasExpired reports whether the key's last write is the delete for an expiry.
func (h *keyHistory) hasExpired() bool { return !h.last.IsZero() && h.last == h.lastExpiry }

// getEditRevision returns the key's last write, unless that is the expiry of a put after logIndex. The put has asked
// for its expiry, so that counts as no edit of another writer.
func (h *keyHistory) getEditRevision(logIndex uint64) record.Position {
	if h.hasExpired() && h.lastEdit.Index > logIndex {
		return h.lastEdit
	}
	return h.last
}

type recordState struct {
	revision    record.Position
	exists      bool
	value       lazyValue
	expiresAtMs int64
}

// pastScan joins an account's rows with its version rows. It reads no value.
type pastScan struct {
	index, deletionIndex uint64
	// cursorIndex is that of the revision which skipCursor looks for, or 0.
	cursorIndex uint64
	// A past record that has expired by expiredThroughMs counts as absent.
	expiredThroughMs int64
	rows             *row.FullMerger
	versionScan      *scan
	versions         row.Iterator
	// nextRow and nextVersion are nil at the end. nextVersion has the key of its record.
	nextRow, nextVersion               *row.Row
	rowReplacement, versionReplacement record.Position
	isNextVersionSeekable              bool
	// rowCount counts the rows and versions that were read, and the equivalent of the seeks.
	rowCount int
	// lastKey is that of the last readNextKey, whose account and collection the next one shares.
	lastKey row.Key
}

func (p *pastScan) advanceRows() (err error) {
	for {
		p.nextRow, p.rowReplacement, err = p.rows.Next()
		if p.nextRow == nil || !p.nextRow.Revision.IsZero() {
			return err
		}
	}
}

func (p *pastScan) advanceVersions() error {
	for {
		next, err := p.versions.Next()
		p.nextVersion = nil
		if next == nil {
			return err
		}
		if !next.Revision.IsZero() {
			original, replacement := next.GetOriginal()
			original.Loader = next.Loader
			p.nextVersion, p.versionReplacement = &original, replacement
			p.isNextVersionSeekable = next.IsSeekableVersion()
			return nil
		}
	}
}

// seekVersions skips the seekable versions of key that follow nextVersion, but for the last one through index
// and the last one through cursorIndex.
func (p *pastScan) seekVersions(key *row.Key) error {
	var targetIndex uint64
	for _, index := range []uint64{p.index, p.cursorIndex} {
		if index < p.nextVersion.Revision.Index {
			targetIndex = max(targetIndex, index)
		}
	}
	return p.openVersionsAt(key.GetVersionSeekKey(targetIndex))
}

func (p *pastScan) openVersionsAt(start row.Key) error {
	c := p.versionScan
	c.bounds.Start = start
	// The next round reads ahead by the page's work so far, so one seek fetches little, and many share their GETs.
	c.plannedRowCount, c.isSequential = min(p.rowCount, maxScanRowCount)/roundGrowthFactor, false
	p.versions = c.open(nil)
	startRoundCount := c.source.roundCount
	err := p.advanceVersions()
	p.rowCount += (c.source.roundCount - startRoundCount) * maxScanRowCount / maxPageRoundCount
	return err
}

// addRow takes a row of h.key, which is the current one if replacement is zero.
func (p *pastScan) addRow(h *keyHistory, next *row.Row, replacement record.Position) {
	p.rowCount++
	if next.Revision.Index < p.deletionIndex {
		return
	}
	if h.first.IsZero() || h.first.IsAfter(next.Revision) {
		h.first = next.Revision
	}
	h.last = record.MaxPosition(h.last, record.MaxPosition(next.Revision, replacement))
	if next.IsExpiry {
		h.lastExpiry = record.MaxPosition(h.lastExpiry, next.Revision)
	} else {
		h.lastEdit = record.MaxPosition(h.lastEdit, next.Revision)
	}
	if next.Revision.Index <= p.index && next.Revision.IsAfter(h.past.revision) {
		// A merge may have dropped the tombstone that replaced the row.
		isDeleted := next.IsTombstone || !replacement.IsZero() && replacement.Index <= p.index
		exists := !isDeleted && !next.IsDue(p.expiredThroughMs)
		h.past = recordState{next.Revision, exists, locateValue(next), next.ExpiresAtMs}
	} else if replacement.IsZero() {
		h.current = recordState{next.Revision, !next.IsTombstone, locateValue(next), next.ExpiresAtMs}
	}
}

func (p *pastScan) isAtVersionOf(h *keyHistory) bool {
	return p.nextVersion != nil && p.nextVersion.Compare(&h.key) == 0
}

// readNextKey returns nil after the last key. It sets current only for a key that has changed since the index. It
// stops before the key's unseekable versions.
func (p *pastScan) readNextKey(countWork func(rowCount int) error) (h *keyHistory, err error) {
	first := p.nextRow
	if first == nil || p.nextVersion != nil && p.nextVersion.Compare(&first.Key) < 0 {
		first = p.nextVersion
	}
	if first == nil {
		return nil, nil
	}
	p.lastKey, _ = first.CloneAfter(&p.lastKey)
	h = &keyHistory{key: p.lastKey}
	for err == nil && p.nextRow != nil && p.nextRow.Compare(&h.key) == 0 {
		p.addRow(h, p.nextRow, p.rowReplacement)
		err = cmp.Or(p.advanceRows(), countWork(1))
	}
	for count := 1; err == nil && p.isAtVersionOf(h) && p.isNextVersionSeekable; count++ {
		p.addRow(h, p.nextVersion, p.versionReplacement)
		if count >= minSeekVersionCount {
			err = p.seekVersions(&h.key)
		} else {
			err = p.advanceVersions()
		}
		err = cmp.Or(err, countWork(1))
	}
	return h, err
}

// pastWriter writes a page about the past of one account.
type pastWriter struct {
	pageWriter
	scan              pastScan
	encodedDifference []byte
	// copiedBytes is the pool's memory for the values of the current batch.
	copiedBytes int64
	logEnd      record.Position
	// skippedEnd, unless nil, is the end of the page's skippedRange. It is final once hasSelectedKey is set.
	skippedEnd     *row.Key
	hasSelectedKey bool
}

// getExpiryTimeMs returns the time by which the records of the query's past had expired.
func getExpiryTimeMs(query *record.Query) int64 {
	if query.IsExportAtRevision() {
		return query.NowMs
	}
	return query.AtUs / 1000
}

// AppendPastPage appends the result of a query about the past as of the log index, which
// must be within the manifest's history. An export's page names index+1 as its snapshot. An account has
// no past before its last deletion, as if its next write had first created it. A difference restores no record
// that has expired by expiredThroughMs.
func (v *View) AppendPastPage(
	dst []byte, s *Source, request Request, index uint64, logEnd record.Position, expiredThroughMs int64,
) ([]byte, error) {
	query := request.Query
	request.Snapshot = index + 1
	w := pastWriter{
		pageWriter: pageWriter{Request: request, source: s, view: v, data: dst, limit: query.Limit},
		scan: pastScan{
			index: index, cursorIndex: query.CursorRevision.Index, expiredThroughMs: getExpiryTimeMs(query),
		},
		logEnd: logEnd,
	}
	if query.Kind == record.QueryDifference {
		w.scan.expiredThroughMs = max(w.scan.expiredThroughMs, expiredThroughMs)
	} else if query.IsExportAtRevision() {
		w.Snapshot = 0
	}
	layers, err := w.listLayers()
	switch {
	case err != nil:
	case query.Kind == record.QueryChangedKeys:
		err = w.writeChangedKeys(layers)
		w.revision = logEnd
	case w.scan.deletionIndex == w.revision.Index:
		err = errAccountNotFound
	case query.Kind == record.QueryDifference:
		err = w.writeDifferences(layers)
	default:
		err = w.writePastRecords(layers)
	}
	if err != nil {
		w.saveSkippedRange()
	}
	return w.finish(err)
}

// listLayersOf continues past the run of a deletion, whose overflow run has later versions.
func (w *pastWriter) listLayersOf(runs []manifest.Run) (layers []layer, err error) {
	for !w.view.hidesTables() {
		view, count := View{Manifest: &manifest.Manifest{Runs: runs}}, len(layers)
		layers, err = view.appendLayers(layers, w.source, &row.Key{Account: w.Query.Account})
		if err != nil || len(layers) == count || layers[len(layers)-1].account.DeletionIndex == 0 {
			break
		}
		runs = listRunsAfter(runs, layers[len(layers)-1])
	}
	return layers, err
}

// listLayers also finds the account's revision and deletion.
func (w *pastWriter) listLayers() (layers []layer, err error) {
	for _, part := range w.view.Memtables {
		w.revision = record.MaxPosition(w.revision, part.Revision)
		w.scan.deletionIndex = max(w.scan.deletionIndex, part.DeletionIndex)
	}
	layers, err = w.listLayersOf(w.view.Manifest.Runs)
	for _, l := range layers {
		w.revision = record.MaxPosition(w.revision, l.account.Revision)
		w.scan.deletionIndex = max(w.scan.deletionIndex, l.account.DeletionIndex)
	}
	return slices.DeleteFunc(layers, func(l layer) bool { return l.account.Revision.Index < w.scan.deletionIndex }), err
}

func listRunsAfter(runs []manifest.Run, l layer) []manifest.Run {
	return runs[slices.IndexFunc(runs, l.run.Equal)+1:]
}

// openScanAfterCursor also passes the keys that an earlier attempt has skipped.
func (w *pastWriter) openScanAfterCursor(layers []layer) (err error) {
	if w.skippedEnd, err = w.findSkippedEnd(); err != nil {
		return err
	}
	hasCursor := len(w.Query.Collection) > 0
	if hasCursor || w.skippedEnd == nil {
		err = w.openScan(layers)
	}
	if err == nil && hasCursor {
		err = w.skipCursor()
	}
	if err == nil && w.skippedEnd != nil {
		err = w.openScanAt(layers, w.skippedEnd)
	}
	return err
}

func (w *pastWriter) getCursor() *row.Key {
	return &row.Key{Account: w.Query.Account, Collection: w.Query.Collection, Name: w.Query.Key}
}

// openScan starts at the query's cursor.
func (w *pastWriter) openScan(layers []layer) error { return w.openScanAt(layers, w.getCursor()) }

func (w *pastWriter) openScanAt(layers []layer, start *row.Key) error {
	query, firstVersion := w.Query, start.GetFirstVersionKey()
	newScan := func(bounds row.Range) *scan {
		return &scan{
			source: w.source, layers: layers, bounds: bounds, expectedRowCount: w.limit + 1, pageRowCount: w.limit,
			isKeysOnly: true,
		}
	}
	rows := newScan(getAccountRange(query.Account, start.Collection, start.Name))
	inputs := []row.Iterator{}
	for index := range w.view.Memtables {
		part := &w.view.Memtables[index]
		inputs = append(inputs, part.IterateRows(&rows.bounds, false, 0))
		if query.Kind != record.QueryChangedKeys || part.HasExpiryDelete() {
			inputs = append(inputs, part.SelectReplacedRows(w.scan.index).IterateRows(&rows.bounds, false, 0))
		}
	}
	for index := range layers {
		inputs = append(inputs, &layerIterator{
			scan: rows, cursor: newBlockCursor(rows, &layers[index], &rows.bounds),
		})
	}
	w.scan.rows = row.NewFullMerger(inputs)
	w.scan.versionScan = newScan(row.Range{
		Start: firstVersion, End: row.Key{Account: query.Account, Collection: row.MaxName, Name: row.MaxName},
	})
	w.scan.versions = w.scan.versionScan.open(nil)
	if err := w.scan.advanceRows(); err != nil {
		return err
	}
	return w.scan.advanceVersions()
}

// skipCursor fails if the write that the previous page showed for its last key is gone. That reveals a
// deletion of the account since then, even after the erasure has removed the deletion itself.
func (w *pastWriter) skipCursor() error {
	switch h, err := w.readNextKey(); {
	case err != nil:
		return err
	case h == nil || !bytes.Equal(h.key.Collection, w.Query.Collection) || !bytes.Equal(h.key.Name, w.Query.Key):
		// A reported loss can remove the cursor's key alone.
		return errAccountNotFound
	case h.past.exists || !h.first.IsZero() && !h.first.IsAfter(w.Query.CursorRevision):
		return nil
	default:
		return errAccountNotFound
	}
}

func (w *pastWriter) readNextKey() (*keyHistory, error) {
	h, err := w.scan.readNextKey(w.countWork)
	if h != nil && err == nil && w.scan.isAtVersionOf(h) {
		err = w.readUnseekableVersions(h)
	}
	if err != nil {
		return nil, err
	}
	return h, nil
}

// writePastRecords gives the page a revision only if the account has not changed since the index. The rows
// do not show an earlier one, because the last write before the index may have left none.
//
// An account that had no record at the index is not found, even if it existed. Once merges have dropped its
// deleted records, a later write would make it look newly created, and so change the answer.
func (w *pastWriter) writePastRecords(layers []layer) error {
	err := w.openScanAfterCursor(layers)
	if err == nil {
		err = w.writeKeys(nil, func(h *keyHistory) bool { return h.past.exists || w.needsDelete(h) })
	}
	switch isWhole := !w.hasMore && len(w.Query.Collection) == 0; {
	case err != nil:
	case isWhole && w.rowCount == 0:
		return errNoPastRecords
	case w.Query.IsExportAtRevision():
		w.revision = w.Query.CursorRevision
	case w.revision.Index > w.scan.index:
		w.revision = record.Position{}
	}
	return err
}

// needsDelete reports whether an export at a revision would omit a record whose delete is not logged yet.
func (w *pastWriter) needsDelete(h *keyHistory) bool {
	return w.Query.Kind == record.QueryExport && h.last == h.past.revision &&
		h.past.expiresAtMs != 0 && h.past.expiresAtMs <= w.Query.NowMs
}

// writeDifferences scans only the layers with writes after the index, and looks their keys up in the others.
func (w *pastWriter) writeDifferences(layers []layer) error {
	deletionIndex, err := w.findLaterDeletion()
	if err != nil {
		return err
	} else if deletionIndex != 0 {
		return errDeletedSince
	}
	changed, olderRuns := w.splitLayers(layers)
	if err := w.openScanAfterCursor(changed); err != nil {
		return err
	}
	return w.writeKeys(olderRuns, func(h *keyHistory) bool { return h.last.Index > w.scan.index })
}
