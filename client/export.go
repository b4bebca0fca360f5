package client

import (
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Export iterates over all records of an account at one revision, ordered by collection and key.
// An absent account gives ErrNotFound. If the owner loses the snapshot midway and the account has
// changed since, the iteration ends with ErrUnavailable, and the records so far are incomplete.
// It reads one page ahead of the caller.
func (c *Client) Export(ctx context.Context, account string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var prefetch sync.WaitGroup
		defer prefetch.Wait()
		defer cancel()
		query := record.Query{Kind: record.QueryExport, Account: []byte(account), Limit: record.MaxPageLimit}
		page, err := c.query(ctx, &query)
		for err == nil {
			current := page
			if current.HasMore {
				last := current.Rows[len(current.Rows)-1]
				query.Collection, query.Key, query.Snapshot = last.Collection, last.Key, current.Snapshot
				prefetch.Go(func() { page, err = c.continueExport(ctx, &query, current.Revision) })
			}
			if !yieldRows(current.Rows, yield) || !current.HasMore {
				return
			}
			prefetch.Wait()
		}
		yield(Record{}, err)
	}
}

func yieldRows(rows []record.Row, yield func(Record, error) bool) bool {
	for _, row := range rows {
		if !yield(Record{Collection: string(row.Collection), Key: string(row.Key), Revision: Revision(row.Revision.String()), Value: row.Value}, nil) {
			return false
		}
	}
	return true
}

// continueExport reads a later page. A revision determines an account's content, so a new snapshot
// with the same revision can replace one that a change of owner has discarded.
func (c *Client) continueExport(ctx context.Context, query *record.Query, revision record.Position) (record.Page, error) {
	page, err := c.query(ctx, query)
	if errors.Is(err, ErrRequestExpired) {
		query.Snapshot = 0
		page, err = c.query(ctx, query)
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrRequestExpired) || err == nil && page.Revision != revision {
		return record.Page{}, record.Errorf(record.CodeUnavailable, "the owner no longer holds the snapshot at revision %s, so the export must start again", revision)
	}
	return page, err
}
