package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/netip"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// GetTop lists a node as silent after one of these.
const topTimeout, topFirstDialTimeout = 2 * time.Second, 15 * time.Second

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
		_, err = c.preferPrimary(ctx, promptReplyTimeout)
	}
	if err != nil {
		return top, err
	}
	nodes := c.routes.Load().nodes
	parts, errs := make([]Top, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			body, err := c.requestTop(ctx, node, payload)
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

func (c *Client) requestTop(ctx context.Context, node *link, payload []byte) ([]byte, error) {
	timeout := topTimeout
	if _, err := netip.ParseAddrPort(node.Endpoint); err != nil && node.httpURL.Load() == nil && !node.isSilent() {
		// The first dial includes a look-up, which can exceed topTimeout. The call fails at once if that dial does.
		timeout = topFirstDialTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.execute(ctx, newPinnedCall(wire.FrameAdmin, payload, false), node)
}
