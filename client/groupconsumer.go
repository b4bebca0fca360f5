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
	// maxLateCommitCount pages of one change may lose their lease in a row before a consumer gives up.
	maxLateCommitCount = 3
	// endCheckInterval separates the checks whether a busy group has passed the end of CatchUpGroup.
	endCheckInterval = time.Second
	// backlogEndCheckInterval replaces it after a page with a backlog, when a check may load history from the bucket.
	backlogEndCheckInterval = 30 * time.Second
	// groupCommitTimeout outlasts a failover.
	groupCommitTimeout = 20 * time.Second
)

// ConsumeGroup polls until ctx ends or an error occurs, and commits each page with changes for which handle returns
// nil. A page whose lease has ended meanwhile goes to another consumer too, and the next pages are then smaller. It
// gives ErrConditionFailed if handle is too slow even for single changes. It outlasts any outage.
func (c *Client) ConsumeGroup(
	ctx context.Context, group string, options GroupOptions, handle func(GroupPage) error,
) error {
	options.Wait = cmp.Or(options.Wait, 10*time.Second)
	consumer := newGroupConsumer(c, group, options, handle)
	for {
		page, err := c.PollGroup(ctx, group, consumer.options)
		if err == nil {
			err = consumer.handleAndCommit(ctx, &page)
		}
		if err != nil {
			return err
		}
	}
}

// groupConsumer keeps its pages small enough for their leases. Slow consumers would otherwise take the same page from
// each other without end.
type groupConsumer struct {
	client *Client
	group  string
	handle func(GroupPage) error
	// options has a Limit of at most maxLimit.
	options                   GroupOptions
	maxLimit, lateCommitCount int
}

func newGroupConsumer(c *Client, group string, options GroupOptions, handle func(GroupPage) error) *groupConsumer {
	options.Limit = cmp.Or(options.Limit, DefaultChangeLimit)
	return &groupConsumer{client: c, group: group, handle: handle, options: options, maxLimit: options.Limit}
}

// handleAndCommit commits also after ctx has ended, so that a clean stop repeats nothing.
func (g *groupConsumer) handleAndCommit(ctx context.Context, page *GroupPage) error {
	if len(page.Changes) == 0 {
		return nil
	}
	start := time.Now()
	if err := g.handle(*page); err != nil {
		return err
	}
	elapsed := time.Since(start)
	commitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), groupCommitTimeout)
	defer cancel()
	err := g.client.CommitGroup(commitContext, g.group, page.Lease)
	switch {
	case err == nil || errors.Is(err, ErrConditionFailed):
		return g.adjustLimit(len(page.Changes), elapsed, err != nil)
	case errors.Is(err, ErrOutcomeUnknown):
		return nil
	}
	return err
}

// adjustLimit aims at pages that take half of their lease, after one of changeCount changes has taken elapsed.
func (g *groupConsumer) adjustLimit(changeCount int, elapsed time.Duration, isRefused bool) error {
	lease := cmp.Or(g.options.LeaseDuration, DefaultLeaseDuration)
	fittingCount := int(time.Duration(changeCount) * lease / 2 / max(elapsed, time.Microsecond))
	switch {
	case !isRefused:
		g.options.Limit, g.lateCommitCount = min(max(fittingCount, g.options.Limit), 2*g.options.Limit, g.maxLimit), 0
	case g.options.Limit > 1:
		// The page's transfer may have taken the time, which elapsed omits.
		g.options.Limit = max(min(fittingCount, changeCount/2), 1)
	case elapsed >= lease/2:
		if g.lateCommitCount++; g.lateCommitCount == maxLateCommitCount {
			return record.Errorf(record.CodeConditionFailed, "a single change of group %q took %v, so other consumers "+
				"take over its lease of %v: raise the lease duration", g.group, elapsed.Round(time.Millisecond), lease)
		}
	}
	return nil
}

// CatchUpGroup is ConsumeGroup that returns nil once the group has committed every write that was acknowledged before
// the call. It waits for other consumers' leases. It gives ErrUnavailable if nothing else happens for stallTimeout.
func (c *Client) CatchUpGroup(
	ctx context.Context, group string, options GroupOptions, stallTimeout time.Duration, handle func(GroupPage) error,
) error {
	options.Wait = cmp.Or(options.Wait, loadWait)
	u, consumer := groupCatchUp{client: c, group: group}, newGroupConsumer(c, group, options, handle)
	pollTimeout := max(options.Wait+stallTimeout, stallTimeout) // The sum can overflow.
	hadBacklog := false
	for progressTime, checkTime := time.Now(), time.Now(); ; {
		stepContext, cancel := context.WithTimeout(ctx, pollTimeout)
		page, err := c.PollGroup(stepContext, group, consumer.options)
		cancel()
		if err = cmp.Or(err, consumer.handleAndCommit(ctx, &page)); err != nil {
			return err
		}
		isIdle := len(page.Changes) == 0 && !page.HasMore
		if !isIdle {
			progressTime = time.Now()
		}
		// The page that ends one partition's backlog says nothing about the others. An empty page has HasMore while
		// another consumer reads a backlog.
		checkInterval, hasBacklog := endCheckInterval, page.HasMore
		if hasBacklog || hadBacklog {
			checkInterval = backlogEndCheckInterval
		}
		hadBacklog = hasBacklog
		if !isIdle && time.Since(checkTime) < checkInterval {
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
		if isAtEnd, err := u.hasReachedEnd(ctx, partition); !isAtEnd {
			return false, partition.IsLeased, err
		}
	}
	return err == nil, false, err
}

// hasReachedEnd reads on from a committed cursor, which need not have passed the entries after its last change.
// A lease shows that a change follows. A read would then load that history again, and displace the next page's.
func (u *groupCatchUp) hasReachedEnd(ctx context.Context, partition GroupPartition) (bool, error) {
	committed, hasChange := partition.Cursor, partition.IsLeased
	if !hasChange {
		page, err := u.client.ReadChanges(ctx, ChangeOptions{Cursor: committed, Limit: 1})
		if err != nil {
			return false, err
		}
		if hasChange = len(page.Changes) > 0; !hasChange {
			committed = page.Cursor
		}
	}
	cursor, err := u.client.resolveCursor(ctx, &ChangeOptions{Cursor: committed})
	if err != nil || cursor.MeasureDistance(u.end) == 0 {
		return err == nil, err
	}
	if !hasChange {
		return false, u.client.lowerEnd(ctx, u.end)
	}
	return false, nil
}
