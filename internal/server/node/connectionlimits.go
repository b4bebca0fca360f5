package node

import (
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

const (
	// These parts of the memory limit permit one idle client, and one handshake in progress.
	memoryPerClientBytes, memoryPerHandshakeBytes = 32 << 10, 256 << 10
	// More handshakes at once would only share the processors, and all time out together.
	maxHandshakeCount = 1024
	// operatorDivisor gives the share of the client connections that only operators and gateways get.
	operatorDivisor = 32
	// ownDescriptorCount covers the connections to the bucket and to peers.
	ownDescriptorCount = 2048
)

// connectionLimits divide the file descriptors, so that no kind of client can take those of the bucket or of a peer.
type connectionLimits struct {
	clientCount, operatorCount, handshakeCount int64
	httpDescriptorCount                        int64
}

// divideDescriptors offers the HTTP API a third, and leaves what that does not use to the binary port.
func divideDescriptors(descriptorLimit, memoryBytes int64) connectionLimits {
	freeCount := max(descriptorLimit-cache.GetMaxOpenFileCount(descriptorLimit)-ownDescriptorCount, descriptorLimit/4)
	limits := connectionLimits{
		httpDescriptorCount: freeCount / 3,
		handshakeCount:      max(min(memoryBytes/memoryPerHandshakeBytes, maxHandshakeCount, freeCount/32), 1),
	}
	freeCount -= httpapi.CountDescriptors(memoryBytes, limits.httpDescriptorCount) + limits.handshakeCount
	limits.clientCount = min(memoryBytes/memoryPerClientBytes, freeCount*operatorDivisor/(operatorDivisor+1))
	limits.operatorCount = limits.clientCount / operatorDivisor
	return limits
}
