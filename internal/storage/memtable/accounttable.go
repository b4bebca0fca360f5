package memtable

import (
	"hash/maphash"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/hashindex"
)

// hashSeed is secret, so that no client can choose names that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// AccountID stands for an account's name: two independent 64-bit hashes, one of them keyed.
type AccountID struct{ keyedHash, accountHash uint64 }

// NewAccountID takes the record.HashAccount of name.
func NewAccountID(name []byte, accountHash uint64) AccountID {
	return AccountID{maphash.Bytes(hashSeed, name), accountHash}
}

func newAccountID(name []byte) AccountID { return NewAccountID(name, record.HashAccount(name)) }

// AccountKey finds an account in any number of memtables.
type AccountKey struct {
	id   AccountID
	name []byte
}

// NewAccountKey returns a key that aliases name.
func NewAccountKey(name []byte) *AccountKey { return &AccountKey{newAccountID(name), name} }

// NewKey is NewAccountKey for the name of id.
func (id AccountID) NewKey(name []byte) *AccountKey { return &AccountKey{id, name} }

// GetName returns the account's name.
func (k *AccountKey) GetName() []byte { return k.name }

// GetID returns an identifier that does not retain the name.
func (k *AccountKey) GetID() AccountID { return k.id }

type accountState struct {
	id AccountID
	// lastEntry has the account's revision, and its name at nameOffset.
	lastEntry, deletionEntryPlusOne        uint32
	nameOffset, nameLength                 uint16
	orderOffset, orderCount, orderCapacity uint32
	// tombstoneCount includes those that later rows have replaced.
	tombstoneCount uint32
	// firstExpirySeconds is Account.FirstExpiryMs in the struct's padding.
	firstExpirySeconds uint32
}

// accountTable finds the state of an account. It holds no pointer, so the garbage collector skips it.
type accountTable struct {
	slots  hashindex.Slots
	states []accountState
}

func (t *accountTable) find(id AccountID) *accountState {
	number, isPresent := t.slots.Find(uint32(id.keyedHash), func(number int) bool { return t.states[number].id == id })
	if !isPresent {
		return nil
	}
	return &t.states[number]
}

func (t *accountTable) findOrAdd(id AccountID) *accountState {
	if state := t.find(id); state != nil {
		return state
	}
	count := len(t.states)
	if count == t.slots.GetCapacity() {
		t.slots = hashindex.New(count + 1)
		for number := range t.states {
			t.slots.Add(uint32(t.states[number].id.keyedHash), number)
		}
	}
	t.slots.Add(uint32(id.keyedHash), count)
	t.states = append(grow(t.states, 1), accountState{id: id})
	return &t.states[count]
}
