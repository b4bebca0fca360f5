package change

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

func getPositionTimeline(position *Position) *record.TimelineID { return &position.Timeline }

func getSectionTimeline(section *Section) *record.TimelineID { return &section.End.Timeline }

// appendTimelineIDs ends a cursor, a request or a reply with the distinct IDs of its positions, and a column of their
// numbers from 1. It appends nothing if all are 0, which is the form that minor version 1 reads.
func appendTimelineIDs[T any](dst []byte, elements []T, getID func(*T) *record.TimelineID) []byte {
	var ids []record.TimelineID
	for index := range elements {
		if id := *getID(&elements[index]); id != 0 && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return dst
	}
	dst = codec.AppendUvarint(dst, uint64(len(ids)))
	for _, id := range ids {
		dst = codec.AppendUint64(dst, uint64(id))
	}
	getNumber := func(element *T) uint64 { return uint64(slices.Index(ids, *getID(element)) + 1) }
	return appendColumn(dst, elements, getNumber)
}

func readTimelineIDs[T any](d *codec.Decoder, elements []T, getID func(*T) *record.TimelineID) {
	if d.Len() == 0 {
		return
	}
	// The bound keeps a request from making the search in appendTimelineIDs slow.
	count := d.ReadCount()
	if count == 0 || count > min(len(elements), record.MaxTimelineCount) {
		d.Fail()
		return
	}
	ids := make([]record.TimelineID, count+1)
	for number := 1; number <= count; number++ {
		ids[number] = record.TimelineID(d.ReadUint64())
	}
	readColumn(d, elements, func(element *T, number uint64) {
		if number > uint64(count) {
			d.Fail()
			return
		}
		*getID(element) = ids[number]
	})
}
