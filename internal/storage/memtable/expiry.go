package memtable

import (
	"bytes"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// expiryOverheadBytes is the memory of a rowExpiry, with the slack of its slice.
const expiryOverheadBytes = 20

type rowExpiry struct {
	timeMs    int64
	rowNumber uint32
}

// addExpiry precedes the append of a row that expires at timeMs.
func (m *Memtable) addExpiry(timeMs int64) {
	m.expiries = append(grow(m.expiries, 1), rowExpiry{timeMs, uint32(len(m.rows))})
	m.NextExpiryMs, m.sizeBytes = table.SelectFirstExpiry(m.NextExpiryMs, timeMs), m.sizeBytes+expiryOverheadBytes
}

// lowerFirstExpiry rounds down, which keeps a lower bound.
func (s *accountState) lowerFirstExpiry(timeMs int64) {
	seconds := min(max(timeMs/1000, 1), math.MaxUint32)
	s.firstExpirySeconds = uint32(table.SelectFirstExpiry(int64(s.firstExpirySeconds), seconds))
}

// HasExpiryDelete reports whether any row of IterateRows has IsExpiry.
func (a *Account) HasExpiryDelete() bool {
	return slices.ContainsFunc(a.rows.order, func(number uint32) bool {
		return a.rows.locations[number].valueLength == expiryDeleteLength
	})
}

// MayHaveEditAfter reports whether the account has a write after logIndex other than an expiry. It is also true if
// more than maxEntryCount entries of the memtable follow logIndex.
func (a *Account) MayHaveEditAfter(logIndex uint64, maxEntryCount int) bool {
	for number, entry := range slices.Backward(a.rows.entries) {
		if entry.Position().Index <= logIndex {
			break
		}
		if len(a.rows.entries)-number > maxEntryCount || entry.Kind() == record.EntryWrite &&
			bytes.Equal(entry.GetAccount(), a.Name) && !entry.IsExpiry(entry.Write().ID) {
			return true
		}
	}
	return false
}

// TakeExpiredKeys returns the keys of the indexed rows, replaced ones too, that expire from NextExpiryMs through
// nowMs. It then advances NextExpiryMs.
func (m *Memtable) TakeExpiredKeys(nowMs int64) (keys []row.Key) {
	fromMs := m.NextExpiryMs
	m.NextExpiryMs = 0
	for _, expiry := range m.expiries {
		if expiry.timeMs > nowMs {
			m.NextExpiryMs = table.SelectFirstExpiry(m.NextExpiryMs, expiry.timeMs)
		} else if expiry.timeMs >= fromMs {
			location := &m.rows[expiry.rowNumber]
			key, account := location.getKey(m.entries), m.entries[location.entry].Write().Account
			keys = append(keys, row.Key{Account: account, Collection: key.collection, Name: key.name})
		}
	}
	return keys
}
