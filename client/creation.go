package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// firstWriteConcurrency is low because a shard loads its oldest interval of history for the answer.
	firstWriteConcurrency = 32
	// firstWriteStallTimeout outlasts a flush, and the wait for the loads of the other shards.
	firstWriteStallTimeout = DefaultRollbackStepTimeout
)

// checkFirstWrite stands in for the creation time of an upgraded or restored cluster, whose map has none.
// It accepts a time once any shard has a write that is not later.
func (c *Client) checkFirstWrite(ctx context.Context, at time.Time) error {
	atUs, writtenByUs := convertTime(at), c.writtenByUs.Load()
	if writtenByUs != 0 && writtenByUs <= atUs {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isFound atomic.Bool
	var readers errgroup.Group
	readers.SetLimit(firstWriteConcurrency)
	shardCount := len(c.routes.Load().owners)
	for shard := 0; shard < shardCount && !isFound.Load(); shard++ {
		readers.Go(func() error {
			hasWrite, err := c.hasWriteBy(ctx, ChangeOptions{Partition: shard, PartitionCount: shardCount}, at)
			if hasWrite {
				isFound.Store(true)
				cancel()
			}
			return err
		})
	}
	switch err := readers.Wait(); {
	case isFound.Load():
		c.writtenByUs.Store(atUs)
		return nil
	case err != nil:
		return err
	}
	return record.Errorf(record.CodeCursorExpired,
		"the time %s precedes the cluster's first retained write", at.UTC().Format(time.RFC3339Nano))
}

// hasWriteBy reports whether the only shard of options has a write with a commit time up to at.
func (c *Client) hasWriteBy(ctx context.Context, options ChangeOptions, at time.Time) (bool, error) {
	options.Since, options.Limit = time.UnixMicro(1), 1
	for page, err := range c.CatchUpChanges(ctx, options, firstWriteStallTimeout) {
		if errors.Is(err, ErrCursorExpired) {
			// The shard has dropped writes, which precede any time that it still serves.
			options.Since = at
			_, err = c.ReadChanges(ctx, options)
			return err == nil, err
		}
		if err != nil {
			return false, err
		}
		if len(page.Changes) > 0 && page.Changes[0].Kind != ChangeLoss {
			return !page.Changes[0].Time.After(at), nil
		}
	}
	return false, nil
}
