package node

import (
	"cmp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/wuhollow/qshard/internal/heapregion"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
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
	// minHugePageHeapBytes keeps the 2 MiB granularity small beside the memory limit.
	minHugePageHeapBytes = 512 << 20
)

// tuneRuntime fits the Go runtime to a heap of long-lived entries. See journal/decisions/memory.md.
func tuneRuntime(budget memoryBudget, config *Config) heapregion.Region {
	sysinfo.GrowDescriptorTable()
	// A worker keeps its processor while it waits for events, so each has its own. The kernel shares the CPUs.
	runtime.GOMAXPROCS(max(cmp.Or(config.ProcessorCount, runtime.GOMAXPROCS(0)), minProcessorCount) +
		budget.limits.WorkerCount)
	pacer := collectorPacer{goalBytes: budget.runtimeBytes / 100 * heapGoalPercent, maxPercent: maxGCPercent}
	if config.Preallocate {
		// A heap that stayed below its goal would be returned to the kernel.
		pacer.maxPercent = pacer.goalBytes / minLiveBytes * 100
	}
	var region heapregion.Region
	if pacer.goalBytes >= minHugePageHeapBytes || config.Preallocate {
		region = heapregion.Reserve(pacer.goalBytes, config.Preallocate)
	}
	debug.SetMemoryLimit(budget.runtimeBytes)
	pacer.pace()
	return region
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
