package reader

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// The work that one read may do on the event loop. Opening a scan counts as scanCost rows.
const (
	maxInlineRowCount = 2048
	maxInlineBytes    = 1 << 20
	scanCost          = 64
)

var (
	errRecordNotFound  = record.Errorf(record.CodeNotFound, "the record does not exist")
	errAccountNotFound = record.Errorf(record.CodeNotFound, "the account does not exist")
)

// pageWriter appends rows to a page until it reaches its limits.
type pageWriter struct {
	source              *Source
	query               *record.Query
	data                []byte
	limit               int
	rowCount, sizeBytes int
	visitedRowCount     int
	hasMore             bool
	revision            record.Position
	snapshot            uint64
}

// add appends next, or sets hasMore if the page is full.
func (w *pageWriter) add(next *record.Row) error {
	rowBytes := len(next.Collection) + len(next.Key) + len(next.Value)
	w.sizeBytes += rowBytes
	if w.hasMore = w.rowCount == w.limit || w.rowCount > 0 && w.sizeBytes > record.MaxPageBytes; w.hasMore {
		return nil
	}
	if !w.source.canBlock() && w.sizeBytes > maxInlineBytes && w.rowCount > 0 {
		return ErrWouldBlock
	}
	// A growing page has spare capacity, and is briefly held twice.
	if err := w.source.reservePage(2 * int64(rowBytes)); err != nil {
		return err
	}
	w.data = record.AppendRow(w.data, next)
	w.rowCount++
	return nil
}

func (w *pageWriter) addRecord(next *row.Row) error {
	result := record.Row{Collection: next.Collection, Key: next.Name, Revision: next.Revision}
	if !w.query.KeysOnly && next.Revision != w.query.IfNotRevision {
		result.Value = next.Value
	}
	return w.add(&result)
}

// readRecord returns the next row of rows that is not a tombstone, or nil.
func (w *pageWriter) readRecord(rows row.Iterator) (*row.Row, error) {
	for {
		if w.visitedRowCount++; w.visitedRowCount > maxInlineRowCount && !w.source.canBlock() {
			return nil, ErrWouldBlock
		}
		if next, err := rows.Next(); next == nil || !next.IsTombstone {
			return next, err
		}
	}
}

func (w *pageWriter) finish(err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return record.AppendPageTrailer(w.data, w.revision, w.snapshot, w.hasMore), nil
}

// AppendPage appends the result of any query but QueryAccounts, and reports its HasMore. The
// page of an export names snapshot.
func (v *View) AppendPage(dst []byte, s *Source, query *record.Query, snapshot uint64) (page []byte, hasMore bool, err error) {
	w := pageWriter{source: s, query: query, data: dst, limit: query.Limit, snapshot: snapshot}
	switch query.Kind {
	case record.QueryRecord:
		err = v.writeRecord(&w, query)
	case record.QueryRecords:
		err = v.writeRecords(&w, newListScan(s, query))
	case record.QueryAccount:
		err = v.writeRevision(&w, query)
	case record.QueryCollections:
		err = v.writeCollections(&w, query)
	case record.QueryExport:
		if err = v.writeRevision(&w, query); err == nil {
			err = v.writeRecords(&w, newExportScan(s, query))
		}
	default:
		err = record.Errorf(record.CodeInvalidArgument, "query kind %d does not read one account", query.Kind)
	}
	page, err = w.finish(err)
	return page, w.hasMore, err
}

func (v *View) writeRecord(w *pageWriter, query *record.Query) error {
	found, err := v.FindRecord(w.source, &row.Key{Account: query.Account, Collection: query.Collection, Name: query.Key})
	if err != nil {
		return err
	}
	if found.Revision.IsZero() {
		return errRecordNotFound
	}
	w.limit = 1
	return w.addRecord(&found)
}

func (v *View) writeRevision(w *pageWriter, query *record.Query) (err error) {
	if w.revision, err = v.FindRevision(w.source, query.Account); err == nil && w.revision.IsZero() {
		return errAccountNotFound
	}
	return err
}

// getAccountRange returns the keys of account from (collection, name) on.
func getAccountRange(account, collection, name []byte) row.Range {
	return row.Range{Start: row.Key{Account: account, Collection: collection, Name: name}, End: row.Key{Account: account, Collection: row.MaxName}}
}

func newListScan(s *Source, query *record.Query) *scan {
	c := &scan{source: s, bounds: getAccountRange(query.Account, query.Collection, query.Start), isReverse: query.Reverse, expectedRowCount: query.Limit + 1}
	c.bounds.End.Collection, c.bounds.End.Name = query.Collection, row.MaxName
	if len(query.End) > 0 {
		c.bounds.End.Name = query.End
	}
	switch {
	case len(query.Key) == 0:
	case query.Reverse && bytes.Compare(query.Key, c.bounds.End.Name) < 0:
		c.bounds.End.Name = query.Key
	case !query.Reverse && bytes.Compare(query.Key, query.Start) >= 0:
		c.bounds.Start.Name = row.GetSuccessor(query.Key)
	}
	if c.bounds.Start.Compare(&c.bounds.End) > 0 {
		c.bounds.End = c.bounds.Start
	}
	return c
}

func newExportScan(s *Source, query *record.Query) *scan {
	bounds := getAccountRange(query.Account, query.Collection, row.GetSuccessor(query.Key))
	return &scan{source: s, bounds: bounds, expectedRowCount: query.Limit + 1, isSequential: true}
}

func (v *View) writeRecords(w *pageWriter, c *scan) error {
	rows, err := c.open(v)
	for err == nil && !w.hasMore {
		var next *row.Row
		if next, err = w.readRecord(rows); next == nil {
			break
		}
		err = w.addRecord(next)
	}
	return err
}

// writeCollections seeks past each collection, so its cost does not depend on their sizes.
func (v *View) writeCollections(w *pageWriter, query *record.Query) error {
	for previous := query.Collection; !w.hasMore; {
		w.visitedRowCount += scanCost
		c := scan{source: w.source, bounds: getAccountRange(query.Account, previous, row.MaxName), expectedRowCount: 1}
		rows, err := c.open(v)
		if err != nil {
			return err
		}
		first, err := w.readRecord(rows)
		if first == nil {
			return err
		}
		previous = bytes.Clone(first.Collection)
		if err := w.add(&record.Row{Collection: previous}); err != nil {
			return err
		}
	}
	return nil
}

// ListAccounts returns the page of a QueryAccounts over immutable memtables and the tables of m.
// It reads no data block. The Source must be able to block.
func ListAccounts(s *Source, memtables []*memtable.Memtable, m *manifest.Manifest, query *record.Query) ([]byte, error) {
	bounds := &row.Range{Start: row.Key{Account: row.GetSuccessor(query.Account)}, End: row.Everything.End}
	var inputs []row.Iterator
	for _, source := range memtables {
		inputs = append(inputs, source.Sort().Iterate(bounds, false))
	}
	var firstTables []*table.Info
	for _, run := range m.Runs {
		if tables := run.FindTables(bounds); len(tables) > 0 {
			firstTables = append(firstTables, tables[0])
			inputs = append(inputs, iterateAccounts(s, tables, bounds))
		}
	}
	_, err := s.LoadMetadata(firstTables...)
	w, accounts := pageWriter{source: s, limit: query.Limit}, row.Merge(inputs, false)
	for err == nil && !w.hasMore {
		var next *row.Row
		if next, err = accounts.Next(); next == nil {
			break
		}
		if !next.IsDeletedAccount() {
			err = w.add(&record.Row{Key: next.Account, Revision: next.Revision})
		}
	}
	return w.finish(err)
}

// iterateAccounts returns the account rows of consecutive tables, each account once.
func iterateAccounts(s *Source, tables manifest.Run, bounds *row.Range) row.Iterator {
	return row.Concatenate(len(tables), func(index int) (row.Iterator, error) {
		rest := *bounds
		if index > 0 {
			rest.Start.Account = row.GetSuccessor(tables[index-1].Last.Account)
		}
		if bytes.Compare(tables[index].Last.Account, rest.Start.Account) < 0 {
			return nil, nil
		}
		loaded, err := s.LoadMetadata(tables[index])
		if err != nil {
			return nil, err
		}
		return loaded[0].IterateAccounts(&rest), nil
	})
}
