package bench

import (
	"runtime"
	"runtime/debug"
)

// A collection delays the generators by milliseconds, which count as latency. The ballast, which is
// never touched, spaces collections by at least 128 MiB of allocations however small the heap is.
const (
	gcPercent    = 400
	ballastBytes = 32 << 20
)

// ReduceGarbageCollection makes this process collect garbage rarely, until restore is called.
func ReduceGarbageCollection() (restore func()) {
	ballast, previousPercent := make([]byte, ballastBytes), debug.SetGCPercent(gcPercent)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(previousPercent)
	}
}
