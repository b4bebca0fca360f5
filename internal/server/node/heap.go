package node

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/wuhollow/qshard/internal/task"
)

const (
	// maxLivePercent of the runtime's limit leaves room for stacks, metadata and one cycle's garbage.
	maxLivePercent = 88
	// writeCopyCount is how often an owner holds a write at once: in the log, in two followers'
	// send buffers, in a segment and in a table.
	writeCopyCount     = 5
	heapSampleInterval = 10 * time.Millisecond
	// collectionInterval bounds how long a past peak can refuse writes.
	collectionInterval = time.Second
)

// heapGuard keeps the memory limit when several kinds of buffer reach their own limits at once. It
// belongs to the event loop.
type heapGuard struct {
	executor     task.Executor
	runtimeBytes int64

	freeBytes           int64
	sampleAt, collectAt time.Duration
}

func newHeapGuard(executor task.Executor, budget memoryBudget) *heapGuard {
	return &heapGuard{executor: executor, runtimeBytes: budget.runtimeBytes}
}

// hasRoom reports whether the heap can take a write of sizeBytes.
func (g *heapGuard) hasRoom(sizeBytes int) bool {
	now := g.executor.Now()
	if now >= g.sampleAt {
		g.freeBytes, g.sampleAt = g.measureFreeBytes(), now+heapSampleInterval
	}
	if g.freeBytes >= writeCopyCount*int64(sizeBytes) {
		return true
	}
	if now >= g.collectAt {
		g.collectAt = now + collectionInterval
		g.executor.Spawn(func(context.Context) func() {
			runtime.GC()
			return nil
		})
	}
	return false
}

func (g *heapGuard) measureFreeBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	liveBytes, residentBytes := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()-samples[2].Value.Uint64())
	// The runtime passes its limit when stacks or fragmentation leave it nothing to collect.
	if excessBytes := residentBytes - g.runtimeBytes; excessBytes > overshootBytes/4 {
		return -excessBytes
	}
	return g.runtimeBytes/100*maxLivePercent - liveBytes
}
