package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// ClientTraffic describes the connections of all Clients.
type ClientTraffic struct {
	// A process takes FrameTime for each frame that it reads, and KiBTime for each KiB that it writes. Meanwhile,
	// further requests wait in its sockets. Both are 0 unless a script sets them.
	FrameTime, KiBTime time.Duration
	// Delay is added to each direction.
	Delay time.Duration
	// BytesPerSecond, unless 0, limits what each process sends to all its clients.
	BytesPerSecond int
	// DataBytes counts writes, queries and their results, and ControlBytes all other frames, refusals included.
	DataBytes, ControlBytes int
	// RefusalCount counts the replies that a client may retry.
	RefusalCount int
}

// clientConnection is a TCP connection between a Client and a process. It implements the process's wire.Sender.
type clientConnection struct {
	client *Client
	link   *dispatch.Link
	// process and session are nil until the handshake.
	process           *Process
	session           *sessions.Session
	requests, replies pipe
	unsent            replyQueue
	// attempts has the writes and queries that the process has read and not answered, by call ID, and nil
	// for other requests.
	attempts map[uint64]*attempt
	isClosed bool
}

// pipe is one direction of a clientConnection.
type pipe struct {
	cluster    *Cluster
	extraDelay time.Duration
	from, to   *Node
	// receive takes the next chunk, which is nil at the end, or else returns how much later it can.
	receive   func(data []byte) time.Duration
	queue     []chunk
	isPumping bool
	// stalledUntil holds back what is sent before it, as a lost packet does.
	stalledUntil time.Duration
}

func (p *pipe) send(data []byte) {
	delay := p.cluster.ClientTraffic.Delay + p.extraDelay + p.cluster.drawNetworkDelay()
	p.queue = append(p.queue, chunk{data, max(p.cluster.now, p.stalledUntil) + delay})
	if !p.isPumping {
		p.isPumping = true
		p.cluster.After(p.queue[0].readyAt-p.cluster.now, p.pump)
	}
}

func (p *pipe) pump() {
	c := p.cluster
	for ; len(p.queue) > 0; p.queue = p.queue[1:] {
		delay := p.queue[0].readyAt - c.now
		if !p.from.canReach(p.to) {
			delay = dispatch.Never
		} else if delay <= 0 {
			delay = p.receive(p.queue[0].data)
		}
		if delay == dispatch.Never {
			c.network.stalled = append(c.network.stalled, p.pump)
			return
		}
		if delay > 0 {
			c.After(delay, p.pump)
			return
		}
	}
	p.isPumping = false
}

func (cc *clientConnection) dial(deadline time.Duration) {
	c, home, address := cc.client.cluster, cc.client.home, cc.link.Endpoint
	if index := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.ID == address }); index >= 0 {
		address = c.Nodes[index].address
	}
	p := c.network.listeners[address]
	isReachable := p != nil && home.canReach(p.Node) && p.Node.canReach(home)
	switch {
	case cc.isClosed:
	case p == nil || isReachable && p.isEnded && !p.isSilent:
		cc.close("the connection was refused")
	case isReachable && p.isServing():
		cc.process, p.clients = p, append(p.clients, cc)
		cc.requests = pipe{cluster: c, from: home, to: p.Node, receive: cc.newRequestReader()}
		cc.replies = pipe{cluster: c, from: p.Node, to: home, receive: cc.receiveReplies}
		cc.requests.extraDelay, cc.replies.extraDelay = cc.client.Delay, cc.client.Delay
		cc.client.getDispatcher()
		cc.link.HandleConnected(cc.client.MinorVersion)
		p.handle(func() { cc.session = p.Core.HandleClientOpen(cc, cc.client.MinorVersion) })
	case c.now >= deadline:
		cc.close("the dial timed out")
	case isReachable && !p.isEnded:
		// The kernel has accepted the connection, and the process will answer when it runs.
		c.After(min(dialTimeout/10, deadline-c.now), func() { cc.dial(deadline) })
	default:
		c.After(min(maxRetransmissionDelay, deadline-c.now), func() { cc.dial(deadline) })
	}
}

// close ends the client's side. What it has sent may still arrive.
func (cc *clientConnection) close(cause string) {
	if cc.isClosed {
		return
	}
	cc.isClosed = true
	if cc.process != nil {
		cc.requests.send(nil)
	}
	cc.client.getDispatcher()
	cc.link.HandleDisconnected(record.Errorf(record.CodeUnavailable, "%s: %s", cc.link.Endpoint, cause))
}

// addWork keeps the process busy for duration after its earlier work.
func (p *Process) addWork(duration time.Duration) {
	if p.busyUntil < p.cluster.now {
		p.busySince = p.cluster.now
	}
	p.busyUntil = max(p.busyUntil, p.cluster.now) + duration
}

func (p *Process) isSaturated() bool {
	now := p.cluster.now
	return p.cluster.ClientTraffic.FrameTime > 0 && p.busyUntil >= now && now-p.busySince > 100*time.Millisecond
}

// maybeBeginSaturatedBatch lets an iteration of a saturated event loop last until it has read the waiting requests.
func (p *Process) maybeBeginSaturatedBatch() {
	if p.isBatching || !p.isSaturated() {
		return
	}
	c, waitingCount := p.cluster, 0
	for _, cc := range p.clients {
		for _, request := range cc.requests.queue {
			if request.readyAt <= c.now {
				waitingCount++
			}
		}
	}
	const maxBatchSize = 128
	p.isBatching = true
	p.post(time.Duration(min(waitingCount-1, maxBatchSize))*c.ClientTraffic.FrameTime, p.endBatch)
}

// resetClients breaks the connections of the process's clients.
func (p *Process) resetClients() {
	for _, cc := range p.clients {
		cc.replies.send(nil)
	}
}

func (cc *clientConnection) flush() {
	cc.client.getDispatcher()
	for isFirst := true; !cc.isClosed; isFirst = false {
		output := cc.link.TakeOutput(nil, isFirst)
		if output == nil {
			return
		}
		for _, frame := range cc.splitFrames(output) {
			cc.requests.send(frame)
		}
	}
}

func (cc *clientConnection) splitFrames(data []byte) (frames [][]byte) {
	for len(data) > 0 {
		_, payloadBytes, err := wire.ParseHeader(data, wire.MaxPayloadBytes)
		if err != nil {
			cc.client.cluster.failf("protocol", "a frame on a connection of %v is malformed: %v", cc.process, err)
			return nil
		}
		frameBytes := wire.HeaderBytes + payloadBytes
		frames, data = append(frames, data[:frameBytes]), data[frameBytes:]
	}
	return frames
}

// newRequestReader returns the receiver of requests, which takes turns with the process's other connections.
func (cc *clientConnection) newRequestReader() func([]byte) time.Duration {
	c, p, hasTurn := cc.client.cluster, cc.process, false
	return func(frame []byte) time.Duration {
		switch {
		case p.isEnded:
		case p.isPaused:
			return dispatch.Never
		case frame == nil:
			p.clients = slices.DeleteFunc(p.clients, func(other *clientConnection) bool { return other == cc })
			p.handle(func() { p.Core.HandleClientClose(cc) })
		case cc.Backlog() >= pauseBacklogBytes:
			return time.Millisecond
		case c.ClientTraffic.FrameTime > 0 && !hasTurn:
			hasTurn = true
			p.addWork(c.ClientTraffic.FrameTime)
			return p.busyUntil - c.now
		default:
			hasTurn = false
			p.maybeBeginSaturatedBatch()
			p.handle(func() { cc.handleRequest(wire.FrameType(frame[wire.HeaderBytes-1]), frame[wire.HeaderBytes:]) })
		}
		return 0
	}
}

func (cc *clientConnection) handleRequest(frameType wire.FrameType, payload []byte) {
	c, callID := cc.client.cluster, binary.LittleEndian.Uint64(payload)
	cc.session.RecordFrame(frameType, len(payload))
	a := &attempt{call: c.decodeCall(frameType, payload), process: cc.process}
	if a.isChecked() {
		cc.attempts[callID] = a
		c.ClientTraffic.DataBytes += wire.HeaderBytes + len(payload)
	} else {
		if frameType != wire.FrameCancel {
			cc.attempts[callID] = nil
		}
		c.ClientTraffic.ControlBytes += wire.HeaderBytes + len(payload)
	}
	a.arrive(cc)
}

func (cc *clientConnection) Buffer() []byte { return nil }

func (cc *clientConnection) Backlog() int { return cc.unsent.sizeBytes }

func (cc *clientConnection) Commit(data []byte) {
	c, p := cc.client.cluster, cc.process
	c.ClientTraffic.ControlBytes += len(data)
	p.addWork(c.ClientTraffic.KiBTime * time.Duration(len(data)) >> 10)
	for _, frame := range cc.splitFrames(data) {
		if wire.FrameType(frame[wire.HeaderBytes-1]) == wire.FrameReply {
			cc.observeReply(frame)
		}
	}
	if c.ClientTraffic.BytesPerSecond == 0 {
		cc.replies.send(bytes.Clone(data))
		return
	}
	cc.unsent.push(bytes.Clone(data))
	if !cc.unsent.isSending {
		cc.sendQueuedReplies()
	}
}

func (cc *clientConnection) observeReply(frame []byte) {
	c, callID := cc.client.cluster, binary.LittleEndian.Uint64(frame[wire.HeaderBytes:])
	a, isPending := cc.attempts[callID]
	delete(cc.attempts, callID)
	if !isPending {
		c.failf("protocol", "%v sent a second or unrequested reply to call %x", cc.process, callID)
	}
	if a == nil {
		return
	}
	if reply := a.observeReply(frame); reply.Failure != nil && dispatch.IsTransient(reply.Failure) {
		c.ClientTraffic.RefusalCount++
		return
	}
	c.ClientTraffic.ControlBytes -= len(frame)
	c.ClientTraffic.DataBytes += len(frame)
}

func (cc *clientConnection) receiveReplies(data []byte) time.Duration {
	if data == nil || cc.isClosed {
		cc.close("the connection was reset")
		return 0
	}
	cc.client.getDispatcher()
	if rest, err := cc.link.HandleInput(data); err != nil || len(rest) > 0 {
		cc.client.cluster.failf("protocol", "a client rejected the frames of %v: %v", cc.process, err)
	}
	return 0
}
