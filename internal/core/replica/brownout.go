package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// An entry that an owner appends in a brownout is held: its write is acknowledged only once it is durable. It then has
// no flush deadline, so followers leave it to the owner. Each append says which entries are held, and a follower that
// has not been told flushes as usual. Reads wait only for the commit, since they must outlast an outage of the bucket.
// See journal/decisions/brownouts.md.

// knowsBrownouts reports whether a process reads FrameBrownout and FirstHeldIndex. Those are stored nowhere, so they
// need not wait for the finalization, before which a slow bucket would otherwise refuse most writes.
func (e *environment) knowsBrownouts(process clustermap.Incarnation) bool {
	if version := e.current.ClusterVersion; version != clusterversion.V5 {
		return version >= clusterversion.V6
	}
	member := e.current.FindMember(process)
	return member != nil && member.GetSupportedVersion() >= clusterversion.V6
}

// maybeAnnounceBrownout tells each process that owns a shard of this replica, or may own it next. The controller tells
// all, since its heartbeats are the only PUTs of an idle cluster.
func (f *flusher) maybeAnnounceBrownout() {
	now := f.Executor.Now()
	if !f.Stream.IsBrownout() || now < f.nextAnnouncementAt {
		return
	}
	f.nextAnnouncementAt = now + logstream.BrownoutAnnouncementInterval
	isRecipient := make([]bool, len(f.current.Members))
	for _, s := range f.held {
		for _, processes := range [...]*[3]clustermap.Incarnation{&s.config.Replicas, &s.config.Learners} {
			for _, process := range processes {
				if index := f.current.GetMemberIndex(process); s.isReplica && index != clustermap.NoNode {
					isRecipient[index] = true
				}
			}
		}
	}
	for index, member := range f.current.Members {
		if member.Incarnation != f.Self && f.knowsBrownouts(member.Incarnation) &&
			(isRecipient[index] || f.current.Controller == f.Self && member.State == clustermap.Up) {
			f.Peers.Get(member.Incarnation).Send(wire.FrameBrownout, func(dst []byte) []byte { return dst })
		}
	}
}

// markLastEntry decides whether a new entry is held. Until a takeover is durable, followers' copies protect its writes
// if they can, so that the failover takes no further PUT.
func (o *owner) markLastEntry() {
	if stream := o.host.Stream; !stream.HoldsAcknowledgements() ||
		o.isTakeover && o.durable.Index <= o.inheritedIndex && stream.CanFollowersFlushInTime() {
		o.unheldIndex = o.log.End().Index
	} else {
		o.heldIndex = o.log.End().Index
	}
}

// getFirstHeldIndex returns protocol.Append.FirstHeldIndex.
func (o *owner) getFirstHeldIndex(recipient clustermap.Incarnation) uint64 {
	if o.unheldIndex == o.log.End().Index || !o.host.knowsBrownouts(recipient) {
		return 0
	}
	return o.unheldIndex + 1
}

// learnUnheldIndex takes an accepted append. The index only rises within an epoch, so a delayed append hides no entry.
func (s *shard) learnUnheldIndex(message *protocol.Append) {
	index := s.log.End().Index
	if message.FirstHeldIndex != 0 {
		index = message.FirstHeldIndex - 1
	}
	if !s.isFollowing || index > s.unheldIndex {
		s.unheldIndex = index
	}
}

// hasExposedEntries reports whether the owner has begun to hold entries, after earlier ones that this follower has not
// flushed. Those were acknowledged before any PUT could show the brownout, and have no time to spare.
func (s *shard) hasExposedEntries() bool {
	return s.isFollowing && s.submittedIndex < s.unheldIndex && s.unheldIndex < s.log.End().Index
}

// canAwaitOwner reports whether all entries that a follower would flush are held, and none is overdue within lookahead.
// Reads may have shown them, so a follower whose own PUTs are fast does not wait.
func (f *flusher) canAwaitOwner(s *shard, lookahead time.Duration) bool {
	return s.isFollowing && s.unheldIndex <= s.submittedIndex && f.Stream.IsBrownout() &&
		f.getUnsubmittedAge(s)+lookahead < f.Stream.GetOverdueAge()
}
