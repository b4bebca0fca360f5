package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// Empty send buffers return to the loop, so an idle connection holds no memory and a busy one
	// gets a buffer that is in the CPU's cache.
	maxFreeBufferCount = 32
	maxFreeBufferBytes = 1 << 20
)

// ErrDamagedFrame ends a client's connection at a frame whose checksum does not match.
var ErrDamagedFrame = errors.New("a client's frame was damaged in transit")

// Handler receives the events of a Connection.
type Handler interface {
	// HandleFrame closes the connection by returning an error. payload is valid only during the call.
	HandleFrame(frameType wire.FrameType, payload []byte) error
	// HandleClose is called unless the connection was ended by Close.
	HandleClose(cause error)
}

// InputObserver is a Handler that needs to know of a sender's progress within a frame.
type InputObserver interface {
	// HandlePartialFrame follows each read that adds to an incomplete frame.
	HandlePartialFrame()
}

// Connection is a socket on a Loop. It implements wire.Sender.
type Connection struct {
	loop    *Loop
	socket  *Socket
	handler Handler
	// A peer is never paused for its output: two nodes that waited for each other to read would deadlock.
	isClient bool
	// hasChecksums and client are set by AttachClient.
	hasChecksums bool
	client       *Client

	// partial holds the start of an incomplete frame.
	partial []byte
	// output[writtenBytes:] is unwritten.
	output       []byte
	writtenBytes int
	postponed    postponedReplies
	events       uint32

	// writtenAt and readAt are the last progress in each direction. recentInputBytes have arrived since readAt.
	writtenAt, readAt time.Duration
	recentInputBytes  int
	// A progress notice is due at noticeAt, if input has arrived since the last one.
	noticeAt    time.Duration
	hasNewInput bool

	largeFrame
	refused refusedFrame

	isDirty, isCongested, isHolding, isClosed bool
	// isLeaving says that a worker no longer reads the connection, and has asked the event loop to take it.
	isLeaving bool
}

// Attach adds socket to the loop. The caller then calls Start.
func (l *Loop) Attach(socket *Socket, isClient bool) (*Connection, error) {
	c := &Connection{loop: l, socket: socket, isClient: isClient, events: unix.EPOLLIN}
	if !isClient {
		l.batchPolicy.recordRoundTrip(socket.getMinRoundTrip())
		l.workers.setRoundTrip(l.GetRoundTrip())
		socket.growBuffers(maxPeerReadCount * readBytes)
	}
	if err := c.register(); err != nil {
		socket.Close()
		return nil, err
	}
	return c, nil
}

func (c *Connection) register() error {
	fd := c.socket.fd
	err := unix.EpollCtl(c.loop.epollFD, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: c.events, Fd: int32(fd)})
	if err != nil {
		return fmt.Errorf("register socket: %w", err)
	}
	c.loop.connections[int32(fd)] = c
	c.loop.allocateBuffers()
	return nil
}

// unregister must precede closing, which leaves the registration in place while a duplicate of the descriptor exists.
func (c *Connection) unregister() {
	if fd := c.socket.fd; c.loop.connections[int32(fd)] == c {
		delete(c.loop.connections, int32(fd))
		_ = unix.EpollCtl(c.loop.epollFD, unix.EPOLL_CTL_DEL, fd, nil)
	}
}

// Start delivers events to handler, beginning with any frames that TLS read along with the handshake.
func (c *Connection) Start(handler Handler) {
	c.handler = handler
	c.read()
}

// Buffer implements wire.Sender.
func (c *Connection) Buffer() []byte {
	if c.output == nil && !c.isClosed {
		c.output = c.loop.takeFreeBuffer()
	}
	return c.output
}

// takeFreeBuffer returns an empty send buffer, which may be nil.
func (l *Loop) takeFreeBuffer() (buffer []byte) {
	if lastIndex := len(l.freeBuffers) - 1; lastIndex >= 0 {
		buffer = l.freeBuffers[lastIndex]
		l.freeBuffers = slices.Delete(l.freeBuffers, lastIndex, lastIndex+1)
		l.freeBufferBytes -= cap(buffer)
	}
	return buffer
}

// recycleBuffer keeps a written buffer if there is space.
func (l *Loop) recycleBuffer(buffer []byte) {
	hasCapacity := len(l.freeBuffers) < maxFreeBufferCount && l.freeBufferBytes+cap(buffer) <= l.maxFreeBufferBytes
	if buffer != nil && cap(buffer) <= maxFreeBufferBytes && hasCapacity {
		l.freeBuffers = append(l.freeBuffers, buffer[:0])
		l.freeBufferBytes += cap(buffer)
	}
}

// Commit implements wire.Sender.
func (c *Connection) Commit(buffer []byte) {
	if c.isClosed {
		return
	}
	if c.hasChecksums {
		buffer = wire.AddClientChecksums(buffer, len(c.output))
	}
	c.output = c.maybePostpone(buffer)
	if !c.isCongested {
		c.markDirty()
	}
}

// Backlog implements wire.Sender.
func (c *Connection) Backlog() int {
	return len(c.output) - c.writtenBytes + c.postponed.sizeBytes + c.socket.countUnwritten()
}

// Close discards unwritten output and closes the socket.
func (c *Connection) Close() {
	if c.isClosed {
		return
	}
	c.isClosed, c.partial, c.output, c.writtenBytes, c.postponed = true, nil, nil, 0, postponedReplies{}
	c.dequeueLargeFrame()
	c.endPeerTurn()
	c.unregister()
	c.socket.Close()
}

func (c *Connection) fail(cause error) {
	if !c.isClosed {
		c.Close()
		c.handler.HandleClose(cause)
	}
}

func (c *Connection) markDirty() {
	if !c.isDirty {
		c.isDirty = true
		c.loop.dirty = append(c.loop.dirty, c)
	}
}

// read delivers the complete frames of one read. They are parsed in the loop's shared buffer,
// which stays in the CPU's cache, unless a large frame is being collected. It reports whether more may be waiting.
func (c *Connection) read() (isFull bool) {
	if c.isClosed || c.isWaiting || c.isClient && !c.prepareRead() || !c.isClient && !c.preparePeerRead() {
		return false
	}
	buffer, isShared := c.getInputBuffer()
	maxBytes := c.getReadBytes()
	buffer, readErr := c.socket.read(buffer, maxBytes, &c.loop.cipherBuffer, c.loop.recordBuffer)
	c.loop.detectStall()
	inputBytes := len(buffer) - len(c.partial)
	if c.isClient {
		c.loop.clientInputBytes += inputBytes
	}
	// TLS yields less than it has read.
	isFull = inputBytes > maxBytes/2
	c.loop.hasPartialTransfer = c.loop.hasPartialTransfer || isFull
	wasInFrame, skippedBytes := c.isInFrame(), min(c.refused.remainingBytes, len(buffer))
	if !wasInFrame {
		c.noticeAt = c.loop.now + noticeInterval
	}
	if err := c.skipRefusedPart(buffer[:skippedBytes]); err != nil {
		c.fail(err)
		return false
	}
	rest, err := c.deliverFrames(buffer[skippedBytes:])
	if observer, ok := c.handler.(InputObserver); ok && inputBytes > 0 && len(rest) > 0 && err == nil {
		observer.HandlePartialFrame()
	}
	c.recordInput(inputBytes, !wasInFrame || len(rest) < len(buffer)-skippedBytes)
	switch {
	case err != nil || readErr != nil:
		c.fail(errors.Join(err, readErr))
	case len(rest) == 0:
		c.partial = nil
	case !isShared && len(rest) == len(buffer):
		c.partial = buffer
	default:
		c.partial = slices.Clone(rest)
	}
	if len(rest) < len(buffer) {
		c.endPeerTurn()
	}
	c.queueLargeFrame(len(rest) < len(buffer))
	c.trackHeldBytes()
	return isFull
}

// getInputBuffer returns partial, with space for a read.
func (c *Connection) getInputBuffer() (buffer []byte, isShared bool) {
	if len(c.partial) < readBytes/4 {
		return append(c.loop.readBuffer[:0], c.partial...), true
	}
	sizeBytes := c.turnBytes
	if !c.isClient {
		sizeBytes = c.getLastTurnBytes()
	}
	if cap(c.partial) < sizeBytes {
		return append(make([]byte, 0, sizeBytes), c.partial...), false
	}
	return c.partial, false
}

func (c *Connection) deliverFrames(buffer []byte) (rest []byte, err error) {
	for len(buffer) >= wire.HeaderBytes && !c.isClosed && !c.loop.isStopping {
		frameType, size, err := wire.ParseHeader(buffer, wire.MaxPayloadBytes)
		if err == nil && c.hasChecksums {
			err = wire.VerifyHeader(buffer)
		}
		end := wire.HeaderBytes + size
		if err != nil || len(buffer) < end {
			return buffer, err
		}
		c.loop.batchPolicy.frameCount++
		payload := buffer[wire.HeaderBytes:end:end]
		if c.hasChecksums {
			if payload, err = wire.VerifyChecksum(frameType, payload); err != nil {
				return nil, errors.Join(ErrDamagedFrame, err)
			}
		}
		if err := c.handler.HandleFrame(frameType, payload); err != nil {
			return nil, err
		}
		buffer = buffer[end:]
	}
	return buffer, nil
}

func (c *Connection) write() {
	c.isDirty = false
	for canWriteMore := !c.isClosed; canWriteMore; {
		canWriteMore = c.writeOutput()
	}
	if c.isClosed {
		return
	}
	c.isCongested = c.Backlog() > 0
	c.loop.hasPartialTransfer = c.loop.hasPartialTransfer || c.isCongested
	c.trackHeldBytes()
	c.updateEvents()
}

// writeOutput reports whether the socket has taken all that it was offered, and more is waiting.
func (c *Connection) writeOutput() (canWriteMore bool) {
	count, err := c.socket.write(c.output[c.writtenBytes:], &c.loop.cipherBuffer)
	if err != nil {
		c.fail(err)
		return false
	}
	c.loop.usage.recordWrite(c.isClient, count)
	c.writtenBytes, c.writtenAt = c.writtenBytes+count, c.loop.now
	switch unwritten := c.output[c.writtenBytes:]; {
	case len(unwritten) == 0:
		c.loop.recycleBuffer(c.output)
		c.output, c.writtenBytes = c.postponed.popBatch(), 0
		return c.output != nil && c.socket.countUnwritten() == 0
	case cap(c.output) > max(4*len(unwritten), maxFreeBufferBytes):
		// A busy link never empties its buffer, and would keep that of its largest frame.
		c.output, c.writtenBytes = slices.Clone(unwritten), 0
	case len(unwritten) <= c.writtenBytes:
		c.output, c.writtenBytes = append(c.output[:0], unwritten...), 0
	}
	// TLS takes readBytes at a time, which would be all that a peer gets in an iteration of a saturated loop.
	return !c.isClient && c.socket.secure != nil && c.socket.countUnwritten() == 0
}

func (c *Connection) updateEvents() {
	var events uint32
	if c.isCongested {
		events = unix.EPOLLOUT
	}
	if !c.isWaiting && (!c.isClient || c.Backlog() < pauseBacklogBytes && !c.isLeaving) {
		events |= unix.EPOLLIN
	}
	if events == c.events {
		return
	}
	if events&^c.events&unix.EPOLLIN != 0 {
		c.readAt = c.loop.now
	}
	c.events = events
	err := unix.EpollCtl(c.loop.epollFD, unix.EPOLL_CTL_MOD, c.socket.fd,
		&unix.EpollEvent{Events: events, Fd: int32(c.socket.fd)})
	if err != nil {
		c.fail(err)
	}
}
