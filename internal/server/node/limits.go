package node

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
	"github.com/wuhollow/qshard/internal/storage"
)

const (
	minMemoryLimitBytes = 96 << 20
	minBufferLimitBytes = 64 << 10
	// unmanagedBytes covers the binary's pages, and the frames that are allocated past the Go runtime's
	// limit before the collector reacts.
	unmanagedBytes = 40 << 20
	// fixedBytes covers the heap of an idle node.
	fixedBytes = 16 << 20

	// memoryPerBucketRequestBytes of the limit permit one bucket request of each class at a time.
	// Its connection and stacks take up to 100 KiB.
	memoryPerBucketRequestBytes = 2 << 20
	// minRequestBytes fits the largest frame twice. No kind of request gets less, even on a node whose
	// reservation for it is smaller.
	minRequestBytes = 16 << 20
	// maxSegmentBytes for each processor also download about 50 MB/s if a GET takes 300 ms.
	maxSegmentBytes = 16 << 20
)

// reservations divide the heap, and sum to it. See journal/flow-control.md.
type reservations struct {
	httpBytes, memtableBytes, tableBufferBytes, followerLogBytes, cacheBytes int64
	// requestBytes is for the three kinds of replica.Limits.RequestBytes, and connectionBytes for incomplete
	// requests and unread replies.
	requestBytes, connectionBytes int64
	// garbageBytes is what the collector has when all others are used in full.
	garbageBytes int64
}

func divideHeap(heapBytes, httpBytes int64) reservations {
	percentBytes := (heapBytes - httpBytes) / 100
	r := reservations{
		httpBytes:        httpBytes,
		memtableBytes:    24 * percentBytes,
		followerLogBytes: 37 * percentBytes,
		cacheBytes:       12 * percentBytes,
		requestBytes:     3 * percentBytes,
		connectionBytes:  4 * percentBytes,
		garbageBytes:     8 * percentBytes,
	}
	r.tableBufferBytes = storage.GetBufferReservation(r.memtableBytes)
	return r
}

// memoryBudget divides the memory limit.
type memoryBudget struct {
	totalBytes, runtimeBytes int64
	reservations
	limits replica.Limits
}

func divideMemory(config *Config) (memoryBudget, error) {
	totalBytes := cmp.Or(config.MemoryLimitBytes, sysinfo.GetMemoryBytes()/4*3)
	if totalBytes < minMemoryLimitBytes {
		return memoryBudget{}, fmt.Errorf("the memory limit is %d bytes, expected at least %d",
			totalBytes, minMemoryLimitBytes)
	}
	runtimeBytes := (totalBytes - unmanagedBytes) / 100 * 94
	heapBytes := runtimeBytes - fixedBytes
	// Like minRequestBytes, the least limits of the HTTP API exceed what a very small node can reserve.
	r := divideHeap(heapBytes, min(httpapi.GetMemoryBytes(totalBytes), heapBytes/5))

	// Unflushed entries are within the memtables and the followers' logs.
	bufferBytes := cmp.Or(config.BufferLimitBytes, heapBytes/100*10)
	if bufferBytes < minBufferLimitBytes || bufferBytes > totalBytes {
		return memoryBudget{}, fmt.Errorf("the buffer limit is %d bytes, expected %d to the memory limit of %d",
			bufferBytes, minBufferLimitBytes, totalBytes)
	}
	bufferBytes = min(bufferBytes, heapBytes/100*12)
	// tuneRuntime has yet to raise GOMAXPROCS, which therefore reflects a CPU quota.
	processorCount := int64(cmp.Or(config.ProcessorCount, runtime.GOMAXPROCS(0)))
	// Even with a small buffer, a node reads in parallel the segments that a larger one has written.
	streamReadBytes := max(bufferBytes/2, min(2*maxSegmentBytes, r.followerLogBytes/2))
	return memoryBudget{
		totalBytes: totalBytes, runtimeBytes: runtimeBytes, reservations: r,
		limits: replica.Limits{
			BufferBytes: bufferBytes, FollowerLogBytes: r.followerLogBytes,
			RequestBytes: max(r.requestBytes/3, minRequestBytes),
			SegmentBytes: min(bufferBytes/4, maxSegmentBytes), MaxResendBytes: 256 << 10, TransferBytes: 512 << 10,
			StreamReadBytes: min(streamReadBytes, processorCount*maxSegmentBytes),
		},
	}, nil
}
