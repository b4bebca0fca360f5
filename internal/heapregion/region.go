// Package heapregion backs the Go heap with huge pages, which it touches before their use.
package heapregion

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/task"
)

const (
	hugePageBytes = 2 << 20
	// heapPartBytes limits the damage when the runtime zeroes an allocation because it includes a used
	// page, which maps all of it in small pages.
	heapPartBytes = 16 << 20
	// prefaultPageCount huge pages beyond the heap are touched whenever it has grown by prefaultStepPageCount.
	// The difference covers a few intervals at the highest write rates.
	prefaultPageCount, prefaultStepPageCount = 40, 20
	prefaultInterval                         = 50 * time.Millisecond
)

// Region has the address of each hugePageBytes of the heap, in ascending order. The runtime has no
// setting for huge or prefaulted pages, but it never unmaps its heap, and it reuses low addresses first.
// All advice to the kernel is only a hint, so its errors do not matter. See journal/decisions/memory.md.
type Region []uintptr

// Reserve maps sizeBytes of heap, with huge pages. It returns the part that is not yet touched, and leaves
// the collector off.
func Reserve(sizeBytes int64, shouldTouch bool) (region Region) {
	parts := make([][]byte, max(sizeBytes/heapPartBytes, 1))
	debug.SetGCPercent(-1)
	for index := range parts {
		parts[index] = make([]byte, heapPartBytes)
		_ = unix.Madvise(parts[index], unix.MADV_HUGEPAGE)
		for offset := 0; offset < heapPartBytes; offset += hugePageBytes {
			region = append(region, uintptr(unsafe.Pointer(&parts[index][offset])))
		}
	}
	slices.Sort(region)
	if !shouldTouch {
		debug.FreeOSMemory()
		return region
	}
	region.populate()
	runtime.GC()
	return nil
}

// populate maps the pages without changing them. It takes one at a time, because the call holds a lock
// for which the runtime's mmap would wait.
func (r Region) populate() {
	for _, address := range r {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE)
	}
}

// Prefault is a task that touches pages before the heap grows into them. A virtual machine's host
// provides a page at its first touch, which would stall the event loop for milliseconds.
func (r Region) Prefault(ctx context.Context) func() {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	for triggerCount := 0; len(r) > 0 && (task.Goroutines{}).Sleep(ctx, prefaultInterval) == nil; {
		metrics.Read(samples)
		var usedBytes uint64
		for _, sample := range samples {
			usedBytes += sample.Value.Uint64()
		}
		usedCount := min(int(usedBytes/hugePageBytes), len(r))
		if usedCount >= triggerCount {
			r[usedCount:min(usedCount+prefaultPageCount, len(r))].populate()
			triggerCount = usedCount + prefaultStepPageCount
		}
		// Pages that the runtime has returned to the kernel are touched again only when the heap grows.
		triggerCount = min(triggerCount, usedCount+prefaultStepPageCount)
	}
	return nil
}
