package dedupe

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

type request struct {
	key     Key
	outcome Outcome
}

// Rows is a set of requests on their way into a table.
type Rows struct{ requests []request }

// CollectRows returns the requests in entries that have a timestamp of at least horizonMs.
func CollectRows(entries []record.Entry, horizonMs int64) *Rows {
	var requests []request
	for index, entry := range entries {
		var next request
		switch entry.Kind() {
		case record.EntryWrite:
			write := entry.Write()
			if write.ID.TimeMs() < horizonMs {
				continue
			}
			next.key, next.outcome = DescribeWrite(entry.Position(), &write, record.HashAccount(write.Account))
		case record.EntryRejection:
			if next.key, next.outcome = DescribeRejection(entry); next.key.TimeMs() < horizonMs {
				continue
			}
		default:
			continue
		}
		requests = append(slices.Grow(requests, len(entries)-index), next)
	}
	slices.SortFunc(requests, func(a, b request) int {
		return cmp.Or(cmp.Compare(a.key.high, b.key.high), cmp.Compare(a.key.low, b.key.low))
	})
	return &Rows{slices.CompactFunc(requests, func(a, b request) bool { return a.key == b.key })}
}

// search returns the index of the first request at or after key.
func (r *Rows) search(key *row.Key) int {
	var name [keyBytes]byte
	return sort.Search(len(r.requests), func(index int) bool {
		return key.IsRequest() && bytes.Compare(r.requests[index].key.appendTo(name[:0]), key.Name) >= 0
	})
}

// Iterate returns the request rows within bounds.
func (r *Rows) Iterate(bounds *row.Range) row.Iterator {
	start := r.search(&bounds.Start)
	return &rowIterator{requests: r.requests[start:max(start, r.search(&bounds.End))]}
}

type rowIterator struct {
	requests []request
	current  row.Row
}

func (i *rowIterator) Next() (*row.Row, error) {
	if len(i.requests) == 0 {
		return nil, nil
	}
	next := &i.requests[0]
	i.requests = i.requests[1:]
	i.current.Name = next.key.appendTo(i.current.Name[:0])
	i.current.Value = next.outcome.appendValue(i.current.Value[:0])
	i.current.Revision = next.outcome.Position()
	return &i.current, nil
}
