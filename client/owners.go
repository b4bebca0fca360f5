package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Routes tells HTTP callers which node owns an account, so that they can save the hop from another one.
// It is only a hint: any node answers any request.
type Routes struct {
	Nodes []RouteNode `json:"nodes"`
	// Owners has an index into Nodes for each shard, or -1. An account's shard is the XXH64 of its name,
	// with seed 0, modulo len(Owners).
	Owners []int `json:"owners"`
}

// RouteNode is a node that is up.
type RouteNode struct {
	// Address is that of the binary protocol.
	Address string `json:"address"`
	// URL is the base of the HTTP API. It is empty if the node has not told it, or serves only its own machine.
	URL string `json:"url"`
}

func (l *link) describe() RouteNode {
	return RouteNode{Address: l.Endpoint, URL: *cmp.Or(l.httpURL.Load(), new(string))}
}

// GetRoutes returns the routes that the Client uses. It connects to all nodes that answer promptly.
func (c *Client) GetRoutes(ctx context.Context) (Routes, error) {
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return Routes{}, err
	}
	c.lock()
	for _, node := range table.nodes {
		node.Connect()
	}
	c.unlock()
	ctx, cancel := context.WithTimeout(ctx, promptReplyTimeout)
	defer cancel()
	routes := Routes{Owners: slices.Clone(table.owners)}
	for _, node := range table.nodes {
		for node.httpURL.Load() == nil && !node.isSilent() && sleep(ctx, time.Millisecond) {
			continue
		}
		routes.Nodes = append(routes.Nodes, node.describe())
	}
	return routes, nil
}

// FindOwner returns the node to which the Client would now send an account's calls, or the zero value.
func (c *Client) FindOwner(account string) RouteNode {
	if owner := c.routes.Load().getOwner(record.HashAccount([]byte(account))); owner != nil {
		return owner.describe()
	}
	return RouteNode{}
}
