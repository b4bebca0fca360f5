package cli

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/status"
)

const drainPollInterval = 200 * time.Millisecond

// DrainCommand moves all replicas off a node.
type DrainCommand struct {
	ClientFlags
	WaitTimeout time.Duration `default:"30m" help:"How long to wait for the drain, which continues afterwards. 0 does not wait."`

	Node string `arg:"" help:"ID of the node."`
}

// Run implements the command.
func (c *DrainCommand) Run(ctx context.Context, streams *Streams) error {
	impact, err := callCluster(ctx, &c.ClientFlags, func(ctx context.Context, cluster *client.Client) (client.Impact, error) {
		return cluster.Drain(ctx, c.Node)
	})
	if err != nil {
		return err
	}
	name := escapeText(c.Node)
	if c.WaitTimeout <= 0 {
		return c.printReport(streams.Output, impact, fmt.Sprintf("%s is draining %d replicas.", name, impact.ShardCount))
	}

	var replicaCount atomic.Int64
	replicaCount.Store(int64(impact.ShardCount))
	stopProgress := newProgressLine(streams.Error).start(func() string {
		return fmt.Sprintf("draining %s: %d of %d replicas remain", name, replicaCount.Load(), impact.ShardCount)
	})
	err = c.waitUntilDrained(ctx, &replicaCount)
	stopProgress()
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, impact,
		fmt.Sprintf("%s is drained: %d replicas moved. It is safe to stop, and takes shards again if restarted.", name, impact.ShardCount))
}

func (c *DrainCommand) waitUntilDrained(ctx context.Context, replicaCount *atomic.Int64) error {
	cluster, err := c.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	deadline := time.Now().Add(c.WaitTimeout)
	for {
		node, err := c.getNodeStatus(ctx, cluster)
		switch {
		case err != nil:
			return fmt.Errorf("the drain of %s was requested, but its progress is unknown: %w", c.Node, err)
		case node.State == status.NodeDrained:
			return nil
		case node.State == status.NodeDown || node.State == status.NodeDead:
			return fmt.Errorf("%s became %s before it was drained; see 'qshard status'", c.Node, node.State)
		case time.Now().After(deadline):
			return fmt.Errorf("%s is %s with %d replicas after --wait-timeout (%v); see 'qshard status'", c.Node, node.State, node.ReplicaCount, c.WaitTimeout)
		}
		replicaCount.Store(int64(node.ReplicaCount))
		select {
		case <-time.After(drainPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("stopped waiting, but %s continues to drain: %w", c.Node, context.Cause(ctx))
		}
	}
}

func (c *DrainCommand) getNodeStatus(ctx context.Context, cluster *client.Client) (status.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	report, err := cluster.GetStatus(ctx)
	if err != nil {
		return status.Node{}, err
	}
	index := slices.IndexFunc(report.Nodes, func(node status.Node) bool { return node.ID == c.Node })
	if index < 0 {
		return status.Node{}, fmt.Errorf("the cluster no longer lists node %s", c.Node)
	}
	return report.Nodes[index], nil
}
