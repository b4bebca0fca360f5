package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// entryOverheadBytes estimates the memory of an entry beyond its length: slots and size class.
const entryOverheadBytes = 96

type entryInfo struct {
	// totalBytes is the size of the log through this entry, counted from an arbitrary origin.
	totalBytes int64
	arrivedAt  time.Duration
}

// shardLog is the part of a shard's log in memory: the entries in (base.Index, end.Index].
// Everything through base is durable. Flush tasks alias the entries slice, so an element is never
// overwritten: truncation and trimming move to a new array.
type shardLog struct {
	base      record.Position
	baseBytes int64
	entries   []record.Entry
	infos     []entryInfo
	// end, endBytes and beforeEnd repeat what the last entries say. With thousands of shards those
	// are rarely in the CPU's cache, and this struct is read anyway.
	end, beforeEnd record.Position
	endBytes       int64
	// chunks are the reusable buffers of the entries, in log order.
	chunks []chunk
}

func newShardLog(base record.Position) shardLog { return shardLog{base: base, end: base} }

func (l *shardLog) getOffset(index uint64) int { return int(index - l.base.Index) }

// getPosition requires index in [base.Index, end.Index].
func (l *shardLog) getPosition(index uint64) record.Position {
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

// contains reports whether position is the base or an entry of this log. Two logs that contain
// the same position are equal up to it, because each epoch has one owner.
func (l *shardLog) contains(position record.Position) bool {
	return l.base.Index <= position.Index && position.Index <= l.end.Index && l.getPosition(position.Index) == position
}

func (l *shardLog) getTotalBytes(index uint64) int64 {
	switch {
	case index <= l.base.Index:
		return l.baseBytes
	case index == l.end.Index:
		return l.endBytes
	}
	return l.infos[l.getOffset(index)-1].totalBytes
}

// countBytes returns the size of the entries in (afterIndex, lastIndex].
func (l *shardLog) countBytes(afterIndex, lastIndex uint64) int64 {
	return l.getTotalBytes(lastIndex) - l.getTotalBytes(afterIndex)
}

func (l *shardLog) countBytesAfter(index uint64) int64 { return l.countBytes(index, l.end.Index) }

// getArrival requires index in (base.Index, end.Index].
func (l *shardLog) getArrival(index uint64) time.Duration {
	return l.infos[l.getOffset(index)-1].arrivedAt
}

func (l *shardLog) append(entry record.Entry, now time.Duration) {
	l.endBytes += int64(len(entry)) + entryOverheadBytes
	l.entries, l.infos = append(l.entries, entry), append(l.infos, entryInfo{l.endBytes, now})
	l.beforeEnd, l.end = l.end, entry.Position()
}

// getRun returns the entries in (afterIndex, lastIndex].
func (l *shardLog) getRun(afterIndex, lastIndex uint64) record.Run {
	return record.Run{Previous: l.getPosition(afterIndex), Entries: l.entries[l.getOffset(afterIndex):l.getOffset(lastIndex)]}
}

// getRunAfter returns the entries that follow index, up to about maxBytes but at least one.
func (l *shardLog) getRunAfter(index uint64, maxBytes int64) record.Run {
	last := l.end.Index
	if last > index+1 && l.countBytesAfter(index) > maxBytes {
		for last = index + 1; last < l.end.Index && l.countBytes(index, last+1) <= maxBytes; {
			last++
		}
	}
	return l.getRun(index, last)
}

// truncate drops the entries after index.
func (l *shardLog) truncate(index uint64) {
	offset := l.getOffset(index)
	l.end, l.endBytes, l.beforeEnd = l.getPosition(index), l.getTotalBytes(index), l.base
	l.shareEntries()
	l.entries, l.infos = slices.Clone(l.entries[:offset]), l.infos[:offset]
}

// trim drops the entries through index, which must be durable.
func (l *shardLog) trim(index uint64) {
	if index <= l.base.Index {
		return
	}
	offset := l.getOffset(index)
	l.base, l.baseBytes = l.getPosition(index), l.getTotalBytes(index)
	l.entries, l.infos = slices.Clone(l.entries[offset:]), slices.Clone(l.infos[offset:])
}
