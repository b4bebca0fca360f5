package reader

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"unsafe"

	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// minEmptyRangeRowCount consecutive tombstones make a read record empty ranges. It then keeps each that has cost
	// as much as a seek.
	minEmptyRangeRowCount = 128
	// A scan seeks past an empty range after minSkippingRowCount tombstones, since puts can leave ranges without any.
	minSkippingRowCount = 8
	// maxEmptyRangeBytes bounds the EmptyRanges of one account. It fits those between the records of several pages.
	maxEmptyRangeBytes = 1 << 20
)

// ErrUnknownEmptyRange reports that a read without a EmptyRangeRecorder has met many consecutive tombstones.
var ErrUnknownEmptyRange = errors.New("the read must record the tombstones that it skips")

// EmptyRanges are disjoint, ascending ranges of one account that hold no record, and once held many
// tombstones. A scan skips them, so only the first list after a mass deletion pays for it. A put splits a range, and
// the record's deletion joins the halves again, so they also follow a queue with random keys.
type EmptyRanges struct {
	// Clones share the elements, which are immutable.
	ranges    []*row.Range
	sizeBytes int64
}

// NewEmptyRanges returns the keys of only, which it retains.
func NewEmptyRanges(only row.Range) (g EmptyRanges) {
	g.add(only)
	return g
}

// Clone returns ranges that later changes of g do not affect.
func (g EmptyRanges) Clone() EmptyRanges { return EmptyRanges{slices.Clone(g.ranges), g.sizeBytes} }

// CountCloneBytes returns the memory that a Clone adds.
func (g EmptyRanges) CountCloneBytes() int64 {
	return int64(len(g.ranges)) * int64(unsafe.Sizeof(g.ranges[0]))
}

// CountBytes estimates the memory of g, which is 0 without a range.
func (g EmptyRanges) CountBytes() int64 { return g.sizeBytes }

func countRangeBytes(r *row.Range) int64 {
	sizeBytes := int(unsafe.Sizeof(*r) + 2*unsafe.Sizeof(r))
	for _, key := range [...]*row.Key{&r.Start, &r.End} {
		sizeBytes += cap(key.Account) + cap(key.Collection) + cap(key.Name)
	}
	return int64(sizeBytes)
}

func (g *EmptyRanges) replace(replaced row.Interval, added ...*row.Range) {
	for _, r := range g.ranges[replaced.Start:replaced.End] {
		g.sizeBytes -= countRangeBytes(r)
	}
	for _, r := range added {
		g.sizeBytes += countRangeBytes(r)
	}
	g.ranges = slices.Replace(g.ranges, replaced.Start, replaced.End, added...)
}

// findTouching returns the empty ranges that overlap bounds, or end or begin next to it.
func (g EmptyRanges) findTouching(bounds *row.Range) row.Interval {
	start := sort.Search(len(g.ranges), func(index int) bool { return g.ranges[index].End.Compare(&bounds.Start) >= 0 })
	return row.Interval{
		Start: start,
		End: start + sort.Search(len(g.ranges)-start, func(offset int) bool {
			return g.ranges[start+offset].Start.Compare(&bounds.End) > 0
		}),
	}
}

// findContaining returns the empty range that contains key, or nil, and its index.
func (g EmptyRanges) findContaining(key *row.Key) (_ *row.Range, index int) {
	index = sort.Search(len(g.ranges), func(index int) bool { return g.ranges[index].End.Compare(key) > 0 })
	if index == len(g.ranges) || g.ranges[index].Start.Compare(key) > 0 {
		return nil, 0
	}
	return g.ranges[index], index
}

// findIsolatedKey returns the key that alone separates the empty range which ends at key, in the direction isReverse,
// from the next one, and that next one. It returns nil otherwise.
func (g EmptyRanges) findIsolatedKey(key *row.Key, isReverse bool) (isolated *row.Key, next *row.Range) {
	lowerIndex := g.findTouching(&row.Range{Start: *key, End: *key}).Start
	if isReverse {
		lowerIndex--
	}
	if lowerIndex < 0 || lowerIndex+1 >= len(g.ranges) {
		return nil, nil
	}
	lower, upper := g.ranges[lowerIndex], g.ranges[lowerIndex+1]
	name, isNextName := bytes.CutSuffix(upper.Start.Name, []byte{0})
	if !isNextName || lower.End.Compare(&row.Key{
		Account: upper.Start.Account, Collection: upper.Start.Collection, Name: name,
	}) != 0 {
		return nil, nil
	}
	if isReverse {
		return &lower.End, lower
	}
	return &lower.End, upper
}

// add inserts emptyRange, which it retains, and joins those that touch it.
func (g *EmptyRanges) add(emptyRange row.Range) {
	touching := g.findTouching(&emptyRange)
	for _, other := range g.ranges[touching.Start:touching.End] {
		if other.Start.Compare(&emptyRange.Start) < 0 {
			emptyRange.Start = other.Start
		}
		if other.End.Compare(&emptyRange.End) > 0 {
			emptyRange.End = other.End
		}
	}
	g.replace(touching, &emptyRange)
}

// Join returns the keys of g and newer, or only newer if those are too many empty ranges. It changes neither.
func (g EmptyRanges) Join(newer EmptyRanges) EmptyRanges {
	joined := g.Clone()
	for _, emptyRange := range newer.ranges {
		joined.add(*emptyRange)
	}
	if joined.sizeBytes > maxEmptyRangeBytes {
		return newer
	}
	return joined
}

// Intersect returns the keys that are in both g and other.
func (g EmptyRanges) Intersect(other EmptyRanges) (result EmptyRanges) {
	for _, emptyRange := range g.ranges {
		touching := other.findTouching(emptyRange)
		for _, part := range other.ranges[touching.Start:touching.End] {
			if common := emptyRange.Intersect(part); !common.IsEmpty() {
				result.add(common)
			}
		}
	}
	return result
}

// Exclude splits the empty range that contains key, if there is one. At maxEmptyRangeBytes it keeps only the upper
// half, which is the large one if keys are written in ascending order.
func (g *EmptyRanges) Exclude(key *row.Key) {
	split, index := g.findContaining(key)
	if split == nil {
		return
	}
	excluded := getKeyRange(key)
	halves := []*row.Range{{Start: split.Start, End: excluded.Start}, {Start: excluded.End, End: split.End}}
	if g.sizeBytes >= maxEmptyRangeBytes {
		halves = halves[1:]
	}
	g.replace(row.Interval{Start: index, End: index + 1}, slices.DeleteFunc(halves, (*row.Range).IsEmpty)...)
}

// Include adds the key of a deleted record to the empty ranges next to it, if there are any.
func (g *EmptyRanges) Include(key *row.Key) {
	if len(g.ranges) == 0 {
		return
	}
	included := getKeyRange(key)
	if touching := g.findTouching(&included); !touching.IsEmpty() {
		g.add(included)
	}
}

// getKeyRange returns the range of only key, in memory of its own.
func getKeyRange(key *row.Key) row.Range {
	start := key.Clone()
	return row.Range{
		Start: start,
		End:   row.Key{Account: start.Account, Collection: start.Collection, Name: row.GetNextName(key.Name)},
	}
}

// EmptyRangeRecorder collects the empty ranges that one read passes, even if that read does not finish. They reach the
// records on either side, so that Include can join them.
type EmptyRangeRecorder struct {
	found EmptyRanges
	// open covers the keys since the last record, or else since the first tombstone, if isOpen.
	open   row.Range
	isOpen bool
}

// ListEmptyRanges returns the recorded empty ranges.
func (r *EmptyRangeRecorder) ListEmptyRanges() EmptyRanges { return r.found }

// extend adds the keys through the next range without a record, which ends after end if isInclusive.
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

// passRecord ends the open range at the record of key, like close, and begins the next one beyond it.
func (r *EmptyRangeRecorder) passRecord(key *row.Key, cost int, isReverse bool) {
	if r == nil {
		return
	}
	before, after := r.open.GetOrigin(!isReverse), r.open.GetOrigin(isReverse)
	before.Set(key)
	if isReverse {
		before.Name = append(before.Name, 0)
	}
	r.close(cost)
	after.Set(key)
	if !isReverse {
		after.Name = append(after.Name, 0)
	}
	before.Set(after)
	r.isOpen = true
}

// close ends the open range, which has cost the read as much as that many tombstones.
func (r *EmptyRangeRecorder) close(cost int) {
	if r == nil {
		return
	}
	r.isOpen = false
	if cost >= scanCost && r.found.sizeBytes < maxEmptyRangeBytes {
		r.found.add(row.Range{Start: r.open.Start.Clone(), End: r.open.End.Clone()})
	}
}
