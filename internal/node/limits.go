package node

import (
	"cmp"
	"fmt"

	"github.com/wuhollow/qshard/internal/replica"
	"github.com/wuhollow/qshard/internal/sysinfo"
)

const (
	minMemoryLimitBytes = 96 << 20
	minBufferLimitBytes = 64 << 10
	// unmanagedBytes covers what the Go runtime does not count: the binary's pages, mainly.
	unmanagedBytes = 28 << 20
	// fixedBytes covers the heap of an idle node.
	fixedBytes = 16 << 20

	defaultCacheLimitBytes = 8 << 30
	maxSegmentBytes        = 16 << 20
)

// memoryBudget divides the memory limit. Entries are garbage-collected, so about two fifths of the
// heap is left for garbage and for the buffers of bucket requests.
type memoryBudget struct {
	totalBytes, runtimeBytes  int64
	memtableBytes, cacheBytes int64
	clientBacklogBytes        int64
	limits                    replica.Limits
}

func divideMemory(config *Config) (memoryBudget, error) {
	totalBytes := cmp.Or(config.MemoryLimitBytes, sysinfo.GetMemoryBytes()/4*3)
	if totalBytes < minMemoryLimitBytes {
		return memoryBudget{}, fmt.Errorf("the memory limit is %d bytes, expected at least %d", totalBytes, minMemoryLimitBytes)
	}
	runtimeBytes := (totalBytes - unmanagedBytes) / 100 * 94
	percentBytes := (runtimeBytes - fixedBytes) / 100
	bufferBytes := cmp.Or(config.BufferLimitBytes, 10*percentBytes)
	if bufferBytes < minBufferLimitBytes || bufferBytes > totalBytes {
		return memoryBudget{}, fmt.Errorf("the buffer limit is %d bytes, expected %d to the memory limit of %d", bufferBytes, minBufferLimitBytes, totalBytes)
	}
	bufferBytes = min(bufferBytes, 12*percentBytes)
	return memoryBudget{
		totalBytes: totalBytes, runtimeBytes: runtimeBytes, memtableBytes: 22 * percentBytes, cacheBytes: 10 * percentBytes,
		clientBacklogBytes: max(10*percentBytes, 16<<20),
		limits: replica.Limits{
			BufferBytes: bufferBytes, FollowerLogBytes: 32 * percentBytes,
			SegmentBytes: min(bufferBytes/4, maxSegmentBytes), BackfillBytes: 256 << 10, TransferBytes: 512 << 10,
		},
	}, nil
}
