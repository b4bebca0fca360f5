package limiter

import (
	"math/rand/v2"
	"testing"
)

func TestFIFOKeepsOrderInBoundedMemory(t *testing.T) {
	const maxLength = 50
	var q FIFO[int]
	random, pushedCount, poppedCount := rand.New(rand.NewPCG(1, 0)), 0, 0
	for range 100_000 {
		switch length, head := pushedCount-poppedCount, q.Peek(); {
		case (head == nil) != (length == 0) || head != nil && *head != poppedCount:
			t.Fatalf("the head is wrong after %d pushes and %d pops", pushedCount, poppedCount)
		case length == 0 || length < maxLength && random.IntN(5) < 3:
			q.Push(pushedCount)
			pushedCount++
		default:
			q.Pop()
			poppedCount++
		}
	}
	if cap(q.items) > 5*maxLength {
		t.Errorf("the capacity is %d for at most %d items", cap(q.items), maxLength)
	}
}
