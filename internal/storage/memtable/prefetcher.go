package memtable

import (
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// SearchPrefetcher loads what a search of an Account will read, one dependent load at a time. A caller takes each step
// for several searches before the next, so that their misses of the processor's caches overlap.
type SearchPrefetcher struct {
	rows   *sortedRows
	target keySummary
	// The search goes on with the row at pivot, whose location is being loaded, unless that is nil.
	start, end, pivot int
	location          *rowLocation
	isFound           bool
}

// Start precedes a search of a for key, which belongs to that account. a must not change until the last Step.
func (p *SearchPrefetcher) Start(a *Account, key *row.Key) {
	const orderLineCount = 4
	*p = SearchPrefetcher{rows: &a.rows, target: summarizeKey(key.Collection, key.Name), end: len(a.rows.order)}
	prefetch.LoadSlice(a.rows.order[max(p.end-16*orderLineCount, 0):], 64*orderLineCount)
}

// Step reports whether there is another.
func (p *SearchPrefetcher) Step() (hasNextStep bool) {
	switch {
	case p.start >= p.end:
		return false
	case p.isFound:
		p.rows.prefetchEntry(p.location)
		p.end = p.start
		return false
	case p.location == nil:
		p.pivot = p.rows.selectFirstPivot()
	default:
		switch order := p.location.summary.compare(&p.target); {
		case order == 0:
			p.isFound = true
			prefetch.Load(&p.rows.entries[p.location.entry])
			return true
		case order < 0:
			p.start = p.pivot + 1
		default:
			p.end = p.pivot
		}
		if p.pivot = (p.start + p.end) / 2; p.start == p.end {
			return false
		}
	}
	p.location = &p.rows.locations[p.rows.order[p.pivot]]
	prefetch.Load(p.location)
	return true
}

// IsLikelyFound reports whether the steps have met a row that equals the key in the first bytes of its names.
func (p *SearchPrefetcher) IsLikelyFound() bool { return p.isFound }
