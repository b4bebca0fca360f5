package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
)

// promptFlushDelay is the longest that inherited entries and a new epoch's start entry wait for
// their flush, which lets the shards of one map change share a segment.
const promptFlushDelay = 100 * time.Millisecond

// memoryProbeInterval separates the empty segments of a node whose memory is full.
const memoryProbeInterval = 2 * time.Second

// followerLookahead lets a follower's segment also take the entries that would be due this soon.
// Otherwise a slow bucket would cause a PUT for each of its owners.
const followerLookahead = 400 * time.Millisecond

type flusher struct {
	// unsubmittedBytes counts what owners have appended since the last segment.
	unsubmittedBytes int64
	// promptFlushAt, unless 0, is when the next segment is due whatever its entries' age.
	promptFlushAt        time.Duration
	lastSubmittedAt      time.Duration
	isFollowerBufferFull bool
	isFollowerFlushDue   bool
}

func (h *Host) flushSoon() {
	if h.flusher.promptFlushAt == 0 {
		h.flusher.promptFlushAt = h.Executor.Now() + promptFlushDelay
	}
}

// getUnsubmittedAge returns the age of the oldest entry that no segment of this process holds.
func (h *Host) getUnsubmittedAge(s *shard) (age time.Duration, exists bool) {
	if s.submittedIndex >= s.log.end.Index {
		return 0, false
	}
	return h.Executor.Now() - s.log.getArrival(s.submittedIndex+1), true
}

// mustFlushAsFollower reports whether a replica must flush entries of the given age itself. It
// needs no peer and no controller, so the last holder of a write always gets it into the bucket.
func (h *Host) mustFlushAsFollower(s *shard, age time.Duration) bool {
	return h.isStopped || age >= h.Stream.GetFollowerDelay() ||
		s.config.Owner() != h.Self && h.Peers.Get(s.config.Owner()).IsSuspected()
}

func (h *Host) tickFlush() {
	f, now := &h.flusher, h.Executor.Now()
	var ownedAge time.Duration
	// A follower's entries are old by design when it flushes them, so only their PUT's age counts.
	h.admission.unflushedAge = h.Stream.GetPendingAge()
	var followerBytes int64
	f.isFollowerFlushDue = false
	for _, s := range h.held {
		age, exists := h.getUnsubmittedAge(s)
		if s.owner != nil {
			ownedAge = max(ownedAge, age)
			if index := max(s.owner.flushedIndex, s.durable.Index); index < s.log.end.Index {
				h.admission.unflushedAge = max(h.admission.unflushedAge, now-s.log.getArrival(index+1))
			}
			continue
		}
		followerBytes += s.log.countBytesAfter(s.durable.Index)
		f.isFollowerFlushDue = f.isFollowerFlushDue || exists && h.mustFlushAsFollower(s, age)
	}
	f.isFollowerBufferFull = followerBytes > 2*h.Limits.BufferBytes

	switch {
	case ownedAge >= h.Stream.GetOwnerDelay(),
		f.promptFlushAt != 0 && now >= f.promptFlushAt,
		f.isFollowerFlushDue && now-f.lastSubmittedAt >= promptFlushDelay:
		h.submitSegment(false)
	case h.Stream.IsTooSlow() && h.Stream.IsIdle() && !h.isStopped:
		// Writes are refused, so only an empty segment can show that the bucket has recovered.
		h.submitSegment(true)
	case h.Engine.FreeBytes() <= 0 && h.Stream.IsIdle() && !h.isStopped && now-f.lastSubmittedAt >= memoryProbeInterval:
		// Writes are refused, so only an empty segment can show that this node has lost the bucket.
		h.submitSegment(true)
	case h.admission.unflushedBytes == 0 && h.admission.hasUsage:
		h.admission.decayUsage()
	}
}

func (h *Host) maybeFlushEarly() {
	if h.flusher.unsubmittedBytes >= h.Limits.SegmentBytes {
		h.submitSegment(false)
	}
}

// submitSegment flushes the new entries of all owned shards, committed or not, and of the
// followed shards whose owner has not flushed them in time. A shard's entries enter the stream in
// log order, so a start entry is never flushed before what it inherits.
func (h *Host) submitSegment(isProbe bool) {
	if !h.Stream.CanSubmit() {
		return
	}
	now := h.Executor.Now()
	var batch logstream.Batch
	type flushedOwner struct {
		*owner
		index uint64
	}
	var owners []flushedOwner
	for _, s := range h.held {
		age, exists := h.getUnsubmittedAge(s)
		if h.flusher.isFollowerFlushDue {
			age += followerLookahead
		}
		if !exists || s.owner == nil && !h.mustFlushAsFollower(s, age) {
			continue
		}
		s.log.shareEntries()
		batch.Runs = append(batch.Runs, logstream.ShardRun{Shard: s.id, Run: s.log.getRun(s.submittedIndex, s.log.end.Index)})
		batch.DurablePoints = append(batch.DurablePoints, s.durable)
		batch.SizeBytes += s.log.countBytesAfter(s.submittedIndex)
		s.submittedIndex = s.log.end.Index
		if s.owner != nil {
			owners = append(owners, flushedOwner{s.owner, s.submittedIndex})
		}
	}
	h.flusher.unsubmittedBytes, h.flusher.promptFlushAt = 0, 0
	if len(batch.Runs) == 0 && !isProbe {
		return
	}
	if len(owners) < len(batch.Runs) {
		h.Stats.FollowerFlushCount++
	}
	h.flusher.lastSubmittedAt = now
	batch.OnFlushed = func() {
		h.admission.decayUsage()
		for _, flushed := range owners {
			if !flushed.isEnded {
				flushed.flushedIndex = flushed.index
				h.advanceDurable(flushed.owner)
			}
		}
	}
	h.Stream.Submit(batch)
}

// IsFlushed reports whether every entry that this process holds is in the bucket.
func (h *Host) IsFlushed() bool {
	for _, s := range h.held {
		if _, exists := h.getUnsubmittedAge(s); exists {
			return false
		}
	}
	return h.Stream.IsIdle()
}

// GetUnflushed returns the size of the unflushed entries of owned shards, and the age of the oldest
// of them or of the oldest PUT in flight.
func (h *Host) GetUnflushed() (sizeBytes int64, age time.Duration) {
	return h.admission.unflushedBytes, h.admission.unflushedAge
}
