package cli

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

// AccountConditionFlags are the condition that every command which writes a record has.
type AccountConditionFlags struct {
	IfAccountExists bool `help:"Fail if the account does not exist."`
}

// ExpiryFlags belong to the commands that store a record.
type ExpiryFlags struct {
	ExpiresIn ExpiryDuration `placeholder:"DURATION" help:"Delete the record after this time. A counter that exists keeps its expiry."`
}

// ExpiryDuration refuses 0, which would mean no expiry.
type ExpiryDuration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *ExpiryDuration) UnmarshalText(text []byte) error {
	duration, err := record.ParseDuration("the value", string(text))
	*d = ExpiryDuration(duration)
	return err
}

// applyWrite prints the result as JSON, or else what formatResult returns.
func (f *ClientFlags) applyWrite(
	ctx context.Context, streams *Streams, write client.Write, formatResult func(client.OperationResult) string,
) error {
	result, err := callCluster(ctx, f, func(ctx context.Context, cluster *client.Client) (client.WriteResult, error) {
		return cluster.Apply(ctx, write)
	})
	if err != nil {
		return err
	}
	text := string(jsonl.AppendWriteResult(nil, jsonl.ListResultKinds(write.Operations), &result))
	if !f.JSON && formatResult != nil {
		text = formatResult(result.Results[0])
	}
	_, err = fmt.Fprintln(streams.Output, text)
	return err
}

// DecimalInteger is parsed like the numbers of an HTTP batch. The parser's own integers would read 010 as 8.
type DecimalInteger int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *DecimalInteger) UnmarshalText(text []byte) error {
	value, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not a signed 64-bit decimal integer", text)
	}
	*d = DecimalInteger(value)
	return nil
}

// AddCommand adds to a counter.
type AddCommand struct {
	ClientFlags
	Min      *DecimalInteger `placeholder:"N" help:"Fail if the sum would be lower."`
	Max      *DecimalInteger `placeholder:"N" help:"Fail if the sum would be higher."`
	IfExists bool            `help:"Fail if the counter does not exist."`
	AccountConditionFlags
	ExpiryFlags

	RecordArguments
	Delta DecimalInteger `arg:"" help:"Integer to add. Put -- before a negative one."`
}

// Run implements the command.
func (c *AddCommand) Run(ctx context.Context, streams *Streams) error {
	write := client.Write{Account: c.Account, IfAccountExists: c.IfAccountExists, Operations: []client.Operation{{
		Collection: c.Collection, Key: c.Key, IfExists: c.IfExists, ExpiresIn: time.Duration(c.ExpiresIn),
		Add: &client.Addition{Delta: int64(c.Delta), Min: (*int64)(c.Min), Max: (*int64)(c.Max)},
	}}}
	return c.applyWrite(ctx, streams, write, func(result client.OperationResult) string {
		return strconv.FormatInt(result.Sum, 10)
	})
}

// AppendCommand stores a record under a new key.
type AppendCommand struct {
	ClientFlags
	Prefix string `help:"Start of the new key."`
	AccountConditionFlags
	ExpiryFlags

	Account    string `arg:"" help:"Name of the account."`
	Collection string `arg:"" help:"Name of the collection."`
	Value      string `arg:"" help:"Value of the record, or - to read it from standard input."`
}

// Run implements the command.
func (c *AppendCommand) Run(ctx context.Context, streams *Streams) error {
	value, err := readValue(ctx, streams, c.Value)
	if err != nil {
		return err
	}
	write := client.Write{Account: c.Account, IfAccountExists: c.IfAccountExists, Operations: []client.Operation{
		{Collection: c.Collection, Key: c.Prefix, Value: value, Append: true, ExpiresIn: time.Duration(c.ExpiresIn)},
	}}
	return c.applyWrite(ctx, streams, write, func(result client.OperationResult) string { return result.Key })
}

// WriteCommand applies the operations of a file atomically.
type WriteCommand struct {
	ClientFlags
	IfAccountRevision RevisionFlag `placeholder:"REVISION" help:"Fail unless the account has this revision."`
	AccountConditionFlags

	Account string `arg:"" help:"Name of the account."`
	File    string `arg:"" help:"JSON Lines file of operations, as in an HTTP batch, or - for standard input."`
}

// Run implements the command.
func (c *WriteCommand) Run(ctx context.Context, streams *Streams) error {
	write := client.Write{
		Account: c.Account, IfAccountExists: c.IfAccountExists, IfAccountRevision: c.IfAccountRevision.revision,
	}
	sizeBytes := 0
	err := readLines(ctx, streams, c.File, func(line string) error {
		if len(write.Operations) == record.MaxOperationCount {
			return record.Errorf(record.CodeTooLarge, "the write has more than %d operations, which is the limit",
				record.MaxOperationCount)
		}
		var body jsonl.Operation
		if err := jsonl.Decode("the line", []byte(line), &body); err != nil {
			return err
		}
		operation, err := body.Convert(len(write.Operations))
		write.Operations = append(write.Operations, operation)
		sizeBytes += len(operation.Collection) + len(operation.Key) + len(operation.Value)
		if sizeBytes > record.MaxWriteBytes {
			return record.Errorf(record.CodeTooLarge,
				"the write has more than %d bytes of collections, keys and values, which is the limit",
				record.MaxWriteBytes)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.applyWrite(ctx, streams, write, nil)
}
