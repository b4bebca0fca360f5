package node

import (
	"cmp"
	"fmt"
	"runtime"

	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
	"github.com/wuhollow/qshard/internal/storage"
)

const (
	minMemoryLimitBytes = 96 << 20
	minBufferLimitBytes = 64 << 10
	// unmanagedBytes covers the binary's pages, and the largest frame, which is allocated at once and so can
	// pass the Go runtime's limit before the collector reacts.
	unmanagedBytes = 40 << 20
	// runtimePercent of the rest is the Go runtime's limit, which is a soft one.
	runtimePercent = 94
	// fixedBytes covers the heap of an idle node, in a cluster of up to fixedShardCount shards.
	fixedBytes, fixedShardCount = 16 << 20, 4096
	// Each further shard reserves bytesPerShard, for its part of the maps, the reports and the catalog, and for the
	// state of its replica. Together they take at most 1/shardDivisor of the heap that the HTTP API leaves.
	bytesPerShard, shardDivisor = 4 << 10, 3

	// clientDivisor gives connections, waiting requests and waiting results each a share of the heap that the
	// HTTP API leaves. The percentages divide what those three leave.
	clientDivisor      = 32
	memtablePercent    = 26
	followerLogPercent = 40
	cachePercent       = 13

	// minPeerBytes fits two writes of the largest values, so that one slow link blocks no other. They take the capacity
	// of garbage and of unmanagedBytes. maxPeerBytes fills the links of several takeovers.
	minPeerBytes, maxPeerBytes = 9 << 20, 512 << 20

	// memoryPerBucketRequestBytes of the limit permit one bucket request of each class at a time.
	// Its connection and stacks take up to 100 KiB.
	memoryPerBucketRequestBytes = 2 << 20
	// maxSegmentBytes for each processor also download about 50 MB/s if a GET takes 300 ms.
	maxSegmentBytes = 16 << 20
	// memoryPerWorkerBytes of the connections' share permit one worker. One loop keeps at most maxWorkerCount busy.
	memoryPerWorkerBytes, maxWorkerCount = 2 << 20, 15
	// inlineLookupCount lookups take about as long as a hand-off to another thread and back.
	inlineLookupCount = 4
)

// reservations divide the heap, and sum to it. Every limit of the node is within one of them.
// See journal/decisions/flow-control.md.
type reservations struct {
	httpBytes, memtableBytes, tableBufferBytes, followerLogBytes, cacheBytes int64
	// connectionBytes is for incomplete requests and unread replies, besides the frame in unmanagedBytes.
	// requestBytes is for both kinds of replica.Limits.RequestBytes.
	connectionBytes, requestBytes int64
	// peerBytes is for the large frames from and to peers, besides minPeerBytes in each direction.
	peerBytes int64
	// garbageBytes is what the collector has when all others are used in full.
	garbageBytes int64
}

// divideHeap enlarges the other logs for bufferBytes, at the proportional expense of all other data, until the
// memtables would no longer fit the buffer.
func divideHeap(heapBytes, httpBytes, bufferBytes int64) reservations {
	const restPercent = 100 - followerLogPercent
	shareBytes := (heapBytes - httpBytes) / clientDivisor
	r := reservations{httpBytes: httpBytes, connectionBytes: shareBytes, requestBytes: 2 * shareBytes}
	r.peerBytes = min(max(shareBytes-minPeerBytes, 0), maxPeerBytes)
	dataBytes := heapBytes - r.httpBytes - r.connectionBytes - r.requestBytes - r.peerBytes
	maxBufferBytes := dataBytes / (restPercent + 3*memtablePercent) * memtablePercent
	// The other logs must fit the unflushed entries that a node holds as both followers and as a witness.
	r.followerLogBytes = max(dataBytes/100*followerLogPercent, 3*min(bufferBytes, maxBufferBytes))
	percentBytes := (dataBytes - r.followerLogBytes) / restPercent
	r.memtableBytes, r.cacheBytes = percentBytes*memtablePercent, percentBytes*cachePercent
	r.tableBufferBytes = storage.GetBufferReservation(r.memtableBytes)
	r.garbageBytes = dataBytes - r.memtableBytes - r.followerLogBytes - r.cacheBytes - r.tableBufferBytes
	return r
}

// getConnectionLimit returns what all clients' connections may hold.
func (r *reservations) getConnectionLimit() int { return int(r.connectionBytes) + wire.MaxPayloadBytes }

// getPeerInputLimit returns what the peers' incomplete frames may hold.
func (r *reservations) getPeerInputLimit() int { return int(r.peerBytes/4 + minPeerBytes) }

// getPeerOutputLimit is the larger part, because the replies to fetches shorten a failover.
func (r *reservations) getPeerOutputLimit() int64 { return r.peerBytes - r.peerBytes/4 + minPeerBytes }

// memoryBudget divides the memory limit.
type memoryBudget struct {
	totalBytes, runtimeBytes, processorCount int64
	// shardBytes is for the shards beyond fixedShardCount, and is outside the reservations.
	shardBytes int64
	reservations
	limits replica.Limits
}

func divideMemory(config *Config) (memoryBudget, error) {
	totalBytes := cmp.Or(config.MemoryLimitBytes, sysinfo.GetMemoryBytes()/4*3)
	if totalBytes < minMemoryLimitBytes {
		return memoryBudget{}, fmt.Errorf("the memory limit is %d bytes, expected at least %d",
			totalBytes, minMemoryLimitBytes)
	}
	bufferBytes := config.BufferLimitBytes
	if bufferBytes != 0 && (bufferBytes < minBufferLimitBytes || bufferBytes > totalBytes) {
		return memoryBudget{}, fmt.Errorf("the buffer limit is %d bytes, expected %d to the memory limit of %d",
			bufferBytes, minBufferLimitBytes, totalBytes)
	}
	// tuneRuntime has yet to raise GOMAXPROCS, which therefore reflects a CPU quota.
	processorCount := int64(cmp.Or(config.ProcessorCount, runtime.GOMAXPROCS(0)))
	return newMemoryBudget(totalBytes, bufferBytes, processorCount, 0), nil
}

// reserveShards divides the budget again, once the map has given shardCount. isSufficient is false if the shards'
// state needs more than its largest share.
func (b *memoryBudget) reserveShards(shardCount int, bufferLimitBytes int64) (isSufficient bool) {
	neededBytes := int64(max(shardCount-fixedShardCount, 0)) * bytesPerShard
	shardBytes := min(neededBytes, (b.runtimeBytes-fixedBytes-b.httpBytes)/shardDivisor)
	*b = newMemoryBudget(b.totalBytes, bufferLimitBytes, b.processorCount, shardBytes)
	return shardBytes == neededBytes
}

// newMemoryBudget takes 0 for the default bufferBytes.
func newMemoryBudget(totalBytes, bufferBytes, processorCount, shardBytes int64) memoryBudget {
	runtimeBytes := (totalBytes - unmanagedBytes) / 100 * runtimePercent
	r := divideHeap(runtimeBytes-fixedBytes-shardBytes, httpapi.GetMemoryBytes(totalBytes), bufferBytes)
	maxBufferBytes := r.followerLogBytes / 3
	bufferBytes = min(cmp.Or(bufferBytes, maxBufferBytes), maxBufferBytes)
	// Even with a small buffer, a node reads in parallel the segments that a larger one has written. With
	// over a quarter of the other logs, a small node would have too little left to recover a busy shard.
	streamReadBytes := max(bufferBytes/2, min(2*maxSegmentBytes, r.followerLogBytes/4))
	workerCount := min(processorCount-1, max(r.connectionBytes/memoryPerWorkerBytes, 1), maxWorkerCount)
	return memoryBudget{
		totalBytes: totalBytes, runtimeBytes: runtimeBytes, processorCount: processorCount, shardBytes: shardBytes,
		reservations: r,
		limits: replica.Limits{
			BufferBytes: bufferBytes, FollowerLogBytes: r.followerLogBytes, RequestBytes: r.requestBytes / 2,
			SegmentBytes: min(bufferBytes/4, maxSegmentBytes), MaxResendBytes: 256 << 10, TransferBytes: 512 << 10,
			SendBytes:       r.getPeerOutputLimit(),
			StreamReadBytes: min(streamReadBytes, processorCount*maxSegmentBytes),
			WorkerCount:     int(workerCount), InlineLookupCount: inlineLookupCount,
		},
	}
}
