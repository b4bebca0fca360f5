// Package memtable indexes the log entries that no table covers yet.
//
// The index refers to entries by number and offset, so it copies no names or values and gives the
// garbage collector one pointer an entry to follow. A hash table finds an account, and each account
// has a sorted array of row numbers. A row that has its account's highest key is appended. Any
// other searches and shifts the array, which MaxRowCount keeps short.
//
// A node has hundreds of memtables, so nearly every access to one misses the CPU cache. Add
// therefore only appends, and entries are indexed in batches whose misses overlap, or when a read
// needs them.
package memtable

import (
	"math/bits"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
)

// MaxRowCount is the number of rows or entries at which a memtable is full.
const MaxRowCount = 1 << 14

// Memory use, including the average slack of growing slices.
const (
	memtableOverheadBytes = 512
	entryOverheadBytes    = 80
	rowOverheadBytes      = 92
	accountOverheadBytes  = 72
	// allocatorSlackDivisor estimates the rounding of an entry to its size class, or its share of a
	// slab's unused end.
	allocatorSlackDivisor = 16
)

const (
	maxSlabBytes      = 64 << 10
	minSlabEntryCount = 12
)

// Memtable holds consecutive entries of one shard. After a call of Index it is safe for concurrent
// use, until the next Add. The zero Memtable is empty.
type Memtable struct {
	appendState

	// lastSource is the last entry that has a source position, or nil.
	lastSource record.Entry

	first    record.Position
	rows     []rowLocation
	accounts accountTable
	// orders holds the sorted row numbers of every account. An array that outgrows its capacity
	// moves to the end.
	orders []uint32

	// NextExpiryMs is the first expiry that TakeExpiredKeys has not passed, or 0. Only the owner's loop may use it.
	NextExpiryMs int64
	expiries     []rowExpiry
}

// appendState is the two cache lines that a write uses.
type appendState struct {
	// entries, requests and Memtable.rows only grow, so a copy of their slice headers is a snapshot.
	entries  []record.Entry
	requests []dedupe.Request
	// slab is the unused part of the memory from which Allocate takes entries.
	slab             []byte
	sizeBytes        int64
	maxRequestTimeMs int64
	last             record.Position
	// The last pendingCount entries, which have pendingRowCount of the rowCount rows, are not indexed.
	rowCount, pendingRowCount, pendingCount int
}

// grow allocates space for count more elements. It grows by half, because the quarter that append adds
// to a large slice would copy each element five times.
func grow[T any](elements []T, count int) []T {
	if len(elements)+count <= cap(elements) {
		return elements
	}
	return append(make([]T, 0, len(elements)+max(count, len(elements)/2, 4)), elements...)
}

// Prefetch loads what Allocate and Add read.
func (m *Memtable) Prefetch() { prefetch.Load(&m.appendState) }

// Allocate returns an empty slice with space for the next entry, or nil if that should be an object of
// its own. Entries that share a slab cost the garbage collector one cache miss and not one each.
func (m *Memtable) Allocate(sizeBytes int) []byte {
	// These arrive while the caller fills the entry.
	prefetch.LoadNext(m.entries)
	prefetch.LoadNext(m.requests)
	if sizeBytes > len(m.slab) {
		// A power of two is a size class, and at most a quarter of the memtable is unused.
		slabBytes := min(1<<bits.Len64(uint64(m.sizeBytes))/8, maxSlabBytes)
		if slabBytes < minSlabEntryCount*sizeBytes {
			return nil
		}
		m.slab = make([]byte, slabBytes)
	}
	allocated := m.slab[:0:sizeBytes]
	m.slab = m.slab[sizeBytes:]
	return allocated
}

// Add appends an entry with rowCount operations. request is nil unless it is a write or a rejection.
func (m *Memtable) Add(entry record.Entry, request *dedupe.Request, rowCount int) {
	m.last = entry.Position()
	if len(m.entries) == 0 {
		m.first, m.sizeBytes = m.last, memtableOverheadBytes
	}
	if entry.HasSource() {
		m.lastSource = entry
	}
	m.entries = append(grow(m.entries, 1), entry)
	m.rowCount, m.pendingRowCount, m.pendingCount = m.rowCount+rowCount, m.pendingRowCount+rowCount, m.pendingCount+1
	m.sizeBytes += int64(len(entry) + len(entry)/allocatorSlackDivisor + entryOverheadBytes + rowCount*rowOverheadBytes)
	if request != nil {
		m.requests = append(grow(m.requests, 1), *request)
		m.maxRequestTimeMs = max(m.maxRequestTimeMs, request.Key.TimeMs())
	}
	if max(m.pendingCount, m.pendingRowCount) >= indexBatchCount {
		m.Index()
	}
}

func (m *Memtable) getName(state *accountState) []byte {
	return m.entries[state.lastEntry][state.nameOffset:][:state.nameLength]
}

func (m *Memtable) getRows(state *accountState) sortedRows {
	return sortedRows{m.entries, m.rows, m.orders[state.orderOffset:][:state.orderCount]}
}

// FindAccount returns the part of an account that is in the indexed entries. It aliases key's name.
// It is valid until the next Add, unless it is detached.
func (m *Memtable) FindAccount(key *AccountKey) (Account, bool) {
	state := m.accounts.find(key.id)
	if state == nil {
		return Account{}, false
	}
	return m.getAccount(key.name, state), true
}

func (m *Memtable) getAccount(name []byte, state *accountState) Account {
	account := Account{
		Name: name, Revision: m.getPosition(state.lastEntry), rows: m.getRows(state),
		PinnedBytes: m.SizeBytes(), FirstIndex: m.first.Index, tombstoneCount: int(state.tombstoneCount),
		FirstExpiryMs: int64(state.firstExpirySeconds) * 1000,
	}
	if state.deletionEntryPlusOne > 0 {
		account.DeletionIndex = m.getPosition(state.deletionEntryPlusOne - 1).Index
	}
	return account
}

// getPosition reads the entry only if the memtable spans epochs.
func (m *Memtable) getPosition(entryNumber uint32) record.Position {
	if m.first.Epoch != m.last.Epoch {
		return m.entries[entryNumber].Position()
	}
	return record.Position{Epoch: m.first.Epoch, Index: m.first.Index + uint64(entryNumber)}
}

// Snapshot returns a copy of the indexed entries that supports Sort and is unaffected by later
// calls of m.Add.
func (m *Memtable) Snapshot() *Memtable {
	snapshot := *m
	snapshot.accounts, snapshot.orders = accountTable{states: slices.Clone(m.accounts.states)}, slices.Clone(m.orders)
	return &snapshot
}

// IsFull reports whether the memtable has reached MaxRowCount.
func (m *Memtable) IsFull() bool { return max(m.rowCount, len(m.entries)) >= MaxRowCount }

// SizeBytes estimates the memory of the entries and the index. Index and Allocate change it too.
func (m *Memtable) SizeBytes() int64 { return m.sizeBytes + int64(len(m.slab)) }

// Requests returns the requests of the entries.
func (m *Memtable) Requests() []dedupe.Request { return m.requests }

// GetLastSource returns the last entry that has a source position, or nil.
func (m *Memtable) GetLastSource() record.Entry { return m.lastSource }

// FirstIndex returns the log index of the first entry of a non-empty memtable.
func (m *Memtable) FirstIndex() uint64 { return m.first.Index }

// GetCheckpoint returns the last position and the highest request timestamp of a non-empty memtable.
func (m *Memtable) GetCheckpoint() record.Checkpoint {
	return record.Checkpoint{Position: m.last, MaxRequestTimeMs: m.maxRequestTimeMs}
}
