// Package hashindex is the slots of a hash table whose elements are in an array of the caller.
//
// A slot has 4 bytes and no pointer. So a search for an absent key reads one cache line of a small array, where
// Go's map follows three pointers to one that also holds the keys. See journal/decisions/write-path.md.
package hashindex

import (
	"math/bits"

	"github.com/wuhollow/qshard/internal/prefetch"
)

// Slots has a power-of-two length, is at most half full, and is probed linearly. The bits of getMask hold an
// element's number plus one, and the others a part of its hash. A nil Slots is empty, and has no capacity.
type Slots []uint32

// New returns empty Slots for the numbers below capacity, which must be positive.
func New(capacity int) Slots { return make(Slots, 1<<bits.Len(uint(2*capacity-1))) }

// GetCapacity returns how many numbers fit.
func (s Slots) GetCapacity() int { return len(s) / 2 }

func (s Slots) getMask() uint32 { return uint32(len(s) - 1) }

// Prefetch loads what Find and Add read first.
func (s Slots) Prefetch(hash uint32) {
	if len(s) > 0 {
		prefetch.Load(&s[hash&s.getMask()])
	}
}

// Find returns the number that was added with hash and satisfies matches.
func (s Slots) Find(hash uint32, matches func(number int) bool) (number int, isPresent bool) {
	mask := s.getMask()
	for index := hash; len(s) > 0 && s[index&mask] != 0; index++ {
		slot := s[index&mask]
		if number := int(slot&mask) - 1; (slot^hash)&^mask == 0 && matches(number) {
			return number, true
		}
	}
	return 0, false
}

// Add requires a new number below the capacity.
func (s Slots) Add(hash uint32, number int) {
	index, mask := hash, s.getMask()
	for s[index&mask] != 0 {
		index++
	}
	s[index&mask] = hash&^mask | uint32(number+1)
}
