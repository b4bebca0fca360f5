package client

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// probeAccount need not exist.
const probeAccount = "qshard"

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

// runOnPrimary is for an operation whose steps depend on one cluster's shards or positions, and so cannot follow a
// switchover as single calls do. It repeats the operation whenever the client has moved to another cluster.
func runOnPrimary[Result any](ctx context.Context, c *Client, run func(*routeTable) (Result, error)) (Result, error) {
	for {
		table, err := c.waitForRoutes(ctx)
		if err != nil {
			return *new(Result), err
		}
		result, err := run(table)
		if len(c.options.Endpoints) > 1 && mayNeedOtherCluster(err) {
			// Only a routed call makes the dispatcher look for the primary, and wait for it.
			_, _ = c.query(ctx, &record.Query{Kind: record.QueryAccount, Account: []byte(probeAccount)})
		}
		if c.GetClusterID() == table.clusterID {
			return result, err
		}
		if _, err := c.execute(ctx, new(call), nil); err != nil { // This waits for the other cluster's routes.
			return *new(Result), err
		}
	}
}

func mayNeedOtherCluster(err error) bool {
	failure, isFailure := errors.AsType[*Error](err)
	// A reply of the HTTP API has CauseNotPrimary only as its code.
	return isFailure && (failure.Code == record.CodePermissionDenied || failure.Code == record.CodeCursorExpired)
}
