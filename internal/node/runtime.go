package node

import (
	"os"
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
	// minHugePageHeapBytes keeps the 2 MiB granularity small beside the memory limit.
	minHugePageHeapBytes = 512 << 20
)

// tuneRuntime fits the Go runtime to a heap of long-lived entries. See journal/memory.md.
func tuneRuntime(budget memoryBudget, processorCount int) {
	if processorCount == 0 {
		processorCount = runtime.GOMAXPROCS(0)
	}
	runtime.GOMAXPROCS(max(processorCount, minProcessorCount))
	goalBytes := budget.runtimeBytes / 100 * heapGoalPercent
	if goalBytes >= minHugePageHeapBytes && os.Getenv("X_NOHUGE") == "" {
		adviseHugePages(goalBytes)
	}
	debug.SetMemoryLimit(budget.runtimeBytes)
	if os.Getenv("X_NOPACE") != "" {
		debug.SetGCPercent(200)
		return
	}
	paceCollector(goalBytes)
}

// adviseHugePages asks for huge pages in the first sizeBytes of the heap. The runtime has no
// setting for that, but it keeps the mapping of a freed allocation and reuses low addresses first.
// No page is touched.
func adviseHugePages(sizeBytes int64) {
	// The advice is only a hint, and fails on a kernel without transparent huge pages.
	_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

// paceCollector sets the heap's growth so that the next cycle ends by goalBytes, and runs again
// after that cycle.
func paceCollector(goalBytes int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := 100*goalBytes/max(int64(live[0].Value.Uint64()), 1) - 100
	debug.SetGCPercent(int(min(max(percent, minGCPercent), maxGCPercent)))
	runtime.AddCleanup(new(*byte), paceCollector, goalBytes)
}
