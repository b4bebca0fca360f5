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
	// progressTimeout ends a client that reads none of its replies, or sends less than minReadBytes of a frame.
	progressTimeout = 30 * time.Second

	// minReadBytes is what a client may send in any iteration, and hold without a turn. The rest of a larger frame
	// waits in the socket's buffer: reading all at once would exceed the clients' memory before any is complete.
	minReadBytes = 16 << 10
	// noticeInterval is the longest silence towards a client whose frame is still arriving.
	noticeInterval = 500 * time.Millisecond
)

var errSlowClient = errors.New("the client does not read its replies or finish its request")

// countHeldBytes returns the memory that waits for the other side.
func (c *Connection) countHeldBytes() int {
	return cap(c.partial) + c.socket.tlsInput.countUnread() + c.Backlog()
}

// isInFrame reports whether the input so far ends within a frame.
func (c *Connection) isInFrame() bool {
	return c.partial != nil || c.refused.remainingBytes > 0 || c.socket.tlsInput.countUnread() > 0
}

// recordInput follows each read. isAtBoundary says that a frame has begun or ended in it.
func (c *Connection) recordInput(inputBytes int, isAtBoundary bool) {
	c.recentInputBytes, c.hasNewInput = c.recentInputBytes+inputBytes, true
	if isAtBoundary || c.recentInputBytes >= minReadBytes {
		c.recentInputBytes, c.readAt = 0, c.loop.now
	}
}

// sendProgressNotices shows the senders of long frames that the connection works, since their pings wait behind
// those frames. Every client ignores map version 0.
func (l *Loop) sendProgressNotices() {
	for _, c := range l.holding {
		if c.isInFrame() && (c.hasNewInput || c.isWaiting) && l.now >= c.noticeAt && c.Backlog() == 0 {
			c.hasNewInput, c.noticeAt = false, l.now+noticeInterval
			c.Commit(wire.AppendNumberFrame(c.Buffer(), wire.FrameMapVersion, 0))
		}
	}
}

func (c *Connection) trackHeldBytes() {
	if c.isClient && !c.isHolding && (c.isCongested || c.isInFrame()) {
		c.isHolding, c.loop.holding = true, append(c.loop.holding, c)
	}
}

// getReadBytes divides readBytes among the ready clients, down to minReadBytes each. Otherwise an
// overloaded node would accept more in an iteration than its peers' connections carry in one, and its
// timers and takeovers would run a few times a second. See journal/decisions/overload.md.
func (c *Connection) getReadBytes() int {
	switch {
	case !c.isClient || c.hasTurn():
		return readBytes
	case c.loop.hasWaitingFrames:
		return minReadBytes
	case c.loop.isWorker:
		return max(min(maxUnhandledBytes/max(c.loop.readyClientCount, 1), workerReadBytes), minReadBytes)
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

// measureStall returns for how long the client has made no progress in either direction. One does not excuse the
// other, but input does not count while the loop does not read it.
func (c *Connection) measureStall() (stall time.Duration) {
	if c.isCongested {
		stall = c.loop.now - c.writtenAt
	}
	if c.isInFrame() && c.events&unix.EPOLLIN != 0 && !c.isWaiting {
		stall = max(stall, c.loop.now-c.readAt)
	}
	return stall
}

// limitClients pauses the clients that have much to read or must wait for their turn. It ends those
// that make no progress or, when all together hold too much, those that hold most, the stalled ones first.
func (l *Loop) limitClients() {
	l.admitLargeFrames()
	l.pruneHolding()
	totalBytes := l.workers.countHeldBytes()
	for _, c := range l.holding {
		if c.measureStall() > progressTimeout {
			c.fail(errSlowClient)
			continue
		}
		c.updateEvents()
		totalBytes += c.countHeldBytes()
	}
	if totalBytes <= l.maxClientBacklogBytes {
		return
	}
	l.sortHolding()
	for _, minStall := range []time.Duration{turnTimeout, 0} {
		for _, c := range l.holding {
			if !c.isClosed && totalBytes > l.maxClientBacklogBytes && c.measureStall() >= minStall {
				totalBytes -= c.countHeldBytes()
				c.fail(errSlowClient)
			}
		}
	}
}

func (l *Loop) pruneHolding() {
	l.holding = slices.DeleteFunc(l.holding, func(c *Connection) bool {
		c.isHolding = !c.isClosed && (c.isInFrame() || c.Backlog() > 0)
		return !c.isHolding
	})
}

// sortHolding puts those that hold most first.
func (l *Loop) sortHolding() {
	slices.SortFunc(l.holding, func(a, b *Connection) int { return b.countHeldBytes() - a.countHeldBytes() })
}
