package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

// owner is the state of a shard that this process owns. Entries are applied to the store when they
// are appended, and every reply waits until the entries that it may depend on have committed.
type owner struct {
	*shard
	store     *storage.Shard
	followers [2]follower
	// startIndex is the epoch's start entry. Nothing commits or becomes durable before it does,
	// because an inherited entry can still be replaced while it is only on two replicas.
	startIndex   uint64
	commitIndex  uint64
	appliedIndex uint64
	// flushedIndex is the last index that is durable or in this process's gap-free stream prefix.
	flushedIndex uint64
	// round rises with each event that needs a fresh answer from the followers.
	round          uint64
	confirmedRound uint64
	waiters        queue[waiter]

	isDirty      bool
	isEnded      bool
	isCommitLate bool
	requestCount uint32
	// recoveryStartedAt is nonzero until the first commit after a takeover.
	recoveryStartedAt time.Duration
}

// beginOwnership starts the current epoch on the log that recovery has put in place.
func (h *Host) beginOwnership(s *shard, recoveryStartedAt time.Duration) {
	o := &owner{shard: s, commitIndex: s.durable.Index, appliedIndex: s.log.base.Index, flushedIndex: s.durable.Index}
	if s.config.Epoch > 1 {
		o.recoveryStartedAt = recoveryStartedAt
	}
	s.owner = o
	o.store = h.Engine.Open(s.id, s.config.Epoch, s.checkpoint, func(checkpoint record.Checkpoint) { h.handleCheckpoint(o, checkpoint) })
	h.admission.unflushedBytes += s.log.countBytesAfter(s.durable.Index)
	h.admission.addInherited(s.log.countBytesAfter(0), h.Limits.FollowerLogBytes, h.Executor.Now())
	h.enqueueIndexing(o)
	h.startEpoch(o)
}

// maybeContinueOwnership carries an owner into its next epoch without a pause. Its own log is a
// sufficient answer if no other epoch was active in between.
func (h *Host) maybeContinueOwnership(s *shard, entry *clustermap.Shard) bool {
	configs := entry.Configs
	if !s.config.IsActive || len(configs) < 2 || configs[len(configs)-2].Epoch != max(s.log.end.Epoch, 1) {
		return false
	}
	s.owner.store.SetEpoch(s.config.Epoch)
	h.startEpoch(s.owner)
	return true
}

func (h *Host) startEpoch(o *owner) {
	for slot, incarnation := range o.config.Followers() {
		h.endMark(&o.followers[slot])
		o.followers[slot] = follower{sentIndex: o.log.end.Index}
		if incarnation != 0 {
			o.followers[slot].link = h.Peers.Get(incarnation)
		}
	}
	// The first epoch inherits nothing, so it needs no start entry and a new cluster writes nothing.
	if o.config.Epoch > 1 {
		h.appendEntry(o, record.EntryStart, nil)
		h.flushSoon()
	}
	o.startIndex, o.isCommitLate = o.log.end.Index, false
	h.beginRound(o)
}

// endOwnership fails all waiting requests. The log stays, for the next owner and for flushing.
func (h *Host) endOwnership(s *shard) {
	o := s.owner
	s.owner, o.isEnded = nil, true
	o.store.Close()
	h.admission.unflushedBytes -= s.log.countBytesAfter(s.durable.Index)
	for slot := range o.followers {
		h.endMark(&o.followers[slot])
	}
	for ; o.waiters.peek() != nil; o.waiters.pop() {
		h.abandon(o, o.waiters.peek())
	}
}

// appendWrite requires o.isIndexed.
func (h *Host) appendWrite(o *owner, write *record.Write) record.Position {
	position := o.getNextPosition()
	o.appliedIndex++
	h.logEntry(o, o.store.AppendWrite(position, write))
	return position
}

func (h *Host) appendEntry(o *owner, kind record.EntryKind, body []byte) {
	entry := record.NewEntry(o.getNextPosition(), kind, body)
	if o.isIndexed() {
		o.store.Apply(entry)
		o.appliedIndex++
	}
	h.logEntry(o, entry)
}

func (o *owner) getNextPosition() record.Position {
	return record.Position{Epoch: o.config.Epoch, Index: o.log.end.Index + 1}
}

func (h *Host) logEntry(o *owner, entry record.Entry) {
	o.log.append(entry, h.Executor.Now())
	sizeBytes := int64(len(entry)) + entryOverheadBytes
	h.admission.unflushedBytes += sizeBytes
	h.flusher.unsubmittedBytes += sizeBytes
	h.markDirty(o)
}

// advanceCommit applies the commit rule, and answers the requests that it releases.
func (h *Host) advanceCommit(o *owner) {
	first, second := &o.followers[0], &o.followers[1]
	isRequired := [2]bool{o.isRequired(first), o.isRequired(second)}
	if index := quorum.Commit([2]uint64{first.matchIndex, second.matchIndex}, isRequired); index >= o.startIndex && index > o.commitIndex {
		o.commitIndex = index
		h.advanceDurable(o)
		if o.recoveryStartedAt != 0 {
			h.Stats.RecoveryTime.Observe(h.Executor.Now() - o.recoveryStartedAt)
			o.recoveryStartedAt = 0
		}
	}
	o.confirmedRound = max(o.confirmedRound, quorum.Commit([2]uint64{first.confirmedRound, second.confirmedRound}, isRequired))
	for w := o.waiters.peek(); w != nil && w.index <= o.commitIndex && w.round <= o.confirmedRound; w = o.waiters.peek() {
		h.complete(w)
		o.waiters.pop()
	}
}

// advanceDurable moves the durable point to the last entry of this epoch that is both committed
// and flushed, and announces it.
func (h *Host) advanceDurable(o *owner) {
	index := min(o.commitIndex, o.flushedIndex)
	if index < o.startIndex || index <= o.durable.Index {
		return
	}
	h.needsReport = h.needsReport || o.durable.Epoch < o.config.Epoch
	h.admission.unflushedBytes -= o.log.countBytes(o.durable.Index, index)
	o.setDurable(o.log.getPosition(index))
	if o.isIndexed() {
		o.store.SetDurable(o.durable)
	}
	h.beginRound(o)
}

func (h *Host) handleCheckpoint(o *owner, checkpoint record.Checkpoint) {
	if o.isEnded || !checkpoint.Position.IsAfter(o.checkpoint.Position) || !o.log.contains(checkpoint.Position) {
		return
	}
	if checkpoint.Position.Index > o.durable.Index {
		// An earlier owner had checkpointed more than any replica knew to be durable.
		h.admission.unflushedBytes -= o.log.countBytes(o.durable.Index, checkpoint.Position.Index)
		o.setDurable(checkpoint.Position)
	}
	h.setCheckpoint(o.shard, checkpoint)
	h.beginRound(o)
}

// findFollower returns the follower at the other end of link, or nil.
func (o *owner) findFollower(link *peer.Link) *follower {
	for slot := range o.followers {
		if o.followers[slot].link == link {
			return &o.followers[slot]
		}
	}
	return nil
}

func (o *owner) hasReachableFollower() bool {
	return o.followers[0].isReachable() || o.followers[1].isReachable()
}
