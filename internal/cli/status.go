package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

// maxListedCount is how many loss reports or shard numbers a text report shows.
const maxListedCount = 10

// StatusCommand prints the state of the cluster.
type StatusCommand struct {
	ClientFlags
}

// Run implements the command.
func (c *StatusCommand) Run(ctx context.Context, streams *Streams) error {
	report, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (status.Cluster, error) {
			return cluster.GetStatus(ctx)
		})
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, report, formatStatus(&report))
}

// formatStatus puts the verdict last, where it stays on the screen below a long table.
func formatStatus(report *status.Cluster) string {
	var text strings.Builder
	printNodeTable(&text, report.Nodes)
	shards := report.Shards
	fmt.Fprintf(&text, "\nCluster %s: version %d, controller %s, map version %d, commit policy %s\n",
		escapeText(report.ClusterID), report.ClusterVersion,
		escapeText(report.Controller), report.MapVersion, escapeText(report.CommitPolicy))
	if report.Settings != nil {
		fmt.Fprintf(&text, "Settings: %s\n", escapeText(report.Settings.String()))
	}
	state := "serving"
	if report.Stop != nil && report.Stop.IsInMap {
		state = "stopped"
	}
	fmt.Fprintf(&text, "Shards: %d of %d %s", shards.Serving, shards.Total, state)
	for _, class := range []struct {
		count int
		name  string
	}{
		{
			shards.ReadOnly, "of them refusing writes",
		}, {shards.Recovering - shards.Unknown, "recovering"}, {shards.Unknown, "unknown"}, {shards.Waiting, "waiting"},
		{shards.UnderReplicated, "under-replicated"},
		{shards.Exposed, "exposed to a double failure"}, {shards.Misplaced, "misplaced"},
	} {
		if class.count > 0 {
			fmt.Fprintf(&text, ", %d %s", class.count, class.name)
		}
	}
	text.WriteString("\n")
	printRole(&text, report)
	printLossReports(&text, report.LossReports)
	if omittedCount := report.LossReportCount - len(report.LossReports); omittedCount > 0 {
		fmt.Fprintf(&text, "\nThe status omits %d older or acknowledged loss reports. "+
			"An account's placement lists all of its shard.\n", omittedCount)
	}
	printFailures(&text, report)
	for _, problem := range report.Problems {
		fmt.Fprintf(&text, "\nProblem: %s\n Action: %s\n", escapeText(problem.Summary), escapeText(problem.Action))
	}
	if report.Ready {
		return text.String() + "\nReady: it is safe to stop one node."
	}
	return text.String() + "\nNot ready: do not stop a node now."
}

func printRole(text io.Writer, report *status.Cluster) {
	switch {
	case report.Standby != nil:
		printStandby(text, report.Standby)
	case report.Stop != nil:
		fmt.Fprintf(text, "No longer the primary: cluster %s replaces it.\n", escapeText(report.Stop.StandbyClusterID))
	default:
		fmt.Fprintln(text, "This cluster is the primary.")
	}
}

func printStandby(text io.Writer, standby *status.Standby) {
	fmt.Fprintf(text, "Standby of cluster %s: %s, lag %v\n",
		escapeText(standby.SourceClusterID), escapeText(standby.State), time.Duration(standby.LagMs)*time.Millisecond)
	if standby.UnknownShardCount > 0 {
		fmt.Fprintf(text, "The lag leaves out %s of unknown state.\n",
			english.Plural(standby.UnknownShardCount, "shard", ""))
	}
	if standby.Failure != "" {
		fmt.Fprintf(text, "A pull from the source has failed: %s\n", escapeText(standby.Failure))
	}
	if !standby.LastSourceLoss.IsZero() {
		fmt.Fprintf(text, "The source last reported a loss at %s.\n", standby.LastSourceLoss.Format(time.RFC3339Nano))
	}
}

func printNodeTable(text io.Writer, nodes []status.Node) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tRACK\tFEED\tADDRESS\tWEIGHT\tOWNED\tREPLICAS\tUNFLUSHED\tAGE\tCOMMIT "+
		"P99\tREAD P99\tLOCAL\tWARM\tVERSION")
	for _, node := range nodes {
		stats, reads := "-\t-\t-", status.ReadStats{}
		if !node.IsSilent && node.State != status.NodeDown {
			stats = fmt.Sprintf("%s\t%d ms\t%.1f ms",
				humanize.IBytes(uint64(node.UnflushedBytes)), node.UnflushedAgeMs, node.CommitP99Ms)
			reads = node.ReadFigures
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%g\t%d\t%d\t%s\t%s\t%s\n",
			escapeText(node.ID), escapeText(node.State), escapeText(
				node.Rack), escapeText(node.Feed), escapeText(node.Address),
			node.Weight, node.OwnedShards, node.ReplicaCount, stats, formatReadStats(reads),
			escapeText(node.Version))
	}
	table.Flush()
}

// formatReadStats rounds down, so that 100% means all.
func formatReadStats(stats status.ReadStats) string {
	if stats == (status.ReadStats{}) {
		return "-\t-\t-"
	}
	return fmt.Sprintf("%.1f ms\t%d%%\t%d%%/%d%%", stats.ReadP99Ms,
		int(100*stats.LocalReadRatio), int(100*stats.OwnedWarmth), int(100*stats.SuccessorWarmth))
}

func printFailures(text io.Writer, report *status.Cluster) {
	listed := report.Failures[:min(len(report.Failures), maxListedCount)]
	if len(listed) == 0 {
		return
	}
	fmt.Fprintf(text, "\nFailing jobs (%d):\n", report.FailureCount)
	for _, failure := range listed {
		subject := string(failure.Job)
		if failure.Shard != status.NoShard {
			subject += fmt.Sprintf(" of shard %d", failure.Shard)
		}
		fmt.Fprintf(text, "  %s, %s: %s\n", escapeText(failure.Node), escapeText(subject), escapeText(failure.Message))
	}
	if report.FailureCount > len(listed) {
		fmt.Fprintf(text, "  and %d more; see --json\n", report.FailureCount-len(listed))
	}
}

func printLossReports(text io.Writer, reports []status.LossReport) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(report status.LossReport) bool {
		return report.IsAcknowledged
	})
	if len(reports) == 0 {
		return
	}
	fmt.Fprintf(text, "\nLoss reports (%d): acknowledged writes after these revisions may be missing.\n", len(reports))
	for _, report := range reports[:min(len(reports), maxListedCount)] {
		fmt.Fprintf(text, "  %s  shard %d, epoch %d, last recovered revision %s\n",
			report.Time.UTC().Format(time.RFC3339Nano), report.Shard, report.Epoch, escapeText(report.LastRevision))
	}
	if len(reports) > maxListedCount {
		fmt.Fprintf(text, "  and %d more; --json prints all\n", len(reports)-maxListedCount)
	}
}
