package replica

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// witnessRun is what a witness holds of one epoch, apart from any log that it holds as a replica.
// Its base and end only rise, and an emptied run still reports its end. It is never flushed: its
// base may be known only to followers, so in a stream it could be an end that nothing leads to.
type witnessRun struct {
	shardlog.Log
	epoch record.Epoch
	// durable is the owner's durable point, which is never after the base.
	durable record.Position
}

// handleHedge stores entries in place of a late follower.
func (h *Host) handleHedge(s *shard, from *peer.Link, message *protocol.Hedge) {
	if h.isStopped || from.Incarnation != s.config.Owner() || !slices.Contains(s.config.Witnesses[:], h.Self) {
		return
	}
	if len(s.witnessRuns) == 0 || s.witnessRuns[len(s.witnessRuns)-1].epoch != s.config.Epoch {
		s.witnessRuns = append(s.witnessRuns, &witnessRun{epoch: s.config.Epoch})
	}
	run := s.witnessRuns[len(s.witnessRuns)-1]
	h.memory.witnessBytes -= run.raiseBase(message.Base)
	run.durable = record.MaxPosition(run.durable, message.Durable)
	// As for a follower, nothing drains before the epoch's start commits. The first epoch has none.
	hasStart := max(run.End().Epoch, 1) == s.config.Epoch
	if hasStart && message.Run.End().Index > run.End().Index && h.memory.witnessBytes >= h.Limits.BufferBytes {
		// Silence makes the owner turn to another witness, and probe this one again.
		return
	}
	reply := protocol.AppendReply{Header: s.getHeader(), Round: message.Round, End: run.End(), FloorIndex: run.Base().Index}
	if sent := message.Run; sent.Previous.Index <= run.End().Index {
		entries := sent.Entries[min(run.End().Index-sent.Previous.Index, uint64(len(sent.Entries))):]
		for _, entry := range entries {
			run.Append(bytes.Clone(entry), h.Executor.Now())
		}
		h.memory.witnessBytes += shardlog.CountEntryBytes(entries)
		reply.IsAccepted, reply.End = true, sent.End()
	}
	from.Send(wire.FrameHedgeReply, reply.AppendTo)
}

func (r *witnessRun) raiseBase(base record.Position) (freedBytes int64) {
	sizeBytes := r.SizeBytes()
	if base.Index > r.End().Index {
		r.Log = shardlog.New(base)
	}
	r.Trim(base.Index)
	return sizeBytes - r.SizeBytes()
}
