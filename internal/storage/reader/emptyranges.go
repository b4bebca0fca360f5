package reader

import (
	"errors"
	"slices"
	"sort"
	"unsafe"

	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// minEmptyRangeRowCount is the number of consecutive tombstones that cost more than skipping them does.
	minEmptyRangeRowCount = 128
	// maxEmptyRangeCount bounds the EmptyRanges of one account.
	maxEmptyRangeCount = 128
)

// ErrUnknownEmptyRange reports that a read without a EmptyRangeRecorder has met many consecutive tombstones.
var ErrUnknownEmptyRange = errors.New("the read must record the tombstones that it skips")

// EmptyRanges are disjoint, ascending ranges of one account that hold no record, and once held many
// tombstones. A scan skips them, so only the first list after a mass deletion pays for it.
type EmptyRanges []row.Range

// CountBytes estimates the memory of g.
func (g EmptyRanges) CountBytes() int64 {
	sizeBytes := cap(g) * int(unsafe.Sizeof(row.Range{}))
	for index := range g {
		for _, key := range [...]*row.Key{&g[index].Start, &g[index].End} {
			sizeBytes += cap(key.Account) + cap(key.Collection) + cap(key.Name)
		}
	}
	return int64(sizeBytes)
}

// findOverlapping returns the empty ranges that overlap bounds.
func (g EmptyRanges) findOverlapping(bounds *row.Range) row.Interval {
	start := sort.Search(len(g), func(index int) bool { return g[index].End.Compare(&bounds.Start) > 0 })
	return row.Interval{
		Start: start,
		End: start + sort.Search(len(g)-start, func(offset int) bool {
			return g[start+offset].Start.Compare(&bounds.End) >= 0
		}),
	}
}

// add inserts empty range, which it retains, and joins those that overlap it.
func (g *EmptyRanges) add(emptyRange row.Range) {
	overlapping := g.findOverlapping(&emptyRange)
	for _, other := range (*g)[overlapping.Start:overlapping.End] {
		if other.Start.Compare(&emptyRange.Start) < 0 {
			emptyRange.Start = other.Start
		}
		if other.End.Compare(&emptyRange.End) > 0 {
			emptyRange.End = other.End
		}
	}
	*g = slices.Replace(*g, overlapping.Start, overlapping.End, emptyRange)
}

// Join returns the keys of g and newer, or only newer if those are too many empty ranges. It changes neither.
func (g EmptyRanges) Join(newer EmptyRanges) EmptyRanges {
	joined := slices.Clone(g)
	for _, emptyRange := range newer {
		joined.add(emptyRange)
	}
	if len(joined) > maxEmptyRangeCount {
		return newer
	}
	return joined
}

// Intersect returns the keys that are in both g and other.
func (g EmptyRanges) Intersect(other EmptyRanges) (result EmptyRanges) {
	for _, emptyRange := range g {
		overlapping := other.findOverlapping(&emptyRange)
		for _, part := range other[overlapping.Start:overlapping.End] {
			result = append(result, emptyRange.Intersect(&part))
		}
	}
	return result
}

// Exclude splits the empty range that contains key, if there is one. At maxEmptyRangeCount it keeps only the upper
// half, which is the large one if keys are written in ascending order.
func (g *EmptyRanges) Exclude(key *row.Key) {
	index := sort.Search(len(*g), func(index int) bool { return (*g)[index].End.Compare(key) > 0 })
	if index == len(*g) || (*g)[index].Start.Compare(key) > 0 {
		return
	}
	excluded := getKeyRange(key)
	halves := []row.Range{{Start: (*g)[index].Start, End: excluded.Start}, {Start: excluded.End, End: (*g)[index].End}}
	if len(*g) >= maxEmptyRangeCount {
		halves = halves[1:]
	}
	*g = slices.Replace(*g, index, index+1, slices.DeleteFunc(halves, func(half row.Range) bool {
		return half.IsEmpty()
	})...)
}

// getKeyRange returns the range of only key, in memory of its own.
func getKeyRange(key *row.Key) row.Range {
	start := key.Clone()
	return row.Range{
		Start: start,
		End:   row.Key{Account: start.Account, Collection: start.Collection, Name: row.GetSuccessor(key.Name)},
	}
}

// EmptyRangeRecorder collects the empty ranges that one read passes, even if that read does not finish.
type EmptyRangeRecorder struct {
	found EmptyRanges
	// open covers the tombstones and the known empty ranges since the last record, if isOpen.
	open   row.Range
	isOpen bool
}

// ListEmptyRanges returns the recorded empty ranges.
func (r *EmptyRangeRecorder) ListEmptyRanges() EmptyRanges { return r.found }

// extend adds the next range without a record, which ends after end if isInclusive.
func (r *EmptyRangeRecorder) extend(start, end *row.Key, isInclusive, isReverse bool) {
	if r == nil {
		return
	}
	if isReverse || !r.isOpen {
		r.open.Start.Set(start)
	}
	if !isReverse || !r.isOpen {
		r.open.End.Set(end)
		if isInclusive {
			r.open.End.Name = append(r.open.End.Name, 0)
		}
	}
	r.isOpen = true
}

// close ends the open range, in which the read has visited tombstoneCount tombstones.
func (r *EmptyRangeRecorder) close(tombstoneCount int) {
	if r == nil {
		return
	}
	r.isOpen = false
	if tombstoneCount >= minEmptyRangeRowCount && len(r.found) < maxEmptyRangeCount {
		r.found.add(row.Range{Start: r.open.Start.Clone(), End: r.open.End.Clone()})
	}
}
