package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// A listing queries a window of consecutive shards at once. The window starts at one shard,
	// which fills the page in a large cluster, and grows while shards turn out to be sparse.
	windowGrowthFactor  = 8
	maxWindowShardCount = 512
	// minShardRowLimit is the fewest rows requested from each shard of a wide window.
	minShardRowLimit = 16
)

// Account is an existing account with the revision of its last write.
type Account struct {
	Name     string
	Revision Revision
}

// AccountPage is a part of the list of accounts, which is ordered by shard and then by name.
type AccountPage struct {
	Accounts []Account
	// Cursor is opaque, and continues the listing. It is empty on the last page.
	Cursor string
}

// ListAccounts returns up to limit accounts (100 for zero, at most 1,000) after cursor. A listing
// returns exactly once each account that exists throughout it. After a switchover into another shard count,
// cursor gives ErrCursorExpired.
func (c *Client) ListAccounts(ctx context.Context, limit int, cursor string) (AccountPage, error) {
	return c.listAccounts(ctx, limit, cursor, listingOptions{})
}

type listingOptions struct {
	// onCorrupt, unless nil, gets the error of the damaged accounts, which are then skipped.
	onCorrupt func(error)
	// usesShortCursors accepts and returns cursors without a shard count.
	usesShortCursors bool
}

func (c *Client) listAccounts(
	ctx context.Context, limit int, cursor string, options listingOptions,
) (AccountPage, error) {
	after, err := parseAccountCursor(cursor)
	if err != nil {
		return AccountPage{}, err
	}
	query := record.Query{
		Kind: record.QueryAccounts, Account: after.name, Limit: cmp.Or(limit, record.DefaultPageLimit),
	}
	if err := query.Validate(); err != nil {
		return AccountPage{}, err
	}
	return runOnPrimary(ctx, c, func(ctx context.Context, table *routeTable) (AccountPage, error) {
		if cursor != "" {
			if err := after.checkOrder(table, options.usesShortCursors); err != nil {
				return AccountPage{}, err
			}
			query.Shard = table.selectShard(record.HashAccount(after.name))
		}
		// One account beyond the page tells whether it is the last.
		accounts, err := c.collectAccounts(ctx, query, query.Limit+1, len(table.owners), options.onCorrupt)
		if err != nil || len(accounts) <= query.Limit {
			return AccountPage{Accounts: accounts}, err
		}
		next := accountCursor{name: []byte(accounts[query.Limit-1].Name)}
		if !options.usesShortCursors {
			next.shardCount = len(table.owners)
		}
		return AccountPage{Accounts: accounts[:query.Limit], Cursor: next.String()}, nil
	})
}

// Accounts iterates over all accounts. An error ends the iteration. ErrDataCorrupt comes only after all accounts
// whose revisions are intact.
func (c *Client) Accounts(ctx context.Context) iter.Seq2[Account, error] {
	return func(yield func(Account, error) bool) {
		var corruption error
		fetchPage := func(ctx context.Context, cursor string) (cursorPage[Account], error) {
			page, err := c.listAccounts(ctx, record.MaxPageLimit, cursor,
				listingOptions{onCorrupt: func(err error) { corruption = err }})
			return cursorPage[Account]{page.Accounts, page.Cursor}, err
		}
		for account, err := range iteratePages(ctx, "", fetchPage) {
			if !yield(account, err) || err != nil {
				return
			}
		}
		if corruption != nil {
			yield(Account{}, record.Errorf(record.CodeDataCorrupt,
				"only damaged accounts are missing: %s", record.ConvertError(corruption).Message))
		}
	}
}

// collectAccounts reads from the position of next until it has at least count accounts or has passed
// the last shard.
func (c *Client) collectAccounts(
	ctx context.Context, next record.Query, count, shardCount int, onCorrupt func(error),
) ([]Account, error) {
	var accounts []Account
	for width := 1; int(next.Shard) < shardCount; {
		missingCount := count - len(accounts)
		next.Limit = min(missingCount, max(minShardRowLimit, 4*missingCount/width), record.MaxPageLimit)
		window := c.queryWindow(ctx, next, min(width, shardCount-int(next.Shard)))
		width = min(width*windowGrowthFactor, maxWindowShardCount)
		for _, result := range window {
			if onCorrupt != nil && errors.Is(result.err, ErrDataCorrupt) {
				onCorrupt(result.err)
				result.page, result.err = c.queryIntactAccounts(ctx, next)
			}
			if result.err != nil {
				return nil, result.err
			}
			for _, row := range result.page.Rows {
				revision := formatRevision(result.page.Timelines, row.Revision)
				accounts = append(accounts, Account{Name: string(row.Key), Revision: revision})
			}
			if len(accounts) >= count {
				return accounts, nil
			}
			if result.page.HasMore {
				next.Account, width = []byte(accounts[len(accounts)-1].Name), 1
				break
			}
			next.Shard, next.Account = next.Shard+1, nil
		}
	}
	return accounts, nil
}

// queryIntactAccounts repeats a query that has met damage. The page is empty if the whole shard is corrupt, or its
// owner has an earlier release, which does not know the kind.
func (c *Client) queryIntactAccounts(ctx context.Context, query record.Query) (record.Page, error) {
	query.Kind = record.QueryIntactAccounts
	page, err := c.query(ctx, &query)
	if errors.Is(err, ErrDataCorrupt) || errors.Is(err, ErrInvalidArgument) {
		return record.Page{}, nil
	}
	return page, err
}

type shardResult struct {
	page record.Page
	err  error
}

// queryWindow runs first, and the same query without a cursor on the following shards, in parallel.
func (c *Client) queryWindow(ctx context.Context, first record.Query, width int) []shardResult {
	results := make([]shardResult, width)
	var queries sync.WaitGroup
	for index := range results {
		query := first
		if index > 0 {
			query.Shard, query.Account = first.Shard+record.ShardID(index), nil
		}
		queries.Go(func() { results[index].page, results[index].err = c.query(ctx, &query) })
	}
	queries.Wait()
	return results
}
