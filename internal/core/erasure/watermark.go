package erasure

import (
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// holding is what a process may have of a shard's entries through some position.
type holding uint8

const (
	holdsNothing holding = iota
	// holdsUnknown says that the process has sent no recent watermark.
	holdsUnknown
	holdsTables
	holdsUnflushedEntries
	holdsStoredEntries
	holdingCount
)

var holdingDescriptions = [holdingCount]string{
	holdsUnknown:          "has not told the controller lately what it holds",
	holdsTables:           "may have earlier tables of the shard in its cache",
	holdsUnflushedEntries: "may yet store earlier entries of the shard",
	holdsStoredEntries:    "has earlier entries of the shard in its log stream",
}

// shardMark has the lowest positions that a process may have of a shard. A zero position stands for none.
type shardMark struct {
	shard record.ShardID
	// stored is in the process's stream, or in a PUT that has not expired. unflushed may still enter a PUT.
	stored, unflushed record.Position
	// cacheErasedIndex is the log index through which the cached tables have no deleted account.
	cacheErasedIndex uint64
}

func (m *shardMark) findHolding(deletion record.Position) holding {
	switch {
	case !m.stored.IsZero() && !m.stored.IsAfter(deletion):
		return holdsStoredEntries
	case !m.unflushed.IsZero() && !m.unflushed.IsAfter(deletion):
		return holdsUnflushedEntries
	case m.cacheErasedIndex < deletion.Index:
		return holdsTables
	}
	return holdsNothing
}

// watermark is a process's statement about all shards. It expires with the permit that the process then had, so one
// that is valid was taken less than a lifetime ago.
type watermark struct {
	expiryMs int64
	// marks is in shard order, and omits the shards of which the process has nothing.
	marks []shardMark
}

func (w *watermark) addMark(mark shardMark) {
	if mark != (shardMark{shard: mark.shard, cacheErasedIndex: math.MaxUint64}) {
		w.marks = append(w.marks, mark)
	}
}

// findHolding takes a lower bound of the bucket's time, which is 0 if it sends no dates.
func (w *watermark) findHolding(shard record.ShardID, deletion record.Position, nowMs int64) holding {
	if w == nil || w.expiryMs < nowMs {
		return holdsUnknown
	}
	index := slices.IndexFunc(w.marks, func(mark shardMark) bool { return mark.shard == shard })
	if index < 0 {
		return holdsNothing
	}
	return w.marks[index].findHolding(deletion)
}

func appendShortPosition(dst []byte, position record.Position) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(position.Epoch)), position.Index)
}

func readShortPosition(d *codec.Decoder) record.Position {
	return record.Position{Epoch: record.ReadEpoch(d), Index: d.ReadUvarint()}
}

func (w *watermark) encode() []byte {
	data := codec.AppendUvarint(codec.AppendUvarint(nil, uint64(w.expiryMs)), uint64(len(w.marks)))
	for _, mark := range w.marks {
		data = appendShortPosition(codec.AppendUvarint(data, uint64(mark.shard)), mark.stored)
		// The usual math.MaxUint64 wraps to one byte.
		data = codec.AppendUvarint(appendShortPosition(data, mark.unflushed), mark.cacheErasedIndex+1)
	}
	return data
}

func decodeWatermark(data []byte) (*watermark, error) {
	d := codec.NewDecoder(data)
	w := &watermark{expiryMs: int64(d.ReadUvarint())}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		w.marks = append(w.marks, shardMark{
			record.ReadShardID(&d), readShortPosition(&d), readShortPosition(&d), d.ReadUvarint() - 1,
		})
	}
	return w, d.Finish()
}
