package memtable

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	recentRowCount = 7
	// A search loads searchedRowCount locations in about the time of one.
	searchedRowCount = 24
	// At most prefetchRowCount rows are loaded together, each up to prefetchRowBytes. The processor's
	// own prefetcher takes over in a longer value.
	prefetchRowCount = 32
	prefetchRowBytes = 2 << 10
	// An iterator that passes its expected rows loads unexpectedRowCount at a time.
	unexpectedRowCount = 6
)

// sortedRows is rows in key order: those of one account, or of all.
type sortedRows struct {
	entries   []record.Entry
	locations []rowLocation
	order     []uint32
}

func (r *sortedRows) compare(index int, key *recordKey) int {
	location := &r.locations[r.order[index]]
	if order := location.summary.compare(&key.summary); order != 0 {
		return order
	}
	stored := location.getKey(r.entries)
	if order := bytes.Compare(stored.collection, key.collection); order != 0 {
		return order
	}
	return bytes.Compare(stored.name, key.name)
}

// search returns the index of the first row at or after key.
func (r *sortedRows) search(key *recordKey) int {
	start, end := 0, len(r.order)
	// The highest rows are loaded at once, and so are the last candidates, instead of one after the other.
	loadedStart := end - len(r.getHighestOrder())
	prefetch.LoadIndexed(r.locations, r.getHighestOrder())
	for pivot := r.selectFirstPivot(); start < end; pivot = (start + end) / 2 {
		if start < loadedStart && end-start <= searchedRowCount {
			prefetch.LoadIndexed(r.locations, r.order[start:end])
			loadedStart = start
		}
		if r.compare(pivot, key) < 0 {
			start = pivot + 1
		} else {
			end = pivot
		}
	}
	return start
}

func (r *sortedRows) getHighestOrder() []uint32 {
	return r.order[max(len(r.order)-searchedRowCount, 0):]
}

// selectFirstPivot splits unevenly, since most keys that are written or read are among an account's highest.
func (r *sortedRows) selectFirstPivot() int {
	return max(len(r.order)-recentRowCount-1, len(r.order)/2)
}

// prefetch loads the rows order[start:end].
func (r *sortedRows) prefetch(start, end int) {
	prefetch.LoadIndexed(r.locations, r.order[start:end])
	for _, number := range r.order[start:end] {
		prefetch.Load(&r.entries[r.locations[number].entry])
	}
	for _, number := range r.order[start:end] {
		r.prefetchEntry(&r.locations[number])
	}
}

func (r *sortedRows) prefetchEntry(location *rowLocation) {
	entry := r.entries[location.entry]
	prefetch.Load(&entry[0])
	prefetch.LoadBytes(entry[location.collectionOffset:],
		min(int(max(0, location.valueLength)&^hasExpiryBit)+entryNamesBytes, prefetchRowBytes))
}

// prefetchAhead takes one step of the loads for each of three rows after index, so a pass that calls
// it for every row finds them all in the cache.
func (r *sortedRows) prefetchAhead(index int) {
	const distance = 4
	if index+3*distance < len(r.order) {
		prefetch.Load(&r.locations[r.order[index+3*distance]])
		prefetch.Load(&r.entries[r.locations[r.order[index+2*distance]].entry])
		r.prefetchEntry(&r.locations[r.order[index+distance]])
	}
}

// Account is what one memtable holds of an account: the rows written after DeletionIndex.
type Account struct {
	Name          []byte
	Revision      record.Position
	DeletionIndex uint64
	// PinnedBytes is the memory that stays reachable through this value. All parts of the memtable that begins at
	// FirstIndex share it.
	PinnedBytes int64
	FirstIndex  uint64
	// FirstExpiryMs is at most the expiry of any row, replaced ones too, or 0 if none has one.
	FirstExpiryMs int64
	rows          sortedRows
	// tombstoneCount is at least the number of tombstones in rows.
	tombstoneCount int
}

// CountRows returns the number of records and tombstones, which is how much Detach appends.
func (a *Account) CountRows() int { return len(a.rows.order) }

// PrefetchOrder precedes PrefetchHighestRows.
func (a *Account) PrefetchOrder() { prefetch.LoadSlice(a.rows.getHighestOrder(), 4*searchedRowCount) }

// PrefetchHighestRows loads what most searches read.
func (a *Account) PrefetchHighestRows() {
	prefetch.LoadIndexed(a.rows.locations, a.rows.getHighestOrder())
}

// Narrow keeps the rows that a scan of bounds can reach before it has taken recordCount records. It keeps any beyond
// the far end of bounds too, which saves a search.
func (a *Account) Narrow(bounds *row.Range, isReverse bool, recordCount int) {
	origin, count := a.searchKey(bounds.GetOrigin(isReverse)), min(max(recordCount, 0), len(a.rows.order))
	if count += a.tombstoneCount; isReverse {
		a.rows.order = a.rows.order[max(origin-count, 0):origin]
	} else {
		a.rows.order = a.rows.order[origin:min(origin+count, len(a.rows.order))]
	}
}

// NarrowToKey drops all rows but the one at which FindRow would find key.
func (a *Account) NarrowToKey(key *row.Key) {
	index := a.searchKey(key)
	a.rows.order = a.rows.order[index:min(index+1, len(a.rows.order))]
}

// Detach makes a safe for concurrent use and independent of later writes to its memtable. It appends what that takes
// to buffer, and returns the result.
func (a *Account) Detach(buffer []uint32) []uint32 {
	extended := append(buffer, a.rows.order...)
	a.rows.order = slices.Clip(extended[len(buffer):])
	return extended
}

// CopyRows makes a independent of its memtable's memory, unless that takes maxBytes or more. The copy has only the
// newest row of each key, so it cannot serve SelectReplacedRows.
func (a *Account) CopyRows(maxBytes int64) (sizeBytes int64, isCopied bool) {
	if sizeBytes = int64(len(a.rows.order)) * rowOverheadBytes; sizeBytes >= maxBytes {
		return 0, false
	}
	var copied sortedRows
	entryNumbers := map[uint32]uint32{}
	for index, rowNumber := range a.rows.order {
		location := a.rows.locations[rowNumber]
		if _, isPresent := entryNumbers[location.entry]; !isPresent {
			entry := a.rows.entries[location.entry]
			if sizeBytes += int64(len(entry)) + entryOverheadBytes; sizeBytes >= maxBytes {
				return 0, false
			}
			entryNumbers[location.entry], copied.entries = uint32(len(copied.entries)), append(copied.entries, entry)
		}
		location.entry = entryNumbers[location.entry]
		copied.locations, copied.order = append(copied.locations, location), append(copied.order, uint32(index))
	}
	for index, entry := range copied.entries {
		copied.entries[index] = bytes.Clone(entry)
	}
	a.rows = copied
	return sizeBytes, true
}

// GetAccountRow returns the account row.
func (a *Account) GetAccountRow() row.Row {
	return row.Row{Key: row.Key{Account: a.Name}, Revision: a.Revision, DeletionIndex: a.DeletionIndex}
}

func (a *Account) readRow(index int, dst *row.Row) {
	location := &a.rows.locations[a.rows.order[index]]
	entry := a.rows.entries[location.entry]
	dst.Account = a.Name
	dst.Collection = entry[location.collectionOffset:][:location.collectionLength]
	dst.Name = entry[location.nameOffset:][:location.nameLength]
	valueLength := max(0, location.valueLength)
	dst.Value, dst.ExpiresAtMs = entry[location.valueOffset:][:valueLength&^hasExpiryBit], 0
	if valueLength&hasExpiryBit != 0 {
		dst.ExpiresAtMs = int64(binary.LittleEndian.Uint64(entry[location.nameOffset+uint32(location.nameLength):]))
	}
	dst.Revision, dst.DeletionIndex, dst.IsTombstone = entry.Position(), 0, location.valueLength < 0
	dst.IsExpiry = location.valueLength == expiryDeleteLength
}

// FindRow stores the record or tombstone of key in dst, if there is one.
func (a *Account) FindRow(key *row.Key, dst *row.Row) bool {
	target := newRecordKey(key.Collection, key.Name)
	index := a.rows.search(&target)
	if index == len(a.rows.order) || a.rows.compare(index, &target) != 0 {
		return false
	}
	a.readRow(index, dst)
	return true
}

// searchKey returns the index of the first row at or after key, which may name any account.
func (a *Account) searchKey(key *row.Key) int {
	switch order := bytes.Compare(key.Account, a.Name); {
	case order < 0:
		return 0
	case order > 0:
		return len(a.rows.order)
	}
	target := newRecordKey(key.Collection, key.Name)
	if len(key.Name) == 0 && (len(a.rows.order) == 0 || a.rows.compare(0, &target) >= 0) {
		return 0
	}
	return a.rows.search(&target)
}

// IterateRows returns the records and tombstones within bounds. The caller is likely to read
// expectedCount of them.
func (a *Account) IterateRows(bounds *row.Range, isReverse bool, expectedCount int) row.Iterator {
	return new(RowIterator).Start(a, bounds, isReverse, expectedCount)
}

// Start is Account.IterateRows in the memory of i.
func (i *RowIterator) Start(a *Account, bounds *row.Range, isReverse bool, expectedCount int) row.Iterator {
	start, end := a.searchKey(&bounds.Start), a.searchKey(&bounds.End)
	i.account, i.start, i.end, i.isReverse = *a, start, end, isReverse
	i.expectedCount, i.prefetchedCount = expectedCount, 0
	i.prefetchRows(max(expectedCount+1, unexpectedRowCount))
	return i
}

// RowIterator visits the rows of an Account.
type RowIterator struct {
	account    Account
	start, end int
	isReverse  bool
	// expectedCount and prefetchedCount count from the next row.
	expectedCount, prefetchedCount int
	current                        row.Row
}

// prefetchRows loads up to count of the next rows.
func (i *RowIterator) prefetchRows(count int) {
	i.prefetchedCount = min(i.end-i.start, count, prefetchRowCount)
	switch {
	case i.prefetchedCount <= 0:
	case i.isReverse:
		i.account.rows.prefetch(i.end-i.prefetchedCount, i.end)
	default:
		i.account.rows.prefetch(i.start, i.start+i.prefetchedCount)
	}
}

// Next implements row.Iterator.
func (i *RowIterator) Next() (*row.Row, error) {
	if i.start >= i.end {
		return nil, nil
	}
	if i.prefetchedCount == 0 {
		i.prefetchRows(max(i.expectedCount, unexpectedRowCount))
	}
	i.expectedCount, i.prefetchedCount = i.expectedCount-1, i.prefetchedCount-1
	if i.isReverse {
		i.end--
		i.account.readRow(i.end, &i.current)
	} else {
		i.account.readRow(i.start, &i.current)
		i.start++
	}
	return &i.current, nil
}
