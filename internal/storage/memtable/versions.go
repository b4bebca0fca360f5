package memtable

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// Entries returns the entries in log order. Later calls of Add do not change the result.
func (m *Memtable) Entries() []record.Entry { return slices.Clip(m.entries) }

// ListReplacedRows returns the rows that Iterate leaves out, by key and then the newest first. Those
// before a deletion of their account are among them.
func (s *Sorted) ListReplacedRows() []row.Row {
	rows := s.rows.appendReplacedRows(nil, nil)
	row.SortVersions(rows)
	return rows
}

// AppendReplacedRows appends, in log order, the account's rows that IterateRows leaves out. It passes
// over all rows of the memtable, so it belongs in a task.
func (a *Account) AppendReplacedRows(dst []row.Row) []row.Row {
	return a.rows.appendReplacedRows(dst, a.Name)
}

// appendReplacedRows appends the rows of account, or of all accounts for nil, that are not in r.order.
func (r *sortedRows) appendReplacedRows(dst []row.Row, account []byte) []row.Row {
	isCurrent := make([]bool, len(r.locations))
	for _, number := range r.order {
		isCurrent[number] = true
	}
	single := Account{rows: sortedRows{r.entries, r.locations, make([]uint32, 1)}}
	for number := range r.locations {
		if isCurrent[number] {
			continue
		}
		single.Name, single.rows.order[0] = r.entries[r.locations[number].entry].Write().Account, uint32(number)
		if account == nil || bytes.Equal(account, single.Name) {
			dst = append(dst, row.Row{})
			single.readRow(0, &dst[len(dst)-1])
		}
	}
	return dst
}
