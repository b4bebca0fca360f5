package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The limits of ChangeOptions.Limit.
const (
	DefaultChangeLimit = 1000
	MaxChangeLimit     = change.MaxItemCount
)

// ChangeKind says what a Change is.
type ChangeKind string

// The kinds of changes.
const (
	// ChangeWrite is a batch of puts and deletes.
	ChangeWrite ChangeKind = "write"
	// ChangeAccountDeleted is all that the stream keeps of a deleted account.
	ChangeAccountDeleted ChangeKind = "account_deleted"
	// ChangeLoss says that acknowledged writes of a shard after Revision may have been lost. It has no Account.
	ChangeLoss ChangeKind = "loss"
)

// Change is an element of the change stream.
type Change struct {
	Kind     ChangeKind
	Shard    int
	Account  string
	Revision Revision
	// Time is the commit time, which never falls within an account.
	Time time.Time
	// Operations have distinct keys, are ordered by collection and key, and have no conditions.
	Operations []Operation
}

// ChangeOptions selects a page of the change stream.
type ChangeOptions struct {
	// Cursor is that of an earlier page, from any Client of the cluster.
	Cursor string
	// Since is the commit time to start from if there is no Cursor. Zero is now.
	Since time.Time
	// Partition, from 0, is one of PartitionCount disjoint sets of accounts. The Cursor remembers both.
	// If both are zero, any Cursor is accepted, so set PartitionCount to require one of partition 0.
	Partition, PartitionCount int
	// Collections, unless empty, leaves each write only its operations in these, and omits one that has none. Account
	// deletions and losses pass. AccountPrefix omits the accounts that do not begin with it. The owners apply both, and
	// the Cursor remembers them. With a Cursor, each must be absent or the same.
	Collections   []string
	AccountPrefix string
	// LossesOnly replaces both filters by one that only losses pass. Any token that reads or writes may use it.
	LossesOnly bool
	// Limit is the most changes in the page: DefaultChangeLimit for zero. A page is also cut at 4 MiB.
	Limit int
	// Wait is how long to wait for a first change.
	Wait time.Duration
}

// GetFilter returns the filter that o names by itself, whatever its Cursor has.
func (o *ChangeOptions) GetFilter() (change.Filter, error) {
	if !o.LossesOnly {
		return change.NewFilter(o.AccountPrefix, o.Collections)
	}
	if o.AccountPrefix != "" || len(o.Collections) > 0 {
		return change.Filter{}, record.Errorf(record.CodeInvalidArgument,
			"losses_only excludes collections and account_prefix")
	}
	return change.LossFilter, nil
}

// ChangePage is a part of the change stream. Each account's changes are in its write order, within a
// page and across pages. Different accounts have no order.
type ChangePage struct {
	Changes []Change
	// Cursor continues after Changes. It is never empty.
	Cursor string
	// HasMore is false if the consumer has caught up on all shards that are not stalled.
	HasMore bool
	// StalledShardCount is the number of shards that could not be read, as during their failover. Their
	// changes come in later pages.
	StalledShardCount int

	// earlierPositions has, for each change, the position of its shard before it.
	earlierPositions []change.Position
	earlierOrigin    change.Origin
	clusterID        string
	shardCount       int
}

// GetCursorAfter returns the cursor that continues after the first changeCount changes of a page that a Client
// has returned. It is for a consumer that must stop within the page.
func (p *ChangePage) GetCursorAfter(changeCount int) (string, error) {
	if changeCount < 0 || changeCount > len(p.earlierPositions) {
		return "", record.Errorf(record.CodeInvalidArgument, "changeCount is %d, expected 0 to %d",
			changeCount, len(p.earlierPositions))
	}
	cursor, err := change.ParseCursor(p.Cursor, p.clusterID, p.shardCount)
	if err != nil {
		return "", err
	}
	for _, position := range slices.Backward(p.earlierPositions[changeCount:]) {
		*cursor.FindPosition(position.Shard), cursor.Origin = position, p.earlierOrigin
	}
	return cursor.String(), nil
}

// ReadChanges returns the next durable changes. A consumer that stores each page's Cursor with its
// results gets every write exactly once, except those of an account that was deleted before it got to
// them. History that is no longer retained gives ErrCursorExpired. A shard with a damaged object gives
// ErrDataCorrupt, but only when no other shard has a change. After a switchover or a restore, the message of
// ErrCursorExpired names a Since that skips nothing.
func (c *Client) ReadChanges(ctx context.Context, options ChangeOptions) (ChangePage, error) {
	return c.ReadChangesWithin(ctx, options, record.MaxPageBytes)
}

// ReadChangesWithin is ReadChanges for a caller that bounds its memory. The page ends with the change that
// reaches maxBytes, which is clamped to between 1 and 4 MiB.
func (c *Client) ReadChangesWithin(ctx context.Context, options ChangeOptions, maxBytes int) (ChangePage, error) {
	return c.readChanges(ctx, options, pageSize{maxBytes: min(max(maxBytes, 1), record.MaxPageBytes)})
}

func (c *Client) readChanges(ctx context.Context, options ChangeOptions, size pageSize) (ChangePage, error) {
	if options.Limit < 0 || options.Limit > MaxChangeLimit {
		return ChangePage{}, record.Errorf(record.CodeInvalidArgument, "limit is %d, expected 1 to %d",
			options.Limit, MaxChangeLimit)
	}
	if options.Wait < 0 {
		return ChangePage{}, record.Errorf(record.CodeInvalidArgument,
			"wait is %v, but must not be negative", options.Wait)
	}
	waitEnd := time.Now().Add(options.Wait)
	return runOnPrimary(ctx, c, func(ctx context.Context, _ *routeTable) (ChangePage, error) {
		return c.readChangePage(ctx, options, size, waitEnd)
	})
}

func (c *Client) readChangePage(
	ctx context.Context, options ChangeOptions, size pageSize, waitEnd time.Time,
) (ChangePage, error) {
	cursor, err := c.resolveCursor(ctx, &options)
	if err != nil {
		return ChangePage{}, err
	}
	isCheckDeferred, err := c.checkSince(ctx, cursor)
	if err != nil {
		return ChangePage{}, err
	}
	if cursor.IsOpening() {
		page, err := c.openCursor(ctx, cursor)
		if err == nil {
			err = c.resolveStalledShards(ctx, cursor)
		}
		if err != nil {
			return ChangePage{}, err
		}
		if options.Wait == 0 {
			page.Cursor = cursor.String()
			return page, nil
		}
	}
	page, err := c.gatherChanges(ctx, cursor, cmp.Or(options.Limit, DefaultChangeLimit), size, time.Until(waitEnd))
	if err == nil && isCheckDeferred {
		if err := checkDeferredSince(cursor); err != nil {
			return ChangePage{}, err
		}
	}
	return page, err
}

// checkDeferredSince needs a cursor that a node has answered. Owners refuse an expired time themselves, but would skip
// the writes until a future one.
func checkDeferredSince(cursor *change.Cursor) error {
	if failure := (record.HistoryRange{NowUs: cursor.IssuedUs}).CheckChanges(cursor.SinceUs); failure != nil {
		return failure
	}
	return nil
}

func (c *Client) resolveCursor(ctx context.Context, options *ChangeOptions) (*change.Cursor, error) {
	table, err := c.waitForRoutes(ctx)
	if err != nil {
		return nil, err
	}
	filter, err := options.GetFilter()
	if err != nil {
		return nil, err
	}
	if options.Cursor == "" {
		cursor, err := change.NewCursor(table.clusterID, len(table.owners),
			options.Partition, cmp.Or(options.PartitionCount, 1), convertTime(options.Since))
		if err == nil {
			cursor.Filter = filter
		}
		return cursor, err
	}
	cursor, err := change.ParseCursor(options.Cursor, table.clusterID, len(table.owners))
	if err != nil {
		return nil, err
	}
	partitionCount := cmp.Or(options.PartitionCount, cursor.PartitionCount)
	isPartitionGiven := options.Partition != 0 || options.PartitionCount != 0
	if isPartitionGiven && (cursor.Partition != options.Partition || cursor.PartitionCount != partitionCount) {
		return nil, record.Errorf(record.CodeInvalidArgument,
			"the cursor belongs to partition %d of %d, not to partition %d of %d",
			cursor.Partition, cursor.PartitionCount, options.Partition, partitionCount)
	}
	return cursor, cursor.Filter.CheckRepeatedBy(filter, "the cursor")
}

// openPresent returns a cursor at the commit points of the shards of partition, as far as they answer.
// The positions that known has are kept, unless it is nil.
func (c *Client) openPresent(ctx context.Context, partition, known *change.Cursor) (*change.Cursor, error) {
	present := partition.NewPresent(known)
	if present.IsResolved() {
		return present, nil
	}
	_, err := c.openCursor(ctx, present)
	return present, err
}

// FollowChanges iterates over pages until ctx ends, an error occurs or the caller stops. It reads one
// page ahead. An idle stream gives an empty page after each options.Wait, which is 1 s for zero.
func (c *Client) FollowChanges(ctx context.Context, options ChangeOptions) iter.Seq2[ChangePage, error] {
	return followPages(ctx, options, c.ReadChanges)
}

func followPages(
	ctx context.Context, options ChangeOptions, readPage func(context.Context, ChangeOptions) (ChangePage, error),
) iter.Seq2[ChangePage, error] {
	return func(yield func(ChangePage, error) bool) {
		options, wait := options, cmp.Or(options.Wait, time.Second)
		// The first page comes at once, so that a new consumer can store its starting point.
		options.Wait = 0
		page, err := readPage(ctx, options)
		for err == nil {
			options.Cursor, options.Wait = page.Cursor, wait
			next := startPrefetch(ctx, func(ctx context.Context) (ChangePage, error) {
				return readPage(ctx, options)
			})
			if !yield(page, nil) {
				next.abandon()
				return
			}
			page, err = next.wait()
		}
		yield(ChangePage{}, err)
	}
}
