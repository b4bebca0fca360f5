package transport

import (
	"errors"
	"slices"
)

// A peer's frame of over readBytes reserves its buffer before the rest of it is read, and until then waits in the
// kernel. That cannot deadlock, because a frame with a reservation is complete in its sender's memory, and needs
// nothing but its connection. On a full link it delays nothing either: the frames would have shared the bandwidth.
// See journal/bugs/peer-buffers-not-reserved.md.

// minPeerTurnCount frames are admitted at any size, so that one slow sender blocks no other.
const minPeerTurnCount = 2

var errStalledPeer = errors.New("the peer does not finish a frame whose memory others await")

// peerTurns has the peers with an incomplete large frame.
type peerTurns struct {
	// waiting is in the order of arrival.
	admitted, waiting []*Connection
}

// preparePeerRead reports whether a peer's connection may be read.
func (c *Connection) preparePeerRead() bool {
	turns := &c.loop.peerTurns
	if c.getPartialFrameBytes() <= readBytes || slices.Contains(turns.admitted, c) {
		return true
	}
	c.isWaiting, turns.waiting = true, append(turns.waiting, c)
	c.loop.admitPeerFrames()
	c.updateEvents()
	return !c.isWaiting && !c.isClosed
}

// endPeerTurn follows the end of a frame or of the connection.
func (c *Connection) endPeerTurn() {
	turns, isSame := &c.loop.peerTurns, func(other *Connection) bool { return other == c }
	turns.admitted, turns.waiting = slices.DeleteFunc(turns.admitted, isSame), slices.DeleteFunc(turns.waiting, isSame)
}

func (l *Loop) admitPeerFrames() {
	for turns := &l.peerTurns; len(turns.waiting) > 0; {
		next := turns.waiting[0]
		totalBytes := next.getLastTurnBytes()
		for _, c := range turns.admitted {
			totalBytes += c.getLastTurnBytes()
		}
		if len(turns.admitted) >= minPeerTurnCount && totalBytes > l.MaxPeerInputBytes {
			return
		}
		turns.admitted, turns.waiting = append(turns.admitted, next), slices.Delete(turns.waiting, 0, 1)
		next.isWaiting, next.readAt, l.hasPartialTransfer = false, l.now, true
		next.updateEvents()
	}
}

// limitPeers ends an iteration. While frames wait, it closes the admitted ones whose senders are silent.
func (l *Loop) limitPeers() {
	l.admitPeerFrames()
	if len(l.peerTurns.waiting) == 0 {
		return
	}
	for _, c := range slices.Clone(l.peerTurns.admitted) {
		if l.now-c.readAt > turnTimeout && !c.isClosed && !c.socket.hasInput() {
			c.fail(errStalledPeer)
		}
	}
	l.admitPeerFrames()
	for _, c := range l.peerTurns.waiting {
		// Its heartbeats wait for this node, which must not take that for silence.
		if observer, ok := c.handler.(InputObserver); ok {
			observer.HandlePartialFrame()
		}
	}
}
