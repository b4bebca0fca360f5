package memtable

import (
	"unsafe"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// indexBatchCount bounds the entries and the rows that wait to be indexed, and so the work that
	// falls to a read.
	indexBatchCount = 32
	// entryNamesBytes covers the header and the names of a typical entry with one operation.
	entryNamesBytes = 128
)

// rowLocation finds the parts of one operation in its entry. It fills one cache line.
type rowLocation struct {
	summary                                   keySummary
	entry                                     uint32
	collectionOffset, nameOffset, valueOffset uint32
	// valueLength is negative for a tombstone, and may include hasExpiryBit.
	valueLength                  int32
	collectionLength, nameLength uint16
}

const (
	// hasExpiryBit says that the time of the record's expiry follows its name.
	hasExpiryBit = 1 << 30
	// expiryDeleteLength is the valueLength of a tombstone that an owner has logged for an expired record.
	expiryDeleteLength = -2
)

// getOffset returns the offset of part, which is empty or aliases entry.
func getOffset(entry record.Entry, part []byte) uint32 {
	if len(part) == 0 {
		return 0
	}
	// The addresses are only subtracted.
	return uint32(uintptr(unsafe.Pointer(&part[0])) - uintptr(unsafe.Pointer(&entry[0])))
}

// IsIndexed reports whether Index has nothing to do.
func (m *Memtable) IsIndexed() bool { return m.pendingCount == 0 }

// pendingWrite is an entry whose rows are located, but not yet in its account's order.
type pendingWrite struct {
	id                    AccountID
	entry, rowCount       uint32
	firstExpiryMs         int64
	nameOffset, nameBytes uint16
	isDeletion            bool
}

// Index makes all entries visible to reads. Each pass loads what the next one needs.
func (m *Memtable) Index() {
	start := len(m.entries) - m.pendingCount
	for _, entry := range m.entries[start:] {
		prefetch.LoadBytes(entry, entryNamesBytes)
	}
	rowNumber, accountCount := uint32(len(m.rows)), len(m.accounts.states)
	m.rows = grow(m.rows, m.pendingRowCount)
	m.pendingCount, m.pendingRowCount = 0, 0
	writes := make([]pendingWrite, 0, indexBatchCount)
	for number := start; number < len(m.entries); number++ {
		if m.entries[number].Kind() == record.EntryWrite {
			writes = append(writes, m.locateRows(uint32(number)))
			m.accounts.slots.Prefetch(uint32(writes[len(writes)-1].id.keyedHash))
		}
	}
	for index := range writes {
		m.insertWrite(&writes[index], rowNumber)
		rowNumber += writes[index].rowCount
	}
	m.sizeBytes += int64(len(m.accounts.states)-accountCount) * accountOverheadBytes
}

// locateRows appends the rows of an EntryWrite.
func (m *Memtable) locateRows(entryNumber uint32) pendingWrite {
	entry := m.entries[entryNumber]
	write, firstRowNumber := entry.Write(), len(m.rows)
	var firstExpiryMs int64
	for _, operation := range write.Operations() {
		location := rowLocation{
			summary: summarizeKey(operation.Collection, operation.Key), entry: entryNumber,
			collectionOffset: getOffset(entry, operation.Collection),
			collectionLength: uint16(len(operation.Collection)),
			nameOffset:       getOffset(entry, operation.Key), nameLength: uint16(len(operation.Key)),
			valueOffset: getOffset(entry, operation.Value), valueLength: int32(len(operation.Value)),
		}
		if operation.Delete && entry.IsExpiry(write.ID) {
			location.valueLength = expiryDeleteLength
		} else if operation.Delete {
			location.valueLength = -1
		} else if operation.ExpiresAtMs != 0 {
			location.valueLength |= hasExpiryBit
			m.addExpiry(operation.ExpiresAtMs)
			firstExpiryMs = table.SelectFirstExpiry(firstExpiryMs, operation.ExpiresAtMs)
		}
		m.rows = append(m.rows, location)
	}
	return pendingWrite{
		id: newAccountID(write.Account), entry: entryNumber, rowCount: uint32(len(m.rows) - firstRowNumber),
		nameOffset: uint16(getOffset(entry, write.Account)),
		nameBytes:  uint16(len(write.Account)), isDeletion: write.DeleteAccount, firstExpiryMs: firstExpiryMs,
	}
}

func (m *Memtable) insertWrite(write *pendingWrite, firstRowNumber uint32) {
	state := m.accounts.findOrAdd(write.id)
	state.lastEntry, state.nameOffset, state.nameLength = write.entry, write.nameOffset, write.nameBytes
	if write.isDeletion {
		state.deletionEntryPlusOne, state.orderCount = write.entry+1, 0
	}
	if write.firstExpiryMs != 0 {
		state.lowerFirstExpiry(write.firstExpiryMs)
	}
	for offset := range write.rowCount {
		m.insertRow(state, firstRowNumber+offset)
	}
}

func (m *Memtable) insertRow(state *accountState, rowNumber uint32) {
	location, rows := &m.rows[rowNumber], m.getRows(state)
	if location.valueLength < 0 {
		state.tombstoneCount++
	}
	index := len(rows.order)
	if index > 0 {
		key := location.getKey(m.entries)
		index = rows.search(&key)
		if index < len(rows.order) && rows.compare(index, &key) == 0 {
			rows.order[index] = rowNumber
			return
		}
	}
	if state.orderCount == state.orderCapacity {
		state.orderOffset, state.orderCapacity = uint32(len(m.orders)), max(1, 2*state.orderCapacity)
		m.orders = grow(m.orders, int(state.orderCapacity))[:state.orderOffset+state.orderCapacity]
		copy(m.orders[state.orderOffset:], rows.order)
	}
	state.orderCount++
	order := m.orders[state.orderOffset:][:state.orderCount]
	copy(order[index+1:], order[index:])
	order[index] = rowNumber
}
