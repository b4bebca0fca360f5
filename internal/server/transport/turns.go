package transport

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// A client's large frame gets its memory in turns, each for at most twice what has arrived, so a size in a header
// reserves nothing. A turn requires that the whole frame fits beside the other turns. The frame with the last turn
// can therefore always finish, and after it the one before. See journal/bugs/truncated-frames-block-gateway.md.
const (
	// turnSlackBytes is space for one read, and for what TLS adds to it.
	turnSlackBytes = readBytes + readBytes/4
	// turnTimeout ends a client that has a turn and makes no progress, while another waits for one.
	turnTimeout = time.Second
	// maxTurnWait ends a frame's wait with a refusal, because the connection's later requests wait behind it.
	maxTurnWait = turnTimeout * 3 / 2
)

// largeFrame is the state of a client's incomplete frame.
type largeFrame struct {
	// isQueued is set while the connection is in Loop.largeFrames.
	isQueued bool
	// isWaiting is set while the frame has input but no space for it.
	isWaiting    bool
	waitingSince time.Duration
	// isPassing says that the frame got its first turn while an older one waited.
	isPassing bool
	// turnBytes is the frame's part of Loop.turnBytes.
	turnBytes int
}

// getPartialFrameBytes returns the whole size of the incomplete frame, or 0 if that is unknown.
func (c *Connection) getPartialFrameBytes() int {
	if len(c.partial) < wire.HeaderBytes {
		return 0
	}
	// deliverFrames has accepted this header.
	_, size, _ := wire.ParseHeader(c.partial, wire.MaxPayloadBytes)
	return wire.HeaderBytes + size
}

// getLastTurnBytes returns the size of the buffer in which the incomplete frame ends.
func (c *Connection) getLastTurnBytes() int { return c.getPartialFrameBytes() + turnSlackBytes }

func (c *Connection) hasTurn() bool { return c.turnBytes > 0 && !c.isWaiting }

func (c *Connection) setTurnBytes(sizeBytes int) {
	c.loop.turnBytes += sizeBytes - c.turnBytes
	c.turnBytes = sizeBytes
}

// prepareRead reports whether the connection may be read. Otherwise it waits for a turn.
func (c *Connection) prepareRead() bool {
	l := c.loop
	if !c.isQueued || c.turnBytes-len(c.partial) >= turnSlackBytes || !l.hasWaitingFrames && c.tryTakeTurn() {
		return true
	}
	c.isWaiting, c.waitingSince, l.hasWaitingFrames = true, l.now, true
	return false
}

// tryTakeTurn succeeds if the whole frame fits, or no other has a turn.
func (c *Connection) tryTakeTurn() bool {
	otherBytes := c.loop.turnBytes - c.turnBytes
	if otherBytes > 0 && otherBytes+c.getLastTurnBytes() > c.loop.getTurnLimit() {
		return false
	}
	sizeBytes := c.getPartialFrameBytes()
	for sizeBytes/2 > len(c.partial) {
		sizeBytes /= 2
	}
	c.isWaiting = false
	c.setTurnBytes(sizeBytes + turnSlackBytes)
	return true
}

// getTurnLimit leaves half of the clients' memory to replies and to the first read of each frame.
func (l *Loop) getTurnLimit() int { return l.maxClientBacklogBytes / 2 }

// queueLargeFrame follows each read. hasDelivered says that the read has completed a frame.
func (c *Connection) queueLargeFrame(hasDelivered bool) {
	if hasDelivered {
		c.dequeueLargeFrame()
	}
	// A short start of a frame is copied out of the shared buffer, and needs less than its turn.
	c.setTurnBytes(min(c.turnBytes, cap(c.partial)))
	if c.isClient && !c.loop.isWorker && !c.isClosed && !c.isQueued && len(c.partial) >= minReadBytes {
		c.isQueued, c.loop.largeFrames = true, append(c.loop.largeFrames, c)
	}
}

func (c *Connection) dequeueLargeFrame() {
	if l := c.loop; c.isQueued {
		c.setTurnBytes(0)
		c.largeFrame = largeFrame{}
		l.largeFrames = slices.DeleteFunc(l.largeFrames, func(other *Connection) bool { return other == c })
	}
}

// admitLargeFrames gives turns to waiting frames, if necessary those of stalled ones, and refuses those that have
// waited for too long.
func (l *Loop) admitLargeFrames() {
	for l.grantTurns(); l.hasWaitingFrames; l.grantTurns() {
		if !l.closeStalledFrame() && !l.refuseOverdueFrame() {
			return
		}
	}
}

// grantTurns serves the oldest frame first. New frames may pass one that does not fit, as far as they leave it space.
func (l *Loop) grantTurns() {
	remainingBytes := l.getTurnLimit()
	for _, c := range l.largeFrames {
		if c.isPassing {
			remainingBytes -= c.getLastTurnBytes()
		}
	}
	l.hasWaitingFrames = false
	for _, c := range l.largeFrames {
		wouldPass := l.hasWaitingFrames && c.turnBytes == 0
		switch {
		case !c.isWaiting, wouldPass && c.getLastTurnBytes() > remainingBytes:
		case c.tryTakeTurn():
			l.hasPartialTransfer = true
			if wouldPass {
				c.isPassing, remainingBytes = true, remainingBytes-c.getLastTurnBytes()
			}
		case !l.hasWaitingFrames:
			l.hasWaitingFrames, remainingBytes = true, remainingBytes-c.getLastTurnBytes()
		}
	}
}

// closeStalledFrame ends the newest one, so that of many frames on one slow link the oldest finish.
func (l *Loop) closeStalledFrame() (isFound bool) {
	for _, c := range slices.Backward(l.largeFrames) {
		// Unread input means that the loop is late, unless the client is paused for not reading its replies.
		if c.hasTurn() && l.now-c.readAt > turnTimeout && c.measureStall() > turnTimeout &&
			(c.Backlog() >= pauseBacklogBytes || !c.socket.hasInput()) {
			c.fail(errSlowClient)
			return true
		}
	}
	return false
}

// refuseOverdueFrame refuses at most one frame.
func (l *Loop) refuseOverdueFrame() (isFound bool) {
	for _, c := range l.largeFrames {
		if !c.isWaiting || l.now-c.waitingSince <= maxTurnWait {
			continue
		}
		if refuser, ok := c.handler.(FrameRefuser); ok {
			c.refuseFrame(refuser)
			return true
		}
	}
	return false
}
