package cli

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/status"
)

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
	node, err := c.waitForNode(ctx, c.Node, c.WaitTimeout, func(node status.Node) bool {
		replicaCount.Store(int64(node.ReplicaCount))
		return node.State == status.NodeUp || node.State == status.NodeDraining
	})
	stopProgress()
	if err != nil {
		return fmt.Errorf("the drain continues, and 'qshard status' shows its progress: %w", err)
	}
	if node.State != status.NodeDrained {
		return fmt.Errorf("%s is %s, not drained; see 'qshard status'", c.Node, node.State)
	}
	return c.printReport(streams.Output, impact,
		fmt.Sprintf("%s is drained: %d replicas moved. It is safe to stop, and takes shards again if restarted.", name, impact.ShardCount))
}
