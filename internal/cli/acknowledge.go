package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/client"
)

// AcknowledgeLossesCommand records that an operator has dealt with loss reports.
type AcknowledgeLossesCommand struct {
	ClientFlags
	Through TimeFlag `placeholder:"TIME" help:"Acknowledge only the reports up to this RFC 3339 time. The default is all."`
}

// Run implements the command.
func (c *AcknowledgeLossesCommand) Run(ctx context.Context, streams *Streams) error {
	acknowledged, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Acknowledgement, error) {
			return cluster.AcknowledgeLosses(ctx, c.Through.time)
		})
	if err != nil {
		return err
	}
	text := "There is no loss report to acknowledge."
	if acknowledged.ReportCount > 0 {
		text = fmt.Sprintf(
			"Acknowledged loss reports: %d, the newest from %s. 'qshard status --json' still lists them.",
			acknowledged.ReportCount, acknowledged.Through.Format(time.RFC3339Nano))
	}
	return c.printReport(streams.Output, acknowledged, text)
}
