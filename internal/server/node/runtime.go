package node

import (
	"cmp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

const (
	// minProcessorCount leaves the event loop a processor while tasks and the collector run.
	minProcessorCount = 4
	// heapGoalPercent of the runtime's limit is where the heap is collected. Nearer to the limit,
	// the runtime returns pages to the kernel in each cycle and faults them in again in the next.
	heapGoalPercent            = 86
	minGCPercent, maxGCPercent = 10, 300
	// minLiveBytes is the smallest live heap from which the runtime computes a goal.
	minLiveBytes = 4 << 20
)

// tuneRuntime fits the Go runtime to a heap of long-lived entries. See journal/memory.md.
func tuneRuntime(budget memoryBudget, config *Config) {
	runtime.GOMAXPROCS(max(cmp.Or(config.ProcessorCount, runtime.GOMAXPROCS(0)), minProcessorCount))
	pacer := collectorPacer{goalBytes: budget.runtimeBytes / 100 * heapGoalPercent, maxPercent: maxGCPercent}
	if config.Preallocate {
		// A heap that stayed below its goal would be returned to the kernel.
		pacer.maxPercent = pacer.goalBytes / minLiveBytes * 100
		preallocateHeap(pacer.goalBytes)
	}
	debug.SetMemoryLimit(budget.runtimeBytes)
	pacer.pace()
}

// preallocateHeap maps the first sizeBytes of the heap in huge pages. The runtime has no setting for
// that, but it keeps the mapping of a freed allocation and reuses low addresses first. The advice
// is only a hint, so its errors do not matter.
func preallocateHeap(sizeBytes int64) {
	// The runtime zeroes all of an allocation that includes a used page, which would map it in small
	// pages before the advice. In parts, that can happen only to a few.
	const partBytes = 16 << 20
	parts := make([][]byte, max(sizeBytes/partBytes, 1))
	debug.SetGCPercent(-1)
	for index := range parts {
		parts[index] = make([]byte, partBytes)
		_ = unix.Madvise(parts[index], unix.MADV_HUGEPAGE)
		_ = unix.Madvise(parts[index], unix.MADV_POPULATE_WRITE)
	}
	runtime.GC()
}

type collectorPacer struct{ goalBytes, maxPercent int64 }

// pace sets the heap's growth so that the next cycle ends by goalBytes, and runs again after it.
func (p collectorPacer) pace() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := 100*p.goalBytes/max(int64(live[0].Value.Uint64()), minLiveBytes) - 100
	debug.SetGCPercent(int(min(max(percent, minGCPercent), p.maxPercent)))
	runtime.AddCleanup(new(*byte), collectorPacer.pace, p)
}
