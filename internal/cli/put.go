package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// RecordArguments name one record.
type RecordArguments struct {
	Account    string `arg:"" help:"Name of the account."`
	Collection string `arg:"" help:"Name of the collection."`
	Key        string `arg:"" help:"Key of the record."`
}

// applyOperation applies operation to the named record, and prints the revision.
func (a *RecordArguments) applyOperation(
	ctx context.Context, flags *ClientFlags, streams *Streams, operation client.Operation, ifAccountExists bool,
) error {
	operation.Collection, operation.Key = a.Collection, a.Key
	revision, err := callCluster(ctx, flags,
		func(ctx context.Context, cluster *client.Client) (client.Revision, error) {
			return cluster.Write(ctx, client.Write{
				Account: a.Account, Operations: []client.Operation{operation}, IfAccountExists: ifAccountExists,
			})
		})
	if err != nil {
		return err
	}
	return flags.printRevision(streams.Output, revision)
}

// PutCommand stores one record.
type PutCommand struct {
	ClientFlags
	IfRevision RevisionFlag `xor:"condition" placeholder:"REVISION" help:"Fail unless the record has this revision."`
	IfAbsent   bool         `xor:"condition" help:"Fail if the record exists."`
	IfExists   bool         `xor:"condition" help:"Fail if the record does not exist."`
	AccountConditionFlags
	ExpiryFlags

	RecordArguments
	Value string `arg:"" help:"Value of the record, or - to read it from standard input."`
}

// Run implements the command.
func (c *PutCommand) Run(ctx context.Context, streams *Streams) error {
	value, err := readValue(ctx, streams, c.Value)
	if err != nil {
		return err
	}
	operation := client.Operation{
		Value: value, IfAbsent: c.IfAbsent, IfExists: c.IfExists, IfRevision: c.IfRevision.revision,
		ExpiresIn: time.Duration(c.ExpiresIn),
	}
	return c.applyOperation(ctx, &c.ClientFlags, streams, operation, c.IfAccountExists)
}

func readValue(ctx context.Context, streams *Streams, argument string) ([]byte, error) {
	if argument != standardInputName {
		return []byte(argument), nil
	}
	input := openStandardInput(ctx, streams)
	defer input.Close()
	value, err := io.ReadAll(io.LimitReader(input, record.MaxValueBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read the value from standard input: %w", err)
	}
	if len(value) > record.MaxValueBytes {
		return nil, record.Errorf(record.CodeTooLarge, "the value on standard input exceeds the limit of %d bytes",
			record.MaxValueBytes)
	}
	return value, nil
}
