package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// partialInputInterval is how often the receiver of a throttled link reads a part of the chunk in transit.
const partialInputInterval = 100 * time.Millisecond

// Frame is a frame between two processes. It is valid only during the call that receives it.
type Frame struct {
	From, To *Process
	Type     wire.FrameType
	Payload  []byte
	// Message is set for the frames of the replication protocol.
	replica.Message
}

// chunk is the frames of one write to a socket. A nil data is the end of the stream.
type chunk struct {
	data    []byte
	readyAt time.Duration
}

// socket is one end of a connection, with what it has sent that has not arrived. It implements wire.Sender.
type socket struct {
	process *Process
	remote  *socket
	buffer  []byte

	queue       []chunk
	queuedBytes int
	// busyUntil is when a throttled link has carried all of queue.
	busyUntil time.Duration
	// isPumping means that a call of pump is scheduled, or that the socket is in network.stalled.
	isPumping bool
	pump      func()
	receive   func()

	isAttached, isDirty, isClosed, hasSentEOF bool
}

func (p *Process) newSocket() *socket {
	s := &socket{process: p}
	s.pump, s.receive = s.deliverChunk, s.receiveChunk
	p.sockets = append(slices.DeleteFunc(p.sockets, func(old *socket) bool { return old.isClosed }), s)
	return s
}

func (s *socket) Buffer() []byte { return s.buffer }

func (s *socket) Commit(buffer []byte) {
	if s.isClosed {
		return
	}
	s.buffer = buffer
	if !s.isDirty {
		s.isDirty, s.process.dirty = true, append(s.process.dirty, s)
	}
}

func (s *socket) Backlog() int {
	return len(s.buffer) + max(s.queuedBytes-s.process.cluster.Settings.SocketBufferBytes, 0)
}

// close does nothing to a nil socket.
func (s *socket) close() {
	if s != nil && !s.isClosed {
		s.isClosed, s.buffer = true, nil
		s.sendEOF()
	}
}

func (p *Process) closeSockets() {
	p.resetClients()
	for _, s := range p.sockets {
		s.close()
	}
}

func (s *socket) sendEOF() {
	s.enqueue(nil)
	s.hasSentEOF = true
}

func (s *socket) loseSuffix() {
	if s.hasSentEOF {
		return
	}
	keptCount := s.process.cluster.random.IntN(len(s.queue) + 1)
	for _, lost := range s.queue[keptCount:] {
		s.queuedBytes -= len(lost.data)
	}
	s.queue = s.queue[:keptCount]
}

func (s *socket) enqueue(data []byte) {
	if c := s.process.cluster; !s.hasSentEOF {
		s.queue = append(s.queue, chunk{data, c.now + c.drawNetworkDelay() + c.reserveBandwidth(s, len(data))})
		s.queuedBytes += len(data)
		s.schedulePump()
	}
}

// cancelThrottling lets the queue follow its first chunk at once.
func (s *socket) cancelThrottling() {
	if s.busyUntil > s.process.cluster.now {
		s.busyUntil = 0
		for index := range s.queue {
			s.queue[index].readyAt = 0
		}
	}
}

func (s *socket) schedulePump() {
	if c := s.process.cluster; !s.isPumping && len(s.queue) > 0 {
		s.isPumping = true
		delay := max(s.queue[0].readyAt-c.now, 0)
		if s.busyUntil > c.now {
			delay = min(delay, partialInputInterval)
		}
		c.After(delay, s.pump)
	}
}

// flushSockets sends what the iteration has produced, and shows it to the checkers and the rules.
func (p *Process) flushSockets() {
	c := p.cluster
	for _, s := range p.dirty {
		var data []byte
		if count := len(c.network.freeChunks); count > 0 {
			data, c.network.freeChunks = c.network.freeChunks[count-1], c.network.freeChunks[:count-1]
		}
		for rest := s.buffer; len(rest) > 0; {
			frame, size := s.parseFrame(rest)
			c.recordFrame(frame)
			c.checker.observeSent(frame)
			if c.filterFrame(frame) {
				data = append(data, rest[:size]...)
			}
			rest = rest[size:]
		}
		s.buffer, s.isDirty = s.buffer[:0], false
		if len(data) > 0 {
			s.enqueue(data)
		}
	}
	p.dirty = p.dirty[:0]
	p.recordMap()
}

// parseFrame returns the first frame that s sends in data, and its size.
func (s *socket) parseFrame(data []byte) (*Frame, int) {
	c := s.process.cluster
	frameType, payloadBytes, err := wire.ParseHeader(data, wire.MaxPayloadBytes)
	frame := &c.checker.frameScratch
	*frame = Frame{
		From: s.process, To: s.remote.process, Type: frameType, Payload: data[wire.HeaderBytes:][:payloadBytes],
	}
	if err == nil && frameType >= wire.FrameAppend {
		frame.Message, err = replica.InspectFrame(frameType, frame.Payload)
	}
	if err != nil {
		c.failf("protocol", "%v sent a malformed frame of type %d: %v", s.process, frameType, err)
	}
	return frame, wire.HeaderBytes + payloadBytes
}

func (s *socket) deliverChunk() {
	c, receiver := s.process.cluster, s.remote.process
	switch {
	case len(s.queue) == 0, receiver.isEnded, !s.remote.isAttached && !s.remote.isClosed:
		s.isPumping = false
	case s.remote.isClosed:
		s.isPumping, s.queue, s.queuedBytes = false, nil, 0
	case receiver.isPaused || !s.process.Node.canReach(receiver.Node):
		c.network.stalled = append(c.network.stalled, s.pump)
	case s.queue[0].readyAt > c.now:
		receiver.history.receivedAt[s.process.Incarnation] = c.now
		receiver.handle(func() { receiver.Core.HandlePeerInput(s.process.Incarnation) })
		s.isPumping = false
		s.schedulePump()
	default:
		if s.queuedBytes > c.Settings.SocketBufferBytes {
			// The sender's socket becomes writable, which wakes its loop.
			s.process.post(0, func() {})
		}
		receiver.handle(s.receive)
		s.isPumping = false
		s.schedulePump()
	}
}

func (s *socket) receiveChunk() {
	c, receiver, data := s.process.cluster, s.remote.process, s.queue[0].data
	s.queue, s.queuedBytes = slices.Delete(s.queue, 0, 1), s.queuedBytes-len(data)
	if data == nil {
		receiver.detach(s.remote)
		return
	}
	for rest := data; len(rest) > 0 && !receiver.isExiting; {
		frame, size := s.parseFrame(rest)
		c.receiveFrame(frame)
		rest = rest[size:]
	}
	// A core that keeps a payload beyond the call finds it overwritten.
	clear(data)
	c.network.freeChunks = append(c.network.freeChunks, data[:0])
}

func (c *Cluster) receiveFrame(frame *Frame) {
	frame.To.usage.addFrame(frame)
	c.checker.observeReceived(frame)
	c.maybeForgeRevalidation(frame)
	if err := frame.To.Core.HandlePeerFrame(frame.From.Incarnation, frame.Type, frame.Payload); err != nil {
		c.failf("protocol", "%v rejected a frame of type %d from %v: %v", frame.To, frame.Type, frame.From, err)
	}
}

// filterFrame applies the rules, and reports whether the frame travels on its connection.
func (c *Cluster) filterFrame(frame *Frame) bool {
	for _, rule := range c.rules {
		if rule.decideFrame == nil {
			continue
		}
		action := rule.decideFrame(frame)
		if action == Pass {
			continue
		}
		c.tracef("  the frame meets the action %v", action)
		if action == Hold || action == Duplicate {
			held := *frame
			held.Payload = bytes.Clone(frame.Payload)
			rule.hold(func() { held.To.post(0, func() { c.receiveFrame(&held) }) })
		}
		return action == Duplicate
	}
	return true
}
