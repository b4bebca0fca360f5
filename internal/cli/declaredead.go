package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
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
	impact, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Impact, error) {
			return cluster.DeclareDead(ctx, c.Node, c.DryRun)
		})
	switch {
	case errors.Is(err, client.ErrDeclarationDropped):
		return c.printReport(streams.Output, status.Declaration{Impact: impact, IsDropped: true},
			escapeText(c.Node)+" has returned, so the declaration is dropped and leaves it up.")
	case errors.Is(err, client.ErrOutcomeUnknown):
		return explainPendingDeclaration(err)
	case err != nil:
		return err
	}
	outcome, err := c.awaitOutcome(ctx)
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, impact, escapeText(outcome)+"\n"+formatRisk(impact))
}

// awaitOutcome waits until status shows the declaration. A node of an earlier release confirms it sooner.
func (c *DeclareDeadCommand) awaitOutcome(ctx context.Context) (string, error) {
	if c.DryRun {
		return fmt.Sprintf("Dry run: %s can be declared dead. Nothing has changed.", c.Node), nil
	}
	outcome, err := callCluster(ctx, &c.ClientFlags, func(ctx context.Context, cluster *client.Client) (string, error) {
		// At cluster version 4 the reply was final, so a process that stays silent is one that it did not cover.
		for isReplyFinal := false; ; time.Sleep(statusPollInterval) {
			report, err := cluster.GetStatus(ctx)
			if err != nil && isReplyFinal {
				return fmt.Sprintf("The declaration is in the cluster map. "+
					"It does not apply to another process of %s, which is silent and may still run.", c.Node), nil
			}
			isReplyFinal = clusterversion.Version(report.ClusterVersion) >= clusterversion.V4
			if outcome := describeDeclaration(&report, c.Node); outcome != "" || err != nil {
				return outcome, err
			}
		}
	})
	if err != nil {
		return "", explainPendingDeclaration(err)
	}
	return outcome, nil
}

func explainPendingDeclaration(cause error) error {
	return fmt.Errorf("the declaration was sent, "+
		"and is not in the cluster map yet but may still take effect; see 'qshard status': %w", cause)
}

// describeDeclaration returns "" while report shows a silent process of the node with this ID.
func describeDeclaration(report *status.Cluster, id string) string {
	// The cluster forgets only dead nodes.
	state := status.NodeDead
	if index := slices.IndexFunc(report.Nodes, func(node status.Node) bool { return node.ID == id }); index >= 0 {
		state = report.Nodes[index].State
	}
	switch {
	case state == status.NodeDown, state == status.NodeUnknown,
		slices.ContainsFunc(report.Awaited, func(process status.AwaitedProcess) bool { return process.Node == id }):
		return ""
	case state == status.NodeDead:
		return id + " is declared dead."
	}
	return fmt.Sprintf(
		"No shard waits for an earlier process of %s any more. The declaration leaves the newest one %s.", id, state)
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
