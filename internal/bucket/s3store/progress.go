package s3store

import (
	"sync"
	"time"
)

type progressKey struct{}

// socketState is what the kernel knows about a connection. It is zero where that cannot be read.
type socketState struct {
	// transferredBytes counts the bytes that were received, or that the peer has acknowledged.
	transferredBytes uint64
	// idleDuration is the time since the last packet from the peer.
	idleDuration time.Duration
	// hasPendingBytes says that written bytes are unsent or unacknowledged.
	hasPendingBytes bool
}

// progress observes an attempt. Latencies, hedge delays and timeouts all refer to a stall, which is
// a period without progress, so they hold for every size of object and every speed of link.
//
// Reads and writes show only a part of the progress: a socket's buffer takes megabytes at once, and TLS
// delivers whole records. The rest comes from the kernel.
type progress struct {
	mutex               sync.Mutex
	startTime, lastTime time.Time
	longestStall        time.Duration
	// readSocket is nil while the attempt has no connection. The counts are values of its transferredBytes.
	readSocket                func() socketState
	initialBytes, polledBytes uint64
}

func newProgress() *progress {
	now := time.Now()
	return &progress{startTime: now, lastTime: now}
}

// advance notes that a part of the request was sent or a part of the response was received.
func (p *progress) advance() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.longestStall = max(p.longestStall, now.Sub(p.lastTime))
	p.lastTime = now
}

// attachSocket notes the connection that the attempt uses from now on.
func (p *progress) attachSocket(readSocket func() socketState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readSocket, p.initialBytes = readSocket, readSocket().transferredBytes
	p.polledBytes = p.initialBytes
}

// finish releases the connection, which other requests reuse, and returns the longest stall.
func (p *progress) finish() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.readSocket, p.polledBytes = nil, p.initialBytes
	return max(time.Since(p.lastTime), p.longestStall)
}

// transferState describes an attempt at one time.
type transferState struct {
	// activeDuration is the time from its start to its last progress, and stall the time since.
	activeDuration, stall time.Duration
	// transferredBytes is 0 if it has finished.
	transferredBytes uint64
}

func (p *progress) pollState() transferState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.readSocket != nil {
		if socket := p.readSocket(); socket.transferredBytes > p.polledBytes {
			p.polledBytes = socket.transferredBytes
			p.lastTime = time.Now().Add(-min(socket.idleDuration, time.Since(p.lastTime)))
		}
	}
	return transferState{p.lastTime.Sub(p.startTime), time.Since(p.lastTime), p.polledBytes - p.initialBytes}
}
