// Package peer tracks a node's links to other processes: dialing, heartbeats, suspicion, the
// spread of the cluster map, and the cluster's clock. It performs no I/O.
package peer

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Link is the state of this node's connection to one process. Frames may be lost, repeated or
// reordered across reconnections, and every protocol over links tolerates that.
type Link struct {
	Incarnation clustermap.Incarnation
	// Replacement is the other process that last answered at this one's address.
	Replacement clustermap.Incarnation

	address string
	sender  wire.Sender

	isWatched      bool
	isDialing      bool
	isRefused      bool
	isSuspected    bool
	isLate         bool
	connectedAt    time.Duration
	lastReceivedAt time.Duration
	lastWatchedAt  time.Duration
	nextDialAt     time.Duration
	dialDelay      time.Duration
	probe          addressProbe
	// isListening holds from listeningSince, until a dial ends without isDialAccepted.
	isListening, isDialAccepted bool
	listeningSince              time.Duration
	linkDelay

	// remote is the peer's last heartbeat.
	remote heartbeat
	// clockOffsetMs is the peer's wall clock minus our monotonic one.
	clockOffsetMs int64
	hasClock      bool
	maps          mapProgress
}

// IsConnected reports whether frames can be sent.
func (l *Link) IsConnected() bool { return l.sender != nil }

// IsSuspected reports whether the link is broken in either direction. It is never proof of death.
func (l *Link) IsSuspected() bool { return l.isSuspected }

// IsBucketStalled reports whether the peer says that it cannot write to the bucket.
func (l *Link) IsBucketStalled() bool { return l.remote.isBucketStalled }

// RequestsBucketProbes reports whether the peer's Table.RequestBucketProbes is in effect.
func (l *Link) RequestsBucketProbes() bool {
	return l.remote.requestsProbes && l.IsConnected() && !l.isSuspected
}

// Backlog returns the bytes queued on a connected link.
func (l *Link) Backlog() int { return l.sender.Backlog() }

// Send queues one frame, whose payload appendPayload appends. It does nothing if the link is not
// connected.
func (l *Link) Send(frameType wire.FrameType, appendPayload func(dst []byte) []byte) {
	if l.sender == nil {
		return
	}
	buffer := l.sender.Buffer()
	l.sender.Commit(wire.EndFrame(appendPayload(wire.BeginFrame(buffer, frameType)), len(buffer)))
}
