package client

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CheckPastTime tells whether all shards have a state as of a time. It returns ErrCursorExpired for one that
// precedes the retained history or the cluster's creation, and ErrInvalidArgument for one over 2 s in the future.
// It waits for a time that is less far ahead.
func (c *Client) CheckPastTime(ctx context.Context, at time.Time) error {
	return c.runWithoutResult(ctx, func(ctx context.Context) error {
		shards, err := c.resolveCursor(ctx, &ChangeOptions{})
		if err != nil {
			return err
		}
		return c.checkState(ctx, shards, at)
	})
}

// checkState is CheckPastTime for the shards of a cursor.
func (c *Client) checkState(ctx context.Context, shards *change.Cursor, at time.Time) error {
	hasExactStart, leadUs := false, int64(0)
	err := c.checkTime(ctx, shards, convertTime(at), func(common record.HistoryRange, atUs int64) *Error {
		hasExactStart, leadUs = common.CreationUs != 0 || common.CompleteAfterUs != 0, atUs-common.NowUs
		return common.CheckState(atUs)
	})
	if err == nil && leadUs > 0 {
		// Owners delay reads themselves, but not the listing of the accounts that exist by that time.
		sleep(ctx, time.Duration(leadUs)*time.Microsecond)
	}
	if err != nil || hasExactStart {
		return err
	}
	return c.checkFirstWrite(ctx, at)
}

// checkSince checks the starting time of a cursor that no node has answered yet. isDeferred says that no shard
// could tell.
func (c *Client) checkSince(ctx context.Context, cursor *change.Cursor) (isDeferred bool, err error) {
	if cursor.IsPresent || cursor.IssuedUs != 0 {
		return false, nil
	}
	isDeferred = true
	err = c.checkTime(ctx, cursor, cursor.SinceUs, func(common record.HistoryRange, sinceUs int64) *Error {
		isDeferred = false
		return common.CheckChanges(sinceUs)
	})
	return isDeferred, err
}

// checkTime applies check to the history that the shards of a cursor have in common. It leaves out those that
// cannot answer, so that they hold up no other. Each of them refuses an expired time itself when it is read.
func (c *Client) checkTime(
	ctx context.Context, shards *change.Cursor, timeUs int64, check func(record.HistoryRange, int64) *Error,
) error {
	common := c.readCommonRange(ctx, shards.Positions)
	switch {
	case c.hasLeftCluster(getBoundCluster(ctx)):
		// The other shards' queries have failed for that.
		return errClusterLeft
	case common.NowUs == 0:
		return nil
	}
	if failure := check(common, timeUs); failure != nil {
		return failure
	}
	return nil
}

// selectPartition returns the options for the stream of an account's shard alone.
func (c *Client) selectPartition(ctx context.Context, account []byte) (ChangeOptions, error) {
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return ChangeOptions{}, err
	}
	return table.selectPartition(account), nil
}

// selectPartition returns the options for all shards if account is nil.
func (t *routeTable) selectPartition(account []byte) ChangeOptions {
	if account == nil {
		return ChangeOptions{}
	}
	return ChangeOptions{Partition: int(t.selectShard(record.HashAccount(account))), PartitionCount: len(t.owners)}
}

// waitForPresent returns the commit points of a partition. After partialTime it stops asking the shards that
// have not answered, which then have no position.
func (c *Client) waitForPresent(
	ctx context.Context, partition ChangeOptions, partialTime time.Time,
) (*change.Cursor, error) {
	present, err := c.resolveCursor(ctx, &partition)
	for err == nil {
		present, err = c.openPresent(ctx, present, present)
		if err == nil && (present.IsResolved() || time.Now().After(partialTime)) {
			return present, nil
		}
		sleep(ctx, fetchRetryDelay)
	}
	return nil, err
}

// readPresent returns the commit point and the last loss report of an account's shard.
func (c *Client) readPresent(ctx context.Context, account []byte) (change.Position, error) {
	partition, err := c.selectPartition(ctx, account)
	if err != nil {
		return change.Position{}, err
	}
	present, err := c.waitForPresent(ctx, partition, noDeadline)
	if err != nil {
		return change.Position{}, err
	}
	return present.Positions[0], nil
}
