package client

import (
	"context"
	"errors"
	"iter"

	"github.com/wuhollow/qshard/internal/format/record"
)

// maxCollectionPassCount bounds the passes over a page of collections that arrives in parts.
const maxCollectionPassCount = 3

// Collections iterates over an account's non-empty collections in bytewise order. Each 1,000 of them are read at one
// revision. An error ends the iteration.
func (c *Client) Collections(ctx context.Context, account string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for after := ""; ; {
			names, hasMore, err := c.readCollectionPage(ctx, account, after)
			if err != nil {
				yield("", err)
				return
			}
			for _, after = range names {
				if !yield(after, nil) {
					return
				}
			}
			if !hasMore {
				return
			}
		}
	}
}

// readCollectionPage returns a full page or the last one, of one revision. An owner that is slow sends a page in
// parts, which fit together only if no write comes between them. But they fill its cache, so that the next pass
// usually needs only one.
func (c *Client) readCollectionPage(
	ctx context.Context, account, after string,
) (names []string, hasMore bool, err error) {
	isComplete := func() bool { return err != nil || !hasMore || len(names) >= record.MaxPageLimit }
	var revision Revision
	for range 1 + maxCollectionPassCount {
		if names, hasMore, err = c.readCollectionPart(ctx, account, after, record.MaxPageLimit); isComplete() {
			return names, hasMore, err
		}
		// Only a pass that has the revision before it is worth its other parts.
		for revision != "" && !isComplete() {
			reportProgress(ctx)
			var part []string
			part, hasMore, err = c.readCollectionPart(ctx, account, names[len(names)-1], record.MaxPageLimit-len(names))
			names = append(names, part...)
		}
		if err != nil {
			return nil, false, err
		}
		reportProgress(ctx)
		previous := revision
		if revision, err = c.GetAccountRevision(ctx, account); err != nil && !errors.Is(err, ErrNotFound) {
			return nil, false, err
		} else if previous != "" && revision == previous {
			return names, hasMore, nil
		}
		reportProgress(ctx)
	}
	return nil, false, record.Errorf(record.CodeUnavailable,
		"the account has changed during each of %d reads of its collections from the bucket", maxCollectionPassCount)
}

// readCollectionPart returns at least one name with hasMore.
func (c *Client) readCollectionPart(
	ctx context.Context, account, after string, limit int,
) (names []string, hasMore bool, _ error) {
	for ; ; reportProgress(ctx) {
		page, err := c.query(ctx, &record.Query{
			Kind: record.QueryCollections, Account: []byte(account), AcceptsCursorRow: true,
			Collection: []byte(after), Limit: limit,
		})
		// A part that has ended among expired records is repeated.
		if page.HasMore && page.Rows[0].IsCursor() {
			continue
		}
		for _, row := range page.Rows {
			names = append(names, string(row.Collection))
		}
		return names, page.HasMore, err
	}
}
