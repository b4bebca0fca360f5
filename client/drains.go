package client

import (
	"context"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// Drain starts to move all replicas off a node, and waits until the cluster map has the drain. It is
// complete when GetStatus shows the node as drained, and lasts until Undrain. After ErrOutcomeUnknown, call it again.
func (c *Client) Drain(ctx context.Context, node string) (Impact, error) {
	return Gateway{c}.ChangeDrain(ctx, status.ActionDrain, node, NewRequestID())
}

// Undrain lets a drained node take shards again, and waits until the cluster map shows that.
func (c *Client) Undrain(ctx context.Context, node string) (Impact, error) {
	return Gateway{c}.ChangeDrain(ctx, status.ActionUndrain, node, NewRequestID())
}

// ChangeDrain is Drain or Undrain, and applies once for all calls with the same arguments.
func (g Gateway) ChangeDrain(ctx context.Context, action status.Action, node string, id RequestID) (Impact, error) {
	request := status.Request{Action: action, Node: node, ID: record.RequestID(id).Derive(string(action), node)}
	return administer[Impact](ctx, g.Client, request, true)
}
