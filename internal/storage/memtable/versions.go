package memtable

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// Entries returns the entries in log order. Later calls of Add do not change the result.
func (m *Memtable) Entries() []record.Entry { return slices.Clip(m.entries) }

// ListReplacedRows returns the rows that Iterate leaves out, by key and then the newest first. Those
// before a deletion of their account are among them.
func (s *Sorted) ListReplacedRows() []row.Row {
	r := &s.rows
	isCurrent := make([]bool, len(r.locations))
	for _, number := range r.order {
		isCurrent[number] = true
	}
	var rows []row.Row
	single := Account{rows: sortedRows{r.entries, r.locations, make([]uint32, 1)}}
	for number := range r.locations {
		if !isCurrent[number] {
			single.Name, single.rows.order[0] = r.entries[r.locations[number].entry].Write().Account, uint32(number)
			rows = append(rows, row.Row{})
			single.readRow(0, &rows[len(rows)-1])
		}
	}
	row.SortVersions(rows)
	return rows
}

// SelectReplacedRows returns the account with up to three of the rows that IterateRows leaves out of each key: the
// last, the last through logIndex, and the first. It passes over all rows of the memtable, so it belongs in a task.
func (a *Account) SelectReplacedRows(logIndex uint64) *Account {
	r, selected := &a.rows, *a
	// These are row numbers plus 1, by the index of their key in r.order.
	numbers := make([]struct{ last, past, first uint32 }, len(r.order))
	isVisible := false
	for number := range uint32(len(r.locations)) {
		location := &r.locations[number]
		entry := r.entries[location.entry]
		if number == 0 || location.entry != r.locations[number-1].entry {
			isVisible = entry.Position().Index > a.DeletionIndex && bytes.Equal(entry.GetAccount(), a.Name)
		}
		if !isVisible {
			continue
		}
		key := location.getKey(r.entries)
		if index := r.search(&key); index < len(r.order) && r.order[index] != number {
			numbers[index].first, numbers[index].last = cmp.Or(numbers[index].first, number+1), number+1
			if entry.Position().Index <= logIndex {
				numbers[index].past = number + 1
			}
		}
	}
	selected.rows.order = nil
	for _, found := range numbers {
		if found.last > max(found.past, found.first) {
			selected.rows.order = append(selected.rows.order, found.last-1)
		}
		if found.past > found.first {
			selected.rows.order = append(selected.rows.order, found.past-1)
		}
		if found.first != 0 {
			selected.rows.order = append(selected.rows.order, found.first-1)
		}
	}
	return &selected
}
