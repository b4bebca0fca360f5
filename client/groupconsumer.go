package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// endCheckInterval separates the checks whether a busy group has passed the end of CatchUpGroup.
	endCheckInterval = time.Second
	// groupCommitTimeout outlasts a failover.
	groupCommitTimeout = 20 * time.Second
)

// ConsumeGroup polls until ctx ends or an error occurs, and commits each page with changes for which handle returns
// nil. A page whose lease has ended meanwhile goes to another consumer too. It outlasts any outage.
func (c *Client) ConsumeGroup(
	ctx context.Context, group string, options GroupOptions, handle func(GroupPage) error,
) error {
	options.Wait = cmp.Or(options.Wait, 10*time.Second)
	for {
		page, err := c.PollGroup(ctx, group, options)
		if err == nil {
			err = c.handleAndCommit(ctx, group, &page, handle)
		}
		if err != nil {
			return err
		}
	}
}

// handleAndCommit commits also after ctx has ended, so that a clean stop repeats nothing.
func (c *Client) handleAndCommit(
	ctx context.Context, group string, page *GroupPage, handle func(GroupPage) error,
) error {
	if len(page.Changes) == 0 {
		return nil
	}
	if err := handle(*page); err != nil {
		return err
	}
	commitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), groupCommitTimeout)
	defer cancel()
	err := c.CommitGroup(commitContext, group, page.Lease)
	if errors.Is(err, ErrConditionFailed) || errors.Is(err, ErrOutcomeUnknown) {
		return nil
	}
	return err
}

// CatchUpGroup is ConsumeGroup that returns nil once the group has committed every write that was acknowledged before
// the call. It waits for other consumers' leases. It gives ErrUnavailable if nothing else happens for stallTimeout.
func (c *Client) CatchUpGroup(
	ctx context.Context, group string, options GroupOptions, stallTimeout time.Duration, handle func(GroupPage) error,
) error {
	options.Wait = cmp.Or(options.Wait, loadWait)
	u := groupCatchUp{client: c, group: group}
	for progressTime, checkTime := time.Now(), time.Now(); ; {
		stepContext, cancel := context.WithTimeout(ctx, options.Wait+stallTimeout)
		page, err := c.PollGroup(stepContext, group, options)
		cancel()
		if err = cmp.Or(err, c.handleAndCommit(ctx, group, &page, handle)); err != nil {
			return err
		}
		isIdle := len(page.Changes) == 0 && !page.HasMore
		if !isIdle {
			progressTime = time.Now()
		}
		if !isIdle && time.Since(checkTime) < endCheckInterval {
			continue
		}
		stepContext, cancel = context.WithTimeout(ctx, stallTimeout)
		var isAtEnd, isLeased bool
		err = c.runWithoutResult(stepContext, func(ctx context.Context) (err error) {
			isAtEnd, isLeased, err = u.checkEnd(ctx)
			return err
		})
		cancel()
		switch checkTime = time.Now(); {
		case err != nil || isAtEnd:
			return err
		case isLeased:
			progressTime = checkTime
		case time.Since(progressTime) > stallTimeout:
			return record.Errorf(record.CodeUnavailable, "the remaining changes have not arrived in %v: "+
				"%d shards are stalled, or their writes are not flushed", stallTimeout, page.StalledShardCount)
		}
	}
}

// groupCatchUp compares a group's cursors with end, the present at its first check.
type groupCatchUp struct {
	client *Client
	group  string
	end    *change.Cursor
	// doneCount partitions have reached end.
	doneCount int
}

// checkEnd stops at the first partition that is behind, and tells whether a consumer holds that one.
func (u *groupCatchUp) checkEnd(ctx context.Context) (isAtEnd, isLeased bool, _ error) {
	c := u.client
	described, err := c.GetGroup(ctx, u.group)
	if err != nil {
		return false, false, err
	}
	all, err := c.resolveCursor(ctx, &ChangeOptions{})
	if err == nil {
		if u.end != nil && u.end.ClusterHash != all.ClusterHash {
			// The group has been created again after a switchover, whose new primary has all earlier writes.
			u.end, u.doneCount = nil, 0
		}
		u.end, err = c.openPresent(ctx, all, u.end)
	}
	for ; err == nil && u.doneCount < len(described.Partitions); u.doneCount++ {
		partition := described.Partitions[u.doneCount]
		if isAtEnd, err := u.hasReachedEnd(ctx, partition.Cursor); !isAtEnd {
			return false, partition.IsLeased, err
		}
	}
	return err == nil, false, err
}

// hasReachedEnd reads on from a committed cursor, which need not have passed the entries after its last change.
func (u *groupCatchUp) hasReachedEnd(ctx context.Context, committed string) (bool, error) {
	page, err := u.client.ReadChanges(ctx, ChangeOptions{Cursor: committed, Limit: 1})
	if err != nil {
		return false, err
	}
	if len(page.Changes) == 0 {
		committed = page.Cursor
	}
	cursor, err := u.client.resolveCursor(ctx, &ChangeOptions{Cursor: committed})
	if err != nil || cursor.MeasureDistance(u.end) == 0 {
		return err == nil, err
	}
	if len(page.Changes) == 0 {
		return false, u.client.lowerEnd(ctx, u.end)
	}
	return false, nil
}
