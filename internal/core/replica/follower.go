package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// handleAppend accepts entries that continue the log, as a follower or a learner. It acknowledges
// only what it holds or knows to be durable.
func (h *Host) handleAppend(s *shard, from *peer.Link, message *protocol.Append) {
	if h.isStopped || from.Incarnation != s.config.Owner() || !s.receivesAppends(h.Self) {
		return
	}
	fragment := message.Fragment
	switch {
	// A full buffer refuses the entries that lead to the durable point, so only a skip can free it.
	case fragment.Previous == message.Durable || h.memory.isBufferFull(s):
		s.maybeSkipTo(message.Durable)
	case fragment.Previous == message.Checkpoint.Position:
		s.maybeSkipTo(fragment.Previous)
	}
	h.learnProgress(s, message)
	// The buffer drains only as durable points move, and none can before its epoch's start commits.
	hasStart := s.log.End().Epoch == s.config.Epoch
	if h.memory.isBufferFull(s) && hasStart && fragment.End().Index > s.log.End().Index {
		// Silence makes the owner treat this follower as late, and probe it again.
		return
	}
	reply := protocol.AppendReply{
		Header: s.getHeader(), Round: message.Round, End: s.log.End(), BaseIndex: s.durable.Index,
	}
	// The base is durable, so every owner's log agrees with this one up to it.
	if fragment.Previous.Index < s.log.Base().Index || s.log.Contains(fragment.Previous) {
		s.appendFragment(fragment, &h.memory.chunks, h.Executor.Now())
		h.learnProgress(s, message)
		s.learnUnheldIndex(message)
		s.isFollowing = true
		h.noteFollowedEntries(fragment.Entries)
		h.memory.unmeasuredBytes += shardlog.CountEntryBytes(fragment.Entries)
		reply.IsAccepted, reply.End, reply.BaseIndex = true, fragment.End(), s.log.Base().Index
		reply.NeedsCheckpoint = s.hasGap() && !h.memory.canFillGap(s)
	}
	from.Send(wire.FrameAppendReply, reply.AppendTo)
}

// maybeSkipTo restarts the log at a durable position that it lacks. The log then ends or diverges
// before that position, so its committed entries are flushed.
func (s *shard) maybeSkipTo(durable record.Position) {
	if durable.Index > s.durable.Index && !s.log.Contains(durable) {
		s.resetLog(durable)
	}
}

// appendFragment truncates only at an entry that conflicts. Dropping a longer matching suffix could
// drop acknowledged entries that the new owner has not resent yet.
func (s *shard) appendFragment(fragment record.Fragment, chunks *shardlog.ChunkPool, now time.Duration) {
	for _, entry := range fragment.Entries {
		position := entry.Position()
		if position.Index <= s.log.End().Index {
			if position.Index <= s.log.Base().Index || s.log.Contains(position) {
				continue
			}
			s.log.Truncate(position.Index - 1)
			s.submittedIndex = min(s.submittedIndex, position.Index-1)
		}
		s.log.Append(s.log.CopyEntry(entry, chunks), now)
	}
}

// learnProgress adopts the owner's durable point and checkpoint, once the log is known to match.
func (h *Host) learnProgress(s *shard, message *protocol.Append) {
	if message.Durable.IsAfter(s.durable) && s.log.Contains(message.Durable) {
		s.setDurable(message.Durable)
	}
	position := message.Checkpoint.Position
	if position.IsAfter(s.checkpoint.Position) && position.Index <= s.durable.Index {
		s.checkpoint = message.Checkpoint
		h.memory.trimLog(s, position.Index)
		h.Stream.Release(s.id, position)
		s.isEvicted = s.isEvicted && s.hasGap()
	}
}
