package client

import (
	"cmp"
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// topTimeout is how long GetTop waits for a node before it lists it as silent.
const topTimeout = 2 * time.Second

// Top lists the busiest accounts and shards.
type Top = status.Top

// GetTop asks every node, and returns the accounts and shards that were among the first limit by bytes,
// writes, reads or refusals in the last seconds. limit is 1 to 100. It needs the read permission.
func (c *Client) GetTop(ctx context.Context, limit int) (top Top, _ error) {
	if failure := status.CheckTopLimit(limit); failure != nil {
		return top, failure
	}
	payload, err := json.Marshal(status.Request{Action: status.ActionTop, Limit: limit})
	if err == nil {
		_, err = c.waitForRoutes(ctx)
	}
	if err != nil {
		return top, err
	}
	ctx, cancel := context.WithTimeout(ctx, topTimeout)
	defer cancel()
	nodes := c.routes.Load().nodes
	parts, errs := make([]Top, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			body, err := c.execute(ctx, newPinnedCall(wire.FrameAdmin, payload, false), node)
			errs[index] = err
			if err != nil {
				return
			}
			if err := json.Unmarshal(body, &parts[index]); err != nil {
				errs[index] = newMalformedReplyError(err)
			}
		})
	}
	calls.Wait()
	for index, part := range parts {
		top.Accounts, top.Shards = append(top.Accounts, part.Accounts...), append(top.Shards, part.Shards...)
		if errs[index] != nil {
			top.SilentNodes = append(top.SilentNodes, nodes[index].Endpoint)
		}
	}
	if len(top.SilentNodes) == len(nodes) {
		return Top{}, cmp.Or(append(errs, record.Errorf(record.CodeUnavailable, "no node is up"))...)
	}
	top.Accounts, top.Shards = status.SelectTop(top.Accounts, limit), status.SelectTop(top.Shards, limit)
	return top, nil
}
