package sim

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// accountVersion is the sequential model of one account. It shares no code with package storage.
type accountVersion struct {
	// position is that of the account's last write, which may have deleted it.
	position record.Position
	exists   bool
	// rows is sorted and immutable.
	rows []record.Row
}

func searchRows(rows []record.Row, collection, key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(rows, record.Row{Collection: collection, Key: key}, func(a, b record.Row) int {
		return cmp.Or(bytes.Compare(a.Collection, b.Collection), bytes.Compare(a.Key, b.Key))
	})
}

// executeQuery returns the page that query must give, or false for "not found".
func (v accountVersion) executeQuery(query *record.Query) (page record.Page, isFound bool) {
	switch query.Kind {
	case record.QueryRecord:
		index, found := searchRows(v.rows, query.Collection, query.Key)
		if found {
			page.Rows = v.rows[index : index+1]
		}
		return page, found
	case record.QueryAccount, record.QueryWait:
		return record.Page{Revision: v.position}, v.exists
	case record.QueryExport:
		page = record.Page{Rows: v.rows, Revision: v.position}
	case record.QueryCollections:
		for _, row := range v.rows {
			if bytes.Compare(row.Collection, query.Collection) > 0 {
				page.Rows = append(page.Rows, record.Row{Collection: row.Collection})
			}
		}
		page.Rows = slices.CompactFunc(page.Rows, areRowsEqual)
	default:
		page.Rows = slices.DeleteFunc(slices.Clone(v.rows), func(row record.Row) bool {
			order := bytes.Compare(row.Key, query.Key)
			isOutside := bytes.Compare(row.Key, query.Start) < 0 ||
				len(query.End) > 0 && bytes.Compare(row.Key, query.End) >= 0
			return isOutside || !bytes.Equal(row.Collection, query.Collection) ||
				len(query.Key) > 0 && (order == 0 || order > 0 == query.Reverse)
		})
		if query.Reverse {
			slices.Reverse(page.Rows)
		}
	}
	page.HasMore, page.Rows = len(page.Rows) > query.Limit, page.Rows[:min(len(page.Rows), query.Limit)]
	return page, v.exists || query.Kind != record.QueryExport
}

func (v accountVersion) matchesReply(query *record.Query, reply *wire.Reply) bool {
	if query.Kind == record.QueryAtomic {
		return v.matchesAtomicReply(query, reply)
	}
	expected, isFound := v.executeQuery(query)
	if !isFound || reply.Failure != nil {
		return !isFound && reply.Failure != nil && reply.Failure.Code == record.CodeNotFound
	}
	page, err := record.ParsePage(reply.Body, nil)
	hasRevision := query.Kind == record.QueryAccount || query.Kind == record.QueryExport ||
		query.Kind == record.QueryWait
	return err == nil && (!hasRevision || page.Revision == expected.Revision) && page.HasMore == expected.HasMore &&
		slices.EqualFunc(page.Rows, expected.Rows, areRowsEqual)
}

func areRowsEqual(a, b record.Row) bool {
	return bytes.Equal(a.Collection, b.Collection) && bytes.Equal(a.Key, b.Key) &&
		bytes.Equal(a.Value, b.Value) && a.Revision == b.Revision && a.ExpiresAtMs == b.ExpiresAtMs
}
