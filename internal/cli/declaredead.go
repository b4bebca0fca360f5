package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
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
	outcome, err := c.awaitOutcome(ctx)
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, impact, escapeText(outcome)+"\n"+formatRisk(impact))
}

// awaitOutcome waits until the controller has applied the declaration, which a node only forwards.
func (c *DeclareDeadCommand) awaitOutcome(ctx context.Context) (string, error) {
	if c.DryRun {
		return fmt.Sprintf("Dry run: %s can be declared dead. Nothing has changed.", c.Node), nil
	}
	node, err := c.waitForNode(ctx, c.Node, c.Timeout, func(node status.Node) bool { return node.State == status.NodeDown || node.State == status.NodeUnknown })
	if err != nil {
		return "", fmt.Errorf("the declaration was sent and may still take effect; see 'qshard status': %w", err)
	}
	if node.State != status.NodeDead {
		return fmt.Sprintf("The declaration was sent. It applies only to a silent process of %s; the newest one is %s.", c.Node, node.State), nil
	}
	return fmt.Sprintf("%s is declared dead.", c.Node), nil
}

func formatRisk(impact client.Impact) string {
	atRisk := impact.ShardsAtRisk
	if len(atRisk) == 0 {
		return "No shard waits for it, so no acknowledged write is at risk, provided that its process has ended."
	}
	shardList := strings.Trim(fmt.Sprint(atRisk[:min(len(atRisk), maxListedCount)]), "[]")
	if len(atRisk) > maxListedCount {
		shardList += " ..."
	}
	return fmt.Sprintf(`Shards at risk (%d): %s
They recover without its memory, so acknowledged writes that were not flushed may be lost;
'qshard status' then shows a loss report. If its process still runs, reads may be stale.`, len(atRisk), shardList)
}
