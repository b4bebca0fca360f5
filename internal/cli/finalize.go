package cli

import (
	"context"
	"fmt"

	"github.com/wuhollow/qshard/client"
)

// FinalizeUpgradeCommand turns on the formats of the release that the nodes run.
type FinalizeUpgradeCommand struct {
	ClientFlags
}

// Run implements the command.
func (c *FinalizeUpgradeCommand) Run(ctx context.Context, streams *Streams) error {
	finalize := func(ctx context.Context, cluster *client.Client) (client.Finalization, error) {
		return cluster.FinalizeUpgrade(ctx)
	}
	result, err := callCluster(ctx, &c.ClientFlags, finalize)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("The cluster is at version %d. Older releases can no longer start on it.",
		result.ClusterVersion)
	return c.printReport(streams.Output, result, text)
}
