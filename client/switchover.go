package client

import (
	"context"

	"github.com/wuhollow/qshard/internal/format/status"
)

// Promotion is the result of SwitchOver and Promote.
type Promotion = status.Promotion

// SwitchOver needs a Client of a standby. It stops the source for good, waits until the standby has all of its writes,
// and makes the standby the primary. It returns ErrConditionFailed, with nothing stopped, if either cluster is not
// ready. After ErrOutcomeUnknown the cluster goes on by itself, and another call waits for it.
//
// Without force it is also refused while the initial copy is too recent for the source's consumer groups to restart.
// With force it works while the source's bucket is down. The caller then states that no node of the source will start
// with an empty cache directory, or be declared dead, before the source's status shows the stop in its map.
func (c *Client) SwitchOver(ctx context.Context, force bool) (Promotion, error) {
	return administer[Promotion](ctx, c, status.Request{Action: status.ActionSwitchover, Force: force}, true)
}

// Promote is SwitchOver for a source that has ended. It stops whatever it reaches of the source, and records a loss
// report for each shard that cannot hand over. A source that runs out of reach would go on accepting writes.
// It returns ErrConditionFailed if the source refuses the standby's credentials or has a node that is starting, and
// without force if it serves.
func (c *Client) Promote(ctx context.Context, force bool) (Promotion, error) {
	return administer[Promotion](ctx, c, status.Request{Action: status.ActionPromote, Force: force}, true)
}
