package transport

import (
	"time"
	_ "unsafe" // for go:linkname
)

// yieldInterval is well below the 10 ms after which the Go runtime preempts a goroutine.
const yieldInterval = 3 * time.Millisecond

// goyield is runtime.Gosched, but uses the processor's own run queue and wakes no other thread. The
// runtime keeps it linkable: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()

// renewTimeSlice keeps the loop on its thread. A preemption would put it in the global run queue, behind
// any backlog of goroutines, and the kernel lets its next thread share a busy CPU. See journal/loop-stalls.md.
func (l *Loop) renewTimeSlice() {
	if l.now >= l.yieldAt {
		l.yieldAt = l.now + yieldInterval
		goyield()
	}
}
