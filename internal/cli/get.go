package cli

import (
	"context"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

// GetCommand prints one record's value, byte for byte.
type GetCommand struct {
	ClientFlags
	IfChanged RevisionFlag `placeholder:"REVISION" help:"Fail, and print nothing, if the record still has this revision."`

	RecordArguments
}

// Run implements the command.
func (c *GetCommand) Run(ctx context.Context, streams *Streams) error {
	found, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Record, error) {
			found, isChanged, err := cluster.GetIfChanged(ctx, c.Account, c.Collection, c.Key, c.IfChanged.revision)
			if err == nil && !isChanged {
				err = record.Errorf(record.CodeConditionFailed, "the record still has revision %s", found.Revision)
			}
			return found, err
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
