package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/dispatch"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// CatchUpChanges is FollowChanges that ends once it has passed every write that was acknowledged before
// it began. It waits for those that are not durable yet, and for stalled shards, but ends with
// ErrUnavailable if it has had nothing else to do for stallTimeout.
func (c *Client) CatchUpChanges(
	ctx context.Context, options ChangeOptions, stallTimeout time.Duration,
) iter.Seq2[ChangePage, error] {
	return c.readChangesUntil(ctx, options, nil, stallTimeout)
}

// catchUp measures a consumer's progress toward end.
type catchUp struct {
	client *Client
	end    *change.Cursor
	// hasLoss is set once the consumer has had a loss report.
	hasLoss      bool
	distance     uint64
	progressTime time.Time
}

// readChangesUntil ends at end or, for the shards that it lacks, at their position when they first answer.
func (c *Client) readChangesUntil(
	ctx context.Context, options ChangeOptions, end *change.Cursor, stallTimeout time.Duration,
) iter.Seq2[ChangePage, error] {
	options.Wait = cmp.Or(options.Wait, loadWait)
	// Without a deadline, a page waits for as long as no node answers or a shard waits for the bucket.
	pageTimeout := options.Wait + max(stallTimeout, dispatch.SilenceTimeout)
	pageTimeout = max(pageTimeout, stallTimeout) // The sum can overflow.
	readPage := func(ctx context.Context, options ChangeOptions) (ChangePage, error) {
		ctx, cancel := context.WithTimeout(ctx, pageTimeout)
		defer cancel()
		return c.ReadChanges(ctx, options)
	}
	return func(yield func(ChangePage, error) bool) {
		state := catchUp{client: c, end: end, progressTime: time.Now()}
		for page, err := range followPages(ctx, options, readPage) {
			yieldTime := time.Now()
			if !yield(page, err) || err != nil {
				return
			}
			// The consumer's own time is no stall.
			state.progressTime = state.progressTime.Add(time.Since(yieldTime))
			pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
			err = c.runWithoutResult(pageContext, func(ctx context.Context) error {
				return state.measureDistance(ctx, &page)
			})
			cancel()
			if err == nil && state.distance > 0 && time.Since(state.progressTime) > stallTimeout {
				err = record.Errorf(record.CodeUnavailable, "the remaining changes have not arrived in %v: "+
					"%d shards are stalled, or their writes are not flushed, or the bucket is slow",
					stallTimeout, page.StalledShardCount)
			}
			if err != nil {
				yield(ChangePage{}, err)
			}
			if err != nil || state.distance == 0 {
				return
			}
		}
	}
}

func (u *catchUp) measureDistance(ctx context.Context, page *ChangePage) error {
	cursor, err := u.client.resolveCursor(ctx, &ChangeOptions{Cursor: page.Cursor})
	if err == nil {
		u.end, err = u.client.openPresent(ctx, cursor, u.end)
	}
	u.hasLoss = u.hasLoss || slices.ContainsFunc(page.Changes, func(c Change) bool { return c.Kind == ChangeLoss })
	if err == nil && u.hasLoss && cursor.MeasureDistance(u.end) == u.distance {
		err = u.client.lowerEnd(ctx, u.end)
	}
	if err != nil {
		return err
	}
	if distance := cursor.MeasureDistance(u.end); distance != u.distance {
		u.progressTime, u.distance = time.Now(), distance
	}
	return nil
}

// lowerEnd follows the logs that a loss has made shorter than end, which an idle shard would never reach again.
func (c *Client) lowerEnd(ctx context.Context, end *change.Cursor) error {
	present, err := c.openPresent(ctx, end, nil)
	for index, position := range present.Positions {
		if position.NextIndex != 0 && position.NextIndex < end.Positions[index].NextIndex {
			end.Positions[index] = position
		}
	}
	return err
}
