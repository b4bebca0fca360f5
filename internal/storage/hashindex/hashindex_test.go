package hashindex_test

import (
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/storage/hashindex"
)

// The hashes have few distinct values, and their probes wrap around the end.
func TestFindsExactlyTheAddedNumbersUpToCapacity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for capacity := 1; capacity < 70; capacity++ {
		slots := hashindex.New(capacity)
		hashes := make([]uint32, slots.GetCapacity())
		if len(hashes) < capacity {
			t.Fatalf("the capacity is %d, expected at least %d", len(hashes), capacity)
		}
		for number := range hashes {
			hashes[number] = ^(random.Uint32N(4) | random.Uint32N(2)<<31)
		}
		for added, addedHash := range hashes {
			slots.Add(addedHash, added)
			for expected, hash := range hashes {
				actual, isPresent := slots.Find(hash, func(number int) bool { return number == expected })
				if isPresent != (expected <= added) || isPresent && actual != expected {
					t.Fatalf("Find of %d among 0 to %d returns %d, %t", expected, added, actual, isPresent)
				}
			}
		}
	}
}

func TestNilSlotsAreEmpty(t *testing.T) {
	var slots hashindex.Slots
	slots.Prefetch(1)
	if _, isPresent := slots.Find(1, func(int) bool { return true }); isPresent {
		t.Error("Find succeeds, expected no number")
	}
}
