// Package history turns a shard's retained tables back into the writes and commit times of its log.
package history

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// A timeline row has the commit times of consecutive entries of one epoch, as varint differences.
// Its revision is the last entry's position. Its key is that of a request with the timestamp 0, so the
// first merge drops it like an expired request.

// maxTimelineRowEntryCount keeps a timeline row smaller than a block.
const maxTimelineRowEntryCount = 4096

var timelinePrefix = make([]byte, 8)

// timelineRange contains the timeline rows and no others.
var timelineRange = row.Range{End: row.Key{Name: append(bytes.Clone(timelinePrefix[:7]), 1)}}

// EncodeTimeline returns the timeline rows of entries. One without a commit time gets that of its predecessor.
func EncodeTimeline(entries []record.Entry) []row.Row {
	return encodeRows(len(entries), func(index int) (record.Position, int64) {
		return entries[index].Position(), entries[index].TimeUs()
	})
}

func encodeRows(entryCount int, getEntry func(index int) (_ record.Position, timeUs int64)) (rows []row.Row) {
	var timeUs, encodedUs int64
	for index := range entryCount {
		position, entryTimeUs := getEntry(index)
		if index%maxTimelineRowEntryCount == 0 || position.Epoch != rows[len(rows)-1].Revision.Epoch {
			name := binary.BigEndian.AppendUint64(bytes.Clone(timelinePrefix), position.Index)
			rows, encodedUs = append(rows, row.Row{Key: row.Key{Name: name}}), 0
		}
		last := &rows[len(rows)-1]
		timeUs = max(timeUs, entryTimeUs)
		last.Value = codec.AppendUvarint(last.Value, uint64(timeUs-encodedUs))
		last.Revision = position
		encodedUs = timeUs
	}
	return rows
}

// Timeline has the epoch and commit time of each entry of an interval.
type Timeline struct {
	firstIndex uint64
	epochs     []record.Epoch
	timesUs    []int64
}

func (t *Timeline) addRow(next *row.Row) error {
	var timeUs int64
	isFirst, d := len(t.timesUs) == 0, codec.NewDecoder(next.Value)
	for d.Len() > 0 {
		timeUs += int64(d.ReadUvarint())
		t.epochs, t.timesUs = append(t.epochs, next.Revision.Epoch), append(t.timesUs, timeUs)
	}
	firstIndex := next.Revision.Index + 1 - uint64(len(t.timesUs))
	if !isFirst && firstIndex != t.firstIndex {
		d.Fail()
	}
	t.firstIndex = firstIndex
	return d.Finish()
}

// extend appends the entries of next that follow those of t. Any between the two are not writes, and repeat the epoch
// and the time of their predecessor.
func (t *Timeline) extend(next *Timeline) {
	if len(t.timesUs) == 0 {
		t.firstIndex = next.firstIndex
	}
	for index := t.getEndIndex(); index < next.getEndIndex(); index++ {
		source, offset := next, index-next.firstIndex
		if index < next.firstIndex {
			source, offset = t, index-1-t.firstIndex
		}
		t.epochs, t.timesUs = append(t.epochs, source.epochs[offset]), append(t.timesUs, source.timesUs[offset])
	}
}

// keepLastEntry drops the other entries. With the last one, addRow still detects a gap.
func (t *Timeline) keepLastEntry() {
	count := max(len(t.timesUs)-1, 0)
	t.firstIndex += uint64(count)
	t.epochs, t.timesUs = slices.Delete(t.epochs, 0, count), slices.Delete(t.timesUs, 0, count)
}

// getEndIndex returns the log index after the last entry.
func (t *Timeline) getEndIndex() uint64 { return t.firstIndex + uint64(len(t.timesUs)) }

// Encode returns the timeline rows.
func (t *Timeline) Encode() []row.Row {
	return encodeRows(len(t.timesUs), func(index int) (record.Position, int64) {
		return record.Position{Epoch: t.epochs[index], Index: t.firstIndex + uint64(index)}, t.timesUs[index]
	})
}

// FindIndex returns the last log index whose commit time is at most timeUs.
func (t *Timeline) FindIndex(timeUs int64) uint64 {
	return t.firstIndex - 1 + uint64(sort.Search(len(t.timesUs), func(offset int) bool {
		return t.timesUs[offset] > timeUs
	}))
}
