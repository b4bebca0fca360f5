package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
)

// ChangesCommand prints the change stream as JSON Lines.
type ChangesCommand struct {
	ClientFlags
	Since          TimeFlag       `placeholder:"TIME" help:"RFC 3339 time to start from, unless the cursor file has a cursor (default: now)."`
	CursorFile     CursorFileFlag `placeholder:"FILE" help:"Continue from the cursor in this file, and keep it current."`
	Follow         bool           `help:"Keep waiting for new changes."`
	Partition      *int           `placeholder:"N" help:"Print only this one, from 0, of --partition-count disjoint sets of accounts."`
	PartitionCount int            `placeholder:"N" help:"Number of parallel consumers (default: 1, or that of the cursor)."`
	Collection     []string       `placeholder:"NAME" sep:"none" help:"Print only the operations in this collection, and all account deletions and losses. It may be repeated."`
	AccountPrefix  string         `placeholder:"PREFIX" help:"Print only the accounts that begin with this, and all losses."`
	Group          string         `placeholder:"NAME" help:"Share the stream with the other consumers of this group, whose position the cluster keeps. The first one sets its start, filters and --partition-count (default: 16)."`
	LeaseDuration  time.Duration  `placeholder:"DURATION" help:"With --group, how long a page may take before another consumer gets it (default: 30s)."`
}

// Validate is called by the parser.
func (c *ChangesCommand) Validate() error {
	switch {
	case c.Group != "" && (c.CursorFile.path != "" || c.Partition != nil):
		return errors.New("--group excludes --cursor-file and --partition")
	case c.Group == "" && c.LeaseDuration != 0:
		return errors.New("--lease-duration needs --group")
	}
	return nil
}

// Run implements the command.
func (c *ChangesCommand) Run(ctx context.Context, streams *Streams) error {
	if c.Group != "" {
		return c.printGroupPages(ctx, streams)
	}
	if c.CursorFile.path == "" {
		return c.printPages(ctx, &changeWriter{output: streams.Output}, "", func(string) error { return nil })
	}
	file, err := openCursorFile(c.CursorFile.path)
	if err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	defer file.close()
	cursor, err := file.loadCursor(ctx, streams)
	if err != nil {
		return err
	}
	if cursor == "" && !file.isNew && c.Since.time.IsZero() {
		return fmt.Errorf("--cursor-file %s is empty or a dangling link, and starting from now could skip changes; "+
			"give --since, or remove it to start from now", c.CursorFile.path)
	}
	output := &changeWriter{output: streams.Output, lock: file.lock}
	if err := output.endPartialLine(); err != nil {
		return err
	}
	return c.printPages(ctx, output, cursor, func(cursor string) error {
		if err := syncOutput(streams.Output); err != nil {
			return err
		}
		return file.saveCursor(cursor)
	})
}

// printPages calls saveCursor after each page is printed, and within one that stalls after a signal. So a signal
// repeats nothing, and a kill repeats at most one page.
func (c *ChangesCommand) printPages(
	ctx context.Context, output *changeWriter, cursor string, saveCursor func(string) error,
) error {
	options := client.ChangeOptions{
		Cursor: cursor, Since: c.Since.time, Limit: client.MaxChangeLimit, PartitionCount: c.PartitionCount,
		Collections: c.Collection, AccountPrefix: c.AccountPrefix,
	}
	if c.Partition != nil {
		// Without a count, the client would take partition 0 for absent.
		options.Partition = *c.Partition
		options.PartitionCount = cmp.Or(c.PartitionCount, change.PeekPartitionCount(cursor))
	}
	return c.printWithClient(output.output, func(cluster *client.Client, _ *bufio.Writer) error {
		for page, err := range c.readPages(ctx, cluster, options) {
			if c.Follow && ctx.Err() != nil {
				return nil
			}
			if err != nil {
				return err
			}
			writtenCount, err := output.writeChanges(page.Changes)
			if errors.Is(err, errStalled) {
				// After any other error the reader is gone, and what the pipe has taken is lost.
				partialCursor, cursorErr := page.GetCursorAfter(writtenCount)
				if cursorErr == nil {
					cursorErr = saveCursor(partialCursor)
				}
				err = errors.Join(err, cursorErr)
			}
			if err != nil {
				return err
			}
			if err := saveCursor(page.Cursor); err != nil {
				return err
			}
		}
		return nil
	})
}

// readPages applies --timeout to a follower only until its first page, so that it outlasts any outage.
func (c *ChangesCommand) readPages(
	ctx context.Context, cluster *client.Client, options client.ChangeOptions,
) iter.Seq2[client.ChangePage, error] {
	if !c.Follow {
		// A stall has the more helpful error, so its timeout comes first.
		return client.WithElementTimeout(ctx, c.Timeout+time.Second,
			func(ctx context.Context) iter.Seq2[client.ChangePage, error] {
				return cluster.CatchUpChanges(ctx, options, c.Timeout)
			})
	}
	return func(yield func(client.ChangePage, error) bool) {
		firstContext, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		if page, err := cluster.ReadChanges(firstContext, options); yield(page, err) && err == nil {
			options.Cursor = page.Cursor
			cluster.FollowChanges(ctx, options)(yield)
		}
	}
}
