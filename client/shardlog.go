package client

import (
	"context"
	"errors"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// hasLossSince reports whether an account's shard may have lost writes since readPresent returned start. ctx must be
// bound to the cluster of start.
func (c *Client) hasLossSince(ctx context.Context, account []byte, start change.Position) (bool, error) {
	present, err := c.readPresent(ctx, account)
	if err != nil || present.LossEpoch == start.LossEpoch {
		return false, err
	}
	// A clean cold start raises the loss epoch too. Only the stream tells it from a loss or an earlier bucket copy.
	start.NextIndex, start.OpeningEpoch = max(start.NextIndex, present.NextIndex), present.OpeningEpoch
	hasLoss, err := c.hasUnreadLoss(ctx, account, start)
	if hasLoss || errors.Is(err, ErrCursorExpired) || present.LossEpoch < start.LossEpoch {
		return true, nil
	}
	return false, err
}

// hasUnreadLoss takes a position at the end of the log, where unread loss reports precede all writes. It avoids the
// cursor's public form, because only OpeningEpoch shows the owner that the index is from its history.
func (c *Client) hasUnreadLoss(ctx context.Context, account []byte, end change.Position) (bool, error) {
	partition, err := c.selectPartition(ctx, account)
	if err != nil {
		return false, err
	}
	cursor, err := c.resolveCursor(ctx, &partition)
	if err != nil {
		return false, err
	}
	// Any token that reads may ask for the losses alone.
	cursor.SinceUs, cursor.Positions[0], cursor.Filter = 1, end, change.LossFilter
	for {
		page, err := c.gatherChanges(ctx, cursor, 1, fullPageSize, fetchRetryDelay)
		if errors.Is(err, errEarlierOwner) {
			cursor.Filter = change.Filter{}
			continue
		}
		if len(page.Changes) > 0 {
			return page.Changes[0].Kind == ChangeLoss, nil
		}
		if err != nil || !page.HasMore && page.StalledShardCount == 0 {
			return false, err
		}
	}
}

// checkLossSince is hasLossSince with ErrOutcomeUnknown for a loss.
func (c *Client) checkLossSince(ctx context.Context, account []byte, start change.Position) error {
	hasLoss, err := c.hasLossSince(ctx, account, start)
	if hasLoss {
		return record.Errorf(record.CodeOutcomeUnknown,
			"shard %d has reported a loss, which may include writes of this run", start.Shard)
	}
	return err
}
