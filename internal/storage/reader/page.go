package reader

import (
	"errors"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// The work that one read may do on the event loop, and in a task before it yields its processor.
// Opening a scan counts as scanCost rows, a search in the memtables as isolatedRecordCost, and a row as one more for
// each bytesPerRow.
const (
	maxWorkRowCount    = 2048
	scanCost           = 32
	isolatedRecordCost = 4
	bytesPerRow        = 1 << 10
)

var (
	errRecordNotFound  = record.Errorf(record.CodeNotFound, "the record does not exist")
	errAccountNotFound = record.Errorf(record.CodeNotFound, "the account does not exist")
)

// ErrBufferTooSmall reports that the page of a Request with HasFixedBuffer would not fit.
var ErrBufferTooSmall = errors.New("the page exceeds the capacity of its buffer")

// Request is the read of one page.
type Request struct {
	Query *record.Query
	// Epoch is the owner's, for a QueryAtomic in a task.
	Epoch record.Epoch
	// Snapshot is what the page of an export names.
	Snapshot uint64
	// SnapshotRevision, unless zero, is the revision of an export's later page, whose view may have later expiries.
	SnapshotRevision record.Position
	// Recorder may be nil. The read then fails with ErrUnknownEmptyRange instead of passing one.
	Recorder *EmptyRangeRecorder
	// HasFixedBuffer ends the read with ErrBufferTooSmall before a row makes its buffer grow.
	HasFixedBuffer bool
	// SkipsAccountExpiry returns the account's revision even if records have expired. After the deletes of one
	// DueError it is newer than any that preceded an expiry, so a mass expiry delays no read of a revision.
	SkipsAccountExpiry bool
	// OmittedThrough, unless nil, makes an export omit the expired records through that key. A later page of a
	// snapshot cannot see the deletes that follow a DueError.
	OmittedThrough *row.Key
	// EarlyCursor, unless nil, ends the page before the next expired record, instead of with a DueError. It is the
	// last key of the read's previous one.
	EarlyCursor *row.Key
	// DeletedKeys, unless nil, does the same for the lists of a QueryAtomic. It has their cursors, sorted.
	DeletedKeys []row.Key
	// IsLate, unless nil, becomes true when a page of collections or of the past should end with the rows that it has.
	IsLate *atomic.Bool
}

// pageWriter appends rows to a page until it reaches its limits.
type pageWriter struct {
	Request
	source *Source
	view   *View
	// merged, unless nil, stands for the tables.
	merged *mergedRows

	data                     []byte
	limit, rowCount          int
	sizeBytes, reservedBytes int
	hasMore                  bool
	revision                 record.Position
	// workRowCount counts since the read last yielded, and gapCost since its last record.
	workRowCount, gapCost int
	// due is nil until the read meets an expired record.
	due *DueError
}

// beginPart returns the writer of a read within this one. endPart must follow.
func (w *pageWriter) beginPart() pageWriter {
	return pageWriter{Request: w.Request, source: w.source, view: w.view, workRowCount: w.workRowCount, due: w.due}
}

func (w *pageWriter) endPart(part *pageWriter) { w.workRowCount, w.due = part.workRowCount, part.due }

// countWork ends a read on the loop that has done enough. A task yields, or ends with its context.
func (w *pageWriter) countWork(rowCount int) error {
	w.workRowCount += rowCount
	if w.workRowCount <= maxWorkRowCount {
		return nil
	}
	w.workRowCount = 0
	if !w.source.canBlock() {
		return ErrWouldBlock
	}
	return w.source.yield()
}

func (w *pageWriter) isLate() bool { return w.IsLate != nil && w.IsLate.Load() }

// getRowBytes returns what next counts against record.MaxPageBytes.
func getRowBytes(next *record.Row) int { return len(next.Collection) + len(next.Key) + len(next.Value) }

func (w *pageWriter) hasCapacity(addedBytes int) bool {
	return !w.HasFixedBuffer || len(w.data)+addedBytes+maxRowOverheadBytes <= cap(w.data)
}

// add appends next, or sets hasMore if the page is full.
func (w *pageWriter) add(next *record.Row) error {
	rowBytes := getRowBytes(next)
	w.sizeBytes += rowBytes
	w.hasMore = w.rowCount == w.limit || w.rowCount > 0 && w.sizeBytes > record.MaxPageBytes
	if w.hasMore {
		return nil
	}
	if !w.hasCapacity(rowBytes) {
		return ErrBufferTooSmall
	}
	if err := w.countWork(rowBytes / bytesPerRow); err != nil {
		return err
	}
	if err := w.reserveSize(w.sizeBytes); err != nil {
		return err
	}
	w.data = record.AppendRow(w.data, next)
	w.rowCount++
	return nil
}

// reserveSize reserves the memory of a page of sizeBytes, which has spare capacity and is briefly held twice.
func (w *pageWriter) reserveSize(sizeBytes int) error {
	addedBytes := max(sizeBytes-w.reservedBytes, 0)
	if addedBytes == 0 {
		return nil
	}
	w.reservedBytes = sizeBytes
	return w.source.reservePage(2 * int64(addedBytes))
}

func (w *pageWriter) getValueFilter() valueFilter {
	return valueFilter{isKeysOnly: w.Query.KeysOnly, knownRevision: w.Query.IfNotRevision}
}

func (w *pageWriter) addRecord(next *row.Row) error {
	if next.ExpiresAtMs != 0 && w.noteExpiry(next.ExpiresAtMs) {
		if w.canEndBefore(&next.Key) {
			return errEndedEarly
		}
		return w.addDueRecord(&next.Key, next.ExpiresAtMs)
	}
	result := record.Row{Collection: next.Collection, Key: next.Name, Revision: next.Revision}
	if w.Query.AcceptsExpiry {
		result.ExpiresAtMs = next.ExpiresAtMs
	}
	// The row after a full page only shows that there are more.
	if w.rowCount < w.limit && w.getValueFilter().selects(next) {
		if next.Loader != nil {
			if err := next.Loader.LoadValue(); err != nil {
				return err
			}
		}
		result.Value = next.Value
	}
	return w.add(&result)
}

func (w *pageWriter) finish(err error) ([]byte, error) {
	if w.due != nil {
		return nil, w.due
	}
	if errors.Is(err, errEndedEarly) {
		err = w.endEarly()
	}
	if err != nil {
		return nil, err
	}
	return record.AppendPageTrailer(w.data, w.revision, w.Snapshot, w.hasMore), nil
}

// AppendPage appends the result of a query of one account, and reports its HasMore.
func (v *View) AppendPage(dst []byte, s *Source, request Request) (page []byte, hasMore bool, err error) {
	query := request.Query
	s.firstExpiryMs = 0
	w := pageWriter{Request: request, source: s, view: v, data: dst, limit: query.Limit}
	switch query.Kind {
	case record.QueryRecord:
		err = w.writeRecord()
	case record.QueryRecords:
		err = w.writeList()
	case record.QueryAccount, record.QueryWait:
		err = w.writeRevision()
	case record.QueryAtomic:
		err = w.writeAtomicReads()
	case record.QueryCollections:
		err = w.writeCollections()
	case record.QueryExport:
		if w.revision = request.SnapshotRevision; w.revision.IsZero() {
			err = w.writeRevision()
		}
		if err == nil {
			err = w.writeRange(getAccountRange(query.Account, query.Collection, row.GetNextName(query.Key)), false)
		}
	default:
		err = record.Errorf(record.CodeInvalidArgument, "query kind %d does not read one account", query.Kind)
	}
	page, err = w.finish(err)
	return page, w.hasMore, err
}

func (w *pageWriter) writeRecord() error {
	key := row.Key{Account: w.Query.Account, Collection: w.Query.Collection, Name: w.Query.Key}
	found, err := w.view.findRecord(w.source, &key, w.getValueFilter())
	if err != nil {
		return err
	}
	if found.Revision.IsZero() {
		return errRecordNotFound
	}
	w.limit = 1
	return w.addRecord(&found)
}

func (w *pageWriter) writeRevision() (err error) {
	w.revision, err = w.view.FindRevision(w.source, w.Query.Account)
	if err != nil {
		return err
	} else if w.revision.IsZero() {
		return errAccountNotFound
	}
	return w.checkAccountUnexpired()
}
