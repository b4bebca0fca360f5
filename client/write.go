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

// Operation is one step of a Write, and sees the effects of those before it. It is a put unless it has one of Delete,
// Add, Append and Check. The last three and IfExists need cluster version 5. A Change has only puts and deletes.
type Operation struct {
	Collection, Key string
	// Value is what a put or an append stores. It may be empty.
	Value []byte
	// Delete removes the record instead.
	Delete bool
	// Append stores the record under a new key that begins with Key, which may be empty. See Client.Append.
	Append bool
	// Check writes nothing, and needs a condition.
	Check bool
	// IfAbsent requires that the record does not exist, and IfExists that it does.
	IfAbsent, IfExists bool
	// IfRevision, unless empty, requires that the record exists with this revision.
	IfRevision Revision
	// Add, unless nil, changes the record as a counter.
	Add *Addition
	// ExpiresIn, unless zero, is how long a put or an append lasts, by the cluster's clock. The record is then deleted.
	// An add keeps the expiry of an existing record, and gives this one to a new record. It needs cluster version 5.
	ExpiresIn time.Duration
	// ExpiresAt is the alternative that a Change has. A put whose time has passed deletes the record.
	ExpiresAt time.Time
}

// Write is an atomic change to one account.
type Write struct {
	Account    string
	Operations []Operation
	// DeleteAccount removes all records of the account. Such a write has no Operations.
	DeleteAccount bool
	// IfAccountRevision, unless empty, requires that the account has this revision.
	IfAccountRevision Revision
	// IfAccountExists keeps a late write from creating a deleted account again. It needs cluster version 5.
	IfAccountExists bool
	// ID is generated if it is zero. Repeating a write with its ID returns the first result. An
	// error describes only the attempts of the call that returns it, not earlier calls with the ID.
	ID RequestID

	// isStep is that of the call.
	isStep         bool
	allowsReserved bool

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

func (w *Write) hasComputedOperations() bool {
	for index := range w.Operations {
		if w.Operations[index].needsResolution() || w.Operations[index].hasExpiry() {
			return true
		}
	}
	return false
}

// Write applies all operations of write, or none. Apply also returns the results of adds and appends.
func (c *Client) Write(ctx context.Context, write Write) (Revision, error) {
	k, err := c.newWriteCall(&write, time.Now())
	if err != nil {
		return "", err
	}
	hasResults := k.hasResults
	reply, err := c.fetchReply(ctx, k, nil)
	return decodeRevision(reply, err, hasResults)
}

// WriteAsync is the asynchronous form of Write.
func (c *Client) WriteAsync(write Write, deadline time.Time, done func(Revision, error)) {
	now := time.Now()
	k, err := c.newWriteCall(&write, now)
	if err != nil {
		done("", err)
		return
	}
	k.onRevision = done
	c.start(k, now, deadline)
}

func (c *Client) newWriteCall(write *Write, now time.Time) (*call, error) {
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
		write.ID = c.newRequestID(now)
	}
	frame, err := appendWrite(slices.Grow(k.Frame, sizeBytes), write)
	if err != nil {
		return nil, err
	}
	parsed, err := record.ParseWrite(frame[dispatch.RequestHeaderBytes:])
	if err == nil && record.IsReservedAccount(parsed.Account) && !write.allowsReserved {
		err = record.ValidateAccount(parsed.Account)
	}
	if err != nil {
		return nil, err
	}
	k.hasResults = parsed.HasComputedOperations
	k.Frame, k.ShardHash = wire.EndFrame(frame, 0), record.HashAccount(parsed.Account)
	return k, nil
}

// estimateEncodedBytes returns an upper bound for a valid write, so that a frame is allocated once
// and an oversized write is refused before it is copied.
func estimateEncodedBytes(write *Write) int {
	const headerBytes, operationBytes = 64, 72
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
		IfAccountExists: write.IfAccountExists, HasComputedOperations: write.hasComputedOperations(),
	})
	for index := range write.Operations {
		operation := &write.Operations[index]
		if err := operation.validateKind(index); err != nil {
			return nil, err
		}
		value := operation.Value
		if operation.Add != nil {
			value = operation.Add.encode()
		}
		revision, err := parseCondition(operation.IfRevision)
		if err != nil {
			return nil, err
		}
		dst = record.AppendOperation(dst, &record.Operation{
			Collection: []byte(operation.Collection), Key: []byte(operation.Key),
			Value: value, Kind: operation.getKind(), Delete: operation.Delete, IfExists: operation.IfExists,
			IfAbsent: operation.IfAbsent, HasIfRevision: operation.IfRevision != "",
			IfRevision: revision.Position, IfTimeline: revision.Timeline,
			ExpiresAtMs: operation.getExpiresAtMs(), ExpiresInMs: operation.getExpiresInMs(),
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

// decodeRevision ignores the results of adds, which only a write with hasResults may have.
func decodeRevision(reply nodeReply, err error, hasResults bool) (Revision, error) {
	if err != nil {
		return "", explainEarlierRelease(err)
	}
	d := codec.NewDecoder(reply.body)
	position := record.ReadPosition(&d)
	if d.Failed() || d.Len() > 0 && !hasResults {
		return "", record.Errorf(record.CodeOutcomeUnknown, "the revision in the node's reply is invalid: %v",
			codec.ErrMalformed)
	}
	return formatRevision(reply.timelines, position), nil
}
