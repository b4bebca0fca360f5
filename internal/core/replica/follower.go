package replica

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// handleAppend accepts entries that continue the log. It acknowledges only what it holds or knows
// to be durable.
func (h *Host) handleAppend(s *shard, from *peer.Link, message *appendMessage) {
	if h.isStopped || from.Incarnation != s.config.Owner() || !s.config.HasReplica(h.Self) {
		return
	}
	run := message.run
	switch {
	// A full buffer refuses the entries that lead to the durable point, so only a skip can free it.
	case run.Previous == message.durable || h.flusher.isFollowerBufferFull:
		s.maybeSkipTo(message.durable)
	case run.Previous == message.checkpoint.Position:
		s.maybeSkipTo(run.Previous)
	}
	h.learnProgress(s, message)
	// The buffer drains only as durable points move, and none can before its epoch's start commits.
	hasStart := s.log.end.Epoch == s.config.Epoch
	if h.flusher.isFollowerBufferFull && hasStart && run.End().Index > s.log.end.Index {
		// Silence makes the owner treat this follower as late, and probe it again.
		return
	}
	reply := appendReply{header: s.getHeader(), round: message.round, end: s.log.end, floorIndex: s.durable.Index}
	// The base is durable, so every owner's log agrees with this one up to it.
	if run.Previous.Index < s.log.base.Index || s.log.contains(run.Previous) {
		h.appendRun(s, run)
		h.learnProgress(s, message)
		reply.isAccepted, reply.end, reply.floorIndex = true, run.End(), s.log.base.Index
	}
	from.Send(wire.FrameAppendReply, reply.appendTo)
}

// maybeSkipTo restarts the log at a durable position that it lacks. The log then ends or diverges
// before that position, so its committed entries are flushed.
func (s *shard) maybeSkipTo(durable record.Position) {
	if durable.Index > s.durable.Index && !s.log.contains(durable) {
		s.resetLog(durable)
	}
}

// appendRun truncates only at an entry that conflicts. Dropping a longer matching suffix could
// drop acknowledged entries that the new owner has not resent yet.
func (h *Host) appendRun(s *shard, run record.Run) {
	for _, entry := range run.Entries {
		position := entry.Position()
		if position.Index <= s.log.end.Index {
			if position.Index <= s.log.base.Index || s.log.contains(position) {
				continue
			}
			s.log.truncate(position.Index - 1)
			s.submittedIndex = min(s.submittedIndex, position.Index-1)
		}
		s.log.append(s.log.copyEntry(entry, &h.chunks), h.Executor.Now())
	}
}

// learnProgress adopts the owner's durable point and checkpoint, once the log is known to match.
func (h *Host) learnProgress(s *shard, message *appendMessage) {
	if message.durable.IsAfter(s.durable) && s.log.contains(message.durable) {
		s.setDurable(message.durable)
	}
	if message.checkpoint.Position.IsAfter(s.checkpoint.Position) && message.checkpoint.Position.Index <= s.durable.Index {
		h.setCheckpoint(s, message.checkpoint)
	}
}

func (s *shard) setDurable(durable record.Position) {
	s.durable, s.submittedIndex = durable, max(s.submittedIndex, durable.Index)
}

func (h *Host) setCheckpoint(s *shard, checkpoint record.Checkpoint) {
	s.checkpoint = checkpoint
	h.trimLog(s, checkpoint.Position.Index)
	h.Stream.Release(s.id, checkpoint.Position)
}

func (h *Host) trimLog(s *shard, index uint64) {
	s.log.trim(index)
	s.log.releaseChunks(&h.chunks)
}

// limitFollowerLogs drops the durable entries of the largest logs until the rest fit the limit.
func (h *Host) limitFollowerLogs() {
	excessBytes := -h.Limits.FollowerLogBytes
	if !h.hasHeapRoom(0) {
		// These entries are the only large part of the heap that can be freed without the bucket.
		excessBytes /= 2
	}
	for _, s := range h.held {
		if s.owner == nil {
			excessBytes += s.log.countBytesAfter(0)
		}
	}
	if excessBytes <= 0 {
		return
	}
	countDurableBytes := func(s *shard) int64 { return s.log.countBytes(0, s.durable.Index) }
	candidates := slices.DeleteFunc(slices.Clone(h.held), func(s *shard) bool {
		return s.owner != nil || s.recovery != nil || countDurableBytes(s) == 0
	})
	slices.SortStableFunc(candidates, func(a, b *shard) int { return cmp.Compare(countDurableBytes(b), countDurableBytes(a)) })
	for _, s := range candidates {
		excessBytes -= countDurableBytes(s)
		h.trimLog(s, s.durable.Index)
		if excessBytes <= 0 {
			return
		}
	}
}

func (s *shard) describeLog() *logAnswer {
	return &logAnswer{s.getHeader(), s.log.base, s.log.end, s.durable, s.checkpoint, s.marks}
}

func (h *Host) handleFetch(s *shard, from *peer.Link, message *fetchMessage) {
	reply := fetchMessage{header: s.getHeader(), last: message.last}
	if s.log.contains(message.last) {
		last := message.last.Index
		after := last
		for after > max(s.log.base.Index, message.afterIndex) && s.log.countBytes(after, last) < h.Limits.TransferBytes {
			after--
		}
		reply.run = s.log.getRun(after, last)
	}
	from.Send(wire.FrameFetchReply, reply.appendTo)
}
