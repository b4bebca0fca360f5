package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/importer"
)

// ImportCommand writes a file of JSON Lines to the cluster.
type ImportCommand struct {
	ClientFlags
	Concurrency int     `default:"256" help:"Most writes in flight. Each account has at most one."`
	Rate        float64 `placeholder:"N" help:"Most records written in a second (default: no limit)."`
	KeepGoing   bool    `help:"Report each bad line and import the others. The exit code is still 1."`

	KeepDeletedAccounts bool `help:"Skip the Jetstream events that delete an account."`

	KeepChangesSince TimeFlag `placeholder:"TIME" help:"Backfill beside live traffic: skip a line if its record was written or deleted, or its account deleted, after this RFC 3339 time."`
	StateFile        string   `placeholder:"FILE" help:"With --keep-changes-since at cluster version 4, record the import's own writes here, so that a resumed or further import can write the accounts that this one deleted."`

	File string `arg:"" help:"JSON Lines file of records or Jetstream events, or - for standard input."`
}

// Validate is called by the parser.
func (c *ImportCommand) Validate() error {
	if !(c.Rate >= 0) {
		return fmt.Errorf("--rate is %v, but must not be negative", c.Rate)
	}
	if c.StateFile != "" && c.KeepChangesSince.time.IsZero() {
		return errors.New("--state-file needs --keep-changes-since")
	}
	return validateConcurrency(c.Concurrency)
}

// Run implements the command.
func (c *ImportCommand) Run(ctx context.Context, streams *Streams) error {
	options, err := c.Options()
	if err != nil {
		return err
	}
	options.FailFastWhenFull, options.IsOperator = true, true
	cluster, err := client.New(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	config := importer.Config{
		Writer: cluster.NewLossTracker(), Concurrency: c.Concurrency, Rate: c.Rate, Timeout: c.Timeout,
		KeepDeletedAccounts: c.KeepDeletedAccounts,
	}
	if c.KeepChangesSince.time.IsZero() {
		return c.importFile(ctx, streams, config)
	}
	backfillOptions := client.BackfillOptions{Since: c.KeepChangesSince.time}
	if c.StateFile != "" {
		state, err := openStateFile(c.StateFile, syncParentDirectory)
		if err != nil {
			return err
		}
		defer state.Close()
		backfillOptions.State = state
	}
	beginContext, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	config.Backfill, err = cluster.BeginBackfill(beginContext, backfillOptions)
	if err != nil {
		return err
	}
	return c.importFile(ctx, streams, config)
}

// openStateFile makes the file's directory entry durable, which a sync of the file does not. An existing file
// needs that too, since its creator may have been killed first.
func openStateFile(path string, syncParent func(path string) error) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	if path, err = filepath.EvalSymlinks(path); err == nil {
		err = syncParent(path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (c *ImportCommand) importFile(ctx context.Context, streams *Streams, config importer.Config) error {
	input, err := openInput(ctx, streams, c.File)
	if err != nil {
		return err
	}

	progress := newProgressLine(streams.Error)
	if c.KeepGoing {
		config.OnBadLine = func(err *importer.LineError) { progress.printAbove("qshard: " + escapeText(err.Error())) }
	}
	job, startTime := importer.New(config), time.Now()
	stopProgress := progress.start(func() string { return formatImportCounts(job.GetCounts(), time.Since(startTime)) })
	err = job.Run(ctx, input)
	stopProgress()

	counts := job.GetCounts()
	if err != nil && config.Backfill != nil && c.StateFile == "" && counts.AccountsDeleted > 0 {
		progress.printAbove("qshard: at cluster version 4 and without --state-file, " +
			"another run skips the accounts that this one deleted")
	}
	if err == nil && counts.Bad > 0 {
		err = fmt.Errorf("bad lines that were not imported: %d", counts.Bad)
	}
	return errors.Join(err, c.printReport(streams.Output, counts, formatImportCounts(counts, time.Since(startTime))))
}

func formatImportCounts(counts importer.Counts, elapsed time.Duration) string {
	skipped := humanize.Comma(counts.Skipped) + " skipped"
	if counts.Kept > 0 {
		skipped += fmt.Sprintf(" (%s to keep newer changes)", humanize.Comma(counts.Kept))
	}
	return fmt.Sprintf("%s put, %s deleted, %s accounts deleted, %s, %s bad in %.1fs (%s/s)",
		humanize.Comma(counts.Put), humanize.Comma(counts.Deleted), humanize.Comma(counts.AccountsDeleted),
		skipped, humanize.Comma(counts.Bad),
		elapsed.Seconds(), humanize.Comma(int64(float64(counts.Put+counts.Deleted)/elapsed.Seconds())))
}
