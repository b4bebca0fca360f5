package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/client"
)

// SwitchoverCommand makes a standby the primary, with no loss.
type SwitchoverCommand struct {
	ClientFlags
	Force bool `help:"Go on while the source's bucket is down, or although consumer groups could not be restarted yet. This states that none of the source's nodes will start with an empty cache directory, or be declared dead, until its map has the stop."`
}

// Run implements the command.
func (c *SwitchoverCommand) Run(ctx context.Context, streams *Streams) error {
	return runPromotion(ctx, &c.ClientFlags, streams, (*client.Client).SwitchOver, c.Force)
}

// PromoteCommand makes a standby the primary, without its source.
type PromoteCommand struct {
	ClientFlags
	Force bool `help:"Go on although the source still serves, which stops it permanently. The source must accept the standby's credentials, or be out of reach."`
}

// Run implements the command.
func (c *PromoteCommand) Run(ctx context.Context, streams *Streams) error {
	return runPromotion(ctx, &c.ClientFlags, streams, (*client.Client).Promote, c.Force)
}

func runPromotion(
	ctx context.Context, flags *ClientFlags, streams *Streams,
	promote func(*client.Client, context.Context, bool) (client.Promotion, error), force bool,
) error {
	result, err := callCluster(ctx, flags, func(ctx context.Context, standby *client.Client) (client.Promotion, error) {
		return promote(standby, ctx, force)
	})
	if err != nil {
		return err
	}
	outcome := "It has every write of cluster " + escapeText(result.SourceClusterID) + ", which has stopped."
	if result.LossReportCount > 0 {
		outcome = fmt.Sprintf("%d of its %d shards may lack the last writes of cluster %s, and have a loss report. "+
			"Keep that cluster from serving again.",
			result.LossReportCount, result.ShardCount, escapeText(result.SourceClusterID))
	}
	if !result.LastSourceLoss.IsZero() {
		outcome += " That cluster had itself reported a loss, last at " + result.LastSourceLoss.Format(time.RFC3339) +
			". Only its own status has those reports."
	}
	text := "Cluster " + escapeText(result.ClusterID) + " is the primary. " + outcome
	return flags.printReport(streams.Output, result, text)
}
