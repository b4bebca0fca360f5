package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// A single routed call follows a switchover in the dispatcher. Any other operation has state of one cluster: a shard
// count, a position or a node. Its calls are bound to that cluster, and runOnPrimary repeats it in the other one.
// See journal/bugs/clients-mix-state-of-two-clusters.md.

var errClusterLeft = record.Errorf(record.CodeCursorExpired,
	"the cursor is from before a switchover or a promotion")

// hasClusterHash compares with a change.Cursor's.
func (t *routeTable) hasClusterHash(hash uint64) bool { return xxhash.Sum64String(t.clusterID) == hash }

// GetClusterID returns the ID of the client's cluster, or "" until it has connected. It changes when the client
// follows a switchover or a promotion. A restore makes a new one.
func (c *Client) GetClusterID() string {
	c.lock()
	defer c.unlock()
	return c.dispatcher.GetClusterID()
}

func (c *Client) checkCluster(found wire.Cluster) error {
	c.lock()
	defer c.unlock()
	return c.dispatcher.CheckCluster(found)
}

func (c *Client) hasOtherEndpoints() bool {
	c.lock()
	defer c.unlock()
	return c.dispatcher.HasOtherEndpoints()
}

func (c *Client) isPrimaryInDoubt() bool {
	c.lock()
	defer c.unlock()
	return c.dispatcher.IsPrimaryInDoubt()
}

// hasLeftCluster is false for an empty clusterID.
func (c *Client) hasLeftCluster(clusterID string) bool {
	return clusterID != "" && clusterID != c.GetClusterID()
}

type boundClusterKey struct{}

// bindToCluster returns a context whose calls never reach another cluster. See dispatch.Request.ClusterID.
func bindToCluster(ctx context.Context, clusterID string) context.Context {
	return context.WithValue(ctx, boundClusterKey{}, clusterID)
}

// getBoundCluster returns "" if the calls of ctx may go to any cluster.
func getBoundCluster(ctx context.Context) string {
	clusterID, _ := ctx.Value(boundClusterKey{}).(string)
	return clusterID
}

// runOnPrimary runs an operation with its calls bound to the client's cluster, and returns a failure only if that is
// the primary's. Otherwise it waits for the primary, and repeats the operation there. If ctx is bound already, it
// gives errClusterLeft instead of running in another cluster.
func runOnPrimary[Result any](
	ctx context.Context, c *Client, run func(context.Context, *routeTable) (Result, error),
) (result Result, err error) {
	var unknownOutcome error
	for isRepeated := true; isRepeated; {
		var table *routeTable
		if table, err = c.waitForRoutes(ctx); err != nil {
			break
		}
		boundContext := bindToCluster(ctx, table.clusterID)
		if result, err = run(boundContext, table); err == nil {
			return result, nil
		}
		if errors.Is(err, ErrOutcomeUnknown) {
			unknownOutcome = err
		}
		isRepeated, err = c.followPrimary(boundContext, table, err)
	}
	if unknownOutcome != nil && !errors.Is(err, ErrOutcomeUnknown) {
		err = wrapFailure(err, record.CodeOutcomeUnknown, "%s; then came %v",
			record.ConvertError(unknownOutcome).Message, record.ConvertError(err))
	}
	return result, err
}

// runWithoutResult is runOnPrimary for an operation that returns only an error.
func (c *Client) runWithoutResult(ctx context.Context, run func(context.Context) error) error {
	_, err := runOnPrimary(ctx, c, func(ctx context.Context, _ *routeTable) (any, error) { return nil, run(ctx) })
	return err
}

// followPrimary takes the error of an operation in the cluster of table. Unless the operation must be repeated, it
// returns the error for its caller.
func (c *Client) followPrimary(ctx context.Context, table *routeTable, err error) (isRepeated bool, _ error) {
	// A node of an earlier release does not mark CauseNotPrimary in a reply of the HTTP API.
	isRefused := (isNotPrimary(err) || errors.Is(err, ErrPermissionDenied)) && c.hasOtherEndpoints()
	// No primary is left to find if an unrelated cluster has replaced the client's.
	mismatch := c.replacement.Load()
	isReplaced := mismatch != nil && *mismatch == *record.ConvertError(err)
	if isReplaced || !isRefused && !errors.Is(err, ErrCursorExpired) {
		return ctx.Err() == nil && c.hasLeftCluster(table.clusterID), err
	}
	switch probeErr := c.probePrimary(ctx, table); {
	case c.hasLeftCluster(table.clusterID):
		return true, err
	case probeErr != nil:
		return false, probeErr
	}
	// The nodes of a cluster learn of its stop or its promotion at different times.
	return isRefused && isNotPrimary(err) && sleep(ctx, fetchRetryDelay), err
}

// probePrimary sends a routed query that every token may send, and that only a primary answers, even with AllowStale.
// The dispatcher holds it while another endpoint may lead to the primary. Without such an endpoint, only a prompt
// refusal is an error.
func (c *Client) probePrimary(ctx context.Context, table *routeTable) error {
	hasOtherEndpoints := c.hasOtherEndpoints()
	if !hasOtherEndpoints {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, promptReplyTimeout)
		defer cancel()
	}
	_, err := c.readHistoryRange(ctx, record.ShardID(rand.IntN(len(table.owners))))
	if err != nil && (isNotPrimary(err) || hasOtherEndpoints && isTransient(record.ConvertError(err))) {
		return err
	}
	return nil
}

// preferPrimary is waitForRoutes for an operator's request, which any cluster answers instead of refusing it. It looks
// for the primary only until timeout, since such a request must also work on a standby with a dead endpoint, and while
// a switchover is stuck.
func (c *Client) preferPrimary(ctx context.Context, timeout time.Duration) (*routeTable, error) {
	wasConnected := c.GetClusterID() != ""
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return nil, err
	}
	// The cluster may have stopped since its last welcome.
	if !c.isPrimaryInDoubt() && (!wasConnected || !c.hasOtherEndpoints() || !c.isRefusedAsNotPrimary(ctx, table)) {
		return c.waitForRoutes(ctx)
	}
	probeContext, cancel := context.WithTimeout(bindToCluster(ctx, table.clusterID), timeout)
	defer cancel()
	_ = c.probePrimary(probeContext, table)
	return c.waitForRoutes(ctx)
}

// isRefusedAsNotPrimary sends the query of probePrimary once, to the first of the ranked nodes that owns a shard.
// Unlike the routed query, it does not wait for a shard that has no owner.
func (c *Client) isRefusedAsNotPrimary(ctx context.Context, table *routeTable) bool {
	ctx, cancel := context.WithTimeout(ctx, reportHedgeDelay)
	defer cancel()
	// A stopped node refuses any shard. A running one would count another's as a failed read.
	findShard := func(node *link) int {
		return slices.IndexFunc(table.owners, func(owner int) bool { return table.getNode(owner) == node })
	}
	nodes := c.rankNodes(table)
	node := nodes[max(slices.IndexFunc(nodes, func(node *link) bool { return findShard(node) >= 0 }), 0)]
	k, err := newQueryCall(
		&record.Query{Kind: record.QueryHistoryRange, Shard: record.ShardID(max(findShard(node), 0))}, getDeadline(ctx))
	if err == nil {
		_, err = c.execute(ctx, k, node)
	}
	return isNotPrimary(err)
}

func isNotPrimary(err error) bool {
	failure, isFailure := errors.AsType[*Error](err)
	return isFailure && failure.Cause == record.CauseNotPrimary
}
