package record_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestQueryRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		query := record.Query{
			Kind:    record.QueryKind(rapid.IntRange(0, int(record.QueryRelease)).Draw(t, "kind")),
			Account: names.Draw(t, "account"), Collection: names.Draw(t, "collection"), Key: names.Draw(t, "key"),
			Limit: rapid.IntRange(1, record.MaxPageLimit).Draw(t, "limit"), Reverse: rapid.Bool().Draw(t, "reverse"),
			Shard: record.ShardID(rapid.Uint32().Draw(t, "shard")), Snapshot: rapid.Uint64().Draw(t, "snapshot"),
			Start: names.Draw(t, "start"), End: rapid.SliceOfN(rapid.Byte(), 0, record.MaxKeyBytes).Draw(t, "end"),
			KeysOnly:      rapid.Bool().Draw(t, "keysOnly"),
			IfNotRevision: rapid.Make[record.Position]().Draw(t, "ifNotRevision"),
			AtUs:          rapid.Int64().Draw(t, "atUs"),
			Timeout:       time.Duration(rapid.IntRange(0, 60_000).Draw(t, "timeoutMs")) * time.Millisecond,
		}
		if !query.Kind.NamesShard() {
			query.Shard, query.AcceptsExpiry = 0, rapid.Bool().Draw(t, "acceptsExpiry")
		}
		// These kinds encode AcceptsCursorRow in a field that they do not use.
		switch query.Kind {
		case record.QueryRecords:
			query.Snapshot, query.AcceptsCursorRow = 0, rapid.Bool().Draw(t, "acceptsCursorRow")
		case record.QueryCollections, record.QueryExport:
			query.Reverse, query.AcceptsCursorRow = false, rapid.Bool().Draw(t, "acceptsCursorRow")
		default:
		}
		if query.AtUs != 0 {
			query.CursorRevision = rapid.Make[record.Position]().Draw(t, "cursorRevision")
		}
		parsed, err := record.ParseQuery(record.AppendQuery(nil, &query))
		expectSame(t, []any{parsed, err}, []any{query, nil})
	})
}

func TestQueryWithoutTrailerParses(t *testing.T) {
	parsed, err := record.ParseQuery([]byte("\x01\x01a\x01c\x01k\x0a\x01\x00\x00"))
	expected := record.Query{
		Kind: record.QueryRecords, Account: []byte("a"), Collection: []byte("c"), Key: []byte("k"), Limit: 10,
		Reverse: true,
	}
	expectSame(t, []any{parsed, err}, []any{expected, nil})
}

func TestInvalidQueriesAreRefused(t *testing.T) {
	name := []byte("a")
	for _, query := range []record.Query{
		{Kind: 100, Account: name, Limit: 1},
		{Kind: record.QueryAtomic, Account: name, Key: name},
		{Kind: record.QueryAtomic, Account: name, Key: record.AppendAtomicRead(nil, record.Query{})},
		{
			Kind: record.QueryAtomic, Account: name,
			Key: record.AppendAtomicRead(nil, record.Query{Kind: record.QueryAtomic}),
		},
		{Kind: record.QueryRecord, Account: name, Collection: name},
		{Kind: record.QueryAccount},
		{Kind: record.QueryRecords, Account: name, Collection: name},
		{Kind: record.QueryRecords, Account: name, Collection: name, Limit: -1},
		{Kind: record.QueryRecords, Account: name, Collection: name, Limit: record.MaxPageLimit + 1},
		{Kind: record.QueryCollections, Account: name, Collection: []byte{0}, Limit: 1},
		{Kind: record.QueryExport, Account: name, Key: []byte{0}, Limit: 1},
		{Kind: record.QueryAccounts, Account: []byte{0}, Limit: 1},
	} {
		if _, err := record.ParseQuery(record.AppendQuery(nil, &query)); getCode(err) != record.CodeInvalidArgument {
			t.Errorf("query %+v gave error %v", query, err)
		}
	}
}

func encodePage(page record.Page) (encoded []byte) {
	for index := range page.Rows {
		encoded = record.AppendRow(encoded, &page.Rows[index])
	}
	return record.AppendPageTrailer(encoded, page.Revision, page.Snapshot, page.HasMore)
}

func TestPageRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		page := rapid.Make[record.Page]().Draw(t, "page")
		page.Timelines = nil // It is not encoded.
		for index := range page.Rows {
			page.Rows[index].Revision.Index >>= 1 // No log reaches the highest bit.
		}
		parsed, err := record.ParsePage(encodePage(page), nil)
		expectSame(t, []any{parsed, err}, []any{page, nil})
	})
	for _, size := range []int{0, record.PageTrailerBytes - 1, record.PageTrailerBytes + 1} {
		if _, err := record.ParsePage(make([]byte, size), nil); err == nil {
			t.Errorf("%d zero bytes were accepted as a page", size)
		}
	}
}

func TestErrorsMatchByCode(t *testing.T) {
	err := fmt.Errorf("write: %w", record.NewConditionError(2))
	for code := range record.CodeCount {
		if errors.Is(err, record.Errorf(code, "")) != (code == record.CodeConditionFailed) || code.String() == "" {
			t.Errorf("code %d (%s) has no name, or matches %v wrongly", code, code, err)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add(record.AppendQuery(nil, &record.Query{
		Kind: record.QueryRecords, Account: []byte("a"), Collection: []byte("c"), Limit: 1,
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if query, err := record.ParseQuery(encoded); err == nil {
			again, err := record.ParseQuery(record.AppendQuery(nil, &query))
			expectSame(t, []any{again, err}, []any{query, nil})
		}
	})
}

func FuzzParsePage(f *testing.F) {
	f.Add(encodePage(record.Page{Rows: []record.Row{{Key: []byte("k"), Value: []byte("v")}}, HasMore: true}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if page, err := record.ParsePage(encoded, nil); err == nil {
			again, err := record.ParsePage(encodePage(page), nil)
			expectSame(t, []any{again, err}, []any{page, nil})
		}
	})
}
