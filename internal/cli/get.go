package cli

import (
	"context"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// GetCommand prints one record's value, byte for byte.
type GetCommand struct {
	ClientFlags
	RecordArguments
}

// Run implements the command.
func (c *GetCommand) Run(ctx context.Context, streams *Streams) error {
	found, err := callCluster(ctx, &c.ClientFlags, func(ctx context.Context, cluster *client.Client) (client.Record, error) {
		return cluster.Get(ctx, c.Account, c.Collection, c.Key)
	})
	if err != nil {
		return err
	}
	output := found.Value
	if c.JSON {
		output = jsonl.AppendRecord(nil, c.Account, found)
	}
	_, err = streams.Output.Write(output)
	return err
}
