package memtable

import (
	"hash/maphash"
	"math/bits"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
)

// hashSeed is secret, so that no client can choose names that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// accountID stands for an account's name: two independent 64-bit hashes, one of them keyed.
type accountID struct{ keyedHash, accountHash uint64 }

func newAccountID(name []byte) accountID {
	return accountID{maphash.Bytes(hashSeed, name), record.HashAccount(name)}
}

// AccountKey finds an account in any number of memtables.
type AccountKey struct {
	id   accountID
	name []byte
}

// NewAccountKey returns a key that aliases name.
func NewAccountKey(name []byte) *AccountKey { return &AccountKey{newAccountID(name), name} }

// accountState fills one cache line.
type accountState struct {
	id      accountID
	lastKey keySummary
	// lastEntry has the account's revision, and its name at nameOffset.
	lastEntry, deletionEntryPlusOne        uint32
	nameOffset, nameLength                 uint16
	orderOffset, orderCount, orderCapacity uint32
}

// accountTable is a hash table with linear probing.
type accountTable struct {
	// slots has a power-of-two length and is at most half full.
	slots  []slot
	states []accountState
}

// slot is empty if numberPlusOne is 0. MaxRowCount keeps account numbers within 16 bits.
type slot struct{ tag, numberPlusOne uint16 }

func getTag(id accountID) uint16 { return uint16(id.keyedHash >> 48) }

// findSlot returns the slot of id, or the empty one where it belongs.
func (t *accountTable) findSlot(id accountID) *slot {
	for index, mask := id.keyedHash, uint64(len(t.slots)-1); ; index++ {
		candidate := &t.slots[index&mask]
		if candidate.numberPlusOne == 0 || candidate.tag == getTag(id) && t.states[candidate.numberPlusOne-1].id == id {
			return candidate
		}
	}
}

func (t *accountTable) find(id accountID) *accountState {
	if len(t.slots) == 0 {
		return nil
	}
	if found := t.findSlot(id); found.numberPlusOne > 0 {
		return &t.states[found.numberPlusOne-1]
	}
	return nil
}

// reserve makes room for count more accounts.
func (t *accountTable) reserve(count int) {
	t.states = grow(t.states, count)
	if minSlotCount := 2 * (len(t.states) + count); minSlotCount > len(t.slots) {
		t.slots = make([]slot, 1<<bits.Len(uint(minSlotCount)))
		for number := range t.states {
			*t.findSlot(t.states[number].id) = slot{getTag(t.states[number].id), uint16(number + 1)}
		}
	}
}

func (t *accountTable) getFirstSlot(id accountID) *slot {
	return &t.slots[id.keyedHash&uint64(len(t.slots)-1)]
}

func (t *accountTable) prefetchSlot(id accountID) { prefetch.Load(t.getFirstSlot(id)) }

func (t *accountTable) prefetchState(id accountID) {
	if first := t.getFirstSlot(id); first.numberPlusOne > 0 && first.tag == getTag(id) {
		prefetch.Load(&t.states[first.numberPlusOne-1])
	}
}

// findOrAdd requires room from reserve.
func (t *accountTable) findOrAdd(id accountID) *accountState {
	found := t.findSlot(id)
	if found.numberPlusOne == 0 {
		t.states = append(t.states, accountState{id: id})
		*found = slot{getTag(id), uint16(len(t.states))}
	}
	return &t.states[found.numberPlusOne-1]
}
