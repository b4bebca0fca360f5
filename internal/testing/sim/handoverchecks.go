package sim

import (
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// These checks compare a promoted standby with its source. See journal/decisions/switchover-and-promotion.md.

// isHandedOver reports whether the source's standby serves an account without a loss report.
func (k *checker) isHandedOver(accountHash uint64) bool {
	if k.partner == nil || k.Link != nil {
		return false
	}
	m := k.partner.checker.current
	epoch := m.Source.PromotionEpoch
	return epoch != 0 && !m.HasLossReport(record.SelectShard(accountHash, len(m.Shards)), epoch)
}

// findPromotedLog returns the last entry that a shard has inherited from its time as a standby's.
func (s *shardHistory) findPromotedLog(promotionEpoch record.Epoch) record.Position {
	base, _ := s.findAncestor(s.announcedDurable, promotionEpoch-1)
	return base
}

// findSourceAt returns the source position after the entry at position.
func (s *shardHistory) findSourceAt(position record.Position) record.SourcePosition {
	return s.findSourceBefore(&logEntry{previous: position})
}

// checkPromotedLogsAreStored follows the commit of the promotion. A power cut then must not take the source's writes.
func (k *checker) checkPromotedLogsAreStored() {
	for _, s := range k.shards {
		epoch := s.epochs[s.countEpochsBefore(k.current.Source.PromotionEpoch)-1]
		next := record.Position{Epoch: epoch.number, Index: max(epoch.storedIndex, epoch.base.Index) + 1}
		if epoch.isStarted && s.entries[next] != nil && k.violation == nil {
			k.failf("handover", "shard %d was promoted before the flush of %v", s.id, tracePosition(next))
		}
	}
}

// checkPromotion requires that each shard has a durable point in the new timeline.
func (k *checker) checkPromotion(mayLose bool) {
	m, source := k.current, &k.Link.Source.checker
	epoch := m.Source.PromotionEpoch
	if !slices.ContainsFunc(m.Timelines, func(t record.Timeline) bool { return t.FirstEpoch == epoch }) {
		k.failf("handover", "the promotion at epoch %d begins none of the timelines %v", epoch, m.Timelines)
	}
	for _, s := range k.shards {
		k.pollUntil(readyTimeout, func() bool { return s.announcedDurable.Epoch >= epoch })
		end, sourceShard := s.findPromotedLog(epoch), source.shards[int(s.id)%len(source.shards)]
		position, loss := s.findSourceAt(end), m.FindLossReport(s.id, epoch)
		switch {
		case s.announcedDurable.Epoch < epoch || position.MaxEpoch >= epoch:
			k.failf("handover", "shard %d is at %v and has seen the source's epoch %d, but the promotion has epoch %d",
				s.id, tracePosition(s.announcedDurable), position.MaxEpoch, epoch)
		case position.Phase != record.SourceFollowing:
			k.failf("handover", "shard %d was promoted at %+v, during its copy", s.id, position)
		case loss != nil && !mayLose:
			k.failf("handover", "the switchover has reported a loss for shard %d", s.id)
		case loss != nil && s.findSourceAt(loss.LastPosition) != position:
			k.failf("handover", "the loss report of shard %d names %v, but its log went on to %v",
				s.id, tracePosition(loss.LastPosition), tracePosition(end))
		}
		k.Coverage.countIf(PathPromotionWithLoss, loss != nil)
		k.Coverage.countIf(PathHandedOver, loss == nil)
		k.checkSourceRequests(s, sourceShard, position, loss != nil)
		k.checkHistoryFollowsCopy(s, end)
	}
}

// checkHistoryFollowsCopy requires that the history of s claims none of the source's writes that its copy replaced. The
// first entry of a copy has the time of the last of them.
func (k *checker) checkHistoryFollowsCopy(s *shardHistory, end record.Position) {
	for entry := s.entries[end]; entry != nil && k.violation == nil; entry = s.entries[entry.previous] {
		if entry.HasSource() && entry.GetSource().Phase == record.SourceCopying &&
			s.manifest.History.StartTimeUs < entry.TimeUs() {
			k.failf("handover", "the history of shard %d starts at %d, but its copy replaces the writes through %d",
				s.id, s.manifest.History.StartTimeUs, entry.TimeUs())
		}
	}
}

// checkSourceRequests requires that s has each request that a client of the source relies on, unless it has a loss
// report, and has applied none of those that it has again.
func (k *checker) checkSourceRequests(s, source *shardHistory, position record.SourcePosition, hasLoss bool) {
	for _, at := range slices.SortedFunc(maps.Keys(source.entries), record.Position.Compare) {
		entry := source.entries[at]
		if entry.write == nil || k.selectShard(entry.write.Account) != s.id {
			continue
		}
		if at.Index >= position.NextIndex || source.findPosition(position.MaxEpoch, at.Index) != at {
			if !hasLoss && entry.committedAt != 0 && !entry.isLossPermitted {
				k.failf("handover", "shard %d was promoted at %+v, without the source's committed entry %v",
					s.id, position, tracePosition(at))
			}
			continue
		}
		if retried := k.writes[entry.write.ID]; retried != nil {
			k.Coverage.countIf(PathRetryAfterPromotion, retried.unrefusedCount > len(retried.entries))
			if slices.ContainsFunc(retried.entries, func(other *logEntry) bool { return !other.HasSource() }) {
				k.failf("handover", "write %x is at the source's %v, and shard %d has applied it again",
					entry.write.ID, tracePosition(at), s.id)
			}
		}
	}
}
