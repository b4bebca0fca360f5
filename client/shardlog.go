package client

import (
	"context"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
)

// findChange returns the first change of an account's shard that matches, from start up to the present, or else
// the zero value. It waits for the flush of writes that precede the present.
func (c *Client) findChange(
	ctx context.Context, account []byte, start change.Position, matches func(Change) bool,
) (Change, error) {
	partition, err := c.selectPartition(ctx, account)
	if err != nil {
		return Change{}, err
	}
	cursor, err := c.waitForPresent(ctx, partition, noDeadline)
	if err != nil {
		return Change{}, err
	}
	cursor.Positions[0] = start
	options := ChangeOptions{Cursor: cursor.String(), Limit: 1}
	for page, err := range c.CatchUpChanges(ctx, options, time.Until(noDeadline)) {
		if err != nil {
			return Change{}, err
		}
		if index := slices.IndexFunc(page.Changes, matches); index >= 0 {
			return page.Changes[index], nil
		}
	}
	return Change{}, nil
}
