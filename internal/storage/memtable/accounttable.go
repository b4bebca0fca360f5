package memtable

import (
	"hash/maphash"

	"github.com/wuhollow/qshard/internal/format/record"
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

// accountTable finds the state of an account. Neither the map nor the states hold a pointer, so the
// garbage collector skips both.
type accountTable struct {
	numbers map[accountID]uint32
	states  []accountState
}

func (t *accountTable) find(id accountID) *accountState {
	if number, isPresent := t.numbers[id]; isPresent {
		return &t.states[number]
	}
	return nil
}

func (t *accountTable) findOrAdd(id accountID) *accountState {
	if state := t.find(id); state != nil {
		return state
	}
	if t.numbers == nil {
		t.numbers = map[accountID]uint32{}
	}
	t.numbers[id] = uint32(len(t.states))
	t.states = append(grow(t.states, 1), accountState{id: id})
	return &t.states[len(t.states)-1]
}
