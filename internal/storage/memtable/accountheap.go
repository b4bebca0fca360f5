package memtable

import (
	"bytes"
	"container/heap"
	"unsafe"

	"github.com/wuhollow/qshard/internal/storage/row"
)

const numberBytes = 4

// IterateAccounts returns the account rows from start on, of a memtable that no longer changes. Unlike Sort, it
// copies no name, and orders only the accounts that are taken. It visits every account, so it belongs in a task.
func (m *Memtable) IterateAccounts(start []byte) row.Iterator {
	h := &accountHeap{memtable: m, numbers: make([]uint32, 0, len(m.accounts.states))}
	for number := range m.accounts.states {
		if bytes.Compare(m.getName(&m.accounts.states[number]), start) >= 0 {
			h.numbers = append(h.numbers, uint32(number))
		}
	}
	heap.Init(h)
	return h
}

// GetAccountIteratorBytes returns the memory that IterateAccounts allocates.
func (m *Memtable) GetAccountIteratorBytes() int64 {
	return int64(len(m.accounts.states)) * numberBytes
}

// GetSnapshotBytes returns the memory that Snapshot allocates.
func (m *Memtable) GetSnapshotBytes() int64 {
	return int64(len(m.accounts.states)*int(unsafe.Sizeof(accountState{})) + len(m.orders)*numberBytes)
}

// accountHeap is a heap of account numbers, with the lowest name first.
type accountHeap struct {
	memtable *Memtable
	numbers  []uint32
	current  row.Row
}

func (h *accountHeap) getState(index int) *accountState {
	return &h.memtable.accounts.states[h.numbers[index]]
}

func (h *accountHeap) Len() int        { return len(h.numbers) }
func (h *accountHeap) Swap(a, b int)   { h.numbers[a], h.numbers[b] = h.numbers[b], h.numbers[a] }
func (h *accountHeap) Push(number any) { h.numbers = append(h.numbers, number.(uint32)) }

func (h *accountHeap) Less(a, b int) bool {
	return bytes.Compare(h.memtable.getName(h.getState(a)), h.memtable.getName(h.getState(b))) < 0
}

func (h *accountHeap) Pop() any {
	last := h.numbers[len(h.numbers)-1]
	h.numbers = h.numbers[:len(h.numbers)-1]
	return last
}

func (h *accountHeap) Next() (*row.Row, error) {
	if len(h.numbers) == 0 {
		return nil, nil
	}
	state := h.getState(0)
	heap.Pop(h)
	account := h.memtable.getAccount(h.memtable.getName(state), state)
	h.current = account.GetAccountRow()
	return &h.current, nil
}
