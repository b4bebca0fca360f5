package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// A batch over maxDirectWriteBytes is worth waking the connection's goroutine, so that its caller can go on.
	maxDirectWriteBytes = 32 << 10
	// A receive buffer doubles from minBufferBytes whenever a read fills it, up to maxBufferBytes.
	minBufferBytes = 4 << 10
	maxBufferBytes = dispatch.MaxIdleBufferBytes
)

// connection is a socket, or TLS over it, after the handshake.
type connection struct {
	net.Conn
	socket     *socket
	welcome    wire.Welcome
	link       *link
	disconnect context.CancelCauseFunc

	// One goroutine at a time is the writer: from dispatch.Driver.Flush until takeBatch finds nothing. It owns
	// these, and passes its role to the connection's goroutine through writeSignal.
	batch       []byte
	nextFlushed *connection
	writeSignal signal

	// received is an incomplete frame, in receiveBuffer unless it is longer than that.
	received, receiveBuffer []byte
	// endReceiveTurn is nil unless that frame is over maxBufferBytes.
	endReceiveTurn func()
	// skipBytes of further input are the rest of a reply that its caller has no memory for.
	skipBytes int

	// pollMutex makes Flush and Receive take turns. It keeps the socket from being closed, and its descriptor
	// reused, during their system calls.
	pollMutex    sync.Mutex
	isPollEnded  bool
	lastReadTime time.Time
}

// serve receives, and writes what other goroutines could not without blocking, until ctx ends.
func (c *connection) serve(ctx context.Context) {
	context.AfterFunc(ctx, func() { _ = c.Close() })
	var receiver sync.WaitGroup
	defer receiver.Wait()
	receiver.Go(func() {
		for ctx.Err() == nil {
			if _, err := c.receive(); err != nil {
				c.disconnect(err)
			}
		}
	})
	for {
		select {
		case <-c.writeSignal:
			if err := c.writeUntilIdle(); err != nil {
				c.disconnect(err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// takeBatch replaces the written batch, or ends the writer's role if none is due. It requires the Client's mutex.
func (c *connection) takeBatch(isForced bool) (isTaken bool) {
	if c.link.connection.Load() != c {
		return false
	}
	batch := c.link.TakeOutput(c.batch, isForced)
	if batch == nil {
		c.batch = dispatch.DropLargeBuffer(c.batch)
		return false
	}
	c.batch = batch
	return true
}

func (c *connection) takeNextBatch(isForced bool) (isTaken bool) {
	c.link.client.lock()
	defer c.link.client.unlock()
	return c.takeBatch(isForced)
}

// writeBatch does not block.
func (c *connection) writeBatch() (err error) {
	if len(c.batch) > 0 {
		_, err = c.Write(c.batch)
	}
	c.resetBatch()
	return err
}

func (c *connection) resetBatch() {
	if cap(c.batch) > max(maxBufferBytes, 4*len(c.batch)) {
		c.batch = nil
	}
	c.batch = c.batch[:0]
}

// writeDirectly writes one small batch on a caller's goroutine, and leaves any more to the connection's.
func (c *connection) writeDirectly() {
	if len(c.batch) <= maxDirectWriteBytes {
		if err := c.writeBatch(); err != nil {
			c.disconnect(err)
			return
		}
		if len(c.socket.getBacklog()) == 0 && !c.takeNextBatch(false) {
			return
		}
	}
	c.writeSignal.notify()
}

func (c *connection) writeUntilIdle() error {
	// writeDirectly may have left a backlog, and no batch.
	if err := c.socket.drainBacklog(); err != nil {
		return err
	}
	for isTaken := true; isTaken; isTaken = c.takeNextBatch(false) {
		// The socket copies what the kernel does not take, so it gets a large batch in parts.
		for part := range slices.Chunk(c.batch, maxBufferBytes) {
			if _, err := c.Write(part); err != nil {
				return err
			}
			if err := c.socket.drainBacklog(); err != nil {
				return err
			}
		}
		c.resetBatch()
	}
	return nil
}

// receive delivers the replies of one read, and reports whether that filled the buffer.
func (c *connection) receive() (isFull bool, _ error) {
	if c.received == nil {
		c.keepPartialFrame(nil, true)
	}
	readBytes, readErr := c.Read(c.received[len(c.received):cap(c.received)])
	if readBytes == 0 {
		return false, readErr
	}
	c.received = c.received[:len(c.received)+readBytes]
	isFull = len(c.received) == cap(c.received)
	skippedBytes := min(c.skipBytes, len(c.received))
	c.skipBytes -= skippedBytes
	c.link.client.lock()
	rest, err := c.link.HandleInput(c.received[skippedBytes:])
	c.link.client.unlock()
	if err != nil {
		return false, err
	}
	c.keepPartialFrame(rest, isFull)
	return isFull, readErr
}

// keepPartialFrame retains the unparsed end of received, with space for its whole frame. A frame over
// maxBufferBytes gets a buffer that is never reused.
func (c *connection) keepPartialFrame(rest []byte, shouldGrow bool) {
	if shouldGrow && cap(c.receiveBuffer) < maxBufferBytes {
		c.receiveBuffer = make([]byte, 0, max(2*cap(c.receiveBuffer), minBufferBytes))
	}
	frameBytes := 0
	if len(rest) >= wire.HeaderBytes {
		_, payloadBytes, _ := wire.ParseHeader(rest, wire.MaxPayloadBytes) // HandleInput has accepted this header.
		frameBytes = wire.HeaderBytes + payloadBytes
	}
	isOversized := frameBytes > cap(c.receiveBuffer)
	if isOversized && frameBytes == cap(c.received) && len(rest) == len(c.received) {
		return
	}
	if c.endReceiveTurn != nil {
		c.endReceiveTurn()
		c.endReceiveTurn = nil
	}
	if frameBytes > maxBufferBytes && !c.admitLargeFrame(rest, frameBytes) {
		c.received, c.skipBytes = c.receiveBuffer, frameBytes-len(rest)
		return
	}
	buffer := c.receiveBuffer
	if isOversized {
		buffer = make([]byte, 0, frameBytes)
	}
	c.received = append(buffer, rest...)
}
