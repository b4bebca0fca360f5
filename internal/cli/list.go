package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

// ListCommand prints the records of a collection, one a line.
type ListCommand struct {
	ClientFlags
	Limit    int    `placeholder:"N" help:"Most records to print (default: all)."`
	Reverse  bool   `help:"List in descending key order."`
	Cursor   string `placeholder:"KEY" help:"Start after this key."`
	Start    string `placeholder:"KEY" help:"Lowest key to list, in either direction."`
	End      string `placeholder:"KEY" help:"Lowest key not to list, in either direction."`
	Prefix   string `placeholder:"TEXT" help:"List only the keys that begin with this."`
	KeysOnly bool   `help:"Print no values."`

	Account    string `arg:"" help:"Name of the account."`
	Collection string `arg:"" help:"Name of the collection."`
}

// Validate is called by the parser.
func (c *ListCommand) Validate() error {
	if c.Limit < 0 {
		return fmt.Errorf("--limit is %d, but must not be negative", c.Limit)
	}
	return nil
}

// Run implements the command.
func (c *ListCommand) Run(ctx context.Context, streams *Streams) error {
	options := client.ListOptions{
		Limit: min(cmp.Or(c.Limit, record.MaxPageLimit), record.MaxPageLimit), Cursor: c.Cursor, Reverse: c.Reverse,
		Start: c.Start, End: c.End, Prefix: c.Prefix, KeysOnly: c.KeysOnly,
	}
	readSource := func(cluster *client.Client, ctx context.Context) iter.Seq2[client.Record, error] {
		return cluster.Records(ctx, c.Account, c.Collection, options)
	}
	return printElements(ctx, &c.ClientFlags, streams.Output, c.Limit, readSource, c.appendLine)
}

func (c *ListCommand) appendLine(line []byte, found client.Record) []byte {
	switch {
	case c.JSON && c.KeysOnly:
		return append(jsonl.AppendListedRecord(line, &found), '\n')
	case c.JSON:
		return jsonl.AppendRecord(line, c.Account, found)
	case c.KeysOnly:
		return fmt.Appendf(line, "%s\t%s\n", escapeText(found.Key), found.Revision)
	default:
		return fmt.Appendf(line, "%s\t%s\t%s\n", escapeText(found.Key), found.Revision, escapeText(string(found.Value)))
	}
}
