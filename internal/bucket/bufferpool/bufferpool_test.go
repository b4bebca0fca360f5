package bufferpool

import (
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"testing"
)

func TestBuffersFitTheirRequests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		sizeBytes := max(0, 1<<random.IntN(19)*(4+random.IntN(4))/4+random.IntN(3)-1)
		buffer := Get(sizeBytes)
		if len(buffer) != sizeBytes || cap(buffer) > 3*max(sizeBytes, minPooledBytes) {
			t.Fatalf("Get(%d) has the length %d and the capacity %d", sizeBytes, len(buffer), cap(buffer))
		}
		// A shorter capacity stands for a buffer that came from elsewhere.
		Put(buffer[: 0 : cap(buffer)-random.IntN(2)*random.IntN(cap(buffer))])
	}
}

func TestBufferServesAnotherGoroutineOnce(t *testing.T) {
	const sizeBytes = 24 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	first := Get(sizeBytes)
	var other sync.WaitGroup
	other.Go(func() { Put(first) })
	other.Wait()
	if second, third := Get(sizeBytes), Get(sizeBytes); &second[0] != &first[0] || &third[0] == &first[0] {
		t.Errorf("after a Put of %p, Get returned %p and %p, expected that and then another", first, second, third)
	}
}
