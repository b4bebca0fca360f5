package replica

import (
	"fmt"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// HandleFrame processes a protocol message. An error means that the payload is malformed.
func (h *Host) HandleFrame(from *peer.Link, frameType wire.FrameType, payload []byte) error {
	d := codec.NewDecoder(payload)
	switch frameType {
	case wire.FrameDurablePoints:
		return h.durablePoints.handleFrame(&d)
	case wire.FrameConfirm:
		if message := protocol.ReadConfirmation(&d); d.Finish() == nil && !h.isStopped {
			message.MapVersion = h.current.Version
			from.Send(wire.FrameConfirmReply, message.AppendTo)
		}
		return d.Finish()
	case wire.FrameDelivery:
		return nil
	case wire.FrameBrownout:
		h.Stream.RecordFollowerBrownout()
		return d.Finish()
	case wire.FrameConfirmReply:
		if message := protocol.ReadConfirmation(&d); d.Finish() == nil {
			h.transmitter.handleConfirmation(from, &message)
		}
		return d.Finish()
	}
	header := protocol.ReadHeader(&d)
	if d.Failed() || int(header.Shard) >= len(h.shards) {
		return codec.ErrMalformed
	}
	s := h.getShard(header.Shard)
	if header.Epoch != s.config.Epoch {
		return nil
	}
	err := h.dispatchFrame(s, from, frameType, &d)
	// These entries alias payload, and would keep a large frame's buffer alive.
	clear(h.entryBuffer)
	h.entryBuffer = h.entryBuffer[:0]
	if h.memory.isStale() {
		// The appends or gap fills of one iteration can bring many whole logs, so the eviction cannot wait for its end.
		h.beginSweep()
		h.finishSweep()
	}
	return err
}

func (h *Host) dispatchFrame(s *shard, from *peer.Link, frameType wire.FrameType, d *codec.Decoder) error {
	switch frameType {
	case wire.FrameAppend:
		if message := protocol.ReadAppend(d, h.entryBuffer); d.Finish() == nil {
			h.entryBuffer = message.Fragment.Entries
			h.handleAppend(s, from, &message)
		}
	case wire.FrameHedge:
		if message := protocol.ReadHedge(d, h.entryBuffer); d.Finish() == nil {
			h.entryBuffer = message.Fragment.Entries
			h.handleHedge(s, from, &message)
		}
	case wire.FrameAppendReply, wire.FrameHedgeReply:
		if message := protocol.ReadAppendReply(d); d.Finish() == nil && s.owner != nil {
			s.owner.handleReply(from, frameType == wire.FrameHedgeReply, &message)
		}
	case wire.FrameLogQuery:
		from.Send(wire.FrameLogAnswer, s.DescribeLog().AppendTo)
	case wire.FrameLogAnswer:
		if message := protocol.ReadLogAnswer(d, s.getHeader()); d.Finish() == nil && s.recovery != nil {
			s.recovery.HandleAnswer(from, message)
		}
	case wire.FrameFetch:
		if message := protocol.ReadFetch(d); d.Finish() == nil {
			h.transmitter.queue.handleFetch(s, from, &message)
		}
	case wire.FrameFetchReply:
		if message := protocol.ReadFetch(d); d.Finish() == nil && s.recovery != nil {
			s.recovery.HandleFetchReply(from, &message)
		}
	case wire.FrameGapFill:
		if message := protocol.ReadFetch(d); d.Finish() == nil {
			h.gapFiller.handleRequest(s, from, &message)
		}
	case wire.FrameGapFillReply:
		if message := protocol.ReadFetch(d); d.Finish() == nil {
			h.gapFiller.handleReply(s, &message)
		}
	default:
		return fmt.Errorf("frame type %d is unknown", frameType)
	}
	return d.Finish()
}
