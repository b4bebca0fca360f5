package testcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

// settledMapAge is how long the map must be unchanged before a trial, so that a snapshot of
// the placement still holds when the fault strikes.
const settledMapAge = 2 * time.Second

// ListNodes returns the index of every node.
func (c *Cluster) ListNodes() []int {
	nodes := make([]int, len(c.Processes.Nodes))
	for index := range nodes {
		nodes[index] = index
	}
	return nodes
}

// GetNodeIDs maps indexes to node IDs.
func (c *Cluster) GetNodeIDs(nodes []int) []string {
	ids := make([]string, len(nodes))
	for index, node := range nodes {
		ids[index] = c.Processes.Nodes[node].ID
	}
	return ids
}

// FindNodes maps node IDs to indexes, and skips those that name no node.
func (c *Cluster) FindNodes(ids ...string) (nodes []int) {
	for _, id := range ids {
		if node := c.Processes.FindNode(id); node >= 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetStatus retries until the cluster answers.
func (c *Cluster) GetStatus() (cluster status.Cluster) {
	c.WaitUntil("get the status", func(ctx context.Context) (err error) {
		cluster, err = c.Client.GetStatus(ctx)
		return err
	})
	return cluster
}

// GetShards returns an entry for each shard even after an abort.
func (c *Cluster) GetShards() Placement {
	shards := make(Placement, c.Options.ShardCount)
	c.WaitUntil("get the shards", func(ctx context.Context) error {
		reported, err := c.Client.GetShards(ctx)
		copy(shards, reported)
		return err
	})
	return shards
}

// WaitUntilReady waits until all nodes are up and every shard has three current replicas.
func (c *Cluster) WaitUntilReady() {
	ctx, cancel := context.WithTimeout(c.Context, RecoveryTimeout)
	defer cancel()
	c.AbortOnError("wait until the cluster is ready", c.Processes.WaitUntilReady(ctx))
	c.WaitUntil("wait until all nodes are up", func(ctx context.Context) error {
		cluster, err := c.Client.GetStatus(ctx)
		if index := slices.IndexFunc(cluster.Nodes, func(node status.Node) bool {
			return node.State != status.NodeUp
		}); index >= 0 {
			return fmt.Errorf("%s is %s", cluster.Nodes[index].ID, cluster.Nodes[index].State)
		} else if err == nil && !cluster.Ready {
			return fmt.Errorf("shards are %+v, problems %+v", cluster.Shards, cluster.Problems)
		}
		return err
	})
}

// WaitUntilSettled also gives rebalancing up to Options.RebalanceWait to end, and returns the placement.
func (c *Cluster) WaitUntilSettled() Placement {
	c.WaitUntilReady()
	version, start := c.GetStatus().MapVersion, time.Now()
	for changed := start; c.IsRunning() && time.Since(changed) < settledMapAge; c.Sleep(PollInterval) {
		if time.Since(start) > c.Options.RebalanceWait {
			c.LogEvent("continuing although the map may still change")
			break
		}
		if current := c.GetStatus().MapVersion; current != version {
			version, changed = current, time.Now()
		}
	}
	c.WaitUntilReady()
	return c.GetShards()
}

// WaitUntilBalanced waits until every node owns half of the mean share of the shards.
func (c *Cluster) WaitUntilBalanced() {
	c.WaitUntil("wait until every node owns shards", func(ctx context.Context) error {
		cluster, err := c.Client.GetStatus(ctx)
		for _, node := range cluster.Nodes {
			if node.OwnedShards < c.Options.ShardCount/len(cluster.Nodes)/2 {
				return fmt.Errorf("%s owns %d shards", node.ID, node.OwnedShards)
			}
		}
		return err
	})
}

// Placement is a snapshot of all shards, by index.
type Placement []status.Shard

// SelectShards returns a sorted list that is not nil.
func (p Placement) SelectShards(matches func(status.Shard) bool) []int {
	shards := []int{}
	for index, shard := range p {
		if matches(shard) {
			shards = append(shards, index)
		}
	}
	return shards
}

// SelectOwnedBy returns the shards that the nodes with these IDs own.
func (p Placement) SelectOwnedBy(ids []string) []int {
	return p.SelectShards(func(shard status.Shard) bool { return slices.Contains(ids, shard.Owner) })
}
