package transport

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/worker"
)

// A connection starts on the event loop, where a request crosses no thread. On a busy node it moves to a worker.
// It returns when the node is quiet again, or when it needs much memory. So the rules for large frames and slow
// readers run on one thread, and see all clients to which they apply. See journal/decisions/workers.md.
const (
	// maxRelayedFrameBytes keeps the loop from sending the largest replies through a further buffer.
	maxRelayedFrameBytes = readBytes
	// minLoopStay keeps a connection that needs much memory from moving for each of its frames.
	minLoopStay = time.Second
)

// Client is the event loop's end of a client's connection, wherever that is. It implements wire.Sender. Its methods
// and its Handler run on the loop.
type Client struct {
	loop    *Loop
	handler Handler
	// connection belongs to worker from the delivery that attaches it until the report that returns it.
	connection *Connection
	worker     *workerLink
	// Once isRecalled, output waits in recalledOutput, since it must follow all that the worker has been sent.
	isRecalled     bool
	recalledOutput worker.Output
	// relayedBytes sums the output for workers.
	relayedBytes       int64
	staysUntil         time.Duration
	isMoving, isClosed bool

	// The padding keeps a worker's stores from the cache line of the loop's fields.
	_ [64]byte
	// holder is the worker that may use connection.
	holder atomic.Pointer[socketWorker]
	// settledBytes is receivedBytes less the connection's backlog.
	settledBytes atomic.Int64
	// receivedBytes of relayedBytes have reached the connection.
	receivedBytes int64
}

// AttachClient adds the socket of a client to the loop. hasChecksums selects those of wire.AddClientChecksums, in both
// directions. The caller then calls Start.
func (l *Loop) AttachClient(socket *Socket, hasChecksums bool) (*Client, error) {
	connection, err := l.Attach(socket, true)
	if err != nil {
		return nil, err
	}
	connection.hasChecksums = hasChecksums
	connection.client = &Client{loop: l, connection: connection}
	return connection.client, nil
}

// Start delivers events to handler. See Connection.Start.
func (c *Client) Start(handler Handler) {
	c.handler = handler
	c.connection.Start(loopHandler{c})
}

// Buffer implements wire.Sender.
func (c *Client) Buffer() []byte {
	switch {
	case c.worker == nil:
		return c.connection.Buffer()
	case c.isRecalled:
		return c.recalledOutput.Buffer()
	}
	return c.worker.getDelivery().output.Buffer()
}

// Commit implements wire.Sender.
func (c *Client) Commit(buffer []byte) {
	switch {
	case c.isClosed:
	case c.worker == nil:
		if len(buffer)-len(c.connection.output) > maxRelayedFrameBytes {
			c.staysUntil = c.loop.now + minLoopStay
		}
		c.connection.Commit(buffer)
	case c.isRecalled:
		c.recalledOutput.GetSender(c).Commit(buffer)
	default:
		c.relay(buffer)
	}
}

func (c *Client) relay(buffer []byte) {
	output := &c.worker.getDelivery().output
	frames := buffer[output.Backlog():]
	if len(frames) > maxRelayedFrameBytes || output.Backlog() > c.loop.workers.maxHeldBytes {
		c.recallFor(minLoopStay)
		c.Commit(append(c.Buffer(), frames...))
		return
	}
	c.relayedBytes += int64(len(frames))
	output.GetSender(c).Commit(buffer)
}

// Backlog implements wire.Sender. A worker's part of it is that of its last iteration.
func (c *Client) Backlog() int {
	if c.worker == nil {
		return c.connection.Backlog()
	}
	return int(c.relayedBytes-c.settledBytes.Load()) + c.recalledOutput.Backlog()
}

// Close discards unwritten output and closes the socket.
func (c *Client) Close() {
	c.isClosed = true
	if c.worker == nil {
		c.connection.Close()
	} else {
		c.recallFor(0)
	}
}

func (c *Client) fail(cause error) {
	if !c.isClosed {
		c.Close()
		c.handler.HandleClose(cause)
	}
}

// recallFor asks the worker for the connection, which then stays on the loop for duration.
func (c *Client) recallFor(duration time.Duration) {
	c.staysUntil = max(c.staysUntil, c.loop.now+duration)
	if !c.isRecalled {
		delivery := c.worker.getDelivery()
		c.isRecalled, delivery.recalled = true, append(delivery.recalled, c)
		c.worker.stayingCount--
	}
}

// maybeMove follows the writes of an iteration. It gives the connection to a worker, unless that holds much memory.
func (c *Client) maybeMove() {
	c.isMoving = false
	connection, pool := c.connection, &c.loop.workers
	if pool.demand.holderCount == 0 || connection.isClosed || connection.isDirty ||
		connection.refused.remainingBytes > 0 || connection.needsLoop() ||
		connection.countHeldBytes() > pool.maxHeldBytes/4 {
		return
	}
	connection.detach()
	c.worker, c.relayedBytes, c.receivedBytes = pool.selectHolder(), 0, 0
	c.settledBytes.Store(-int64(connection.Backlog()))
	c.worker.clients[c] = struct{}{}
	c.worker.stayingCount++
	delivery := c.worker.getDelivery()
	delivery.attached = append(delivery.attached, c)
}

// takeBack follows a worker's last report of the connection. cause is nil unless the worker has closed it.
func (c *Client) takeBack(cause error) {
	delete(c.worker.clients, c)
	if !c.isRecalled {
		c.worker.stayingCount--
	}
	output, connection := c.recalledOutput, c.connection
	c.worker, c.isRecalled, c.recalledOutput = nil, false, worker.Output{}
	connection.loop, connection.handler, connection.isLeaving = c.loop, loopHandler{c}, false
	if cause == nil && !c.isClosed {
		cause = connection.attach()
	}
	if cause != nil || c.isClosed {
		connection.Close()
		c.fail(cause)
		return
	}
	connection.queueLargeFrame(false)
	output.Flush(nil)
}

// handleRelayedFrame takes a frame that a worker has read.
func (c *Client) handleRelayedFrame(frameType wire.FrameType, payload []byte) {
	l := c.loop
	if c.isClosed || l.isStopping {
		return
	}
	l.batchPolicy.frameCount++
	l.workers.demand.frameCount++
	if !c.isRecalled && l.workers.hasExcessClients(c.worker) {
		c.recallFor(0)
	}
	if err := c.handler.HandleFrame(frameType, payload); err != nil {
		c.fail(err)
	}
}

// loopHandler is the Handler of a Client's connection while that is on the loop.
type loopHandler struct{ client *Client }

func (h loopHandler) HandleFrame(frameType wire.FrameType, payload []byte) error {
	c, pool := h.client, &h.client.loop.workers
	pool.demand.frameCount++
	if c.connection.isQueued {
		c.staysUntil = c.loop.now + minLoopStay
	}
	if pool.demand.holderCount > 0 && !c.isMoving && c.loop.now >= c.staysUntil {
		c.isMoving, pool.moving = true, append(pool.moving, c)
	}
	return c.handler.HandleFrame(frameType, payload)
}

func (h loopHandler) HandleClose(cause error) { h.client.fail(cause) }

func (h loopHandler) RefuseFrame(frameType wire.FrameType, head []byte, payloadBytes int) {
	if refuser, ok := h.client.handler.(FrameRefuser); ok {
		refuser.RefuseFrame(frameType, head, payloadBytes)
	}
}

// needsLoop reports whether the connection has a large frame, or a stall that the loop must check.
func (c *Connection) needsLoop() bool {
	return len(c.partial) >= minReadBytes || c.measureStall() > turnTimeout
}

// detach takes the connection from its loop, and leaves the socket open.
func (c *Connection) detach() {
	l, isSame := c.loop, func(other *Connection) bool { return other == c }
	c.unregister()
	if c.isHolding {
		l.holding = slices.DeleteFunc(l.holding, isSame)
	}
	if c.isDirty {
		l.dirty = slices.DeleteFunc(l.dirty, isSame)
	}
	c.isHolding, c.isDirty = false, false
}

// attach adds a detached connection to c.loop, which goes on with its transfers.
func (c *Connection) attach() error {
	if err := c.register(); err != nil {
		return err
	}
	c.markDirty()
	return nil
}
