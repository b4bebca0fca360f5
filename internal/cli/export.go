package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/exporter"
)

// ExportCommand prints accounts in the import format, each at one revision.
type ExportCommand struct {
	ClientFlags
	AccountSelection
	At          TimeFlag `placeholder:"TIME" help:"Export the state at this RFC 3339 time, within the history's retention (default: now)."`
	Concurrency int      `default:"512" help:"Most accounts that are read at once."`

	Account string `arg:"" optional:"" help:"Name of the one account to export."`
}

// Validate is called by the parser.
func (c *ExportCommand) Validate() error {
	if (c.Account != "") == (c.All || c.Accounts != "") {
		return errors.New("expected exactly one of an account, --accounts and --all")
	}
	return validateConcurrency(c.Concurrency)
}

// Run implements the command.
func (c *ExportCommand) Run(ctx context.Context, streams *Streams) error {
	return c.printWithClient(streams.Output, func(cluster *client.Client, output *bufio.Writer) error {
		job := &exporter.Exporter{
			Client: cluster, At: c.At.time, Timeout: c.Timeout, Concurrency: c.Concurrency, SavesCluster: c.All,
		}
		if c.Account != "" {
			return job.ExportAccount(ctx, c.Account, output)
		}
		if err := c.checkTime(ctx, cluster); err != nil {
			return err
		}
		return c.exportSelection(ctx, streams, job, output)
	})
}

// checkTime keeps an export from printing the accounts of some shards before another refuses the time.
func (c *ExportCommand) checkTime(ctx context.Context, cluster *client.Client) error {
	if c.At.time.IsZero() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return cluster.CheckPastTime(ctx, c.At.time)
}

func (c *ExportCommand) exportSelection(
	ctx context.Context, streams *Streams, job *exporter.Exporter, output *bufio.Writer,
) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names, progress, absentCount := listAccountNames(ctx, job.Client, c.Timeout), newProgressLine(streams.Error), 0
	corruptCount := 0
	job.OnCorrupt = func(account string, err error) {
		corruptCount++
		progress.printAbove(fmt.Sprintf("qshard: account %q is incomplete: %s", account, escapeText(err.Error())))
	}
	if !c.All {
		names, err = readAccountFile(ctx, streams, c.Accounts)
		if err != nil {
			return err
		}
		job.OnAbsent = func(account string) {
			absentCount++
			progress.printAbove(fmt.Sprintf("qshard: not_found: account %q", account))
		}
	}
	if startTime := time.Now(); !isTerminal(streams.Output) {
		defer progress.start(func() string {
			return fmt.Sprintf("%s accounts in %.0fs",
				humanize.Comma(job.GetAccountCount()), time.Since(startTime).Seconds())
		})()
	}
	err = job.ExportAccounts(ctx, names, output)
	if corruptCount > 0 {
		return errors.Join(err, fmt.Errorf("accounts that are incomplete because of data_corrupt: %d", corruptCount))
	}
	if err == nil && absentCount > 0 {
		return fmt.Errorf("listed accounts that were not found: %d", absentCount)
	}
	return err
}
