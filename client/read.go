package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Record is a stored value with the revision of the write that put it.
type Record struct {
	Collection, Key string
	Revision        Revision
	Value           []byte
}

// ListOptions selects a page of a collection.
type ListOptions struct {
	// Limit is the most records in a page: 100 for zero, and at most 1,000.
	Limit int
	// Cursor is the exclusive start, from Page.Cursor. Empty starts at the first record.
	Cursor string
	// Reverse lists in descending key order.
	Reverse bool
}

// Page is a part of a collection in bytewise key order.
type Page struct {
	Records []Record
	// Cursor continues the listing. It is empty on the last page.
	Cursor string
}

// Get returns a record, or ErrNotFound.
func (c *Client) Get(ctx context.Context, account, collection, key string) (Record, error) {
	k, err := newGetCall(account, collection, key)
	if err != nil {
		return Record{}, err
	}
	body, err := c.execute(ctx, k, nil)
	return decodeRecord(collection, key, body, err)
}

// GetAsync is the asynchronous form of Get.
func (c *Client) GetAsync(account, collection, key string, deadline time.Time, done func(Record, error)) {
	k, err := newGetCall(account, collection, key)
	if err != nil {
		done(Record{}, err)
		return
	}
	k.onRecord, k.collection, k.key = done, collection, key
	c.start(k, time.Now(), deadline)
}

// GetAccountRevision returns the revision of an account's last write, or ErrNotFound if the account
// was never written or is deleted.
func (c *Client) GetAccountRevision(ctx context.Context, account string) (Revision, error) {
	page, err := c.query(ctx, &record.Query{Kind: record.QueryAccount, Account: []byte(account)})
	if err != nil {
		return "", err
	}
	return Revision(page.Revision.String()), nil
}

// List returns one page of a collection. An absent account or collection gives an empty page.
func (c *Client) List(ctx context.Context, account, collection string, options ListOptions) (Page, error) {
	k, err := newListCall(account, collection, options)
	if err != nil {
		return Page{}, err
	}
	body, err := c.execute(ctx, k, nil)
	return decodePage(collection, body, err)
}

// ListAsync is the asynchronous form of List.
func (c *Client) ListAsync(account, collection string, options ListOptions, deadline time.Time, done func(Page, error)) {
	k, err := newListCall(account, collection, options)
	if err != nil {
		done(Page{}, err)
		return
	}
	k.onPage, k.collection = done, collection
	c.start(k, time.Now(), deadline)
}

// Records iterates over a collection from options.Cursor to its end, in pages of options.Limit.
// Each page is read at its own revision. An error ends the iteration.
func (c *Client) Records(ctx context.Context, account, collection string, options ListOptions) iter.Seq2[Record, error] {
	return iteratePages(options.Cursor, func(cursor string) ([]Record, string, error) {
		page, err := c.List(ctx, account, collection, ListOptions{Limit: options.Limit, Cursor: cursor, Reverse: options.Reverse})
		return page.Records, page.Cursor, err
	})
}

// Collections iterates over an account's non-empty collections in bytewise order. An error ends the
// iteration.
func (c *Client) Collections(ctx context.Context, account string) iter.Seq2[string, error] {
	return iteratePages("", func(cursor string) (names []string, next string, err error) {
		page, err := c.query(ctx, &record.Query{
			Kind: record.QueryCollections, Account: []byte(account), Collection: []byte(cursor), Limit: record.MaxPageLimit,
		})
		for _, row := range page.Rows {
			names = append(names, string(row.Collection))
		}
		if page.HasMore {
			next = names[len(names)-1]
		}
		return names, next, err
	})
}

// iteratePages concatenates the pages of fetchPage, which returns an empty cursor with the last one.
func iteratePages[T any](firstCursor string, fetchPage func(cursor string) ([]T, string, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for cursor := firstCursor; ; {
			elements, next, err := fetchPage(cursor)
			if err != nil {
				var zero T
				yield(zero, err)
				return
			}
			for _, element := range elements {
				if !yield(element, nil) {
					return
				}
			}
			if cursor = next; cursor == "" {
				return
			}
		}
	}
}

func newGetCall(account, collection, key string) (*call, error) {
	return newQueryCall(&record.Query{Kind: record.QueryRecord, Account: []byte(account), Collection: []byte(collection), Key: []byte(key)})
}

func newListCall(account, collection string, options ListOptions) (*call, error) {
	return newQueryCall(&record.Query{
		Kind: record.QueryRecords, Account: []byte(account), Collection: []byte(collection), Key: []byte(options.Cursor),
		Limit: cmp.Or(options.Limit, record.DefaultPageLimit), Reverse: options.Reverse,
	})
}

func newQueryCall(query *record.Query) (*call, error) {
	if err := query.Validate(); err != nil {
		return nil, err
	}
	k := newCall(wire.FrameQuery)
	k.frame, k.shardHash = wire.EndFrame(record.AppendQuery(k.frame, query), 0), record.HashAccount(query.Account)
	if query.Kind == record.QueryAccounts {
		k.shardHash = uint64(query.Shard)
	}
	return k, nil
}

func (c *Client) query(ctx context.Context, query *record.Query) (record.Page, error) {
	k, err := newQueryCall(query)
	if err != nil {
		return record.Page{}, err
	}
	body, err := c.execute(ctx, k, nil)
	return decodeRows(nil, body, err)
}

// decodeRows returns the zero page with any error, and at least one row with HasMore.
func decodeRows(scratch []record.Row, body []byte, err error) (record.Page, error) {
	if err != nil {
		return record.Page{}, err
	}
	page, err := record.ParsePage(body, scratch)
	if err != nil {
		return record.Page{}, newMalformedReplyError(err)
	}
	if page.HasMore && len(page.Rows) == 0 {
		return record.Page{}, newMalformedReplyError(errors.New("an empty page has a continuation"))
	}
	return page, nil
}

func decodeRecord(collection, key string, body []byte, err error) (Record, error) {
	var scratch [1]record.Row
	page, err := decodeRows(scratch[:], body, err)
	if err != nil {
		return Record{}, err
	}
	if len(page.Rows) != 1 {
		return Record{}, newMalformedReplyError(fmt.Errorf("it has %d rows, expected 1", len(page.Rows)))
	}
	return Record{Collection: collection, Key: key, Revision: Revision(page.Rows[0].Revision.String()), Value: page.Rows[0].Value}, nil
}

func decodePage(collection string, body []byte, err error) (Page, error) {
	var scratch [record.DefaultPageLimit]record.Row
	rows, err := decodeRows(scratch[:], body, err)
	if err != nil {
		return Page{}, err
	}
	page := Page{Records: make([]Record, len(rows.Rows))}
	for index, row := range rows.Rows {
		page.Records[index] = Record{Collection: collection, Key: string(row.Key), Revision: Revision(row.Revision.String()), Value: row.Value}
	}
	if rows.HasMore {
		page.Cursor = page.Records[len(page.Records)-1].Key
	}
	return page, nil
}
