package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
)

const erasurePollInterval = time.Second

// DeleteAccountCommand removes all records of an account.
type DeleteAccountCommand struct {
	ClientFlags
	IfRevision  RevisionFlag  `placeholder:"REVISION" help:"Fail unless the account has this revision."`
	WaitErased  bool          `help:"Wait until the bucket and the running nodes' caches hold none of the account's bytes."`
	WaitTimeout time.Duration `default:"1h" help:"How long --wait-erased waits."`

	Account string `arg:"" help:"Name of the account."`
}

// Run implements the command.
func (c *DeleteAccountCommand) Run(ctx context.Context, streams *Streams) error {
	return c.printWithClient(streams.Output, func(cluster *client.Client, _ *bufio.Writer) error {
		writeContext, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		revision, err := cluster.Write(writeContext, client.Write{
			Account: c.Account, DeleteAccount: true, IfAccountRevision: c.IfRevision.revision,
		})
		if err == nil {
			err = c.printRevision(streams.Output, revision)
		}
		if err != nil || !c.WaitErased {
			return err
		}
		startTime := time.Now()
		stopProgress := newProgressLine(streams.Error).start(func() string {
			return fmt.Sprintf("waiting for erasure: %.0fs", time.Since(startTime).Seconds())
		})
		erasure, err := c.waitUntilErased(ctx, cluster, revision)
		stopProgress()
		switch {
		case errors.Is(err, client.ErrNotFound):
			return fmt.Errorf("the deletion was lost: %w", err)
		case err != nil:
			return fmt.Errorf("the account is deleted, but not yet known to be erased: %w", err)
		}
		gaps := strings.Trim(fmt.Sprint(erasure.NotCovered), "[]")
		_, err = fmt.Fprintf(streams.Error, "erased; not covered: %s\n", gaps)
		return err
	})
}

func (c *DeleteAccountCommand) waitUntilErased(
	ctx context.Context, cluster *client.Client, revision client.Revision,
) (client.Erasure, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.WaitTimeout,
		fmt.Errorf("--wait-timeout (%v) has passed", c.WaitTimeout))
	defer cancel()
	for {
		pollContext, cancel := context.WithTimeout(ctx, c.Timeout)
		erasure, err := cluster.GetErasure(pollContext, c.Account, revision)
		cancel()
		if erasure.IsErased || err != nil && !errors.Is(err, client.ErrUnavailable) {
			return erasure, err
		}
		select {
		case <-time.After(erasurePollInterval):
		case <-ctx.Done():
			return erasure, context.Cause(ctx)
		}
	}
}
