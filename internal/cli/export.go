package cli

import (
	"context"
	"iter"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// ExportCommand prints an account at one revision, in the import format.
type ExportCommand struct {
	ClientFlags
	Account string `arg:"" help:"Name of the account."`
}

// Run implements the command.
func (c *ExportCommand) Run(ctx context.Context, streams *Streams) error {
	source := func(ctx context.Context, cluster *client.Client) iter.Seq2[client.Record, error] {
		return cluster.Export(ctx, c.Account)
	}
	return printRecords(ctx, &c.ClientFlags, streams.Output, 0, source, func(line []byte, found client.Record) []byte {
		return jsonl.AppendRecord(line, c.Account, found)
	})
}
