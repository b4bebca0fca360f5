// Package protocol defines the payloads of the frames that replicate and recover shards.
package protocol

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// ResendInterval is how long a sender waits for a reply before it assumes that a message was lost.
const ResendInterval = 300 * time.Millisecond

// Header starts every message but a Confirmation. A message whose epoch is not the receiver's
// current epoch of the shard is dropped, which is the fence against stale owners. The Read
// functions of the messages start after it.
type Header struct {
	Shard record.ShardID
	Epoch record.Epoch
}

// AppendTo appends the header, which is the whole payload of a FrameLogQuery.
func (m Header) AppendTo(dst []byte) []byte {
	return codec.AppendUint32(codec.AppendUint32(dst, uint32(m.Shard)), uint32(m.Epoch))
}

// ReadHeader is the inverse of Header.AppendTo.
func ReadHeader(d *codec.Decoder) Header {
	return Header{record.ShardID(d.ReadUint32()), record.Epoch(d.ReadUint32())}
}

// Append carries entries to a follower or a learner. Without entries it announces progress, or
// probes for lost messages.
type Append struct {
	Header
	// Round numbers the owner's messages to this receiver within the epoch.
	Round      uint64
	Durable    record.Position
	Checkpoint record.Checkpoint
	Fragment   record.Fragment
	// FirstHeldIndex, unless 0, says that the owner acknowledges no entry from that index to its log's present end
	// before it is durable. It is encoded only then, for a receiver that supports cluster version 6.
	FirstHeldIndex uint64
}

// AppendTo appends the payload of a FrameAppend.
func (m *Append) AppendTo(dst []byte) []byte {
	dst = record.AppendPosition(codec.AppendUint64(m.Header.AppendTo(dst), m.Round), m.Durable)
	dst = record.AppendFragment(record.AppendCheckpoint(dst, m.Checkpoint), m.Fragment)
	if m.FirstHeldIndex != 0 {
		dst = codec.AppendUint64(dst, m.FirstHeldIndex)
	}
	return dst
}

// ReadAppend decodes an Append whose fragment reuses scratch.
func ReadAppend(d *codec.Decoder, scratch []record.Entry) Append {
	m := Append{
		Round: d.ReadUint64(), Durable: record.ReadPosition(d), Checkpoint: record.ReadCheckpoint(d),
		Fragment: record.ReadFragment(d, scratch),
	}
	if d.Len() > 0 {
		m.FirstHeldIndex = d.ReadUint64()
	}
	return m
}

// Hedge carries entries to a witness.
type Hedge struct {
	Header
	Round uint64
	// Base is the position through which the witness may drop entries. Durable is not after it.
	Base, Durable record.Position
	Fragment      record.Fragment
}

// AppendTo appends the payload of a FrameHedge.
func (m *Hedge) AppendTo(dst []byte) []byte {
	dst = record.AppendPosition(codec.AppendUint64(m.Header.AppendTo(dst), m.Round), m.Base)
	return record.AppendFragment(record.AppendPosition(dst, m.Durable), m.Fragment)
}

// ReadHedge decodes a Hedge whose fragment reuses scratch.
func ReadHedge(d *codec.Decoder, scratch []record.Entry) Hedge {
	return Hedge{
		Round: d.ReadUint64(), Base: record.ReadPosition(d), Durable: record.ReadPosition(d),
		Fragment: record.ReadFragment(d, scratch),
	}
}

// AppendReply answers the Append or the Hedge with the same Round.
type AppendReply struct {
	Header
	Round      uint64
	IsAccepted bool
	// NeedsCheckpoint says that the follower has no memory for the entries before BaseIndex.
	NeedsCheckpoint bool
	// End is the end of the accepted fragment, or else of the sender's log.
	End record.Position
	// BaseIndex is where the sender's log starts, or the durable point of a follower that rejects.
	BaseIndex uint64
}

// AppendTo appends the payload of a FrameAppendReply or a FrameHedgeReply.
func (m *AppendReply) AppendTo(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendBool(codec.AppendUint64(m.Header.AppendTo(dst), m.Round), m.IsAccepted),
		m.NeedsCheckpoint)
	return codec.AppendUint64(record.AppendPosition(dst, m.End), m.BaseIndex)
}

// ReadAppendReply decodes an AppendReply.
func ReadAppendReply(d *codec.Decoder) AppendReply {
	return AppendReply{
		Round: d.ReadUint64(), IsAccepted: d.ReadBool(), NeedsCheckpoint: d.ReadBool(), End: record.ReadPosition(d),
		BaseIndex: d.ReadUint64(),
	}
}

// Confirmation asks a peer which map it has, on behalf of the reads of all shards that the two
// share. The reply repeats Round and SentAt.
type Confirmation struct {
	Round      uint64
	SentAt     time.Duration
	MapVersion uint64
}

// AppendTo appends the payload of a FrameConfirm or a FrameConfirmReply.
func (m *Confirmation) AppendTo(dst []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(codec.AppendUint64(dst, m.Round), uint64(m.SentAt)), m.MapVersion)
}

// ReadConfirmation decodes a Confirmation.
func ReadConfirmation(d *codec.Decoder) Confirmation {
	return Confirmation{d.ReadUint64(), time.Duration(d.ReadUint64()), d.ReadUint64()}
}

// WitnessFragment describes the entries in (Base.Index, End.Index] that a process holds as a witness of Epoch.
type WitnessFragment struct {
	Epoch     record.Epoch
	Base, End record.Position
	// Durable is the last durable point that the owner of Epoch has sent with a hedge.
	Durable record.Position
}

// LogAnswer tells a new owner what a process holds, as a replica and as a witness. It speaks for
// the epochs below that of its header, in which the process takes no further part.
type LogAnswer struct {
	Header
	Base, End, Durable record.Position
	Checkpoint         record.Checkpoint
	WitnessFragments   []WitnessFragment
}

// AppendTo appends the payload of a FrameLogAnswer.
func (m *LogAnswer) AppendTo(dst []byte) []byte {
	dst = record.AppendPosition(record.AppendPosition(m.Header.AppendTo(dst), m.Base), m.End)
	dst = record.AppendCheckpoint(record.AppendPosition(dst, m.Durable), m.Checkpoint)
	dst = codec.AppendUvarint(dst, uint64(len(m.WitnessFragments)))
	for _, fragment := range m.WitnessFragments {
		dst = record.AppendPosition(
			record.AppendPosition(codec.AppendUint32(dst, uint32(fragment.Epoch)), fragment.Base), fragment.End)
		dst = record.AppendPosition(dst, fragment.Durable)
	}
	return dst
}

// ReadLogAnswer decodes the LogAnswer that follows header.
func ReadLogAnswer(d *codec.Decoder, header Header) *LogAnswer {
	m := &LogAnswer{
		Header: header, Base: record.ReadPosition(d), End: record.ReadPosition(d), Durable: record.ReadPosition(d),
		Checkpoint: record.ReadCheckpoint(d),
	}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		m.WitnessFragments = append(m.WitnessFragments, WitnessFragment{
			record.Epoch(d.ReadUint32()), record.ReadPosition(d), record.ReadPosition(d), record.ReadPosition(d),
		})
	}
	return m
}

// Fetch asks for the entries that end at Last, and none at or below AfterIndex. As a reply it
// carries some suffix of them, or no entries if the process cannot supply Last.
type Fetch struct {
	Header
	Last       record.Position
	AfterIndex uint64
	Fragment   record.Fragment
}

// AppendTo appends the payload of a FrameFetch, a FrameGapFill, or the reply to either.
func (m *Fetch) AppendTo(dst []byte) []byte {
	dst = codec.AppendUint64(record.AppendPosition(m.Header.AppendTo(dst), m.Last), m.AfterIndex)
	return record.AppendFragment(dst, m.Fragment)
}

// ReadFetch decodes a Fetch.
func ReadFetch(d *codec.Decoder) Fetch {
	return Fetch{Last: record.ReadPosition(d), AfterIndex: d.ReadUint64(), Fragment: record.ReadFragment(d, nil)}
}

// DurablePoint is an element of a FrameDurablePoints.
type DurablePoint struct {
	Shard    record.ShardID
	Position record.Position
}

// AppendTo appends the element.
func (m DurablePoint) AppendTo(dst []byte) []byte {
	return record.AppendPosition(codec.AppendUvarint(dst, uint64(m.Shard)), m.Position)
}

// ReadDurablePoint is the inverse of DurablePoint.AppendTo.
func ReadDurablePoint(d *codec.Decoder) DurablePoint {
	return DurablePoint{Shard: record.ReadShardID(d), Position: record.ReadPosition(d)}
}
