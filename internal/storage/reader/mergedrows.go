package reader

import (
	"bytes"
	"slices"
	"sort"
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// mergedRows has the highest records that the tables of one manifest have of a collection. It is immutable.
type mergedRows struct {
	version manifestVersion
	// With isComplete, the tables have no other record of the collection.
	isComplete bool
	// lowestName is a copy of the last name, which every lookup needs and few would otherwise load.
	account, collection, lowestName []byte
	encodedRows
}

// encodedRows is records in descending order.
type encodedRows struct {
	// page has them as a page does, so that a list copies consecutive ones at once. names serves searches.
	page, names []byte
	// offsets has an element for each row, and one for their end.
	offsets   []rowOffsets
	hasExpiry bool
}

// rowOffsets sums the rows before one: their bytes in page and in names, and those that count against MaxPageBytes.
type rowOffsets struct{ page, name, sizeBytes uint32 }

func (e *encodedRows) reset() {
	*e = encodedRows{page: e.page[:0], names: e.names[:0], offsets: append(e.offsets[:0], rowOffsets{})}
}

func (e *encodedRows) add(next *row.Row) {
	added := record.Row{
		Collection: next.Collection, Key: next.Name, Revision: next.Revision, ExpiresAtMs: next.ExpiresAtMs,
		Value: next.Value,
	}
	e.page, e.names = record.AppendRow(e.page, &added), append(e.names, next.Name...)
	sizeBytes := e.offsets[e.getCount()].sizeBytes + uint32(getRowBytes(&added))
	e.offsets = append(e.offsets, rowOffsets{uint32(len(e.page)), uint32(len(e.names)), sizeBytes})
	e.hasExpiry = e.hasExpiry || next.ExpiresAtMs != 0
}

func (e *encodedRows) getCount() int { return len(e.offsets) - 1 }

func (e *encodedRows) getName(index int) []byte {
	return e.names[e.offsets[index].name:e.offsets[index+1].name]
}

// newMergedRows copies its arguments.
func newMergedRows(version manifestVersion, account, collection []byte, rows *encodedRows) *mergedRows {
	m := &mergedRows{version: version, account: account, collection: collection, encodedRows: *rows}
	if m.offsets = slices.Clone(m.offsets); m.getCount() > 0 {
		m.lowestName = m.getName(m.getCount() - 1)
	}
	data := slices.Concat(m.account, m.collection, m.lowestName, m.names, m.page)
	for _, field := range [...]*[]byte{&m.account, &m.collection, &m.lowestName, &m.names, &m.page} {
		*field, data = data[:len(*field)], data[len(*field):]
	}
	return m
}

// getSizeBytes relies on account being the start of the allocation.
func (m *mergedRows) getSizeBytes() int64 {
	return int64(cap(m.account) + cap(m.offsets)*int(unsafe.Sizeof(rowOffsets{})))
}

// prefetch loads what the identification of m and a search near its highest row need.
func (m *mergedRows) prefetch() {
	const prefetchBytes = 256
	prefetch.LoadBytes(m.account[:cap(m.account)], prefetchBytes)
	prefetch.LoadSlice(m.offsets, prefetchBytes)
}

// covers reports whether m has the tables' record with name, if there is one.
func (m *mergedRows) covers(name []byte) bool {
	return m.isComplete || m.getCount() > 0 && bytes.Compare(name, m.lowestName) >= 0
}

// split divides bounds, which are within the collection, into the keys that m covers and the lower ones.
func (m *mergedRows) split(bounds row.Range) (covered, rest row.Range) {
	covered, rest = bounds, bounds
	switch {
	case m.isComplete:
		rest.End = rest.Start
	case m.getCount() == 0:
		covered.Start = covered.End
	default:
		lowest := row.Key{Account: m.account, Collection: m.collection, Name: m.lowestName}
		covered = bounds.Intersect(&row.Range{Start: lowest, End: bounds.End})
		rest = bounds.Intersect(&row.Range{Start: bounds.Start, End: lowest})
	}
	return covered, rest
}

// search returns the first of indexes whose name is at most name, or their End. Most results are near their Start.
func (m *mergedRows) search(indexes row.Interval, name []byte) int {
	isAtMost := func(index int) bool { return bytes.Compare(m.getName(index), name) <= 0 }
	start, width := indexes.Start, 1
	for ; start+width <= indexes.End && !isAtMost(start+width-1); width *= 2 {
		start += width
	}
	count := min(width-1, indexes.End-start)
	return start + sort.Search(count, func(offset int) bool { return isAtMost(start + offset) })
}

// countRowsFrom returns the number of rows whose name is at least name, and whether the last of them has name.
func (m *mergedRows) countRowsFrom(name []byte) (count int, isFound bool) {
	if order := bytes.Compare(name, m.lowestName); order <= 0 {
		return m.getCount(), order == 0 && m.getCount() > 0
	}
	count = m.search(row.Interval{End: m.getCount()}, name)
	if count < m.getCount() && bytes.Equal(m.getName(count), name) {
		return count + 1, true
	}
	return count, false
}

func (m *mergedRows) readRow(index int, dst *row.Row) {
	var found record.Row
	record.ReadRow(new(codec.NewDecoder(m.page[m.offsets[index].page:])), &found)
	*dst = row.Row{
		Key:   row.Key{Account: m.account, Collection: found.Collection, Name: found.Key},
		Value: found.Value, Revision: found.Revision, ExpiresAtMs: found.ExpiresAtMs,
	}
}

type mergedIterator struct {
	merged  *mergedRows
	indexes row.Interval
	current row.Row
}

// start selects the rows of m within bounds, which are within the collection, in descending order.
func (i *mergedIterator) start(m *mergedRows, bounds *row.Range) {
	// That is enough for the processor to go on by itself.
	const prefetchBytes = 1 << 10
	i.merged = m
	i.indexes.Start, _ = m.countRowsFrom(bounds.End.Name)
	i.indexes.End, _ = m.countRowsFrom(bounds.Start.Name)
	prefetch.LoadBytes(m.page[m.offsets[i.indexes.Start].page:], prefetchBytes)
}

func (i *mergedIterator) Next() (*row.Row, error) {
	if i.indexes.IsEmpty() {
		return nil, nil
	}
	i.merged.readRow(i.indexes.TakeNext(false), &i.current)
	return &i.current, nil
}

// addMergedRows takes the next rows of i that precede other, which may be nil, and appends them in one copy. It takes
// none if addRecord would do more than append each, or could end the page.
func (w *pageWriter) addMergedRows(i *mergedIterator, other *row.Row) error {
	m, start := i.merged, i.indexes.Start
	end := min(i.indexes.End, start+w.limit-w.rowCount)
	if end <= start || m.hasExpiry || w.Recorder != nil || w.Query.KeysOnly || !w.Query.IfNotRevision.IsZero() {
		return nil
	}
	if other != nil {
		end = m.search(row.Interval{Start: start, End: end}, other.Name)
	}
	first, last := &m.offsets[start], &m.offsets[end]
	encoded, sizeBytes := m.page[first.page:last.page], int(last.sizeBytes-first.sizeBytes)
	if w.sizeBytes+sizeBytes > record.MaxPageBytes || !w.hasCapacity(len(encoded)) {
		return nil
	}
	i.indexes.Start, w.data = end, append(w.data, encoded...)
	w.rowCount, w.sizeBytes = w.rowCount+end-start, w.sizeBytes+sizeBytes
	return w.countWork(end - start + sizeBytes/bytesPerRow)
}
