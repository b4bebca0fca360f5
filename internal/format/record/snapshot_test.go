package record

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSnapshotIDKeepsItsTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		epoch, sequence, nowMs := Epoch(random.Uint32()), random.Uint32(), 1+random.Int64N(1<<42-1)
		for timeMs, expected := range map[int64]int64{nowMs: nowMs, 0: 0, math.MaxInt64: 0} {
			id := NewSnapshotID(epoch, sequence, timeMs)
			if actual := GetSnapshotTimeMs(id); actual != expected {
				t.Fatalf("the ID %x has the time %d, expected %d", id, actual, expected)
			}
			if id == NewSnapshotID(epoch+1, sequence, timeMs) || id == NewSnapshotID(epoch, sequence+1, timeMs) {
				t.Fatalf("the ID %x is also that of the next epoch or sequence", id)
			}
		}
	}
}
