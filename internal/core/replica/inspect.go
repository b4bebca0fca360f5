package replica

import (
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// Message is a protocol frame as an observer sees it. Fields that its type lacks are zero.
type Message struct {
	Shard record.ShardID
	Epoch record.Epoch
	Round uint64
	// Fragment holds the frame's entries. It aliases the payload.
	Fragment record.Fragment
	// End is the end of a fragment, of a log, or of the entries to fetch.
	End, Durable record.Position
	// BaseIndex is where the sender's log starts, the base of a hedge, or where a fetch stops.
	BaseIndex  uint64
	IsAccepted bool
	// FirstHeldIndex is that of a protocol.Append.
	FirstHeldIndex uint64
}

// InspectFrame decodes a frame that Host.HandleFrame accepts, for traces and checkers.
func InspectFrame(frameType wire.FrameType, payload []byte) (Message, error) {
	if frameType >= wire.FrameCacheHint && frameType <= wire.FrameBrownout {
		return Message{}, nil
	}
	d := codec.NewDecoder(payload)
	if frameType == wire.FrameConfirm || frameType == wire.FrameConfirmReply {
		return Message{Round: protocol.ReadConfirmation(&d).Round}, d.Finish()
	}
	header := protocol.ReadHeader(&d)
	m := Message{Shard: header.Shard, Epoch: header.Epoch}
	switch frameType {
	case wire.FrameAppend:
		message := protocol.ReadAppend(&d, nil)
		m.Round, m.Durable, m.Fragment, m.End = message.Round, message.Durable, message.Fragment, message.Fragment.End()
		m.FirstHeldIndex = message.FirstHeldIndex
	case wire.FrameHedge:
		message := protocol.ReadHedge(&d, nil)
		m.Round, m.BaseIndex, m.Fragment, m.End = message.Round,
			message.Base.Index, message.Fragment, message.Fragment.End()
	case wire.FrameAppendReply, wire.FrameHedgeReply:
		reply := protocol.ReadAppendReply(&d)
		m.Round, m.IsAccepted, m.End, m.BaseIndex = reply.Round, reply.IsAccepted, reply.End, reply.BaseIndex
	case wire.FrameLogAnswer:
		answer := protocol.ReadLogAnswer(&d, header)
		m.End, m.Durable, m.BaseIndex = answer.End, answer.Durable, answer.Base.Index
	case wire.FrameFetch, wire.FrameFetchReply, wire.FrameGapFill, wire.FrameGapFillReply:
		message := protocol.ReadFetch(&d)
		m.End, m.BaseIndex, m.Fragment = message.Last, message.AfterIndex, message.Fragment
	}
	return m, d.Finish()
}

// HasRecoveries reports whether an owned shard still lacks its log.
func (h *Host) HasRecoveries() bool { return h.recoveries.CountRecoveries() > 0 }
