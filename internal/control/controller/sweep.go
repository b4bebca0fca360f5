package controller

import (
	"cmp"
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
)

// startSweep also fails for a stream that the map omits, which an earlier release may have started beside.
func (c *Controller) startSweep() {
	current := c.current.Map
	c.startStreamJob(&c.sweep, func(ctx context.Context, client bucket.Client) (bool, error) {
		ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
		nonMembers, err := logstream.Sweep(ctx, client, current)
		return false, cmp.Or(err, logstream.CheckNonMembers(ctx, client, current, nonMembers))
	}, func(bool) {})
}
