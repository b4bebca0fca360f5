package replica

import (
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Message is a protocol frame as an observer sees it. Fields that its type lacks are zero.
type Message struct {
	Shard record.ShardID
	Epoch record.Epoch
	Round uint64
	// Run is the content of a FrameAppend or a FrameFetchReply. It aliases the payload.
	Run record.Run
	// End is the end of an accepted run, of a log, or of the entries to fetch.
	End, Durable record.Position
	// FloorIndex is where the sender's log starts, or where a fetch stops.
	FloorIndex uint64
	IsAccepted bool
	// Follower and Counter are the content of a FrameMark or a FrameMarkReply.
	Follower int
	Counter  uint32
}

// InspectFrame decodes a frame that Host.HandleFrame accepts, for traces and checkers.
func InspectFrame(frameType wire.FrameType, payload []byte) (Message, error) {
	d := codec.NewDecoder(payload)
	target := readHeader(&d)
	m := Message{Shard: target.shard, Epoch: target.epoch}
	switch frameType {
	case wire.FrameAppend:
		message := readAppend(&d, nil)
		m.Round, m.Durable, m.Run, m.End = message.round, message.durable, message.run, message.run.End()
	case wire.FrameAppendReply:
		reply := readAppendReply(&d)
		m.Round, m.IsAccepted, m.End, m.FloorIndex = reply.round, reply.isAccepted, reply.end, reply.floorIndex
	case wire.FrameLogAnswer:
		answer := readLogAnswer(&d)
		m.End, m.Durable, m.FloorIndex = answer.end, answer.durable, answer.base.Index
	case wire.FrameFetch, wire.FrameFetchReply:
		message := readFetch(&d)
		m.End, m.FloorIndex, m.Run = message.last, message.afterIndex, message.run
	case wire.FrameMark, wire.FrameMarkReply:
		message := readMark(&d)
		m.Follower, m.Counter = message.follower, message.counter
	}
	return m, d.Finish()
}
