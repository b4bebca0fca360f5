package memtable

import (
	"bytes"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/storage/row"
)

// Sorted is an immutable memtable with its accounts in name order.
type Sorted struct {
	memtable *Memtable
	accounts []namedAccount
}

type namedAccount struct {
	name   []byte
	number uint32
}

// Sort orders the accounts of a memtable that no longer changes. It can take milliseconds, so it
// belongs in a task.
func (m *Memtable) Sort() *Sorted {
	// Contiguous copies of the names spare each comparison two cache misses in the entries.
	nameBytes := 0
	for number := range m.accounts.states {
		nameBytes += int(m.accounts.states[number].nameLength)
	}
	names, accounts := make([]byte, 0, nameBytes), make([]namedAccount, len(m.accounts.states))
	for number := range accounts {
		start := len(names)
		names = append(names, m.getName(&m.accounts.states[number])...)
		accounts[number] = namedAccount{names[start:], uint32(number)}
	}
	slices.SortFunc(accounts, func(a, b namedAccount) int { return bytes.Compare(a.name, b.name) })
	return &Sorted{m, accounts}
}

// Iterate returns the account rows from bounds.Start.Account on. With includeRecords, each is
// followed by the account's records and tombstones within bounds.
func (s *Sorted) Iterate(bounds *row.Range, includeRecords bool) row.Iterator {
	start := sort.Search(len(s.accounts), func(index int) bool { return bytes.Compare(s.accounts[index].name, bounds.Start.Account) >= 0 })
	end := sort.Search(len(s.accounts), func(index int) bool { return bounds.End.Compare(&row.Key{Account: s.accounts[index].name}) <= 0 })
	return &sortedIterator{memtable: s.memtable, accounts: s.accounts[start:max(start, end)], bounds: bounds, includeRecords: includeRecords}
}

type sortedIterator struct {
	memtable       *Memtable
	accounts       []namedAccount
	bounds         *row.Range
	includeRecords bool
	records        accountIterator
}

func (i *sortedIterator) Next() (*row.Row, error) {
	records := &i.records
	if records.start < records.end || len(i.accounts) == 0 {
		return records.Next()
	}
	records.account = i.memtable.getAccount(&i.memtable.accounts.states[i.accounts[0].number])
	i.accounts = i.accounts[1:]
	if i.includeRecords {
		records.start, records.end = records.account.searchKey(&i.bounds.Start), records.account.searchKey(&i.bounds.End)
	}
	records.current = records.account.GetAccountRow()
	return &records.current, nil
}
