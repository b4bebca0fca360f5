package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/wuhollow/qshard/client"
)

// DeclareDeadCommand declares that a silent node's process has ended.
type DeclareDeadCommand struct {
	ClientFlags
	DryRun bool `help:"Report what the declaration would put at risk, and change nothing."`

	Node string `arg:"" help:"ID of the node."`
}

// Help is the parser's detailed help.
func (*DeclareDeadCommand) Help() string {
	return `Shards that wait for the node then recover without its memory. Acknowledged writes that only
dead nodes held, and that were not flushed, are lost. If the process is only paused or cut off,
it can also serve stale reads. So first make sure that it has ended, for example by powering
the machine off. A node that is visibly alive is refused. Restarting the node at the same
address has the same effect and needs no declaration.`
}

// Run implements the command.
func (c *DeclareDeadCommand) Run(ctx context.Context, streams *Streams) error {
	impact, err := callCluster(ctx, &c.ClientFlags, func(ctx context.Context, cluster *client.Client) (client.Impact, error) {
		return cluster.DeclareDead(ctx, c.Node, c.DryRun)
	})
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, impact, c.formatImpact(impact))
}

func (c *DeclareDeadCommand) formatImpact(impact client.Impact) string {
	outcome := fmt.Sprintf("%s is declared dead.", escapeText(c.Node))
	if c.DryRun {
		outcome = fmt.Sprintf("Dry run: %s can be declared dead. Nothing has changed.", escapeText(c.Node))
	}
	atRisk := impact.ShardsAtRisk
	if len(atRisk) == 0 {
		return outcome + "\nNo shard waits for it, so no acknowledged write is at risk, provided that its process has ended."
	}
	shardList := strings.Trim(fmt.Sprint(atRisk[:min(len(atRisk), maxListedCount)]), "[]")
	if len(atRisk) > maxListedCount {
		shardList += " ..."
	}
	return fmt.Sprintf(`%s
Shards at risk (%d): %s
They recover without its memory, so acknowledged writes that were not flushed may be lost;
'qshard status' then shows a loss report. If its process still runs, reads may be stale.`, outcome, len(atRisk), shardList)
}
