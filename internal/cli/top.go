package cli

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

// TopCommand prints the busiest accounts and shards.
type TopCommand struct {
	ClientFlags
	Limit int `default:"10" help:"Show this many of the first by each of bytes, writes, reads and refusals."`
}

// Run implements the command.
func (c *TopCommand) Run(ctx context.Context, streams *Streams) error {
	top, err := callCluster(ctx, &c.ClientFlags, func(ctx context.Context, cluster *client.Client) (client.Top, error) {
		return cluster.GetTop(ctx, c.Limit)
	})
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, top, formatTop(&top))
}

func formatTop(top *client.Top) string {
	const header = "\tWRITES/S\tREADS/S\tWRITTEN/S\tREAD/S\tREFUSED ATTEMPTS/S"
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printRow := func(name string, r status.Rates, suffix string) {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%s\t%s\t%.1f%s\n", name, r.WritesPerSecond, r.ReadsPerSecond,
			humanize.IBytes(uint64(r.WrittenBytesPerSecond)),
			humanize.IBytes(uint64(r.ReadBytesPerSecond)), r.RefusalsPerSecond, suffix)
	}
	fmt.Fprintln(table, "ACCOUNT"+header+"\tNODE")
	for _, load := range top.Accounts {
		printRow(escapeText(load.Account), load.Rates, "\t"+escapeText(load.Node))
	}
	fmt.Fprintln(table, "\nSHARD"+header)
	for _, load := range top.Shards {
		printRow(fmt.Sprint(load.Shard), load.Rates, "")
	}
	if len(top.SilentNodes) > 0 {
		fmt.Fprintf(table, "\nThe load of these nodes is unknown, because they did not answer: %s\n",
			escapeText(strings.Join(top.SilentNodes, ", ")))
	}
	table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}
