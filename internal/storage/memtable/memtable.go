// Package memtable indexes the log entries that no table covers yet.
//
// The index refers to entries by number and offset, so it copies no names or values and gives the
// garbage collector one pointer an entry to follow. A hash table finds an account, and each account
// has a sorted array of row numbers. A write that is the first of its account, or has its highest
// key, reads no earlier entry, each of which would be a cache miss. Any other searches and shifts
// the array, which MaxRowCount keeps short.
package memtable

import (
	"slices"
	"unsafe"

	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
)

// MaxRowCount is the number of rows or entries at which a memtable is full.
const MaxRowCount = 1 << 14

// Memory use, including the average slack of growing slices and maps.
const (
	memtableOverheadBytes = 512
	entryOverheadBytes    = 72
	rowOverheadBytes      = 44
	accountOverheadBytes  = 92
	// allocatorSlackDivisor estimates the rounding of an entry to its size class.
	allocatorSlackDivisor = 16
)

// Memtable holds consecutive entries of one shard. Once its owner stops calling Add, it is safe
// for concurrent use. The zero Memtable is empty.
type Memtable struct {
	// entries, requests and rows only grow, so a copy of their slice headers is a snapshot.
	entries  []record.Entry
	requests []dedupe.Request
	rows     []rowLocation
	accounts accountTable
	// orders holds the sorted row numbers of every account. An array that outgrows its capacity
	// moves to the end.
	orders []uint32

	sizeBytes        int64
	maxRequestTimeMs int64
}

// rowLocation finds the parts of one operation in its entry.
type rowLocation struct {
	entry                                     uint32
	collectionOffset, nameOffset, valueOffset uint32
	// valueLength is negative for a tombstone.
	valueLength                  int32
	collectionLength, nameLength uint16
}

// getOffset returns the offset of part, which is empty or aliases entry.
func getOffset(entry record.Entry, part []byte) uint32 {
	if len(part) == 0 {
		return 0
	}
	return uint32(uintptr(unsafe.Pointer(&part[0])) - uintptr(unsafe.Pointer(&entry[0]))) // The addresses are only subtracted.
}

// Add appends an entry with its request, which is nil for an EntryStart. For an EntryWrite, write
// is entry.Write() and accountHash is its account's hash; otherwise write is nil.
func (m *Memtable) Add(entry record.Entry, request *dedupe.Request, write *record.Write, accountHash uint64) {
	entryNumber := uint32(len(m.entries))
	m.entries = append(m.entries, entry)
	m.sizeBytes += int64(len(entry) + len(entry)/allocatorSlackDivisor + entryOverheadBytes)
	if request != nil {
		m.requests = append(m.requests, *request)
		m.maxRequestTimeMs = max(m.maxRequestTimeMs, request.Key.TimeMs())
	}
	if write == nil {
		return
	}
	state := m.accounts.findOrAdd(newAccountID(write.Account, accountHash))
	state.lastEntry, state.nameOffset, state.nameLength = entryNumber, uint16(getOffset(entry, write.Account)), uint16(len(write.Account))
	if write.DeleteAccount {
		state.deletionEntryPlusOne, state.orderCount = entryNumber+1, 0
	}
	for _, operation := range write.Operations() {
		location := rowLocation{
			entry:            entryNumber,
			collectionOffset: getOffset(entry, operation.Collection), collectionLength: uint16(len(operation.Collection)),
			nameOffset: getOffset(entry, operation.Key), nameLength: uint16(len(operation.Key)),
			valueOffset: getOffset(entry, operation.Value), valueLength: int32(len(operation.Value)),
		}
		if operation.Delete {
			location.valueLength = -1
		}
		m.rows = append(m.rows, location)
		m.sizeBytes += rowOverheadBytes
		m.insertLastRow(state, operation.Collection, operation.Key)
	}
}

func (m *Memtable) getName(state *accountState) []byte {
	return m.entries[state.lastEntry][state.nameOffset:][:state.nameLength]
}

func (m *Memtable) getRows(state *accountState) sortedRows {
	return sortedRows{m.entries, m.rows, m.orders[state.orderOffset:][:state.orderCount]}
}

func (m *Memtable) insertLastRow(state *accountState, collection, name []byte) {
	rowNumber, rows := uint32(len(m.rows)-1), m.getRows(state)
	index, summary := len(rows.order), summarizeKey(collection, name)
	if index > 0 && !summary.isCertainlyAfter(&state.lastKey) && rows.compare(index-1, collection, name) >= 0 {
		if index = rows.search(collection, name); rows.compare(index, collection, name) == 0 {
			rows.order[index] = rowNumber
			return
		}
	} else {
		state.lastKey = summary
	}
	if state.orderCount == state.orderCapacity {
		state.orderOffset, state.orderCapacity = uint32(len(m.orders)), max(1, 2*state.orderCapacity)
		m.orders = slices.Grow(m.orders, int(state.orderCapacity))[:state.orderOffset+state.orderCapacity]
		copy(m.orders[state.orderOffset:], rows.order)
	}
	state.orderCount++
	order := m.orders[state.orderOffset:][:state.orderCount]
	copy(order[index+1:], order[index:])
	order[index] = rowNumber
}

// FindAccount returns the memtable's part of an account. It is valid until the next Add, unless
// it is detached.
func (m *Memtable) FindAccount(name []byte, hash uint64) (Account, bool) {
	state := m.accounts.find(newAccountID(name, hash))
	if state == nil {
		return Account{}, false
	}
	return m.getAccount(state), true
}

func (m *Memtable) getAccount(state *accountState) Account {
	account := Account{Name: m.getName(state), Revision: m.entries[state.lastEntry].Position(), PinnedBytes: m.SizeBytes(), rows: m.getRows(state)}
	if state.deletionEntryPlusOne > 0 {
		account.DeletionIndex = m.entries[state.deletionEntryPlusOne-1].Position().Index
	}
	return account
}

// Snapshot returns a copy that supports Sort and is unaffected by later calls of m.Add.
func (m *Memtable) Snapshot() *Memtable {
	return &Memtable{entries: m.entries, rows: m.rows, accounts: accountTable{states: slices.Clone(m.accounts.states)}, orders: slices.Clone(m.orders)}
}

// IsFull reports whether the memtable has reached MaxRowCount.
func (m *Memtable) IsFull() bool { return max(len(m.rows), len(m.entries)) >= MaxRowCount }

// SizeBytes estimates the memory of the entries and the index.
func (m *Memtable) SizeBytes() int64 {
	if len(m.entries) == 0 {
		return 0
	}
	return memtableOverheadBytes + m.sizeBytes + int64(len(m.accounts.states))*accountOverheadBytes
}

// Requests returns the requests of the entries.
func (m *Memtable) Requests() []dedupe.Request { return m.requests }

// FirstIndex returns the log index of the first entry of a non-empty memtable.
func (m *Memtable) FirstIndex() uint64 { return m.entries[0].Position().Index }

// GetCheckpoint returns the last position and the highest request timestamp of a non-empty memtable.
func (m *Memtable) GetCheckpoint() record.Checkpoint {
	return record.Checkpoint{Position: m.entries[len(m.entries)-1].Position(), MaxRequestTimeMs: m.maxRequestTimeMs}
}
