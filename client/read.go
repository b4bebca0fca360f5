package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Record is a stored value with the revision of the write that put it.
type Record struct {
	Collection, Key string
	Revision        Revision
	Value           []byte
	// ExpiresAt is zero unless the record expires.
	ExpiresAt time.Time
}

func decodeExpiry(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

// ListOptions selects a page of a collection.
type ListOptions struct {
	// Limit is the most records in a page: 100 for zero, and at most 1,000.
	Limit int
	// Cursor is the exclusive start, from Page.Cursor. Empty starts at the first record.
	Cursor string
	// Reverse lists in descending key order.
	Reverse bool
	// Start is the lowest key to list, and End the lowest not to list, in either direction. Prefix
	// narrows the range to the keys that begin with it. Empty is no bound. Later pages repeat them.
	Start, End, Prefix string
	// KeysOnly leaves each Record.Value nil.
	KeysOnly bool
}

// getBounds returns the intersection of the range and the prefix.
func (o *ListOptions) getBounds() (start, end string, err error) {
	for index, bound := range [...]string{o.Start, o.End, o.Prefix} {
		name := [...]string{"start", "end", "prefix"}[index]
		if len(bound) > record.MaxKeyBytes {
			return "", "", record.Errorf(record.CodeTooLarge, "%s has %d bytes, the limit is %d",
				name, len(bound), record.MaxKeyBytes)
		}
	}
	if !utf8.ValidString(o.Prefix) {
		return "", "", record.Errorf(record.CodeInvalidArgument, "prefix is not valid UTF-8")
	}
	if o.Prefix == "" {
		return o.Start, o.End, nil
	}
	// UTF-8 has no byte 0xff, so this cannot overflow.
	prefixEnd := []byte(o.Prefix)
	prefixEnd[len(prefixEnd)-1]++
	return max(o.Start, o.Prefix), min(cmp.Or(o.End, string(prefixEnd)), string(prefixEnd)), nil
}

// Page is a part of a collection in bytewise key order.
type Page struct {
	Records []Record
	// Cursor continues the listing. It is empty on the last page. While very many records expire, a page with a Cursor
	// can have few records or none.
	Cursor string
}

// Get returns a record, or ErrNotFound.
func (c *Client) Get(ctx context.Context, account, collection, key string) (Record, error) {
	stored, _, err := c.GetIfChanged(ctx, account, collection, key, "")
	return stored, err
}

// GetIfChanged is Get for a caller that has the value of a revision. If the record still has that
// revision, its value is neither sent nor returned.
func (c *Client) GetIfChanged(
	ctx context.Context, account, collection, key string, known Revision,
) (_ Record, isChanged bool, err error) {
	knownRevision, err := parseCondition(known)
	if err != nil {
		return Record{}, false, err
	}
	query := newGetQuery(account, collection, key)
	query.IfNotRevision = knownRevision.Position
	k, err := newQueryCall(&query, getDeadline(ctx))
	if err != nil {
		return Record{}, false, err
	}
	reply, err := c.fetchReservedReply(ctx, k)
	stored, err := decodeRecord(collection, key, reply, err)
	if err != nil || known == "" {
		return stored, err == nil, err
	}
	switch actual, _ := record.ParseRevision(string(stored.Revision)); {
	case knownRevision.Matches(actual):
		stored.Value = nil
		return stored, false, nil
	case knownRevision.Position == actual.Position:
		// The known revision is of another timeline, and the node has omitted the value for its position.
		return c.GetIfChanged(ctx, account, collection, key, "")
	}
	return stored, true, nil
}

// GetAsync is the asynchronous form of Get.
func (c *Client) GetAsync(account, collection, key string, deadline time.Time, done func(Record, error)) {
	k, err := newQueryCall(new(newGetQuery(account, collection, key)), deadline)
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
	return formatRevision(page.Timelines, page.Revision), nil
}

// List returns one page of a collection. An absent account or collection gives an empty page.
func (c *Client) List(ctx context.Context, account, collection string, options ListOptions) (Page, error) {
	k, err := newListCall(account, collection, options, getPageDeadline(ctx))
	if err != nil {
		return Page{}, err
	}
	reply, err := c.fetchReservedReply(ctx, k)
	return decodePage(collection, options.KeysOnly, reply, err)
}

// ListAsync is the asynchronous form of List.
func (c *Client) ListAsync(
	account, collection string, options ListOptions, deadline time.Time, done func(Page, error),
) {
	k, err := newListCall(account, collection, options, deadline)
	if err != nil {
		done(Page{}, err)
		return
	}
	k.onPage, k.collection, k.isKeysOnly = done, collection, options.KeysOnly
	c.start(k, time.Now(), deadline)
}

// Records iterates over a collection from options.Cursor to its end, in pages of options.Limit.
// Each page is read at its own revision, in a long iteration one page ahead of the caller. An error
// ends the iteration.
func (c *Client) Records(
	ctx context.Context, account, collection string, options ListOptions,
) iter.Seq2[Record, error] {
	return iteratePages(ctx, options.Cursor, func(ctx context.Context, cursor string) (cursorPage[Record], error) {
		pageOptions := options
		pageOptions.Cursor = cursor
		page, err := c.List(ctx, account, collection, pageOptions)
		return cursorPage[Record]{page.Records, page.Cursor}, err
	})
}

func newGetQuery(account, collection, key string) record.Query {
	return record.Query{
		Kind: record.QueryRecord, Account: []byte(account), Collection: []byte(collection), Key: []byte(key),
	}
}

func newListCall(account, collection string, options ListOptions, deadline time.Time) (*call, error) {
	query, err := newListQuery(account, collection, options)
	if err != nil {
		return nil, err
	}
	query.AcceptsCursorRow = true
	return newQueryCall(&query, deadline)
}

func newListQuery(account, collection string, options ListOptions) (record.Query, error) {
	start, end, err := options.getBounds()
	return record.Query{
		Kind: record.QueryRecords, Account: []byte(account),
		Collection: []byte(collection), Key: []byte(options.Cursor),
		Limit: cmp.Or(options.Limit, record.DefaultPageLimit), Reverse: options.Reverse,
		Start: []byte(start), End: []byte(end), KeysOnly: options.KeysOnly,
	}, err
}

func newQueryCall(query *record.Query, deadline time.Time) (*call, error) {
	// A longer call gets the owner's default for each attempt, except atomic reads, whose repeat begins anew.
	query.Timeout = time.Until(cmp.Or(deadline, noDeadline))
	if query.Timeout > record.DefaultQueryTimeout && query.Kind != record.QueryAtomic {
		query.Timeout = 0
	}
	query.AcceptsExpiry = true
	if err := query.Validate(); err != nil {
		return nil, err
	}
	k := newCall(wire.FrameQuery)
	k.IsCancelable = true
	k.isStep = query.Kind == record.QueryExport && query.Snapshot != 0 || query.Kind == record.QueryRelease ||
		query.CursorRevision != (record.Position{})
	k.Frame, k.ShardHash = wire.EndFrame(record.AppendQuery(k.Frame, query), 0), record.HashAccount(query.Account)
	// One pooled buffer holds both.
	buffer := record.AppendQueryIdentity(k.Frame, *query)
	k.Frame, k.Identity = buffer[:len(k.Frame)], buffer[len(k.Frame):]
	if query.Kind.NamesShard() {
		k.ShardHash = uint64(query.Shard)
	}
	return k, nil
}

func (c *Client) query(ctx context.Context, query *record.Query) (record.Page, error) {
	deadline := getDeadline(ctx)
	if query.AcceptsCursorRow {
		deadline = getPageDeadline(ctx)
	}
	k, err := newQueryCall(query, deadline)
	if err != nil {
		return record.Page{}, err
	}
	reply, err := c.fetchReply(ctx, k, nil)
	return decodeRows(nil, reply, err)
}

// decodeRows returns the zero page with any error, and at least one row with HasMore.
func decodeRows(scratch []record.Row, reply nodeReply, err error) (record.Page, error) {
	if err != nil {
		return record.Page{}, explainUnknownQuery(err)
	}
	page, err := record.ParsePage(reply.body, scratch)
	page.Timelines = reply.timelines
	if err != nil {
		return record.Page{}, newMalformedReplyError(err)
	}
	if page.HasMore && len(page.Rows) == 0 {
		return record.Page{}, newMalformedReplyError(errors.New("an empty page has a continuation"))
	}
	return page, nil
}

func decodeRecord(collection, key string, reply nodeReply, err error) (Record, error) {
	var scratch [1]record.Row
	page, err := decodeRows(scratch[:], reply, err)
	if err != nil {
		return Record{}, err
	}
	if len(page.Rows) != 1 {
		return Record{}, newMalformedReplyError(fmt.Errorf("it has %d rows, expected 1", len(page.Rows)))
	}
	return Record{
		Collection: collection, Key: key, Value: page.Rows[0].Value,
		Revision:  formatRevision(page.Timelines, page.Rows[0].Revision),
		ExpiresAt: decodeExpiry(page.Rows[0].ExpiresAtMs),
	}, nil
}

// rowScratches spares each caller's goroutine the growth of its stack.
var rowScratches = sync.Pool{New: func() any { return new([record.DefaultPageLimit]record.Row) }}

func decodePage(collection string, isKeysOnly bool, reply nodeReply, err error) (Page, error) {
	scratch := rowScratches.Get().(*[record.DefaultPageLimit]record.Row)
	defer rowScratches.Put(scratch)
	rows, err := decodeRows(scratch[:], reply, err)
	if err != nil {
		return Page{}, err
	}
	if rows.HasMore && rows.Rows[0].IsCursor() {
		return Page{Records: []Record{}, Cursor: string(rows.Rows[0].Key)}, nil
	}
	// All keys and revisions share one allocation.
	var text strings.Builder
	textBytes := 0
	for index := range rows.Rows {
		textBytes += len(rows.Rows[index].Key) + record.MaxRevisionBytes
	}
	text.Grow(textBytes)
	addText := func(data []byte) string {
		text.Write(data)
		return text.String()[text.Len()-len(data):]
	}
	page, revision := Page{Records: make([]Record, len(rows.Rows))}, make([]byte, 0, record.MaxRevisionBytes)
	for index, row := range rows.Rows {
		if isKeysOnly {
			row.Value = nil
		}
		page.Records[index] = Record{
			Collection: collection, Key: addText(row.Key), Value: row.Value, ExpiresAt: decodeExpiry(row.ExpiresAtMs),
			Revision: Revision(addText(record.AppendRevision(revision, rows.Timelines.GetRevision(row.Revision)))),
		}
	}
	if rows.HasMore {
		page.Cursor = strings.Clone(page.Records[len(page.Records)-1].Key)
	}
	return page, nil
}
