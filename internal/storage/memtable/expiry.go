package memtable

import (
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
