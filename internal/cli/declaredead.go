package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

// DeclareDeadCommand declares that a silent node's process has ended.
type DeclareDeadCommand struct {
	ClientFlags
	DryRun bool `help:"Report what the declaration would put at risk, and change nothing."`
	Force  bool `help:"State that the node's silent processes have ended, where too few nodes run to fence them."`

	Node string `arg:"" help:"ID of the node."`
}

// Help is the parser's detailed help.
func (*DeclareDeadCommand) Help() string {
	return `Shards that wait for the node then recover without its memory. Acknowledged writes that only
dead nodes held, and that were not flushed, are lost. So first make sure that the process has
ended, for example by powering the machine off. A node that is visibly alive is refused.
Restarting the node at the same address has the same effect and needs no declaration.

While a majority of the nodes is silent, the others cannot stop it from serving, and the
declaration is refused. --force overrides that. If the processes then still run, they can
serve stale reads.`
}

// Run implements the command.
func (c *DeclareDeadCommand) Run(ctx context.Context, streams *Streams) error {
	impact, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Impact, error) {
			if c.Force {
				return cluster.ForceDeclareDead(ctx, c.Node, c.DryRun)
			}
			return cluster.DeclareDead(ctx, c.Node, c.DryRun)
		})
	switch {
	case errors.Is(err, client.ErrDeclarationDropped):
		return c.printReport(streams.Output, status.Declaration{Impact: impact, IsDropped: true},
			escapeText(c.Node)+" has returned, so the declaration is dropped and leaves it up.")
	case errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("the declaration was sent, "+
			"and is not in the cluster map yet but may still take effect; see 'qshard status': %w", err)
	case err != nil:
		return err
	}
	return c.printReport(streams.Output, impact, escapeText(c.describeOutcome(ctx))+"\n"+formatRisk(impact))
}

// describeOutcome follows the cluster's final reply, and so never fails: that would invite a second declaration,
// which would apply to a later process.
func (c *DeclareDeadCommand) describeOutcome(ctx context.Context) string {
	if c.DryRun {
		return fmt.Sprintf("Dry run: %s can be declared dead. Nothing has changed.", c.Node)
	}
	report, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (status.Cluster, error) {
			return cluster.GetStatus(ctx)
		})
	index := slices.IndexFunc(report.Nodes, func(node status.Node) bool { return node.ID == c.Node })
	switch {
	case err != nil:
		return "The declaration is in the cluster map."
	// The cluster forgets only dead nodes.
	case index < 0, report.Nodes[index].State == status.NodeDead:
		return c.Node + " is declared dead."
	case report.Nodes[index].State == status.NodeDown, report.Nodes[index].State == status.NodeUnknown:
		return fmt.Sprintf("The declaration is in the cluster map. "+
			"It does not apply to another process of %s, which is silent and may still run.", c.Node)
	}
	return fmt.Sprintf("No shard waits for an earlier process of %s any more. "+
		"The declaration leaves the newest one %s.", c.Node, report.Nodes[index].State)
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
'qshard status' then shows a loss report.`, len(atRisk), shardList)
}
