package record

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// TimelineID is drawn at random by a cold start or a restore. It tells apart the histories that continue one
// copy of a bucket, whose epochs can be equal. 0 is no timeline. See journal/decisions/timelines.md.
type TimelineID uint64

func (id TimelineID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Timeline has the epochs of all shards from FirstEpoch up to that of the next timeline.
type Timeline struct {
	FirstEpoch Epoch
	ID         TimelineID
}

// Timelines is a history's ancestry, by rising FirstEpoch. It is never changed in place.
type Timelines []Timeline

// MaxTimelineCount bounds an ancestry to 48 KiB. The writes of a dropped timeline have revisions without an ID from
// then on, so a condition with the ID fails, and one from a new read holds.
const MaxTimelineCount = 4096

// Extend returns t with a new timeline, whose FirstEpoch must exceed every epoch that any shard has had. No shard may
// begin a lower epoch afterwards.
func (t Timelines) Extend(timeline Timeline) Timelines {
	return append(slices.Clip(t[max(len(t)+1-MaxTimelineCount, 0):]), timeline)
}

// GetCurrentID returns the ID of the last timeline, or 0.
func (t Timelines) GetCurrentID() TimelineID {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].ID
}

// ContainsID reports whether id is the current timeline or one of its ancestors.
func (t Timelines) ContainsID(id TimelineID) bool {
	return slices.ContainsFunc(t, func(timeline Timeline) bool { return timeline.ID == id })
}

// FindID returns the timeline of epoch, or 0 if it precedes all.
func (t Timelines) FindID(epoch Epoch) TimelineID {
	index, isFirst := slices.BinarySearchFunc(t, epoch, func(timeline Timeline, epoch Epoch) int {
		return cmp.Compare(timeline.FirstEpoch, epoch)
	})
	if isFirst {
		return t[index].ID
	}
	return t[:index].GetCurrentID()
}

// IsForeign reports whether the epoch of timeline id is another history's. That is unknown, and so false, for id 0.
func (t Timelines) IsForeign(epoch Epoch, id TimelineID) bool {
	return id != 0 && id != t.FindID(epoch)
}

// GetRevision returns the revision of a position of this history.
func (t Timelines) GetRevision(position Position) Revision {
	return Revision{position, t.FindID(position.Epoch)}
}

// AppendTimelines appends the encoding of timelines.
func AppendTimelines(dst []byte, timelines Timelines) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(timelines)))
	for _, timeline := range timelines {
		dst = codec.AppendUint64(codec.AppendUint32(dst, uint32(timeline.FirstEpoch)), uint64(timeline.ID))
	}
	return dst
}

// ReadTimelines is the inverse of AppendTimelines. It fails d unless the first epochs rise.
func ReadTimelines(d *codec.Decoder) (timelines Timelines) {
	var previous Timeline
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		timeline := Timeline{Epoch(d.ReadUint32()), TimelineID(d.ReadUint64())}
		if timeline.FirstEpoch <= previous.FirstEpoch {
			d.Fail()
		}
		timelines, previous = append(timelines, timeline), timeline
	}
	return timelines
}
