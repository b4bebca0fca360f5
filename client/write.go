package client

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Revision identifies a write. The revisions of one account sort bytewise in write order.
// Its length varies.
type Revision string

func formatRevision(timelines record.Timelines, position record.Position) Revision {
	return Revision(timelines.GetRevision(position).String())
}

// Operation is one put or delete of a Write.
type Operation struct {
	Collection, Key string
	// Value is what a put stores. It may be empty.
	Value []byte
	// Delete removes the record instead.
	Delete bool
	// IfAbsent requires that the record does not exist.
	IfAbsent bool
	// IfRevision, unless empty, requires that the record exists with this revision.
	IfRevision Revision
}

// Write is an atomic change to one account.
type Write struct {
	Account    string
	Operations []Operation
	// DeleteAccount removes all records of the account. Such a write has no Operations.
	DeleteAccount bool
	// IfAccountRevision, unless empty, requires that the account has this revision.
	IfAccountRevision Revision
	// ID is generated if it is zero. Repeating a write with its ID returns the first result. An
	// error describes only the attempts of the call that returns it, not earlier calls with the ID.
	ID RequestID

	// isStep is that of the call.
	isStep bool

	// See record.WriteHeader.
	ifUnchangedAfter record.Position
}

// Put stores a record.
func (c *Client) Put(ctx context.Context, account, collection, key string, value []byte) (Revision, error) {
	return c.Write(ctx, Write{
		Account: account, Operations: []Operation{{Collection: collection, Key: key, Value: value}},
	})
}

// Delete removes a record. It succeeds if the record is absent.
func (c *Client) Delete(ctx context.Context, account, collection, key string) (Revision, error) {
	return c.Write(ctx, Write{
		Account: account, Operations: []Operation{{Collection: collection, Key: key, Delete: true}},
	})
}

// DeleteAccount removes all records of an account.
func (c *Client) DeleteAccount(ctx context.Context, account string) (Revision, error) {
	return c.Write(ctx, Write{Account: account, DeleteAccount: true})
}

// Write applies all operations of write, or none.
func (c *Client) Write(ctx context.Context, write Write) (Revision, error) {
	k, err := newWriteCall(&write, time.Now())
	if err != nil {
		return "", err
	}
	return decodeRevision(c.fetchReply(ctx, k, nil))
}

// WriteAsync is the asynchronous form of Write.
func (c *Client) WriteAsync(write Write, deadline time.Time, done func(Revision, error)) {
	now := time.Now()
	k, err := newWriteCall(&write, now)
	if err != nil {
		done("", err)
		return
	}
	k.onRevision = done
	c.start(k, now, deadline)
}

func newWriteCall(write *Write, now time.Time) (*call, error) {
	sizeBytes := estimateEncodedBytes(write)
	if sizeBytes > wire.MaxPayloadBytes {
		return nil, record.Errorf(record.CodeTooLarge,
			"the write has about %d bytes in %d operations, the limits are %d bytes of values and %d operations",
			sizeBytes, len(write.Operations), record.MaxWriteValueBytes, record.MaxOperationCount)
	}
	k := newCall(wire.FrameWrite)
	k.isStep = write.isStep
	k.IsMutation, k.HasGeneratedID = true, write.ID == RequestID{}
	if k.HasGeneratedID {
		write.ID = generateRequestID(now)
	}
	frame, err := appendWrite(slices.Grow(k.Frame, sizeBytes), write)
	if err != nil {
		return nil, err
	}
	parsed, err := record.ParseWrite(frame[dispatch.RequestHeaderBytes:])
	if err != nil {
		return nil, err
	}
	k.Frame, k.ShardHash = wire.EndFrame(frame, 0), record.HashAccount(parsed.Account)
	return k, nil
}

// estimateEncodedBytes returns an upper bound for a valid write, so that a frame is allocated once
// and an oversized write is refused before it is copied.
func estimateEncodedBytes(write *Write) int {
	const headerBytes, operationBytes = 64, 32
	sizeBytes := headerBytes + len(write.Account)
	for index := range write.Operations {
		operation := &write.Operations[index]
		sizeBytes += operationBytes + len(operation.Collection) + len(operation.Key) + len(operation.Value)
	}
	return sizeBytes
}

func appendWrite(dst []byte, write *Write) ([]byte, error) {
	accountRevision, err := parseCondition(write.IfAccountRevision)
	if err != nil {
		return nil, err
	}
	dst = record.AppendWriteHeader(dst, &record.WriteHeader{
		ID: record.RequestID(write.ID), Account: []byte(write.Account), DeleteAccount: write.DeleteAccount,
		HasIfAccountRevision: write.IfAccountRevision != "",
		IfAccountRevision:    accountRevision.Position, IfAccountTimeline: accountRevision.Timeline,
		IfUnchangedAfter: write.ifUnchangedAfter, OperationCount: len(write.Operations),
	})
	for index := range write.Operations {
		operation := &write.Operations[index]
		if operation.Delete && len(operation.Value) > 0 {
			return nil, record.Errorf(record.CodeInvalidArgument, "operation %d is a delete and has a value", index)
		}
		revision, err := parseCondition(operation.IfRevision)
		if err != nil {
			return nil, err
		}
		dst = record.AppendOperation(dst, &record.Operation{
			Collection: []byte(operation.Collection), Key: []byte(operation.Key),
			Value: operation.Value, Delete: operation.Delete,
			IfAbsent: operation.IfAbsent, HasIfRevision: operation.IfRevision != "",
			IfRevision: revision.Position, IfTimeline: revision.Timeline,
		})
	}
	return dst, nil
}

func parseCondition(revision Revision) (record.Revision, error) {
	if revision == "" {
		return record.Revision{}, nil
	}
	return record.ParseRevision(string(revision))
}

func decodeRevision(reply nodeReply, err error) (Revision, error) {
	if err != nil {
		return "", err
	}
	d := codec.NewDecoder(reply.body)
	position := record.ReadPosition(&d)
	if err := d.Finish(); err != nil {
		return "", record.Errorf(record.CodeOutcomeUnknown, "the revision in the node's reply is invalid: %v", err)
	}
	return formatRevision(reply.timelines, position), nil
}
