package memtable

import (
	"bytes"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// sortedRows is the rows of one account in key order.
type sortedRows struct {
	entries   []record.Entry
	locations []rowLocation
	order     []uint32
}

func (r *sortedRows) compare(index int, collection, name []byte) int {
	location := &r.locations[r.order[index]]
	entry := r.entries[location.entry]
	if order := bytes.Compare(entry[location.collectionOffset:][:location.collectionLength], collection); order != 0 {
		return order
	}
	return bytes.Compare(entry[location.nameOffset:][:location.nameLength], name)
}

// search returns the index of the first row at or after (collection, name).
func (r *sortedRows) search(collection, name []byte) int {
	return sort.Search(len(r.order), func(index int) bool { return r.compare(index, collection, name) >= 0 })
}

// Account is what one memtable holds of an account: the rows written after DeletionIndex.
type Account struct {
	Name          []byte
	Revision      record.Position
	DeletionIndex uint64
	// PinnedBytes is the memory that stays reachable through this value.
	PinnedBytes int64
	rows        sortedRows
}

// Detach makes a safe for concurrent use and independent of later writes to its memtable.
func (a *Account) Detach() { a.rows.order = slices.Clone(a.rows.order) }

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
	dst.Value = entry[location.valueOffset:][:max(0, location.valueLength)]
	dst.Revision, dst.DeletionIndex, dst.IsTombstone = entry.Position(), 0, location.valueLength < 0
}

// FindRow stores the record or tombstone of key in dst, if there is one.
func (a *Account) FindRow(key *row.Key, dst *row.Row) bool {
	index := a.rows.search(key.Collection, key.Name)
	if index == len(a.rows.order) || a.rows.compare(index, key.Collection, key.Name) != 0 {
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
	return a.rows.search(key.Collection, key.Name)
}

// IterateRows returns the records and tombstones within bounds.
func (a *Account) IterateRows(bounds *row.Range, isReverse bool) row.Iterator {
	return &accountIterator{account: *a, start: a.searchKey(&bounds.Start), end: a.searchKey(&bounds.End), isReverse: isReverse}
}

type accountIterator struct {
	account    Account
	start, end int
	isReverse  bool
	current    row.Row
}

func (i *accountIterator) Next() (*row.Row, error) {
	switch {
	case i.start >= i.end:
		return nil, nil
	case i.isReverse:
		i.end--
		i.account.readRow(i.end, &i.current)
	default:
		i.account.readRow(i.start, &i.current)
		i.start++
	}
	return &i.current, nil
}
