package cli

import (
	"context"
	"fmt"

	"github.com/wuhollow/qshard/client"
)

// UndrainCommand lets a drained node take shards again.
type UndrainCommand struct {
	ClientFlags

	Node string `arg:"" help:"ID of the node."`
}

// Run implements the command.
func (c *UndrainCommand) Run(ctx context.Context, streams *Streams) error {
	impact, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Impact, error) {
			return cluster.Undrain(ctx, c.Node)
		})
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, impact,
		fmt.Sprintf("%s is not drained, and takes shards while it runs.", escapeText(c.Node)))
}
