package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
)

// DrainCommand moves all replicas off a node.
type DrainCommand struct {
	ClientFlags
	WaitTimeout time.Duration `default:"30m" help:"How long to wait for the drain, which continues afterwards. 0 does not wait."`

	Node string `arg:"" help:"ID of the node."`
}

// Run implements the command.
func (c *DrainCommand) Run(ctx context.Context, streams *Streams) error {
	impact, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (client.Impact, error) {
			return cluster.Drain(ctx, c.Node)
		})
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("the drain is not in the cluster map, and may never be; repeat the command: %w", err)
	}
	if err != nil {
		return err
	}
	name := escapeText(c.Node)
	if c.WaitTimeout <= 0 {
		return c.printReport(streams.Output, impact,
			fmt.Sprintf("%s is draining %d replicas.", name, impact.ShardCount))
	}

	var replicaCount atomic.Int64
	replicaCount.Store(int64(impact.ShardCount))
	stopProgress := newProgressLine(streams.Error).start(func() string {
		return fmt.Sprintf("draining %s: %d of %d replicas remain", name, replicaCount.Load(), impact.ShardCount)
	})
	wasRunning, wasDraining := false, false
	node, err := c.waitForNode(ctx, c.Node, c.WaitTimeout, func(node status.Node) bool {
		replicaCount.Store(int64(node.ReplicaCount))
		wasDraining = wasDraining || node.State == status.NodeDraining
		isRunning := node.State == status.NodeUp && !wasDraining ||
			node.State == status.NodeUnknown || node.State == status.NodeDraining
		wasRunning = wasRunning || isRunning
		return isRunning
	})
	stopProgress()
	switch {
	case node.State == status.NodeUp:
		return fmt.Errorf("%s is no longer draining; repeat the command", c.Node)
	case err != nil:
		return fmt.Errorf("the drain continues, and 'qshard status' shows its progress: %w", err)
	case node.State == status.NodeDrained:
		return c.printReport(streams.Output, impact, fmt.Sprintf(
			"%s is drained: %d replicas moved. It is safe to stop%s.", name, impact.ShardCount, c.describeEnd(ctx)))
	case wasRunning:
		return fmt.Errorf("%s became %s before it was drained; see 'qshard status'", c.Node, node.State)
	default:
		return c.printReport(streams.Output, impact,
			fmt.Sprintf("%s is %s. It leaves the cluster once no shard waits for it and its log is checkpointed.",
				name, node.State))
	}
}

// describeEnd returns a clause that says what ends the drain, or nothing if the cluster version is unknown.
func (c *DrainCommand) describeEnd(ctx context.Context) string {
	cluster, err := callCluster(ctx, &c.ClientFlags,
		func(ctx context.Context, cluster *client.Client) (status.Cluster, error) {
			return cluster.GetStatus(ctx)
		})
	switch {
	case err != nil:
		return ""
	case cluster.ClusterVersion < int(clusterversion.V5):
		return ", and takes shards again if it restarts before 'finalize-upgrade'"
	}
	return ", and gets no shards until 'undrain'"
}
