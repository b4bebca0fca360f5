package workload

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// directIOTimeout bounds a send to a node whose socket buffer is full.
const directIOTimeout = time.Second

var errNoReply = errors.New("the connection closed before the reply")

// DirectClient sends to one node, whatever the cluster map says. The Go client leaves a replaced
// owner at once, so only this one can ask a stale owner for an answer after the takeover.
type DirectClient struct {
	address string
	options client.Options
	readers sync.WaitGroup

	// sendSlot is a lock whose wait can be cancelled. It guards connection and nextCallID.
	sendSlot   chan struct{}
	connection *directConnection
	nextCallID uint64
}

type directConnection struct {
	net.Conn
	// replies maps a call ID to a chan wire.Reply.
	replies sync.Map
	closed  chan struct{}
}

// NewDirectClient connects to address at the first call.
func NewDirectClient(address string, options client.Options) *DirectClient {
	return &DirectClient{address: address, options: options, sendSlot: make(chan struct{}, 1)}
}

// connect requires sendSlot.
func (d *DirectClient) connect(ctx context.Context) error {
	if d.connection != nil {
		select {
		case <-d.connection.closed:
		default:
			return nil
		}
	}
	socket, _, err := testcluster.PerformHandshake(ctx, d.address, d.options)
	if err != nil {
		return err
	}
	d.connection = &directConnection{Conn: socket, closed: make(chan struct{})}
	d.readers.Go(d.connection.readReplies)
	return nil
}

func (c *directConnection) readReplies() {
	defer close(c.closed)
	defer c.Close()
	reader, header := bufio.NewReader(c), make([]byte, wire.HeaderBytes)
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return
		}
		frameType, payloadBytes, err := wire.ParseHeader(header, wire.MaxPayloadBytes)
		payload := make([]byte, payloadBytes)
		if _, readErr := io.ReadFull(reader, payload); err != nil || readErr != nil {
			return
		}
		if reply, err := wire.ParseReply(payload); frameType == wire.FrameReply && err == nil {
			if waiter, ok := c.replies.LoadAndDelete(reply.CallID); ok {
				waiter.(chan wire.Reply) <- reply
			}
		}
	}
}

// call returns a *record.Error only if the node sent one or the request was certainly not sent.
func (d *DirectClient) call(ctx context.Context, frameType wire.FrameType, body []byte) ([]byte, error) {
	select {
	case d.sendSlot <- struct{}{}:
	case <-time.After(directIOTimeout):
		return nil, record.Errorf(record.CodeUnavailable, "the connection is blocked")
	}
	if err := d.connect(ctx); err != nil {
		<-d.sendSlot
		return nil, record.Errorf(record.CodeUnavailable, "%v", err)
	}
	d.nextCallID++
	connection, callID, replies := d.connection, d.nextCallID, make(chan wire.Reply, 1)
	connection.replies.Store(callID, replies)
	defer connection.replies.Delete(callID)
	_ = connection.SetWriteDeadline(time.Now().Add(directIOTimeout)) // A closed connection fails the write too.
	if _, err := connection.Write(wire.EndFrame(append(wire.BeginRequest(nil, frameType, callID), body...),
		0)); err != nil {
		connection.Close()
	}
	<-d.sendSlot
	select {
	case reply := <-replies:
		if reply.Failure != nil {
			return nil, reply.Failure
		}
		return reply.Body, nil
	case <-connection.closed:
		return nil, errNoReply
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Close requires that no call is pending.
func (d *DirectClient) Close() {
	if d.connection != nil {
		d.connection.Close()
	}
	d.readers.Wait()
}

// Write must produce the Go client's bytes, because a retry may take either route.
func (d *DirectClient) Write(ctx context.Context, write client.Write) (client.Revision, error) {
	body := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: record.RequestID(write.ID), Account: []byte(write.Account), DeleteAccount: write.DeleteAccount,
		OperationCount:       len(write.Operations),
		HasIfAccountRevision: write.IfAccountRevision != "", IfAccountRevision: ParseRevision(write.IfAccountRevision),
	})
	for _, operation := range write.Operations {
		body = record.AppendOperation(body, &record.Operation{
			Collection: []byte(operation.Collection), Key: []byte(operation.Key), Value: operation.Value,
			Delete:   operation.Delete,
			IfAbsent: operation.IfAbsent, HasIfRevision: operation.IfRevision != "",
			IfRevision: ParseRevision(operation.IfRevision),
		})
	}
	reply, err := d.call(ctx, wire.FrameWrite, body)
	if err != nil {
		return "", err
	}
	decoder := codec.NewDecoder(reply)
	return formatRevision(record.ReadPosition(&decoder)), decoder.Finish()
}

// List reads the first page.
func (d *DirectClient) List(
	ctx context.Context, account, collection string, options client.ListOptions,
) (client.Page, error) {
	query := record.Query{
		Kind: record.QueryRecords, Account: []byte(account), Collection: []byte(collection), Limit: options.Limit,
		Reverse: options.Reverse,
	}
	reply, err := d.call(ctx, wire.FrameQuery, record.AppendQuery(nil, &query))
	if err != nil {
		return client.Page{}, err
	}
	rows, err := record.ParsePage(reply, nil)
	var page client.Page
	for _, row := range rows.Rows {
		page.Records = append(page.Records, client.Record{
			Key: string(row.Key), Revision: formatRevision(row.Revision), Value: row.Value,
		})
	}
	return page, err
}
