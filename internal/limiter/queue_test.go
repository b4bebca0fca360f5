package limiter

import "testing"

func TestRequestsStartInOrder(t *testing.T) {
	queue, started := Queue{MaxCount: 2, MaxBytes: 10}, ""
	newStart := func(name string) func() { return func() { started += name } }
	queue.Acquire(6, newStart("a"))
	queue.Acquire(20, newStart("d"))
	queue.Acquire(1, newStart("e"))
	queue.Acquire(1, newStart("f"))
	queue.Acquire(1, newStart("g"))
	queue.AcquireUrgently(5, newStart("b"))
	queue.AcquireUrgently(5, newStart("c"))
	for _, step := range []struct {
		expected     string
		releaseBytes int64
	}{{"a", 6}, {"abc", 5}, {"abc", 5}, {"abcd", 20}, {"abcdef", 1}, {"abcdefg", 1}} {
		if started != step.expected {
			t.Fatalf("the requests %q have started, expected %q", started, step.expected)
		}
		queue.Release(step.releaseBytes)
	}
}
