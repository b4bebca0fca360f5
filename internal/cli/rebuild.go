package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/internal/cli/rebuild"
)

// RebuildCommand brings the restored cluster at --endpoint up to date from a damaged one.
type RebuildCommand struct {
	ClientFlags
	From          []string `required:"" placeholder:"URL" help:"HTTP URL of a node of the damaged cluster, or several separated by commas. It is only read."`
	FromTokenFile string   `placeholder:"FILE" help:"File that holds the damaged cluster's token (default: that of --endpoint)."`
	FromCAFile    string   `name:"from-ca-file" placeholder:"FILE" help:"CA certificate of the damaged cluster (default: that of --endpoint)."`
	Concurrency   int      `default:"64" help:"Most accounts in progress."`
}

// Validate is called by the parser.
func (c *RebuildCommand) Validate() error { return validateConcurrency(c.Concurrency) }

// Run implements the command.
func (c *RebuildCommand) Run(ctx context.Context, streams *Streams) error {
	restored, err := c.newClient()
	if err != nil {
		return err
	}
	defer restored.Close()
	source := c.ClientFlags
	source.Endpoint = c.From
	source.TokenFile, source.CAFile = cmp.Or(c.FromTokenFile, c.TokenFile), cmp.Or(c.FromCAFile, c.CAFile)
	damaged, err := source.newClient()
	if err != nil {
		return err
	}
	defer damaged.Close()

	progress := newProgressLine(streams.Error)
	var reportedGroupErrors sync.Map
	job := &rebuild.Job{
		Damaged: damaged, Restored: restored, Timeout: c.Timeout, Concurrency: c.Concurrency,
		OnDamaged: func(account string, isInBackup bool, cause error) {
			result := "is lost"
			if isInBackup {
				result = "keeps its state in the backup"
			}
			progress.printAbove(fmt.Sprintf("qshard: account %q %s: %s", account, result, escapeText(cause.Error())))
		},
		OnUncopiedGroups: func(cause error) {
			if _, isReported := reportedGroupErrors.LoadOrStore(cause.Error(), nil); !isReported {
				progress.printAbove("qshard: start each consumer group that is newer than the backup with --since; " +
					escapeText(cause.Error()))
			}
		},
	}
	stopProgress := progress.start(func() string { return formatRebuildCounts(job.GetCounts()) })
	hasHiddenAccounts, err := job.Run(ctx)
	stopProgress()
	if hasHiddenAccounts {
		progress.printAbove("qshard: damage hides some names, so accounts that were created since the backup " +
			"may be lost, and are not named")
	}
	if err != nil && !errors.Is(err, rebuild.ErrInUse) {
		err = fmt.Errorf("the destination is incomplete; repeat the command once this is resolved: %w", err)
	}
	return errors.Join(err, c.printReport(streams.Output, job.GetCounts(), formatRebuildCounts(job.GetCounts())))
}

func formatRebuildCounts(counts rebuild.Counts) string {
	return fmt.Sprintf("%s accounts unchanged, %s updated, %s deleted, %s damaged", humanize.Comma(counts.Unchanged),
		humanize.Comma(counts.Updated), humanize.Comma(counts.Deleted), humanize.Comma(counts.Damaged))
}
