package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// probeInterval is how long an owner waits for a reply before it assumes that a message was lost.
	probeInterval = 300 * time.Millisecond
	// appendsPerBacklog divides a link's backlog into the turns of the shards that wait for it.
	appendsPerBacklog = 16
)

// follower is an owner's view of one follower.
type follower struct {
	// link is nil if the configuration has no follower in this slot.
	link *peer.Link
	// The follower's log equals the owner's through matchIndex. Entries through sentIndex are in flight.
	matchIndex, sentIndex     uint64
	confirmedRound, sentRound uint64
	// Rejections from before rewindRound concern messages that have already been resent.
	rewindRound uint64
	// baseIndex is where the follower's log starts.
	baseIndex   uint64
	hasAccepted bool
	isBlocked   bool
	// progressAt is when the follower last replied or was probed, or when it last owed nothing.
	progressAt time.Duration
	markState
}

func (f *follower) isReachable() bool { return f.link != nil && !f.link.IsSuspected() }

type blockedLink struct {
	link   *peer.Link
	owners queue[*owner]
}

func (h *Host) markDirty(o *owner) {
	if !o.isDirty {
		o.isDirty = true
		h.dirty = append(h.dirty, o)
	}
}

// beginRound returns a round that followers can confirm only by a message sent after this call.
func (h *Host) beginRound(o *owner) uint64 {
	o.round++
	h.markDirty(o)
	return o.round
}

func (h *Host) sendAppends() {
	h.blocked = slices.DeleteFunc(h.blocked, h.serveBlocked)
	for _, o := range h.dirty {
		o.isDirty = false
		if !o.isEnded {
			h.sendPending(o, &o.followers[0])
			h.sendPending(o, &o.followers[1])
		}
	}
	clear(h.dirty)
	h.dirty = h.dirty[:0]
}

func (h *Host) isFull(link *peer.Link) bool {
	return link.IsConnected() && int64(link.Backlog()) >= h.Limits.TransferBytes
}

func (o *owner) hasUnsent(f *follower) bool {
	return f.link != nil && f.link.IsConnected() && (f.sentIndex < o.log.end.Index || f.sentRound < o.round)
}

// serveBlocked sends one message for each waiting owner, round-robin, so that a busy shard cannot
// starve the others on its link. It reports whether none is left.
func (h *Host) serveBlocked(blocked *blockedLink) (isEmpty bool) {
	for blocked.owners.peek() != nil && !h.isFull(blocked.link) {
		o := *blocked.owners.peek()
		blocked.owners.pop()
		if f := o.findFollower(blocked.link); f != nil && f.isBlocked && !o.isEnded {
			if o.hasUnsent(f) {
				h.sendAppend(o, f)
			}
			if f.isBlocked = o.hasUnsent(f); f.isBlocked {
				blocked.owners.push(o)
			}
		}
	}
	return blocked.owners.peek() == nil
}

// sendPending streams entries without waiting for replies, until the link's backlog is full.
func (h *Host) sendPending(o *owner, f *follower) {
	for !f.isBlocked && o.hasUnsent(f) {
		if h.isFull(f.link) {
			h.block(o, f)
		} else {
			h.sendAppend(o, f)
		}
	}
}

func (h *Host) sendAppend(o *owner, f *follower) {
	f.sentIndex = max(f.sentIndex, o.log.base.Index)
	if f.sentIndex < o.durable.Index && o.log.countBytes(f.sentIndex, o.durable.Index) > h.Limits.BackfillBytes {
		f.sentIndex = o.durable.Index
	}
	if !f.owesReply() {
		f.progressAt = h.Executor.Now()
	}
	message := appendMessage{o.getHeader(), o.round, o.durable, o.checkpoint, o.log.getRunAfter(f.sentIndex, h.Limits.TransferBytes/appendsPerBacklog)}
	f.link.Send(wire.FrameAppend, message.appendTo)
	f.sentIndex, f.sentRound = f.sentIndex+uint64(len(message.run.Entries)), o.round
}

func (f *follower) owesReply() bool {
	return f.matchIndex < f.sentIndex || f.confirmedRound < f.sentRound
}

func (h *Host) block(o *owner, f *follower) {
	f.isBlocked = true
	index := slices.IndexFunc(h.blocked, func(blocked *blockedLink) bool { return blocked.link == f.link })
	if index < 0 {
		index, h.blocked = len(h.blocked), append(h.blocked, &blockedLink{link: f.link})
	}
	h.blocked[index].owners.push(o)
}

func (h *Host) handleAppendReply(o *owner, from *peer.Link, reply *appendReply) {
	f := o.findFollower(from)
	if f == nil || reply.round > o.round || reply.isAccepted && reply.end.Index > o.log.end.Index {
		return
	}
	f.confirmedRound, f.progressAt = max(f.confirmedRound, reply.round), h.Executor.Now()
	switch {
	case reply.isAccepted:
		h.needsReport = h.needsReport || !f.hasAccepted
		f.hasAccepted, f.matchIndex, f.baseIndex = true, max(f.matchIndex, reply.end.Index), reply.floorIndex
		if f.baseIndex > o.checkpoint.Position.Index {
			// Until a checkpoint covers the follower's gap, it cannot take over from memory.
			o.store.RequestCheckpoint(f.baseIndex)
		}
	case reply.round >= f.rewindRound:
		f.sentIndex = min(reply.floorIndex, o.log.end.Index)
		if o.log.contains(reply.end) {
			f.sentIndex = reply.end.Index
		}
		f.rewindRound = h.beginRound(o)
	}
	h.advanceCommit(o)
	h.updateMarks(o, f)
}

// probe sends an append that the follower rejects if it has missed anything.
func (h *Host) probe(o *owner, f *follower) {
	f.progressAt = h.Executor.Now()
	h.beginRound(o)
}

func (h *Host) resendTo(o *owner, link *peer.Link) {
	if f := o.findFollower(link); f != nil {
		h.probe(o, f)
	}
	if slices.Contains(o.config.Witnesses[:], link.Incarnation) {
		h.resendMarks(o)
	}
}

func (h *Host) tickOwner(o *owner) {
	o.isCommitLate = o.getDelayAfter(o.commitIndex, h.Executor.Now()) > maxCommitDelay
	for slot := range o.followers {
		f := &o.followers[slot]
		if o.isCommitLate && f.isReachable() && o.getDelayAfter(f.matchIndex, h.Executor.Now()) > maxCommitDelay {
			h.Peers.RecordLateEntries(f.link)
		}
		if f.owesReply() && f.isReachable() && f.link.IsConnected() && !f.isBlocked && h.Executor.Now()-f.progressAt > probeInterval {
			h.probe(o, f)
		}
	}
	h.tickMarks(o)
	h.expireWaiters(o)
}

// getDelayAfter returns the age of the first entry of this epoch after index, or 0 if there is none.
func (o *owner) getDelayAfter(index uint64, now time.Duration) time.Duration {
	if index = max(index+1, o.startIndex, o.log.base.Index+1); index > o.log.end.Index {
		return 0
	}
	return now - o.log.getArrival(index)
}
