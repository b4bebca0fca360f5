package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/limiter"
)

// promptFlushDelay is the longest that inherited entries and a new epoch's start entry wait for
// their flush, which lets the shards of one map change share a segment.
const promptFlushDelay = 100 * time.Millisecond

// memoryProbeInterval separates the empty segments of a node whose memory is full.
const memoryProbeInterval = 2 * time.Second

// followerLookahead lets a follower's segment also take the entries that would be due this soon.
// Otherwise a slow bucket would cause a PUT for each of its owners.
const followerLookahead = 400 * time.Millisecond

// unlimitedLookahead exceeds every delay of a follower, so that a segment takes all entries.
const unlimitedLookahead = time.Hour

// durableBatchCount bounds the owners that announce a flush in one iteration of the event loop. A tick
// takes all that are left.
const durableBatchCount = 16

// flusher decides which entries enter the process's stream, and when.
type flusher struct {
	*environment
	// unflushedBytes counts the entries of owned shards beyond their durable points. unflushedAge is
	// the age of the oldest of them, or of the oldest PUT in flight, in the last sweep.
	unflushedBytes int64
	unflushedAge   time.Duration
	// unsubmittedBytes counts what owners have appended since the last segment.
	unsubmittedBytes int64
	// flushingFollowedBytes counts the entries of other owners' shards in the segments in flight.
	flushingFollowedBytes int64
	// promptFlushAt, unless 0, is when the next segment is due whatever its entries' age.
	promptFlushAt   time.Duration
	lastSubmittedAt time.Duration
	// nextAnnouncementAt is when a brownout may be announced again.
	nextAnnouncementAt time.Duration
	// lookahead is followerLookahead while a follower's flush is due, and otherwise 0.
	lookahead time.Duration
	ages      flushAges
	// flushed lists the owners whose durable point a segment may have moved.
	flushed limiter.FIFO[*owner]
}

// flushAges has the ages of the oldest entries of the owned shards that a sweep has visited, and the
// lookahead that the others need.
type flushAges struct{ unsubmitted, unflushed, lookahead time.Duration }

func (f *flusher) flushSoon() {
	if f.promptFlushAt == 0 {
		f.promptFlushAt = f.Executor.Now() + promptFlushDelay
	}
}

// getFlushEndIndex returns the last index that this process may have to flush. A learner leaves out the
// current epoch, where no commit counts on it. If its move is cancelled, it learns of no checkpoint of
// that epoch, and could never trim its stream past those entries.
func (s *shard) getFlushEndIndex() uint64 {
	if s.isReplica {
		return s.log.End().Index
	}
	if s.durable.Epoch == s.config.Epoch {
		// This spares each sweep a search through the entries of thousands of learners.
		return s.submittedIndex
	}
	entries := s.log.GetFragment(s.submittedIndex, s.log.End().Index).Entries
	return s.submittedIndex + uint64(sort.Search(len(entries), func(offset int) bool {
		return entries[offset].Position().Epoch == s.config.Epoch
	}))
}

// getEndIndex covers the whole log once the process stops, since a new epoch could make the rest due after
// the seal. The controller trims a sealed stream.
func (f *flusher) getEndIndex(s *shard) uint64 {
	if f.isStopped {
		return s.log.End().Index
	}
	return s.getFlushEndIndex()
}

func (f *flusher) hasUnsubmitted(s *shard) bool { return s.submittedIndex < f.getEndIndex(s) }

// getUnsubmittedAge returns the age of the oldest entry that no segment of this process holds, or 0.
func (f *flusher) getUnsubmittedAge(s *shard) time.Duration {
	if !f.hasUnsubmitted(s) {
		return 0
	}
	return f.Executor.Now() - s.log.GetArrival(s.submittedIndex+1)
}

// mustFlushAsFollower reports whether a replica must flush its entries itself within lookahead. It
// needs no peer and no controller, so the last holder of a write always gets it into the bucket.
func (f *flusher) mustFlushAsFollower(s *shard, lookahead time.Duration) bool {
	return f.isStopped || f.isDueAsFollower(s, lookahead) ||
		s.submittedIndex < s.reloadedIndex || f.hasLostOwner(s) ||
		s.config.Owner() != f.Self && f.Peers.Get(s.config.Owner()).IsSuspected()
}

func (f *flusher) isDueAsFollower(s *shard, lookahead time.Duration) bool {
	return s.hasExposedEntries() ||
		f.getUnsubmittedAge(s)+lookahead >= f.Stream.GetFollowerDelay() && !f.canAwaitOwner(s, lookahead)
}

// hasLostOwner reports whether an owner has failed, and no later owner has sent its log yet. The map can
// say so before this process suspects that owner, or after it has stopped watching it.
func (f *flusher) hasLostOwner(s *shard) bool {
	return !s.isFollowing &&
		slices.ContainsFunc(f.current.Shards[s.id].ListUnsuperseded(), func(config clustermap.Config) bool {
			return f.current.GetState(config.Owner()) != clustermap.Up
		})
}

// isBucketSlow reports whether a new write would miss its flush deadline.
func (f *flusher) isBucketSlow() bool {
	return f.unflushedAge > f.Stream.GetMaxUnflushedAge() || f.Stream.IsTooSlow()
}

func (f *flusher) visitShards(shards []*shard) {
	for _, s := range shards {
		if s.owner != nil {
			f.ages.unsubmitted = max(f.ages.unsubmitted, f.getUnsubmittedAge(s))
			if index := max(s.owner.flushedIndex, s.durable.Index); index < s.log.End().Index {
				f.ages.unflushed = max(f.ages.unflushed, f.Executor.Now()-s.log.GetArrival(index+1))
			}
		} else if f.hasUnsubmitted(s) && f.mustFlushAsFollower(s, 0) {
			f.ages.lookahead = followerLookahead
		}
	}
}

// endSweep submits a segment if one is due.
func (f *flusher) endSweep() {
	f.Stream.UpdateBrownout()
	f.maybeAnnounceBrownout()
	// A follower's entries are old by design when it flushes them, so only their PUT's age counts.
	f.unflushedAge, f.lookahead = max(f.ages.unflushed, f.Stream.GetPendingAge()), f.ages.lookahead
	switch now := f.Executor.Now(); {
	case f.ages.unsubmitted >= f.Stream.GetOwnerDelay(),
		f.promptFlushAt != 0 && now >= f.promptFlushAt,
		f.lookahead > 0 && now-f.lastSubmittedAt >= promptFlushDelay:
		f.submitSegment(f.lookahead, nil)
	case !f.Stream.IsIdle() || f.isStopped:
	case f.Stream.IsTooSlow(), f.Stream.NeedsProbe(),
		f.Engine.FreeBytes() <= 0 && now-f.lastSubmittedAt >= memoryProbeInterval:
		// An empty segment shows whether writes must still be refused or held, or whether the bucket is lost.
		f.submitSegment(f.lookahead, func() {})
	}
}

func (f *flusher) maybeFlushEarly() {
	if f.unsubmittedBytes >= f.Limits.SegmentBytes {
		f.submitSegment(f.lookahead, nil)
	}
}

// flushAll calls onFlushed once all logs, as they are now, are in the bucket. It reports false if
// the stream takes no segment now.
func (f *flusher) flushAll(onFlushed func()) bool {
	if f.isFlushed() {
		onFlushed()
		return true
	}
	return f.submitSegment(unlimitedLookahead, onFlushed)
}

func (f *flusher) isFlushed() bool {
	return f.Stream.IsIdle() && !slices.ContainsFunc(f.held, f.hasUnsubmitted)
}

// submitSegment flushes the new entries of all owned shards, committed or not, and of the
// followed shards whose owner has not flushed them in time. A shard's entries enter the stream in
// log order, so a start entry is never flushed before what it inherits. With onFlushed it writes a
// segment even if that is empty. It writes several if one connection would be too slow.
func (f *flusher) submitSegment(lookahead time.Duration, onFlushed func()) (isSubmitted bool) {
	shards := f.owned
	if lookahead > 0 {
		shards = f.held
	}
	if !f.Stream.CanSubmit() {
		return false
	}
	var due []*shard
	var dueBytes int64
	for _, s := range shards {
		if f.hasUnsubmitted(s) && (s.owner != nil || f.mustFlushAsFollower(s, lookahead)) {
			due, dueBytes = append(due, s), dueBytes+s.log.CountBytes(s.submittedIndex, f.getEndIndex(s))
		}
	}
	f.unsubmittedBytes, f.ages.unsubmitted, f.promptFlushAt = 0, 0, 0
	if len(due) == 0 && onFlushed == nil {
		return false
	}
	f.lastSubmittedAt = f.Executor.Now()
	var segment segmentBuilder
	segmentCount := int64(f.Stream.CountSegments(dueBytes, f.Limits.SegmentBytes))
	for _, s := range due {
		for endIndex := f.getEndIndex(s); s.submittedIndex < endIndex; {
			if segmentCount > 1 && segment.SizeBytes >= dueBytes/segmentCount && len(segment.Fragments) > 0 {
				f.submitBuilt(segment, nil)
				segment, segmentCount, dueBytes = segmentBuilder{}, segmentCount-1, dueBytes-segment.SizeBytes
			}
			segment.addEntries(s, endIndex, dueBytes/segmentCount)
		}
	}
	f.submitBuilt(segment, onFlushed)
	return true
}

func (f *flusher) submitBuilt(segment segmentBuilder, onFlushed func()) {
	batch, owners, followedBytes := segment.Batch, segment.owners, segment.followedBytes
	f.flushingFollowedBytes += followedBytes
	if len(owners) < len(batch.Fragments) {
		f.Stats.FollowerFlushCount++
	}
	batch.OnFlushed = func() {
		f.flushingFollowedBytes -= followedBytes
		for _, flushed := range owners {
			flushed.flushedIndex = flushed.index
			f.flushed.Push(flushed.owner)
		}
		f.advanceDurable(durableBatchCount)
		if onFlushed != nil {
			onFlushed()
		}
	}
	f.Stream.Submit(batch)
}

// advanceDurable moves and announces the durable points of up to maxCount owners, and reports whether any is left.
func (f *flusher) advanceDurable(maxCount int) (hasMore bool) {
	for count := 0; count < maxCount && f.flushed.Peek() != nil; count++ {
		o := *f.flushed.Peek()
		f.flushed.Pop()
		if !o.isEnded {
			o.advanceDurable()
			o.releaseHeldReplies()
		}
	}
	return f.flushed.Peek() != nil
}
