package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	attemptTimeout = 700 * time.Millisecond
	maxRetryDelay  = 300 * time.Millisecond
)

// Call is a request and, once IsDone is set, its outcome.
type Call struct {
	IsDone bool
	// Failure is nil after a success. Its code is CodeOutcomeUnknown if a write may have been applied.
	Failure *record.Error
	// Body is the reply: see GetRevision and GetRows.
	Body []byte

	frameType wire.FrameType
	payload   []byte
	shard     record.ShardID
	write     record.Write
	query     record.Query

	isAmbiguous bool
	onDone      func()
}

func newCall(frameType wire.FrameType) *Call {
	return &Call{frameType: frameType, payload: codec.AppendUint64(nil, 0)}
}

// NewWrite returns a write. It generates header.ID if that is zero, and sets header.OperationCount.
func (c *Cluster) NewWrite(header record.WriteHeader, operations ...record.Operation) *Call {
	if header.ID == (record.RequestID{}) {
		header.ID = c.newRequestID(0)
	}
	header.OperationCount = len(operations)
	call := newCall(wire.FrameWrite)
	start := len(call.payload)
	call.payload = record.AppendWriteHeader(call.payload, &header)
	for index := range operations {
		call.payload = record.AppendOperation(call.payload, &operations[index])
	}
	call.write, call.shard = record.ViewWrite(call.payload[start:]), c.selectShard(header.Account)
	return call
}

// NewQuery returns a read of one account.
func (c *Cluster) NewQuery(query record.Query) *Call {
	call := newCall(wire.FrameQuery)
	call.payload, call.query, call.shard = record.AppendQuery(call.payload, &query), query, c.selectShard(query.Account)
	return call
}

func (c *Cluster) selectShard(account []byte) record.ShardID {
	return record.SelectShard(record.HashAccount(account), c.Settings.ShardCount)
}

// newRequestID returns a UUIDv7 from age ago.
func (c *Cluster) newRequestID(age time.Duration) (id record.RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(originMs+(c.now-age).Milliseconds())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], c.random.Uint64()>>2|1<<63)
	return id
}

func readRevision(body []byte) record.Position {
	d := codec.NewDecoder(body)
	return record.ReadPosition(&d)
}

// IsOK reports whether the call has succeeded.
func (call *Call) IsOK() bool { return call.IsDone && call.Failure == nil }

// GetRevision returns the revision of a write that has succeeded.
func (call *Call) GetRevision() record.Position { return readRevision(call.Body) }

// GetRows returns the result of a query, and nothing unless it has succeeded.
func (call *Call) GetRows() []record.Row {
	// The checker has already failed the run if a successful reply is malformed.
	page, _ := record.ParsePage(call.Body, nil)
	return page.Rows
}

func (call *Call) String() string {
	if query := &call.query; call.frameType == wire.FrameQuery {
		return fmt.Sprintf("query s%d kind %d %s/%s/%s limit %d reverse %t at %d snapshot %d",
			call.shard, query.Kind, query.Account, query.Collection, query.Key, query.Limit, query.Reverse, query.AtUs, query.Snapshot)
	}
	return fmt.Sprintf("write s%d %s %x", call.shard, call.write.Account, call.write.ID)
}

func (call *Call) describeReply(reply *wire.Reply) string {
	switch {
	case reply.Failure != nil:
		return reply.Failure.Error()
	case call.frameType == wire.FrameWrite:
		return tracePosition(readRevision(reply.Body)).String()
	}
	page, _ := record.ParsePage(reply.Body, nil)
	text := fmt.Sprintf("revision %v more %t", tracePosition(page.Revision), page.HasMore)
	for _, row := range page.Rows {
		text += fmt.Sprintf(" %s/%s@%v", row.Collection, row.Key, tracePosition(row.Revision))
	}
	return text
}

func (call *Call) finish(reply wire.Reply) {
	call.IsDone, call.Body, call.Failure = true, reply.Body, reply.Failure
	if call.isAmbiguous && call.Failure != nil && call.Failure.Code != record.CodeConditionFailed {
		call.Failure = record.Errorf(record.CodeOutcomeUnknown, "%s", call.Failure.Message)
	}
	if call.onDone != nil {
		call.onDone()
	}
}

// attempt is one copy of a call on its way to a process. It implements wire.Sender for the reply.
type attempt struct {
	call    *Call
	process *Process
	// home is the node whose side of a partition the client shares, or nil.
	home     *Node
	arrived  arrival
	hasReply bool
	onReply  func(wire.Reply)
}

func (a *attempt) isChecked() bool {
	return a.call.frameType == wire.FrameWrite || a.call.frameType == wire.FrameQuery && a.call.query.Kind != record.QueryErasure
}

func (a *attempt) send(delay time.Duration) {
	p, c := a.process, a.process.cluster
	if !a.home.canReach(p.Node) {
		return
	}
	p.post(delay+c.drawNetworkDelay(), func() {
		if p.Core == nil {
			return
		}
		if a.isChecked() {
			a.arrived = c.checker.observeArrival(a.call)
		}
		payload := bytes.Clone(a.call.payload)
		if err := p.Core.HandleClientFrame(a, a.call.frameType, payload); err != nil {
			c.failf("protocol", "%v rejected a request: %v", p, err)
		}
		clear(payload)
	})
}

func (a *attempt) Buffer() []byte { return nil }

func (a *attempt) Backlog() int { return 0 }

func (a *attempt) Commit(frame []byte) {
	p, c := a.process, a.process.cluster
	reply, err := wire.ParseReply(frame[wire.HeaderBytes:])
	if err != nil || a.hasReply {
		c.failf("protocol", "%v sent a malformed or second reply to %v: %v", p, a.call, err)
	}
	a.hasReply = true
	c.hashEvent(p, xxhash.Sum64(frame))
	if a.isChecked() {
		if c.isTracing() {
			c.tracef("%v answers %v: %s", p, a.call, a.call.describeReply(&reply))
		}
		c.checker.observeReply(p, a.call, a.arrived, &reply)
	}
	if a.onReply != nil && p.Node.canReach(a.home) {
		c.After(c.drawNetworkDelay(), func() { a.onReply(reply) })
	}
}

// Send delivers one attempt of call to p, without a timeout or a retry. It returns a copy of call
// that receives this attempt's outcome.
func (c *Cluster) Send(p *Process, call *Call) *Call {
	copied := &Call{frameType: call.frameType, payload: call.payload, shard: call.shard, write: call.write, query: call.query}
	(&attempt{call: copied, process: p, onReply: copied.finish}).send(0)
	return copied
}

// Client follows routes and retries under one request ID, like the Go client.
type Client struct {
	cluster *Cluster
	home    *Node
	routes  *wire.Routes
	// nextRefreshAt keeps concurrent calls from all asking for routes.
	nextRefreshAt time.Duration
}

// NewClient returns a client that shares home's side of every partition, or is outside them for nil.
func (c *Cluster) NewClient(home *Node) *Client { return &Client{cluster: c, home: home} }

// Start executes call, and retries it for up to timeout.
func (client *Client) Start(call *Call, timeout time.Duration) *Call {
	client.dispatch(call, client.cluster.now+timeout)
	return call
}

func (client *Client) dispatch(call *Call, deadline time.Duration) {
	c := client.cluster
	if call.IsDone {
		return
	}
	isSettled := false
	settle := func(reply wire.Reply) {
		// A result counts even after its attempt has timed out: a read of cold tables takes seconds.
		if !call.IsDone && (!isSettled || isResult(&reply)) {
			isSettled = true
			client.handleReply(call, deadline, reply)
		}
	}
	var owner *Process
	if routes := client.routes; routes != nil && routes.Owners[call.shard] != wire.NoNode {
		owner = c.network.listeners[routes.Nodes[routes.Owners[call.shard]].Address]
	}
	if owner == nil || owner.isEnded && !owner.isSilent {
		settle(wire.Reply{Failure: errNoOwner})
		return
	}
	(&attempt{call: call, process: owner, home: client.home, onReply: settle}).send(0)
	c.After(attemptTimeout, func() { settle(wire.Reply{Failure: errNoReply}) })
}

var (
	errNoOwner = record.Errorf(record.CodeUnavailable, "the client knows no owner that accepts connections")
	errNoReply = record.Errorf(record.CodeOutcomeUnknown, "the attempt timed out")
)

// isResult reports whether reply says something about the shard's content.
func isResult(reply *wire.Reply) bool {
	return reply.Failure == nil || reply.Failure.Code == record.CodeNotFound || reply.Failure.Code == record.CodeConditionFailed
}

func (client *Client) handleReply(call *Call, deadline time.Duration, reply wire.Reply) {
	c := client.cluster
	if isResult(&reply) {
		call.finish(reply)
		return
	}
	call.isAmbiguous = call.isAmbiguous || call.frameType == wire.FrameWrite && reply.Failure.Code == record.CodeOutcomeUnknown
	switch reply.Failure.Code {
	case record.CodeNotOwner, record.CodeUnavailable, record.CodeOutcomeUnknown, record.CodeBufferFull:
		client.refreshRoutes()
		if c.now < deadline {
			c.After(c.drawDuration(0, maxRetryDelay), func() { client.dispatch(call, deadline) })
			return
		}
	default:
	}
	call.finish(reply)
}

// refreshRoutes asks a random node that is running, as one of those would announce a new map to a real
// client. It keeps the newest routes.
func (client *Client) refreshRoutes() {
	c := client.cluster
	if c.now < client.nextRefreshAt {
		return
	}
	p := c.drawServingProcess()
	if p == nil {
		return
	}
	client.nextRefreshAt = c.now + maxRetryDelay/4
	(&attempt{call: newCall(wire.FrameRoutes), process: p, home: client.home, onReply: func(reply wire.Reply) {
		if reply.Failure != nil {
			return
		}
		routes, err := wire.ParseRoutes(reply.Body)
		if err != nil {
			c.failf("protocol", "the routes are malformed: %v", err)
		} else if client.routes == nil || routes.MapVersion > client.routes.MapVersion {
			client.routes = routes
		}
	}}).send(0)
}
