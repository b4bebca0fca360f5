package memtable

import "github.com/wuhollow/qshard/internal/prefetch"

// PrefetchStep is one of the dependent loads that find an account's rows. A caller that takes each step for many
// accounts before the next has their misses of the processor's caches overlap.
type PrefetchStep uint8

// The steps. A read on the loop needs those through StepOrder, and a write's conditions and indexing need all.
const (
	StepSlot PrefetchStep = iota
	StepState
	StepOrder
	StepRows
)

const (
	maxPrefetchedOrderBytes = 256
	// prefetchedSearchDepth levels of a binary search cost about as much to load as the misses of the rest.
	prefetchedSearchDepth = 4
)

// PrefetchAccount takes a step for the account id. It may be called only on the thread that calls Add.
func (m *Memtable) PrefetchAccount(id AccountID, step PrefetchStep) {
	accounts := &m.accounts
	switch step {
	case StepSlot:
		accounts.slots.Prefetch(uint32(id.keyedHash))
		return
	case StepState:
		if number, isPresent := accounts.slots.Find(uint32(id.keyedHash), func(int) bool { return true }); isPresent {
			prefetch.Load(&accounts.states[number])
		}
		return
	default:
	}
	state := accounts.find(id)
	if state == nil {
		return
	}
	order := m.orders[state.orderOffset:][:state.orderCount]
	if step == StepOrder {
		prefetch.LoadSlice(order, maxPrefetchedOrderBytes)
		return
	}
	if len(order) > 0 {
		pivot := (&sortedRows{order: order}).selectFirstPivot()
		prefetch.Load(&m.rows[order[pivot]])
		m.prefetchSearch(order[pivot+1:], prefetchedSearchDepth)
		m.prefetchSearch(order[:pivot], prefetchedSearchDepth-1)
	}
}

// prefetchSearch loads the rows that the first depth steps of a binary search can compare.
func (m *Memtable) prefetchSearch(order []uint32, depth int) {
	for ; depth > 0 && len(order) > 0; depth-- {
		middle := len(order) / 2
		prefetch.Load(&m.rows[order[middle]])
		m.prefetchSearch(order[:middle], depth-1)
		order = order[middle+1:]
	}
}

// PrefetchEnds loads the elements that the next entry and its first row are appended to.
func (m *Memtable) PrefetchEnds() {
	prefetch.LoadNext(m.entries)
	prefetch.LoadNext(m.requests)
	prefetch.LoadNext(m.rows)
}
