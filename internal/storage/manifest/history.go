package manifest

import (
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// History is the part of a shard's log that is retained after its checkpoint.
type History struct {
	// The entries through StartIndex are not retained. None has a commit time after StartTimeUs, which
	// is 0 in a manifest of format version 1.
	StartIndex  uint64
	StartTimeUs int64
	// Intervals follow each other without gaps, from StartIndex on. Any entries between the last one and
	// the checkpoint are not writes.
	Intervals []Interval
}

// Interval is the log entries of one checkpoint, or of consecutive ones that were merged.
type Interval struct {
	// EndIndex is that of the last write, so that no cursor after it expires with the interval. Older releases
	// store that of the checkpoint.
	EndIndex uint64
	// EndTimeUs is the commit time of the last write.
	EndTimeUs int64
	// Runs are as the checkpoint wrote them, but for erased accounts. They hold every version and every
	// commit time, and share their tables with Manifest.Runs until those are merged.
	Runs []Run
}

// Equal also compares the tables, which an erasure replaces.
func (i Interval) Equal(other Interval) bool {
	return i.EndIndex == other.EndIndex && slices.EqualFunc(i.Runs, other.Runs, Run.Equal)
}

// FindIndex returns the number of the first interval that ends after logIndex.
func (h *History) FindIndex(logIndex uint64) int {
	return sort.Search(len(h.Intervals), func(number int) bool { return h.Intervals[number].EndIndex > logIndex })
}

// FindTime returns the number of the first interval that has a write after timeUs.
func (h *History) FindTime(timeUs int64) int {
	return sort.Search(len(h.Intervals), func(number int) bool { return h.Intervals[number].EndTimeUs > timeUs })
}

// ListTables returns the tables of all intervals.
func (h *History) ListTables() (tables []*table.Info) {
	for _, interval := range h.Intervals {
		for _, run := range interval.Runs {
			tables = append(tables, run...)
		}
	}
	return tables
}

// EstimateMemoryBytes returns the size of the decoded intervals.
func (h *History) EstimateMemoryBytes() int64 { return Run(h.ListTables()).Summarize().MemoryBytes }

// EstimateMemoryBytes returns the size of the descriptions of all tables.
func (m *Manifest) EstimateMemoryBytes() int64 { return m.summarize().MemoryBytes }

// The methods below change a copy of a History, and no slice that it shares with the original.

// Append adds the next interval.
func (h *History) Append(interval Interval) { h.Intervals = append(slices.Clip(h.Intervals), interval) }

// Expire drops the intervals that have no write after timeUs.
func (h *History) Expire(timeUs int64) {
	if count := h.FindTime(timeUs); count > 0 {
		last := &h.Intervals[count-1]
		*h = History{last.EndIndex, max(h.StartTimeUs, last.EndTimeUs), slices.Clone(h.Intervals[count:])}
	}
}

// MergeIntervals replaces the consecutive inputs with one interval of runs, unless any has expired or changed.
func (h *History) MergeIntervals(inputs []Interval, runs []Run) (isMerged bool) {
	start := h.FindIndex(inputs[0].EndIndex - 1)
	end := min(start+len(inputs), len(h.Intervals))
	if !slices.EqualFunc(h.Intervals[start:end], inputs, Interval.Equal) {
		return false
	}
	merged := inputs[len(inputs)-1]
	merged.Runs = runs
	h.Intervals = slices.Concat(h.Intervals[:start], []Interval{merged}, h.Intervals[end:])
	return true
}

// ReplaceTables applies replacements to all intervals.
func (h *History) ReplaceTables(replacements Replacements) {
	h.Intervals = slices.Clone(h.Intervals)
	for index := range h.Intervals {
		h.Intervals[index].Runs = replaceTables(h.Intervals[index].Runs, replacements)
	}
}
