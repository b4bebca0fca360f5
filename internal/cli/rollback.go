package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
)

// RollbackCommand returns accounts to their state at a past time.
type RollbackCommand struct {
	ClientFlags
	AccountSelection
	At          TimeFlag `required:"" placeholder:"TIME" help:"RFC 3339 time to return to, within the history's retention."`
	DryRun      bool     `help:"Print what would change, and write nothing."`
	Concurrency int      `default:"256" help:"Most accounts in progress."`

	StateDirectory string `placeholder:"DIR" help:"Keep the start of an unfinished rollback here, so that another run leaves the same conflicts (default: ~/.local/state/qshard)."`
}

// Validate is called by the parser.
func (c *RollbackCommand) Validate() error {
	if !c.All && c.Accounts == "" {
		return errors.New("expected --accounts or --all")
	}
	return validateConcurrency(c.Concurrency)
}

// Run implements the command.
func (c *RollbackCommand) Run(ctx context.Context, streams *Streams) error {
	return c.printWithClient(streams.Output, func(cluster *client.Client, output *bufio.Writer) error {
		report := &rollbackReport{command: c, output: output, progress: newProgressLine(streams.Error)}
		rollback, start, err := c.beginRollback(ctx, cluster, report)
		if err != nil {
			return err
		}
		var listedAccounts iter.Seq2[string, error]
		names := rollback.ChangedAccounts(ctx)
		if !c.All {
			listedAccounts, err = readAccountFile(ctx, streams, c.Accounts)
			names = listedAccounts
		}
		if err == nil && !c.DryRun {
			err = c.saveStart(report, start, listedAccounts)
		}
		if err != nil {
			return err
		}
		report.startTime = time.Now()
		stopProgress := report.progress.start(report.summarize)
		err = c.applyAll(ctx, rollback, names, report)
		if err == nil {
			err = rollback.CheckLosses(ctx)
		}
		stopProgress()
		err = errors.Join(err, output.Flush())
		report.progress.printAbove(report.summarize())
		if err == nil && report.failedCount+report.conflictCount == 0 {
			err = report.state.removeStart()
		}
		return report.explainOutcome(err)
	})
}

// beginRollback resumes an unfinished rollback to the same time, if there is one. It sets report.state.
func (c *RollbackCommand) beginRollback(
	ctx context.Context, cluster *client.Client, report *rollbackReport,
) (rollback *client.Rollback, start string, _ error) {
	options := client.RollbackOptions{
		At: c.At.time, DryRun: c.DryRun, StepTimeout: c.Timeout,
		SaveStart: func(text string) error {
			start = text
			return nil
		},
	}
	// This comes first, so that a slow connection does not delay a new start.
	rollback, err := cluster.BeginRollback(ctx, options)
	if err != nil {
		return nil, "", err
	}
	report.state = newRollbackState(cmp.Or(c.StateDirectory, findStateDirectory()), cluster.GetClusterID(), c.At.time)
	if options.Start, err = report.state.loadStart(); err != nil || options.Start == "" {
		return rollback, start, err
	}
	report.progress.printAbove("qshard: resuming the unfinished rollback in " + report.state.directory)
	rollback, err = cluster.BeginRollback(ctx, options)
	return rollback, start, err
}

// saveStart lets a machine without a writable home directory go on, unless the user has named a directory.
func (c *RollbackCommand) saveStart(
	report *rollbackReport, start string, listedAccounts iter.Seq2[string, error],
) error {
	err := report.state.saveStart(start, listedAccounts)
	if err != nil && c.StateDirectory == "" {
		report.progress.printAbove("qshard: this rollback cannot be resumed without --state-directory: " + err.Error())
		return nil
	}
	return err
}

func (c *RollbackCommand) applyAll(
	ctx context.Context, rollback *client.Rollback, names iter.Seq2[string, error], report *rollbackReport,
) error {
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(c.Concurrency)
	for name, err := range names {
		if err != nil || workerContext.Err() != nil {
			return errors.Join(err, workers.Wait(), context.Cause(ctx))
		}
		workers.Go(func() error { return report.addResult(rollback.Apply(workerContext, name)) })
	}
	return workers.Wait()
}

// rollbackReport prints and counts the results of accounts.
type rollbackReport struct {
	command   *RollbackCommand
	progress  *progressLine
	state     *rollbackState
	startTime time.Time

	mutex                                   sync.Mutex
	output                                  *bufio.Writer
	accountCount, changedCount, failedCount int
	restoredCount, deletedCount             int
	conflictCount, absentCount              int
	recreatedCount                          int
}

// addResult returns the errors that every other account would get too.
func (r *rollbackReport) addResult(result client.RollbackResult, err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.accountCount++
	r.restoredCount, r.deletedCount = r.restoredCount+result.Restored.Count, r.deletedCount+result.Deleted.Count
	r.conflictCount += result.Conflicts.Count
	if result.Restored.Count+result.Deleted.Count+result.Conflicts.Count > 0 {
		r.changedCount++
		if err := r.printResult(&result); err != nil {
			return err
		}
	}
	switch {
	case err == nil:
	case errors.Is(err, client.ErrAccountRecreated):
		r.recreatedCount++
		const format = "qshard: account %q was deleted since and created again, and is left as it is"
		r.progress.printAbove(fmt.Sprintf(format, result.Account))
	case errors.Is(err, client.ErrNotFound):
		r.absentCount++
		r.progress.printAbove(fmt.Sprintf(
			"qshard: account %q does not exist, or was deleted since; only a backup has it", result.Account))
	case errors.Is(err, context.Canceled), errors.Is(err, client.ErrCursorExpired),
		errors.Is(err, client.ErrPermissionDenied):
		return err
	default:
		r.failedCount++
		r.progress.printAbove(fmt.Sprintf("qshard: account %q: %s", result.Account, escapeText(err.Error())))
	}
	return nil
}

func (r *rollbackReport) printResult(result *client.RollbackResult) error {
	if r.command.JSON {
		return printJSON(r.output, result)
	}
	printRecordNames(r.output, "restore", result.Account, result.Restored)
	printRecordNames(r.output, "delete", result.Account, result.Deleted)
	printRecordNames(r.output, "conflict", result.Account, result.Conflicts)
	return nil
}

func printRecordNames(output io.Writer, action, account string, records client.RecordNames) {
	for _, name := range records.Names {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", action, escapeText(account),
			escapeText(name.Collection), escapeText(name.Key))
	}
	if omittedCount := records.Count - len(records.Names); omittedCount > 0 {
		fmt.Fprintf(output, "%s\t%s\t\t(%d more)\n", action, escapeText(account), omittedCount)
	}
}

func (r *rollbackReport) summarize() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	format := "%d of %d accounts differed: %d records restored, %d deleted, %d in conflict, in %.1fs"
	if r.command.DryRun {
		format = "dry run: %d of %d accounts differ: %d records to restore, %d to delete, %d in conflict, in %.1fs"
	}
	return fmt.Sprintf(format, r.changedCount, r.accountCount, r.restoredCount,
		r.deletedCount, r.conflictCount, time.Since(r.startTime).Seconds())
}

func (r *rollbackReport) explainOutcome(err error) error {
	if r.failedCount > 0 {
		err = errors.Join(err, fmt.Errorf("accounts that failed: %d", r.failedCount))
	}
	resumption, condition := "the same command resumes it", fmt.Sprintf(" only if %s is removed", r.state.directory)
	if !r.state.isKept {
		resumption, condition = "the same command repeats it, with the writes since this run began", ""
	}
	if err != nil && !errors.Is(err, client.ErrCursorExpired) {
		err = fmt.Errorf("%w (the rollback is incomplete; %s)", err, resumption)
	}
	if r.conflictCount > 0 {
		err = errors.Join(err, fmt.Errorf("conflict: %d records were written during the "+
			"rollback and are left as they are; another run would roll them back%s", r.conflictCount, condition))
	}
	if r.recreatedCount > 0 {
		const format = "re-created accounts that were not rolled back: %d; they need a time after their deletion"
		err = errors.Join(err, fmt.Errorf(format, r.recreatedCount))
	}
	if r.absentCount > 0 && !r.command.All {
		err = errors.Join(err, fmt.Errorf("listed accounts that were not found: %d", r.absentCount))
	}
	return err
}
