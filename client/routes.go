package client

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	routeFetchTimeout = time.Second
	routeHedgeDelay   = 20 * time.Millisecond
	// After a fetch that brings nothing new, the next waits between these bounds, unless it is urgent.
	minRefreshDelay = time.Millisecond
	maxRefreshDelay = 50 * time.Millisecond
	// watchedNodeCount nodes are connected even without calls, so that when one falls silent
	// another announces the map that replaces it.
	watchedNodeCount = 3
)

// routeTable is an immutable view of one map version. Before the first fetch it has no shards.
type routeTable struct {
	version uint64
	// owners is indexed by shard, and has nil for a shard with no owner.
	owners     []*link
	nodes      []*link
	controller *link
	// links has the nodes and the seeds, by endpoint, and linkList has the same.
	links    map[string]*link
	linkList []*link
	// replaced is closed when a newer table is published.
	replaced chan struct{}
}

func (t *routeTable) selectShard(shardHash uint64) record.ShardID {
	return record.SelectShard(shardHash, len(t.owners))
}

func (t *routeTable) getOwner(shardHash uint64) *link {
	if len(t.owners) == 0 {
		return nil
	}
	return t.owners[t.selectShard(shardHash)]
}

// dispatch passes a call to the owner of its shard, or to the retry queue if there is none.
func (c *Client) dispatch(k *call) {
	for {
		table := c.routes.Load()
		if len(table.owners) > 0 && len(k.frame) == 0 {
			k.finish(nil, nil)
			return
		}
		owner := table.getOwner(k.shardHash)
		if owner == nil {
			c.scheduleRetry(k, nil, unavailableBackoff)
			return
		}
		if owner.enqueue(k, table) {
			return
		}
	}
}

// waitForRoutes returns a table that has shards. It waits as a call without a frame, which shares
// the errors of other calls and finishes as soon as it could be routed.
func (c *Client) waitForRoutes(ctx context.Context) (*routeTable, error) {
	if len(c.routes.Load().owners) == 0 {
		if _, err := c.execute(ctx, &call{finished: make(chan struct{}, 1)}, nil); err != nil {
			return nil, err
		}
	}
	return c.routes.Load(), nil
}

// runRefresher is the only goroutine that replaces the routes.
func (c *Client) runRefresher() {
	delay := minRefreshDelay
	for {
		select {
		case <-c.refreshSignal:
		case <-c.lifetime.Done():
			return
		}
		select {
		case <-c.urgencySignal:
		default:
		}
		fetch := c.nextFetch.Swap(new(make(chan struct{})))
		isAdopted := c.refreshRoutes()
		close(*fetch)
		if isAdopted {
			delay = minRefreshDelay
			continue
		}
		select {
		case <-time.After(delay):
			delay = min(2*delay, maxRefreshDelay)
		case <-c.urgencySignal:
		case <-c.lifetime.Done():
		}
	}
}

// handleAnnouncement reacts to a FrameMapVersion.
func (c *Client) handleAnnouncement(node *link, version uint64) {
	node.announcedVersion.Store(version)
	if version > c.routes.Load().version {
		c.refreshUrgently()
	}
}

func (c *Client) refreshUrgently() {
	c.urgencySignal.notify()
	c.refreshSignal.notify()
}

// waitForFetch returns after a new fetch of routes, whether or not it has succeeded.
func (c *Client) waitForFetch(ctx context.Context) {
	fetch := c.nextFetch.Load()
	c.refreshUrgently()
	select {
	case <-*fetch:
	case <-ctx.Done():
	case <-c.lifetime.Done():
	}
}

// refreshRoutes fetches routes once, and reports whether it adopted them.
func (c *Client) refreshRoutes() bool {
	ctx, cancel := context.WithTimeout(c.lifetime, routeFetchTimeout)
	defer cancel()
	table := c.routes.Load()
	nodes := c.rankNodes(table, func(node *link) bool { return node.announcedVersion.Load() > table.version })
	body, failure := c.askNodes(ctx, &hedgedRequest{frameType: wire.FrameRoutes, hedgeDelay: routeHedgeDelay}, nodes)
	var routes *wire.Routes
	if failure == nil {
		var err error
		if routes, err = wire.ParseRoutes(body); err != nil {
			failure = newMalformedReplyError(err)
		}
	}
	c.routeFailure.Store(failure)
	c.detectReplacement(table)
	if failure != nil {
		if len(table.owners) == 0 && isCredentialFailure(failure) {
			for _, k := range c.retries.extract(func(*call) bool { return true }) {
				k.fail(failure, nil)
			}
		}
		return false
	}
	if len(table.owners) > 0 && routes.MapVersion <= table.version {
		return false
	}
	c.adoptRoutes(table, routes)
	return true
}

// detectReplacement fails the pending calls if an endpoint belongs to another cluster, and no node of
// this one is reachable.
func (c *Client) detectReplacement(table *routeTable) {
	var mismatch *Error
	if c.routeFailure.Load() != nil && !slices.ContainsFunc(table.linkList, (*link).isConnected) {
		for _, seed := range c.seeds {
			mismatch = cmp.Or(mismatch, seed.mismatch.Load())
		}
	}
	c.replacement.Store(mismatch)
	if mismatch == nil {
		return
	}
	pending := c.retries.extract(func(*call) bool { return true })
	for _, node := range table.linkList {
		pending = append(pending, node.extract(func(*request, bool) bool { return true })...)
	}
	for _, k := range pending {
		k.fail(record.Errorf(record.CodeUnavailable, "%s", mismatch.Message), nil)
	}
}

// adoptRoutes publishes routes and then moves every call whose owner has changed. A link and the
// retry queue check the routes under their lock when they accept a call, so none is missed.
func (c *Client) adoptRoutes(previous *routeTable, routes *wire.Routes) {
	table := c.buildRouteTable(previous, routes)
	c.routes.Store(table)
	close(previous.replaced)
	for endpoint, node := range previous.links {
		moved := node.extract(func(r *request, _ bool) bool { return !r.isPinned && table.getOwner(r.shardHash) != node })
		for _, k := range moved {
			k.recordInterruption(nil)
			c.scheduleResend(k)
		}
		if table.links[endpoint] == nil {
			node.retire()
		}
	}
	for _, k := range c.retries.extract(func(k *call) bool { return table.getOwner(k.shardHash) != k.refusedBy || len(k.frame) == 0 }) {
		c.scheduleResend(k)
	}
	// Nodes that advertise one address share a link, so ranked may be shorter than table.nodes.
	ranked := c.rankNodes(table, (*link).isConnected)
	for _, node := range ranked[:min(watchedNodeCount, len(table.nodes), len(ranked))] {
		node.connect()
	}
}

func (c *Client) buildRouteTable(previous *routeTable, routes *wire.Routes) *routeTable {
	table := &routeTable{version: routes.MapVersion, owners: make([]*link, len(routes.Owners)), links: map[string]*link{}, replaced: make(chan struct{})}
	for _, seed := range c.seeds {
		table.links[seed.endpoint] = seed
	}
	for _, node := range routes.Nodes {
		if table.links[node.Address] == nil {
			table.links[node.Address] = previous.links[node.Address]
		}
		if table.links[node.Address] == nil {
			table.links[node.Address] = c.startLink(node.Address)
		}
		table.nodes = append(table.nodes, table.links[node.Address])
	}
	table.linkList = slices.Collect(maps.Values(table.links))
	if routes.Controller != wire.NoNode {
		table.controller = table.nodes[routes.Controller]
	}
	for shard, owner := range routes.Owners {
		if owner != wire.NoNode {
			table.owners[shard] = table.nodes[owner]
		}
	}
	return table
}

// rankNodes orders all links for a request that any node can answer: responsive before stalled, then
// preferred, other nodes, and seeds. Ties are random, so that polls escape a node with an old map.
func (c *Client) rankNodes(table *routeTable, isPreferred func(*link) bool) []*link {
	const preferred, member, seed, stalled = 0, 1, 2, 3
	ranks := make(map[*link]int, len(table.links))
	for _, node := range c.seeds {
		ranks[node] = seed
	}
	for _, node := range table.nodes {
		ranks[node] = member
	}
	now := time.Now()
	nodes := make([]*link, 0, len(ranks))
	for node := range ranks {
		if isPreferred(node) {
			ranks[node] = preferred
		}
		if node.isUnresponsive(now) {
			ranks[node] += stalled
		}
		nodes = append(nodes, node)
	}
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	slices.SortStableFunc(nodes, func(a, b *link) int { return ranks[a] - ranks[b] })
	return nodes
}
