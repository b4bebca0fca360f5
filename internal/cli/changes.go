package cli

import (
	"bufio"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// ChangesCommand prints the change stream as JSON Lines.
type ChangesCommand struct {
	ClientFlags
	Since          TimeFlag `placeholder:"TIME" help:"RFC 3339 time to start from, unless the cursor file exists (default: now)."`
	CursorFile     string   `placeholder:"FILE" help:"Continue from the cursor in this file, and keep it current."`
	Follow         bool     `help:"Keep waiting for new changes."`
	Partition      int      `placeholder:"N" help:"Print only this one, from 0, of --partition-count disjoint sets of accounts."`
	PartitionCount int      `placeholder:"N" help:"Number of parallel consumers (default: 1, or that of the cursor)."`
}

// Validate is called by the parser.
func (c *ChangesCommand) Validate() error {
	if c.CursorFile == standardInputName {
		return errors.New("--cursor-file is also written, so it must be a file")
	}
	return nil
}

// Run implements the command. The cursor is saved after its page is printed, so a signal repeats
// nothing, and a kill repeats at most one page.
func (c *ChangesCommand) Run(ctx context.Context, streams *Streams) error {
	cursor, err := c.loadCursor(ctx, streams)
	if err != nil {
		return err
	}
	options := client.ChangeOptions{Cursor: cursor, Since: c.Since.time, Partition: c.Partition, PartitionCount: c.PartitionCount, Limit: client.MaxChangeLimit}
	return c.printWithClient(streams.Output, func(cluster *client.Client, output *bufio.Writer) error {
		for page, err := range c.readPages(ctx, cluster, options) {
			if c.Follow && ctx.Err() != nil {
				return nil
			}
			if err == nil {
				err = c.printPage(output, &page)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// readPages applies --timeout to a follower only until its first page, so that it outlasts any outage.
func (c *ChangesCommand) readPages(ctx context.Context, cluster *client.Client, options client.ChangeOptions) iter.Seq2[client.ChangePage, error] {
	if !c.Follow {
		// A stall has the more helpful error, so its timeout comes first.
		return client.WithElementTimeout(ctx, c.Timeout+time.Second, func(ctx context.Context) iter.Seq2[client.ChangePage, error] {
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

func (c *ChangesCommand) printPage(output *bufio.Writer, page *client.ChangePage) error {
	for index := range page.Changes {
		// Flush returns the error of a failed Write.
		_, _ = output.Write(append(jsonl.AppendChange(output.AvailableBuffer(), &page.Changes[index]), '\n'))
	}
	if err := output.Flush(); err != nil || c.CursorFile == "" {
		return err
	}
	return replaceFile(c.CursorFile, page.Cursor+"\n")
}

// loadCursor returns no cursor for a file that is absent or empty, as from mktemp.
func (c *ChangesCommand) loadCursor(ctx context.Context, streams *Streams) (cursor string, err error) {
	if c.CursorFile == "" {
		return "", nil
	}
	err = readLines(ctx, streams, c.CursorFile, func(line string) error {
		cursor += line
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		// An unwritable path must fail before anything is printed.
		return "", replaceFile(c.CursorFile, "")
	}
	return cursor, err
}

// replaceFile leaves either the old or the new content after a crash.
func replaceFile(path, content string) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.WriteString(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
