package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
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

	onDone func()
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
	header.HasComputedOperations = slices.ContainsFunc(operations, func(o record.Operation) bool {
		return o.NeedsResolution()
	})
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
	query.AcceptsExpiry = !query.Kind.NamesShard()
	call.payload, call.query, call.shard = record.AppendQuery(call.payload, &query), query, c.selectShard(query.Account)
	return call
}

// decodeCall describes a request that a Client has sent.
func (c *Cluster) decodeCall(frameType wire.FrameType, payload []byte) *Call {
	const callIDBytes = 8
	call := &Call{frameType: frameType, payload: payload}
	switch frameType {
	case wire.FrameWrite:
		call.write = record.ViewWrite(payload[callIDBytes:])
	case wire.FrameQuery:
		call.query, _ = record.ParseQuery(payload[callIDBytes:]) // The process refuses an invalid one.
	default:
	}
	call.shard = record.SelectShard(call.getAccountHash(), c.Settings.ShardCount)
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
			call.shard, query.Kind, query.Account, query.Collection, query.Key,
			query.Limit, query.Reverse, query.AtUs, query.Snapshot)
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
	if call.onDone != nil {
		call.onDone()
	}
}

// attempt is one copy of a call on its way to a process. It implements wire.Sender for the reply.
type attempt struct {
	call     *Call
	process  *Process
	arrived  arrival
	hasReply bool
	onReply  func(wire.Reply)
}

func (a *attempt) isChecked() bool {
	return a.call.frameType == wire.FrameWrite ||
		a.call.frameType == wire.FrameQuery && a.call.query.Kind != record.QueryErasure
}

func (a *attempt) send() {
	p, c := a.process, a.process.cluster
	p.post(c.drawNetworkDelay(), func() {
		if p.Core != nil {
			a.arrive(a)
		}
	})
}

// arrive passes the attempt to its process, which answers on sender.
func (a *attempt) arrive(sender wire.Sender) {
	p, c := a.process, a.process.cluster
	if a.isChecked() {
		a.arrived = c.checker.observeArrival(p, a.call)
	}
	payload := bytes.Clone(a.call.payload)
	if err := p.Core.HandleClientFrame(sender, a.call.frameType, payload); err != nil {
		c.failf("protocol", "%v rejected a request: %v", p, err)
	}
	clear(payload)
}

func (a *attempt) Buffer() []byte { return nil }

func (a *attempt) Backlog() int { return 0 }

func (a *attempt) Commit(frame []byte) {
	c, reply := a.process.cluster, a.observeReply(frame)
	if a.onReply != nil {
		c.After(c.drawNetworkDelay(), func() { a.onReply(reply) })
	}
}

// observeReply shows the reply to the checkers.
func (a *attempt) observeReply(frame []byte) wire.Reply {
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
	return reply
}

// Send delivers one attempt of call to p, without a timeout or a retry. It returns a copy of call
// that receives this attempt's outcome.
func (c *Cluster) Send(p *Process, call *Call) *Call {
	copied := &Call{
		frameType: call.frameType, payload: call.payload, shard: call.shard, write: call.write, query: call.query,
	}
	(&attempt{call: copied, process: p, onReply: copied.finish}).send()
	return copied
}

var errNoReply = record.Errorf(record.CodeOutcomeUnknown, "the attempt timed out")

// isResult reports whether reply says something about the shard's content.
func isResult(reply *wire.Reply) bool {
	return reply.Failure == nil || reply.Failure.Code == record.CodeNotFound ||
		reply.Failure.Code == record.CodeConditionFailed
}
