// Package wiretest provides scripted nodes that speak the client protocol. They answer
// handshakes and requests for routes themselves, and pass all other requests to the test.
package wiretest

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Timeout is how long a test waits for something that must happen.
const Timeout = 2 * time.Minute

// Cluster is a set of scripted nodes. Node 0 is the controller, and at first owns all shards.
type Cluster struct {
	Nodes []*Node
	// routes is the newest map, which each node adopts separately.
	routes wire.Routes
}

// Node is one scripted node.
type Node struct {
	// LacksHistoryRange makes the node refuse a QueryHistoryRange, like one of cluster version 2.
	LacksHistoryRange atomic.Bool
	// HistoryRangeRefusal, unless nil, is the reply to a QueryHistoryRange.
	HistoryRangeRefusal atomic.Pointer[record.Error]

	Address string

	t        testing.TB
	requests chan *Request
	// canceledIDs drops those that do not fit.
	canceledIDs chan uint64

	mutex        sync.Mutex
	sessions     map[*session]bool
	sessionEnded sync.Cond
	// table is that of a real node. It keeps its last routes while routes is nil.
	table               *sessions.Table
	routes              *wire.Routes
	welcome             wire.Welcome
	minorVersion        int
	handler             func(*Request)
	isPaused, isStopped bool
}

// Start starts nodes on loopback, and stops them when the test ends.
func Start(t testing.TB, nodeCount, shardCount int) *Cluster {
	return StartOn(t, nodeCount, shardCount, func() net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		return listener
	})
}

// StartOn is Start with each node's listener from listen.
func StartOn(t testing.TB, nodeCount, shardCount int, listen func() net.Listener) *Cluster {
	cluster := &Cluster{routes: wire.Routes{Owners: make([]int, shardCount)}}
	for index := range nodeCount {
		node := startNode(t, listen())
		cluster.Nodes = append(cluster.Nodes, node)
		cluster.routes.Nodes = append(cluster.routes.Nodes,
			wire.RouteNode{ID: fmt.Sprintf("n%d", index), Address: node.Address})
	}
	cluster.Announce(cluster.ChangeRoutes(func(*wire.Routes) {}))
	return cluster
}

// ChangeRoutes returns the next version of the map, which no node has adopted yet.
func (c *Cluster) ChangeRoutes(change func(*wire.Routes)) *wire.Routes {
	c.routes.MapVersion++
	c.routes.Nodes, c.routes.Owners = slices.Clone(c.routes.Nodes), slices.Clone(c.routes.Owners)
	change(&c.routes)
	return new(c.routes)
}

// AssignShards returns the next version of the map, which deals the shards to owners in turn.
func (c *Cluster) AssignShards(owners ...int) *wire.Routes {
	return c.ChangeRoutes(func(routes *wire.Routes) {
		for shard := range routes.Owners {
			routes.Owners[shard] = owners[shard%len(owners)]
		}
	})
}

// Announce makes all nodes adopt routes, and then tell their clients.
func (c *Cluster) Announce(routes *wire.Routes) {
	for _, node := range c.Nodes {
		node.Adopt(routes)
	}
	for _, node := range c.Nodes {
		node.announce()
	}
}

// Adopt changes the node's routes without telling its clients. With nil it has no map.
func (n *Node) Adopt(routes *wire.Routes) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.routes = routes
	if routes != nil {
		n.table.SetRoutes(new(*routes), false)
	}
}

// announce tells the node's clients of its routes, unless it is paused.
func (n *Node) announce() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.table.SetRoutes(new(*n.routes), !n.isPaused)
}

// SetMinorVersion limits the protocol of later connections.
func (n *Node) SetMinorVersion(minorVersion int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.minorVersion = minorVersion
}

// SetWelcome changes the reply to later handshakes.
func (n *Node) SetWelcome(welcome wire.Welcome) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.welcome = welcome
}

// SetHandler passes later requests to handler instead of Receive. It runs on the connection's
// goroutine, and the request is valid until it returns.
func (n *Node) SetHandler(handler func(*Request)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.handler = handler
}

// SetPaused makes the node ignore handshakes and requests for routes, like a stopped process.
func (n *Node) SetPaused(isPaused bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isPaused = isPaused
}

// FreezeConnections makes the current connections drop all replies. Later ones are not affected.
func (n *Node) FreezeConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for s := range n.sessions {
		s.mutex.Lock()
		s.writer.Reset(io.Discard)
		s.mutex.Unlock()
	}
}

// Receive waits for the next request.
func (n *Node) Receive() *Request {
	n.t.Helper()
	select {
	case request := <-n.requests:
		return request
	case <-time.After(Timeout):
		n.t.Fatalf("node %s received no request within %v", n.Address, Timeout)
		return nil
	}
}

// WaitForCancellation waits until the client cancels request.
func (n *Node) WaitForCancellation(request *Request) {
	n.t.Helper()
	for timeout := time.After(Timeout); ; {
		select {
		case callID := <-n.canceledIDs:
			if callID == request.callID {
				return
			}
		case <-timeout:
			n.t.Fatalf("node %s received no cancellation within %v", n.Address, Timeout)
		}
	}
}

// Stop closes all connections, and each later one until Restart. The node keeps its port, which
// another process could otherwise take.
func (n *Node) Stop() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isStopped = true
	for s := range n.sessions {
		_ = s.connection.Close()
	}
	for len(n.sessions) > 0 {
		n.sessionEnded.Wait()
	}
}

// Restart makes a stopped node serve again.
func (n *Node) Restart() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isStopped = false
}

func startNode(t testing.TB, listener net.Listener) *Node {
	n := &Node{
		Address: listener.Addr().String(), t: t, requests: make(chan *Request, 1<<12), sessions: map[*session]bool{},
		welcome: wire.Welcome{ClusterID: "scripted"}, canceledIDs: make(chan uint64, 1<<12),
	}
	startTime := time.Now()
	n.minorVersion, n.table = wire.MinorVersion, sessions.NewTable(sessions.Config{
		GetNow: func() time.Duration { return time.Since(startTime) }, GetCreditFactor: func() float64 { return 1 },
	})
	n.sessionEnded.L = &n.mutex
	var acceptor sync.WaitGroup
	acceptor.Go(func() { n.accept(listener) })
	t.Cleanup(func() {
		_ = listener.Close()
		acceptor.Wait()
		n.Stop()
	})
	return n
}

func (n *Node) accept(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		n.mutex.Lock()
		if n.isStopped {
			_ = connection.Close()
		} else {
			s := &session{connection: connection, writer: bufio.NewWriter(connection)}
			n.sessions[s] = true
			go n.serve(s)
		}
		n.mutex.Unlock()
	}
}

func (n *Node) serve(s *session) {
	defer func() {
		_ = s.connection.Close()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.sessions, s)
		n.table.Close(s)
		n.sessionEnded.Broadcast()
	}()
	reader := bufio.NewReaderSize(s, 256<<10)
	var hello wire.Hello
	if wire.ReadHandshake(reader, wire.FrameHello, &hello) != nil {
		return
	}
	flow, minorVersion := n.welcomeClient(s, &hello)
	request := &Request{session: s}
	for request.read(reader) == nil && (minorVersion > 0 || request.Type < wire.FrameCredit) {
		n.mutex.Lock()
		isHandled, handler := n.handleControlFrame(flow, request), n.handler
		n.mutex.Unlock()
		switch {
		case isHandled:
		case request.Type == wire.FrameAdmin && bytes.Contains(request.Body, []byte(status.ActionCountFailures)):
			request.Reply([]byte("{}"))
		case request.Type == wire.FrameQuery && record.QueryKind(request.Body[0]) == record.QueryHistoryRange:
			if n.LacksHistoryRange.Load() {
				request.Refuse(record.CodeInvalidArgument)
				break
			}
			if refusal := n.HistoryRangeRefusal.Load(); refusal != nil {
				request.Fail(refusal)
				break
			}
			retained := record.HistoryRange{CreationUs: 1, NowUs: time.Now().UnixMicro()}
			request.Reply(record.AppendHistoryRange(nil, retained))
		case request.Type == wire.FrameCancel:
			select {
			case n.canceledIDs <- request.callID:
			default:
			}
		case handler != nil:
			handler(request)
		default:
			n.requests <- request
			request = &Request{session: s}
		}
	}
}

// welcomeClient returns nil if the node is paused.
func (n *Node) welcomeClient(s *session, hello *wire.Hello) (_ *sessions.Session, minorVersion int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isPaused {
		return nil, 0
	}
	welcome := n.welcome
	welcome.MinorVersion = min(hello.MinorVersion, n.minorVersion)
	_ = wire.WriteHandshake(s.connection, wire.FrameWelcome, welcome) // The next read fails too.
	return n.table.Open(s, welcome.MinorVersion), welcome.MinorVersion
}

// handleControlFrame reports whether request was a ping or asked for routes. It requires the mutex.
func (n *Node) handleControlFrame(flow *sessions.Session, request *Request) bool {
	if !n.isPaused {
		flow.RecordFrame(request.Type, len(request.Body)+8)
	}
	switch {
	case request.Type == wire.FrameCancel:
		n.table.HandleCancel(request.session, request.callID)
		return false
	case request.Type != wire.FrameRoutes && request.Type != wire.FrameSubscribe && request.Type != wire.FramePing:
		return false
	case n.isPaused:
	case request.Type == wire.FramePing:
		request.Reply(nil)
	case n.routes == nil:
		request.Refuse(record.CodeUnavailable)
	case request.Type == wire.FrameRoutes:
		n.table.HandleRoutes(request.session, request.callID)
	default:
		n.table.HandleSubscribe(request.session, request.callID, request.Body)
	}
	return true
}

// session is one connection. It batches the replies to the requests of one read, as a real node does.
type session struct {
	connection net.Conn
	mutex      sync.Mutex
	writer     *bufio.Writer
	isReading  bool
}

func (s *session) Read(buffer []byte) (int, error) {
	s.setReading(true)
	defer s.setReading(false)
	return s.connection.Read(buffer)
}

func (s *session) setReading(isReading bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReading = isReading
	_ = s.writer.Flush()
}

func (s *session) Buffer() []byte { return nil }

func (s *session) Backlog() int { return 0 }

func (s *session) Commit(frame []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, _ = s.writer.Write(frame)
	if s.isReading {
		_ = s.writer.Flush()
	}
}

// Request is a write, query or administrative request.
type Request struct {
	Type wire.FrameType
	Body []byte

	callID  uint64
	session *session
	reply   []byte
}

func (r *Request) read(reader *bufio.Reader) error {
	header, err := reader.Peek(wire.HeaderBytes + 8)
	if err != nil {
		return err
	}
	frameType, payloadBytes, err := wire.ParseHeader(header, wire.MaxPayloadBytes)
	if err != nil {
		return err
	}
	r.Type, r.callID = frameType, binary.LittleEndian.Uint64(header[wire.HeaderBytes:])
	r.Body = slices.Grow(r.Body[:0], payloadBytes-8)[:payloadBytes-8]
	_, _ = reader.Discard(len(header))
	_, err = io.ReadFull(reader, r.Body)
	return err
}

// Clone returns a copy that stays valid after a handler has returned.
func (r *Request) Clone() *Request {
	return &Request{Type: r.Type, Body: bytes.Clone(r.Body), callID: r.callID, session: r.session}
}

// Write decodes a FrameWrite.
func (r *Request) Write() record.Write { return record.ViewWrite(r.Body) }

// Query decodes a FrameQuery. It panics if the client sent an invalid one.
func (r *Request) Query() record.Query {
	query, err := record.ParseQuery(r.Body)
	if err != nil {
		panic(err)
	}
	return query
}

// Reply answers with success.
func (r *Request) Reply(body []byte) {
	r.reply = wire.AppendReply(r.reply[:0], r.callID, body)
	r.session.Commit(r.reply)
}

// SendTiming precedes the answer, if the client has asked for it.
func (r *Request) SendTiming(timing wire.Timing) {
	r.session.Commit(wire.AppendTiming(nil, r.callID, timing))
}

// Acknowledge answers a write with a revision.
func (r *Request) Acknowledge(revision record.Position) {
	var body [record.PositionBytes]byte
	r.Reply(record.AppendPosition(body[:0], revision))
}

// ReplyWithPage answers a query.
func (r *Request) ReplyWithPage(page record.Page) {
	var body []byte
	for index := range page.Rows {
		body = record.AppendRow(body, &page.Rows[index])
	}
	r.Reply(record.AppendPageTrailer(body, page.Revision, page.Snapshot, page.HasMore))
}

// Refuse answers with an error of the given code.
func (r *Request) Refuse(code record.Code) { r.Fail(record.Errorf(code, "scripted %s", code)) }

// Fail answers with failure.
func (r *Request) Fail(failure *record.Error) {
	r.session.Commit(wire.AppendErrorReply(nil, r.callID, failure))
}

// SendRaw writes data to the request's connection.
func (r *Request) SendRaw(data []byte) { r.session.Commit(data) }

// Disconnect closes the request's connection without a reply.
func (r *Request) Disconnect() { _ = r.session.connection.Close() }

// GetCallID returns the ID that a reply in SendRaw must have.
func (r *Request) GetCallID() uint64 { return r.callID }
