package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// promptReplyTimeout bounds the wait for an answer that would only improve a result.
const promptReplyTimeout = time.Second

// routeTable is an immutable view of one map version. Before the first one it has no shards.
type routeTable struct {
	// sourceID is the cluster that the one with clusterID follows or has replaced, or "".
	clusterID, sourceID string
	version             uint64
	// owners has an index into nodes for each shard, or wire.NoNode.
	owners     []int
	nodes      []*link
	controller *link
	// replaced is closed when a newer table is published.
	replaced chan struct{}
}

// buildRouteTable requires the mutex.
func (c *Client) buildRouteTable(routes *wire.Routes, nodes []*dispatch.Link) *routeTable {
	table := &routeTable{
		clusterID: c.dispatcher.GetClusterID(), sourceID: c.dispatcher.GetSourceID(), version: routes.MapVersion,
		owners: routes.Owners, replaced: make(chan struct{}),
	}
	for _, node := range nodes {
		table.nodes = append(table.nodes, c.getLink(node))
	}
	table.controller = table.getNode(routes.Controller)
	return table
}

func (t *routeTable) getNode(index int) *link {
	if index == wire.NoNode {
		return nil
	}
	return t.nodes[index]
}

func (t *routeTable) findNode(address string) *link {
	return t.getNode(slices.IndexFunc(t.nodes, func(node *link) bool { return node.Endpoint == address }))
}

func (t *routeTable) selectShard(shardHash uint64) record.ShardID {
	return record.SelectShard(shardHash, len(t.owners))
}

func (t *routeTable) getOwner(shardHash uint64) *link {
	if len(t.owners) == 0 {
		return nil
	}
	return t.getNode(t.owners[t.selectShard(shardHash)])
}

// waitForRoutes returns a table of the client's cluster that has shards, or errClusterLeft if ctx is bound to another.
func (c *Client) waitForRoutes(ctx context.Context) (*routeTable, error) {
	for {
		table := c.routes.Load()
		switch {
		case c.hasLeftCluster(getBoundCluster(ctx)):
			return nil, errClusterLeft
		case len(table.owners) > 0 && !c.hasLeftCluster(table.clusterID):
			return table, nil
		}
		if _, err := c.execute(ctx, new(call), nil); err != nil {
			return nil, err
		}
	}
}

// waitForFetch returns after a node has answered a new request for routes, or none has done so promptly.
func (c *Client) waitForFetch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, promptReplyTimeout)
	defer cancel()
	_, _ = c.execute(ctx, new(call), nil)
}

func (c *Client) revalidateRoutes() {
	c.lock()
	defer c.unlock()
	c.dispatcher.RevalidateRoutes()
}

// rankNodes orders all links for a request that any node can answer: responsive before stalled, then the
// controller, other nodes, and endpoints. Ties are random.
func (c *Client) rankNodes(table *routeTable) []*link {
	const controller, member, endpoint, stalled = 0, 1, 2, 3
	c.lock()
	defer c.unlock()
	var nodes []*link
	ranks := map[*link]int{}
	for _, state := range c.dispatcher.ListLinks() {
		node := c.getLink(state)
		switch {
		case node == table.controller:
			ranks[node] = controller
		case slices.Contains(table.nodes, node):
			ranks[node] = member
		default:
			ranks[node] = endpoint
		}
		if node.IsSuspect() {
			ranks[node] += stalled
		}
		nodes = append(nodes, node)
	}
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	slices.SortStableFunc(nodes, func(a, b *link) int { return ranks[a] - ranks[b] })
	return nodes
}
