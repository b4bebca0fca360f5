package memtable

import (
	"bytes"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const prefetchAccountCount = 4

// Sorted is an immutable memtable with its accounts in name order.
type Sorted struct {
	memtable *Memtable
	accounts []namedAccount
	rows     sortedRows
}

type namedAccount struct {
	name []byte
	// orderOffset is where the account's rows begin in Sorted.rows.
	number, orderOffset uint32
}

// Sort orders the accounts of a memtable that no longer changes. It can take milliseconds, so it
// belongs in a task.
func (m *Memtable) Sort() *Sorted {
	sorted := &Sorted{
		memtable: m, accounts: m.copyNames(), rows: sortedRows{m.entries, m.rows, make([]uint32, 0, len(m.rows))},
	}
	slices.SortFunc(sorted.accounts, func(a, b namedAccount) int { return bytes.Compare(a.name, b.name) })
	for index := range sorted.accounts {
		account := &sorted.accounts[index]
		account.orderOffset = uint32(len(sorted.rows.order))
		sorted.rows.order = append(sorted.rows.order, m.getRows(&m.accounts.states[account.number]).order...)
	}
	return sorted
}

// copyNames makes the names contiguous, which spares each comparison two cache misses.
func (m *Memtable) copyNames() []namedAccount {
	nameBytes := 0
	for number := range m.accounts.states {
		name := m.getName(&m.accounts.states[number])
		prefetch.LoadBytes(name, len(name))
		nameBytes += len(name)
	}
	names, accounts := make([]byte, 0, nameBytes), make([]namedAccount, len(m.accounts.states))
	for number := range accounts {
		start := len(names)
		names = append(names, m.getName(&m.accounts.states[number])...)
		accounts[number] = namedAccount{name: names[start:], number: uint32(number)}
	}
	return accounts
}

// Iterate returns the account rows from bounds.Start.Account on. With includeRecords, each is
// followed by the account's records and tombstones within bounds.
func (s *Sorted) Iterate(bounds *row.Range, includeRecords bool) row.Iterator {
	start := sort.Search(len(s.accounts), func(index int) bool {
		return bytes.Compare(s.accounts[index].name, bounds.Start.Account) >= 0
	})
	end := sort.Search(len(s.accounts), func(index int) bool {
		return bounds.End.Compare(&row.Key{Account: s.accounts[index].name}) <= 0
	})
	return &sortedIterator{
		sorted: s, accounts: s.accounts[start:max(start, end)], bounds: bounds, includeRecords: includeRecords,
	}
}

type sortedIterator struct {
	sorted         *Sorted
	accounts       []namedAccount
	bounds         *row.Range
	includeRecords bool
	records        RowIterator
	// orderOffset is that of the current account.
	orderOffset int
}

func (i *sortedIterator) Next() (*row.Row, error) {
	records := &i.records
	if records.start < records.end {
		i.sorted.rows.prefetchAhead(i.orderOffset + records.start)
		return records.Next()
	}
	if len(i.accounts) == 0 {
		return nil, nil
	}
	m, ahead := i.sorted.memtable, &i.accounts[min(prefetchAccountCount, len(i.accounts)-1)]
	prefetch.Load(&m.accounts.states[ahead.number])
	prefetch.LoadBytes(ahead.name, len(ahead.name))
	records.account = m.getAccount(i.accounts[0].name, &m.accounts.states[i.accounts[0].number])
	i.orderOffset = int(i.accounts[0].orderOffset)
	i.accounts = i.accounts[1:]
	if i.includeRecords {
		// The rows of the sorted memtable are contiguous, unlike those of its accounts.
		records.account.rows.order = i.sorted.rows.order[i.orderOffset:][:len(records.account.rows.order)]
		records.start, records.end = records.account.searchKey(&i.bounds.Start),
			records.account.searchKey(&i.bounds.End)
	}
	records.current = records.account.GetAccountRow()
	return &records.current, nil
}
