package reader

import (
	"errors"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// minGapRowCount is the number of consecutive tombstones that cost more than skipping them does.
	minGapRowCount = 128
	// maxGapCount bounds the Gaps of one account.
	maxGapCount = 128
)

// ErrUnknownGap reports that a read without a GapRecorder has met many consecutive tombstones.
var ErrUnknownGap = errors.New("the read must record the tombstones that it skips")

// Gaps are disjoint, ascending ranges of one account that hold no record, and once held many
// tombstones. A scan skips them, so only the first list after a mass deletion pays for it.
type Gaps []row.Range

// findOverlapping returns the gaps that overlap bounds.
func (g Gaps) findOverlapping(bounds *row.Range) row.Interval {
	start := sort.Search(len(g), func(index int) bool { return g[index].End.Compare(&bounds.Start) > 0 })
	return row.Interval{Start: start, End: start + sort.Search(len(g)-start, func(offset int) bool { return g[start+offset].Start.Compare(&bounds.End) >= 0 })}
}

// add inserts gap, which it retains, and joins those that overlap it.
func (g *Gaps) add(gap row.Range) {
	overlapping := g.findOverlapping(&gap)
	for _, other := range (*g)[overlapping.Start:overlapping.End] {
		if other.Start.Compare(&gap.Start) < 0 {
			gap.Start = other.Start
		}
		if other.End.Compare(&gap.End) > 0 {
			gap.End = other.End
		}
	}
	*g = slices.Replace(*g, overlapping.Start, overlapping.End, gap)
}

// Join returns the keys of g and newer, or only newer if those are too many gaps. It changes neither.
func (g Gaps) Join(newer Gaps) Gaps {
	joined := slices.Clone(g)
	for _, gap := range newer {
		joined.add(gap)
	}
	if len(joined) > maxGapCount {
		return newer
	}
	return joined
}

// Intersect returns the keys that are in both g and other.
func (g Gaps) Intersect(other Gaps) (result Gaps) {
	for _, gap := range g {
		overlapping := other.findOverlapping(&gap)
		for _, part := range other[overlapping.Start:overlapping.End] {
			result = append(result, gap.Intersect(&part))
		}
	}
	return result
}

// Exclude splits the gap that contains key, if there is one. At maxGapCount it keeps only the upper
// half, which is the large one if keys are written in ascending order.
func (g *Gaps) Exclude(key *row.Key) {
	index := sort.Search(len(*g), func(index int) bool { return (*g)[index].End.Compare(key) > 0 })
	if index == len(*g) || (*g)[index].Start.Compare(key) > 0 {
		return
	}
	excluded := getKeyRange(key)
	halves := []row.Range{{Start: (*g)[index].Start, End: excluded.Start}, {Start: excluded.End, End: (*g)[index].End}}
	if len(*g) >= maxGapCount {
		halves = halves[1:]
	}
	*g = slices.Replace(*g, index, index+1, slices.DeleteFunc(halves, func(half row.Range) bool { return half.IsEmpty() })...)
}

// getKeyRange returns the range of only key, in memory of its own.
func getKeyRange(key *row.Key) row.Range {
	start := key.Clone()
	return row.Range{Start: start, End: row.Key{Account: start.Account, Collection: start.Collection, Name: row.GetSuccessor(key.Name)}}
}

// GapRecorder collects the gaps that one read passes, even if that read does not finish.
type GapRecorder struct {
	found Gaps
	// open covers the tombstones and the known gaps since the last record, if isOpen.
	open   row.Range
	isOpen bool
}

// ListGaps returns the recorded gaps.
func (r *GapRecorder) ListGaps() Gaps { return r.found }

// extend adds the next range without a record, which ends after end if isInclusive.
func (r *GapRecorder) extend(start, end *row.Key, isInclusive, isReverse bool) {
	if r == nil {
		return
	}
	if isReverse || !r.isOpen {
		r.open.Start.Set(start)
	}
	if !isReverse || !r.isOpen {
		if r.open.End.Set(end); isInclusive {
			r.open.End.Name = append(r.open.End.Name, 0)
		}
	}
	r.isOpen = true
}

// close ends the open range, in which the read has visited tombstoneCount tombstones.
func (r *GapRecorder) close(tombstoneCount int) {
	if r == nil {
		return
	}
	if r.isOpen = false; tombstoneCount >= minGapRowCount && len(r.found) < maxGapCount {
		r.found.add(row.Range{Start: r.open.Start.Clone(), End: r.open.End.Clone()})
	}
}
