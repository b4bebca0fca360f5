// Package shardlog holds the part of a shard's log that a process keeps in memory.
package shardlog

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// EntryOverheadBytes estimates the memory of an entry beyond its length: slots and size class.
const EntryOverheadBytes = 96

type entryInfo struct {
	// totalBytes is the size of the log through this entry, counted from an arbitrary origin.
	totalBytes int64
	arrivedAt  time.Duration
}

// Log is the part of a shard's log in memory: the entries in (base.Index, end.Index].
// Flush tasks alias the entries slice, so an element is never
// overwritten: truncation and trimming move to a new array.
type Log struct {
	base      record.Position
	baseBytes int64
	entries   []record.Entry
	infos     []entryInfo
	// end, endBytes and beforeEnd repeat what the last entries say. With thousands of shards those
	// are rarely in the CPU's cache, and this struct is read anyway.
	end, beforeEnd record.Position
	endBytes       int64
	// cached repeats the last size and arrival that were looked up, which every tick asks for again.
	sizeIndex, arrivalIndex uint64
	cached                  entryInfo
	// chunks are the reusable buffers of the entries, in log order.
	chunks []chunk
}

// New returns an empty log that starts after base.
func New(base record.Position) Log { return Log{base: base, end: base} }

// Base returns the position that precedes the first entry.
func (l *Log) Base() record.Position { return l.base }

// End returns the position of the last entry, or the base.
func (l *Log) End() record.Position { return l.end }

// SizeBytes returns the memory of all entries.
func (l *Log) SizeBytes() int64 { return l.endBytes - l.baseBytes }

func (l *Log) getOffset(index uint64) int { return int(index - l.base.Index) }

// GetPosition requires index in [base.Index, end.Index].
func (l *Log) GetPosition(index uint64) record.Position {
	switch index {
	case l.end.Index:
		return l.end
	case l.base.Index:
		return l.base
	case l.beforeEnd.Index:
		return l.beforeEnd
	}
	return l.entries[l.getOffset(index)-1].Position()
}

// Contains reports whether position is the base or an entry of this log. Two logs that contain
// the same position are equal up to it, because each epoch has one owner.
func (l *Log) Contains(position record.Position) bool {
	return l.base.Index <= position.Index && position.Index <= l.end.Index && l.GetPosition(position.Index) == position
}

func (l *Log) getTotalBytes(index uint64) int64 {
	switch {
	case index <= l.base.Index:
		return l.baseBytes
	case index == l.end.Index:
		return l.endBytes
	case index != l.sizeIndex:
		l.sizeIndex, l.cached.totalBytes = index, l.infos[l.getOffset(index)-1].totalBytes
	}
	return l.cached.totalBytes
}

// CountBytes returns the size of the entries in (afterIndex, lastIndex].
func (l *Log) CountBytes(afterIndex, lastIndex uint64) int64 {
	return l.getTotalBytes(lastIndex) - l.getTotalBytes(afterIndex)
}

// CountBytesAfter returns the size of the entries after index.
func (l *Log) CountBytesAfter(index uint64) int64 { return l.CountBytes(index, l.end.Index) }

// GetArrival requires index in (base.Index, end.Index].
func (l *Log) GetArrival(index uint64) time.Duration {
	if index != l.arrivalIndex {
		l.arrivalIndex, l.cached.arrivedAt = index, l.infos[l.getOffset(index)-1].arrivedAt
	}
	return l.cached.arrivedAt
}

// Append adds entry, which must follow the end, without copying it.
func (l *Log) Append(entry record.Entry, now time.Duration) {
	l.endBytes += int64(len(entry)) + EntryOverheadBytes
	l.entries, l.infos = append(l.entries, entry), append(l.infos, entryInfo{l.endBytes, now})
	l.beforeEnd, l.end = l.end, entry.Position()
}

// GetFragment returns the entries in (afterIndex, lastIndex].
func (l *Log) GetFragment(afterIndex, lastIndex uint64) record.Fragment {
	return record.Fragment{
		Previous: l.GetPosition(afterIndex), Entries: l.entries[l.getOffset(afterIndex):l.getOffset(lastIndex)],
	}
}

// GetFragmentAfter returns the entries that follow index, up to about maxBytes but at least one.
func (l *Log) GetFragmentAfter(index uint64, maxBytes int64) record.Fragment {
	last := l.end.Index
	if last > index+1 && l.CountBytesAfter(index) > maxBytes {
		for last = index + 1; last < l.end.Index && l.CountBytes(index, last+1) <= maxBytes; {
			last++
		}
	}
	return l.GetFragment(index, last)
}

// FindFragment returns the entries after afterIndex that end at last, up to about maxBytes. It returns
// none if the log does not contain last.
func (l *Log) FindFragment(last record.Position, afterIndex uint64, maxBytes int64) record.Fragment {
	if !l.Contains(last) {
		return record.Fragment{}
	}
	index := last.Index
	for index > max(l.base.Index, afterIndex) && l.CountBytes(index, last.Index) < maxBytes {
		index--
	}
	return l.GetFragment(index, last.Index)
}

// Prepend adds fragment, which must end at the base, without copying its entries.
func (l *Log) Prepend(fragment record.Fragment) {
	infos := make([]entryInfo, len(fragment.Entries), len(fragment.Entries)+len(l.infos))
	for offset, entry := range slices.Backward(fragment.Entries) {
		infos[offset].totalBytes = l.baseBytes
		l.baseBytes -= int64(len(entry)) + EntryOverheadBytes
	}
	l.base, l.entries, l.infos = fragment.Previous,
		slices.Concat(fragment.Entries, l.entries), append(infos, l.infos...)
}

// Truncate drops the entries after index.
func (l *Log) Truncate(index uint64) {
	offset := l.getOffset(index)
	l.end, l.endBytes, l.beforeEnd = l.GetPosition(index), l.getTotalBytes(index), l.base
	l.sizeIndex, l.arrivalIndex = 0, 0
	l.ShareEntries()
	l.entries, l.infos = slices.Clone(l.entries[:offset]), l.infos[:offset]
}

// Trim drops the entries through index.
func (l *Log) Trim(index uint64) {
	if index <= l.base.Index {
		return
	}
	offset := l.getOffset(index)
	l.base, l.baseBytes = l.GetPosition(index), l.getTotalBytes(index)
	l.entries, l.infos = slices.Clone(l.entries[offset:]), slices.Clone(l.infos[offset:])
}
