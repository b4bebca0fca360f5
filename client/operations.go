package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Addition changes a counter: a signed 64-bit integer that is stored as decimal text. An absent record counts as 0.
// Any other value, an overflow, or a sum out of bounds gives ErrConditionFailed.
type Addition struct {
	Delta int64
	// Min and Max, unless nil, are inclusive bounds of the sum.
	Min, Max *int64
}

// WriteResult is the outcome of a Write. A repeat with the same ID returns the same.
type WriteResult struct {
	Revision Revision
	// Results has an element for each operation.
	Results []OperationResult
}

// OperationResult is zero for a put, a delete and a check.
type OperationResult struct {
	// Sum is the value of the counter after an add.
	Sum int64
	// Key is that of an appended record.
	Key string
}

// Add adds delta to a counter, and returns the sum. Concurrent adds never conflict.
func (c *Client) Add(ctx context.Context, account, collection, key string, delta int64) (sum int64, _ error) {
	result, err := c.applyOperation(ctx, account,
		Operation{Collection: collection, Key: key, Add: &Addition{Delta: delta}})
	return result.Sum, err
}

// Append stores a new record, and returns its key. That is prefix and a suffix which sorts in commit order, so a reader
// that lists the keys after the last one that it has seen misses none.
func (c *Client) Append(ctx context.Context, account, collection, prefix string, value []byte) (key string, _ error) {
	result, err := c.applyOperation(ctx, account,
		Operation{Collection: collection, Key: prefix, Value: value, Append: true})
	return result.Key, err
}

func (c *Client) applyOperation(ctx context.Context, account string, operation Operation) (OperationResult, error) {
	result, err := c.Apply(ctx, Write{Account: account, Operations: []Operation{operation}})
	if err != nil {
		return OperationResult{}, err
	}
	return result.Results[0], nil
}

// Apply is Write, and also returns the results of the operations.
func (c *Client) Apply(ctx context.Context, write Write) (WriteResult, error) {
	k, err := c.newWriteCall(&write, time.Now())
	if err != nil {
		return WriteResult{}, err
	}
	decodeResult := newResultDecoder(write.Operations)
	return decodeResult(c.fetchReply(ctx, k, nil))
}

// ApplyAsync is the asynchronous form of Apply.
func (c *Client) ApplyAsync(write Write, deadline time.Time, done func(WriteResult, error)) {
	now := time.Now()
	k, err := c.newWriteCall(&write, now)
	if err != nil {
		done(WriteResult{}, err)
		return
	}
	decodeResult := newResultDecoder(write.Operations)
	k.onReply = func(reply nodeReply, err error) { done(decodeResult(reply, err)) }
	c.start(k, now, deadline)
}

// newResultDecoder keeps no reference to operations, which the caller may reuse.
func newResultDecoder(operations []Operation) func(nodeReply, error) (WriteResult, error) {
	results, kinds := make([]OperationResult, len(operations)), make([]record.OperationKind, len(operations))
	for index := range operations {
		if kinds[index] = operations[index].getKind(); kinds[index] == record.OperationAppend {
			results[index].Key = operations[index].Key
		}
	}
	return func(reply nodeReply, err error) (WriteResult, error) {
		if err != nil {
			return WriteResult{}, explainEarlierRelease(err)
		}
		d := codec.NewDecoder(reply.body)
		revision := reply.timelines.GetRevision(record.ReadPosition(&d))
		for index, kind := range kinds {
			if kind == record.OperationAdd {
				results[index].Sum = record.ReadSum(&d)
			}
		}
		keyRevision := revision
		if d.Len() > 0 && slices.Contains(kinds, record.OperationAppend) {
			// A write that an earlier cluster has applied has the keys of its revision there.
			keyRevision, err = record.ParseRevision(d.ReadString())
		}
		if err := cmp.Or(d.Finish(), err); err != nil {
			return WriteResult{}, record.Errorf(record.CodeOutcomeUnknown, "the node's reply is invalid: %v", err)
		}
		for index, kind := range kinds {
			if kind == record.OperationAppend {
				results[index].Key = string(record.FormatAppendedKey([]byte(results[index].Key), keyRevision, index))
			}
		}
		return WriteResult{Revision(revision.String()), results}, nil
	}
}

func (o *Operation) getKind() record.OperationKind {
	switch {
	case o.Add != nil:
		return record.OperationAdd
	case o.Append:
		return record.OperationAppend
	case o.Check:
		return record.OperationCheck
	}
	return record.OperationPlain
}

func (o *Operation) needsResolution() bool { return o.Add != nil || o.Append || o.Check || o.IfExists }

func (o *Operation) hasExpiry() bool { return o.ExpiresIn != 0 || !o.ExpiresAt.IsZero() }

// getExpiresInMs rounds away from 0, which is no expiry.
func (o *Operation) getExpiresInMs() int64 {
	return o.ExpiresIn.Milliseconds() + int64(cmp.Compare(o.ExpiresIn%time.Millisecond, 0))
}

func (o *Operation) getExpiresAtMs() int64 { return record.ConvertExpiry(o.ExpiresAt) }

// validateKind refuses what the encoding would hide from record.ParseWrite.
func (o *Operation) validateKind(index int) error {
	switch {
	case o.Add != nil && (o.Append || o.Check || o.Delete), o.Append && (o.Check || o.Delete), o.Check && o.Delete:
		return record.Errorf(record.CodeInvalidArgument,
			"operation %d has more than one of Delete, Add, Append and Check", index)
	case o.Delete && len(o.Value) > 0:
		return record.Errorf(record.CodeInvalidArgument, "operation %d is a delete and has a value", index)
	case o.Add != nil && len(o.Value) > 0:
		return record.Errorf(record.CodeInvalidArgument, "operation %d is an add and has a value", index)
	}
	return nil
}

func (a *Addition) encode() []byte {
	addition := record.NewAddition(a.Delta)
	if a.Min != nil {
		addition.Min = *a.Min
	}
	if a.Max != nil {
		addition.Max = *a.Max
	}
	return addition.Encode()
}
