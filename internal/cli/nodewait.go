package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/status"
)

const statusPollInterval = 200 * time.Millisecond

// waitForNode polls the status of the node with this ID while isPending holds, for up to timeout,
// and returns the last one. The cluster forgets only dead nodes, so one that it does not list is dead.
func (f *ClientFlags) waitForNode(
	ctx context.Context, id string, timeout time.Duration, isPending func(status.Node) bool,
) (status.Node, error) {
	cluster, err := f.newClient()
	if err != nil {
		return status.Node{}, err
	}
	defer cluster.Close()
	deadline := time.Now().Add(timeout)
	for {
		node, err := f.getNodeStatus(ctx, cluster, id)
		if err != nil || !isPending(node) {
			return node, err
		}
		if time.Now().After(deadline) {
			return node, fmt.Errorf("%s is still %s with %d replicas after %v",
				id, node.State, node.ReplicaCount, timeout)
		}
		select {
		case <-time.After(statusPollInterval):
		case <-ctx.Done():
			return node, context.Cause(ctx)
		}
	}
}

func (f *ClientFlags) getNodeStatus(ctx context.Context, cluster *client.Client, id string) (status.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	report, err := cluster.GetStatus(ctx)
	if index := slices.IndexFunc(report.Nodes, func(node status.Node) bool { return node.ID == id }); index >= 0 {
		return report.Nodes[index], err
	}
	return status.Node{ID: id, State: status.NodeDead}, err
}
