package memtable

import (
	"encoding/binary"
	"hash/maphash"
)

// hashSeed is secret, so that no client can choose names that collide. No result depends on it.
var hashSeed = maphash.MakeSeed()

// accountID stands for an account's name: two independent 64-bit hashes, one of them keyed.
type accountID struct{ keyedHash, accountHash uint64 }

func newAccountID(name []byte, accountHash uint64) accountID {
	return accountID{maphash.Bytes(hashSeed, name), accountHash}
}

// keySummary decides most comparisons with an account's highest key.
type keySummary struct {
	collectionHash uint64
	// namePrefix is the first 16 bytes of the name, padded with zeros, as big-endian integers.
	namePrefix [2]uint64
}

func summarizeKey(collection, name []byte) keySummary {
	var prefix [16]byte
	copy(prefix[:], name)
	return keySummary{maphash.Bytes(hashSeed, collection), [2]uint64{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:])}}
}

func (s *keySummary) isCertainlyAfter(other *keySummary) bool {
	return s.collectionHash == other.collectionHash &&
		(s.namePrefix[0] > other.namePrefix[0] || s.namePrefix[0] == other.namePrefix[0] && s.namePrefix[1] > other.namePrefix[1])
}

// accountState fills one cache line.
type accountState struct {
	id      accountID
	lastKey keySummary
	// lastEntry has the account's revision, and its name at nameOffset.
	lastEntry, deletionEntryPlusOne        uint32
	nameOffset, nameLength                 uint16
	orderOffset, orderCount, orderCapacity uint32
}

// accountTable is a hash table with linear probing. Its slots take 4 bytes, so they tend to stay
// in the CPU cache.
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

func (t *accountTable) findOrAdd(id accountID) *accountState {
	const minSlotCount = 16
	if 2*len(t.states) >= len(t.slots) {
		t.slots = make([]slot, max(minSlotCount, 2*len(t.slots)))
		for number := range t.states {
			*t.findSlot(t.states[number].id) = slot{getTag(t.states[number].id), uint16(number + 1)}
		}
	}
	found := t.findSlot(id)
	if found.numberPlusOne == 0 {
		t.states = append(t.states, accountState{id: id})
		*found = slot{getTag(id), uint16(len(t.states))}
	}
	return &t.states[found.numberPlusOne-1]
}
