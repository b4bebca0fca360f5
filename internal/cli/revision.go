package cli

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/client"
)

// RevisionCommand prints an account's revision, at once or when it changes.
type RevisionCommand struct {
	ClientFlags
	After RevisionFlag   `placeholder:"REVISION" help:"First wait until the account has a later revision."`
	Wait  *time.Duration `placeholder:"DURATION" help:"Longest wait; 30s with --after. Without --after, wait until the account exists."`

	Account string `arg:"" help:"Name of the account."`
}

// Run implements the command.
func (c *RevisionCommand) Run(ctx context.Context, streams *Streams) error {
	var wait time.Duration
	if c.Wait != nil {
		wait = max(*c.Wait, 0)
	} else if c.After.revision != "" {
		wait = 30 * time.Second
	}
	c.Timeout += wait
	revision, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Revision, error) {
			return cluster.WaitForAccount(ctx, c.Account, c.After.revision, wait)
		})
	if err != nil {
		return err
	}
	return c.printRevision(streams.Output, revision)
}
