package transport

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// pauseBacklogBytes is the unread output at which a client's requests are no longer read.
	pauseBacklogBytes = 4 << 20
	// progressTimeout ends a client that reads none of its replies, or does not finish a frame.
	progressTimeout = 30 * time.Second

	// minReadBytes is what a client may send in any iteration, and hold without a turn. The rest of a larger frame
	// waits in the socket's buffer: reading all at once would exceed the clients' memory before any is complete.
	minReadBytes = 16 << 10
	// turnTimeout ends a client that does not finish its large frame while others wait.
	turnTimeout = 5 * time.Second
)

var errSlowClient = errors.New("the client does not read its replies or finish its request")

// countHeldBytes returns the memory that waits for the other side.
func (c *Connection) countHeldBytes() int { return cap(c.partial) + c.Backlog() }

func (c *Connection) trackHeldBytes() {
	if c.isClient && !c.isHolding && (c.isCongested || c.partial != nil) {
		c.isHolding, c.loop.holding = true, append(c.loop.holding, c)
	}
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

// queueLargeFrame follows each read. hasDelivered says that the read has completed a frame.
func (c *Connection) queueLargeFrame(hasDelivered bool) {
	l := c.loop
	if c.isQueued && hasDelivered {
		c.isQueued, c.isWaiting = false, false
		l.largeFrames = slices.DeleteFunc(l.largeFrames, func(other *Connection) bool { return other == c })
	}
	// A header alone holds no memory, and so takes no turn.
	if c.isClient && !c.isQueued && len(c.partial) >= minReadBytes {
		c.isQueued, c.isWaiting, l.largeFrames = true, true, append(l.largeFrames, c)
		l.hasWaitingFrames = len(l.largeFrames) > 1
	}
}

// getReadBytes divides readBytes among the ready clients, down to minReadBytes each. Otherwise an
// overloaded node would accept more in an iteration than its peers' connections carry in one, and its
// timers and takeovers would run a few times a second. See journal/overload.md.
func (c *Connection) getReadBytes() int {
	switch {
	case !c.isClient || c.hasTurn():
		return readBytes
	case c.loop.hasWaitingFrames:
		return minReadBytes
	}
	return max(readBytes/max(c.loop.readyClientCount, 1), minReadBytes)
}

func (l *Loop) countClients(events []unix.EpollEvent) (count int) {
	for _, event := range events {
		if connection := l.connections[event.Fd]; connection != nil && connection.isClient {
			count++
		}
	}
	return count
}

// getTurnBytes returns the size of the buffer that collects the incomplete frame and the excess of its last read.
func (c *Connection) getTurnBytes() int { return c.getPartialFrameBytes() + readBytes }

// admitLargeFrames gives turns to the frames that fit in half of the clients' memory, and at least to one.
// A frame may pass larger ones, but not the oldest.
func (l *Loop) admitLargeFrames() {
	l.largeFrames = slices.DeleteFunc(l.largeFrames, func(c *Connection) bool { return c.isClosed })
	usedBytes := 0
	for _, c := range l.largeFrames {
		if !c.isWaiting {
			usedBytes += c.getTurnBytes()
		}
	}
	l.hasWaitingFrames = false
	for index, c := range l.largeFrames {
		hasRoom := usedBytes == 0 || usedBytes+c.getTurnBytes() <= l.maxClientBacklogBytes/2
		if c.isWaiting && hasRoom && (index == 0 || !l.largeFrames[0].isWaiting) {
			c.isWaiting, c.turnAt = false, l.now
			usedBytes += c.getTurnBytes()
		}
		l.hasWaitingFrames = l.hasWaitingFrames || c.isWaiting
	}
}

func (c *Connection) hasTurn() bool { return c.isQueued && !c.isWaiting }

func (c *Connection) isOverdue() bool {
	l := c.loop
	return l.now-c.progressAt > progressTimeout || l.hasWaitingFrames && c.hasTurn() && l.now-c.turnAt > turnTimeout
}

// limitClients pauses the clients that have much to read or must wait for their turn. It ends those
// that make no progress or, when all together hold too much, those that hold most.
func (l *Loop) limitClients() {
	l.admitLargeFrames()
	l.holding = slices.DeleteFunc(l.holding, func(c *Connection) bool {
		c.isHolding = !c.isClosed && c.countHeldBytes() > 0
		return !c.isHolding
	})
	totalBytes := 0
	for _, c := range l.holding {
		if c.isOverdue() {
			c.fail(errSlowClient)
			continue
		}
		c.updateEvents()
		totalBytes += c.countHeldBytes()
	}
	if totalBytes <= l.maxClientBacklogBytes {
		return
	}
	slices.SortFunc(l.holding, func(a, b *Connection) int { return b.countHeldBytes() - a.countHeldBytes() })
	for _, c := range l.holding {
		if !c.isClosed && totalBytes > l.maxClientBacklogBytes {
			totalBytes -= c.countHeldBytes()
			c.fail(errSlowClient)
		}
	}
}
