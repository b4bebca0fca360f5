package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/client"
)

// printGroupPages commits each page once it is printed.
func (c *ChangesCommand) printGroupPages(ctx context.Context, streams *Streams) error {
	options := client.GroupOptions{
		Since: c.Since.time, PartitionCount: c.PartitionCount, Collections: c.Collection,
		AccountPrefix: c.AccountPrefix, Limit: client.MaxChangeLimit, LeaseDuration: c.LeaseDuration,
	}
	output := &changeWriter{output: streams.Output}
	if lastByte, isReadable := readLastByte(streams.Output); isReadable && lastByte != '\n' {
		// A killed run has left a part of a line.
		if err := output.writeLines([]byte{'\n'}); err != nil {
			return err
		}
	}
	printPage := func(page client.GroupPage) error {
		if _, err := output.writeChanges(page.Changes); err != nil {
			return err
		}
		return syncOutput(streams.Output)
	}
	return c.printWithClient(streams.Output, func(cluster *client.Client, _ *bufio.Writer) error {
		if !c.Follow {
			return cluster.CatchUpGroup(ctx, c.Group, options, c.Timeout, printPage)
		}
		// --timeout applies only until the cluster has answered, so that a follower outlasts any outage.
		firstContext, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		_, err := cluster.GetGroup(firstContext, c.Group)
		if err == nil || errors.Is(err, client.ErrNotFound) {
			err = cluster.ConsumeGroup(ctx, c.Group, options, printPage)
		}
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
}

// GroupCommand shows, restarts or deletes a consumer group.
type GroupCommand struct {
	ClientFlags
	Name    string `arg:"" help:"The group."`
	Delete  bool   `xor:"action" help:"Forget the group's position, so that its next consumer starts it anew."`
	Restart bool   `xor:"action" help:"Continue the group after a switchover or a restore. A repeat does nothing."`
}

// Run implements the command.
func (c *GroupCommand) Run(ctx context.Context, streams *Streams) error {
	group, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Group, error) {
			if c.Delete {
				return client.Group{}, cluster.DeleteGroup(ctx, c.Name)
			}
			if c.Restart {
				return client.Group{}, cluster.RestartGroup(ctx, c.Name)
			}
			return cluster.GetGroup(ctx, c.Name)
		})
	if err != nil || c.Delete || c.Restart {
		return err
	}
	leasedCount := 0
	for _, partition := range group.Partitions {
		if partition.IsLeased {
			leasedCount++
		}
	}
	return c.printReport(streams.Output, group,
		fmt.Sprintf("%d partitions, %d leased; account prefix %q, collections %q",
			len(group.Partitions), leasedCount, group.AccountPrefix, group.Collections))
}
