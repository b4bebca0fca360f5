package dedupe

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// Rows is a set of requests on their way into a table.
type Rows struct {
	requests  []Request
	nameBytes int
}

// NewRows sorts a copy of the requests that have a timestamp of at least horizonMs. hasFullKeys requires cluster
// version 6.
func NewRows(requests []Request, horizonMs int64, hasFullKeys bool) *Rows {
	// A standby's writes without a request have the timestamp 0, whose keys belong to the history's commit times.
	horizonMs = max(horizonMs, 1)
	requests = slices.DeleteFunc(slices.Clone(requests), func(request Request) bool {
		return request.Key.TimeMs() < horizonMs
	})
	slices.SortFunc(requests, func(a, b Request) int {
		if a.Key.high != b.Key.high {
			return cmp.Compare(a.Key.high, b.Key.high)
		}
		return cmp.Or(cmp.Compare(a.Key.low, b.Key.low), cmp.Compare(a.Key.accountHash, b.Key.accountHash))
	})
	requests = slices.CompactFunc(requests, func(a, b Request) bool {
		return a.Key == b.Key || !hasFullKeys && a.Key.high == b.Key.high && a.Key.low == b.Key.low
	})
	if hasFullKeys {
		return &Rows{requests, keyBytes}
	}
	return &Rows{requests, shortKeyBytes}
}

// ListResultsRows returns, in key order, a row for each of entries that has results. The rows alias entries.
func ListResultsRows(entries []record.Entry) (rows []row.Row) {
	for _, entry := range entries {
		if results := entry.GetResults(); len(results) > 0 {
			write := entry.Write()
			key := NewKey(write.ID, record.HashAccount(write.Account)).GetResultsKey(write.Account)
			rows = append(rows, row.Row{Key: key, Value: results, Revision: entry.Position()})
		}
	}
	row.SortVersions(rows)
	return rows
}

// search returns the index of the first request at or after key.
func (r *Rows) search(key *row.Key) int {
	var name [keyBytes]byte
	return sort.Search(len(r.requests), func(index int) bool {
		return key.IsRequest() && bytes.Compare(r.requests[index].Key.appendTo(name[:0], r.nameBytes), key.Name) >= 0
	})
}

// Iterate returns the request rows within bounds.
func (r *Rows) Iterate(bounds *row.Range) row.Iterator {
	start := r.search(&bounds.Start)
	return &rowIterator{requests: r.requests[start:max(start, r.search(&bounds.End))], nameBytes: r.nameBytes}
}

type rowIterator struct {
	requests  []Request
	nameBytes int
	current   row.Row
}

func (i *rowIterator) Next() (*row.Row, error) {
	if len(i.requests) == 0 {
		return nil, nil
	}
	next := &i.requests[0]
	i.requests = i.requests[1:]
	i.current.Name = next.Key.appendTo(i.current.Name[:0], i.nameBytes)
	i.current.Value = next.Outcome.appendValue(i.current.Value[:0])
	i.current.Revision = next.Outcome.Position()
	return &i.current, nil
}
