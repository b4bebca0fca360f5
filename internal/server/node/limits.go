package node

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
)

const (
	minMemoryLimitBytes = 96 << 20
	minBufferLimitBytes = 64 << 10
	// unmanagedBytes covers what the Go runtime does not count: the binary's pages, mainly.
	unmanagedBytes = 28 << 20
	// overshootBytes covers the largest frames that are allocated past the runtime's limit before
	// the collector reacts.
	overshootBytes = 12 << 20
	// fixedBytes covers the heap of an idle node.
	fixedBytes = 16 << 20

	// memoryPerBucketRequestBytes of the limit permit one bucket request of each class at a time.
	// Its connection and stacks take up to 100 KiB.
	memoryPerBucketRequestBytes = 2 << 20
	// minClientBacklogBytes fits the largest frame twice.
	minClientBacklogBytes = 16 << 20
	maxSegmentBytes       = 16 << 20
	// smallStreamReadBytes, within streamReadPercent, lets a node with a small buffer read in parallel
	// the segments that a larger one has written.
	smallStreamReadBytes = 2 * maxSegmentBytes
	// streamReadBytesPerProcessor downloads about 50 MB/s a processor if a GET takes 300 ms.
	streamReadBytesPerProcessor = 16 << 20
)

// Shares of the heap beyond fixedBytes. The first three are full under any lasting load, and take
// 64%. The other 36% hold garbage and the buffers of requests in progress. Each kind of buffer has
// a limit, here or in packages storage and httpapi, but those limits add up to more than 36%, on
// the assumption that they are not all reached at once. See journal/storage-targets.md.
const (
	memtablePercent    = 22
	followerLogPercent = 32
	cachePercent       = 10

	// Unflushed entries are within the first two shares. The requests that wait take as much again.
	defaultBufferPercent, maxBufferPercent = 10, 12
	clientBacklogPercent                   = 10
	// Recoveries leave this much of the first two shares to their downloads.
	streamReadPercent = 14
)

// memoryBudget divides the memory limit.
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
	runtimeBytes := (totalBytes - unmanagedBytes - overshootBytes) / 100 * 94
	percentBytes := (runtimeBytes - fixedBytes) / 100
	bufferBytes := cmp.Or(config.BufferLimitBytes, defaultBufferPercent*percentBytes)
	if bufferBytes < minBufferLimitBytes || bufferBytes > totalBytes {
		return memoryBudget{}, fmt.Errorf("the buffer limit is %d bytes, expected %d to the memory limit of %d", bufferBytes, minBufferLimitBytes, totalBytes)
	}
	bufferBytes = min(bufferBytes, maxBufferPercent*percentBytes)
	// tuneRuntime has yet to raise GOMAXPROCS, which therefore reflects a CPU quota.
	processorCount := int64(cmp.Or(config.ProcessorCount, runtime.GOMAXPROCS(0)))
	return memoryBudget{
		totalBytes: totalBytes, runtimeBytes: runtimeBytes, memtableBytes: memtablePercent * percentBytes, cacheBytes: cachePercent * percentBytes,
		clientBacklogBytes: max(clientBacklogPercent*percentBytes, minClientBacklogBytes),
		limits: replica.Limits{
			BufferBytes: bufferBytes, FollowerLogBytes: followerLogPercent * percentBytes,
			SegmentBytes: min(bufferBytes/4, maxSegmentBytes), MaxResendBytes: 256 << 10, TransferBytes: 512 << 10,
			StreamReadBytes: min(max(bufferBytes/2, min(smallStreamReadBytes, streamReadPercent*percentBytes)), processorCount*streamReadBytesPerProcessor),
		},
	}, nil
}
