package logstream

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// settling tracks the deleted segments that may still be in the bucket: a PUT that has not expired can create one
// again, and a store can confirm a deletion that it has not applied. A segment is gone once a listing that began
// after its expiry lacks it.
type settling struct {
	// removedCount is the length of the prefix of the stream that is gone, apart from retained segments.
	removedCount Sequence
	// expiryTimes has, for each flushed segment from removedCount on, when its last PUT can no longer be applied.
	expiryTimes []time.Duration
}

// countExpired returns the length of the prefix below bound whose PUTs have all expired.
func (s *settling) countExpired(bound Sequence, now time.Duration) Sequence {
	count := s.removedCount
	for count < bound && s.expiryTimes[count-s.removedCount] <= now {
		count++
	}
	return count
}

// isListingDue waits for all deleted segments to expire. On a busy stream, each trim lists anyway.
func (s *settling) isListingDue(bound Sequence, now time.Duration) bool {
	return s.removedCount < bound && s.countExpired(bound, now) == bound
}

// recordListing takes a listing that began when the PUTs below expiredCount had expired, and the trim's stored bound.
func (w *Writer) recordListing(objects []bucket.ObjectInfo, expiredCount Sequence, bound *lowerBound) {
	s := &w.maintenance.settling
	for _, object := range objects {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if isSlot && !IsSeal(int(object.SizeBytes)) && !bound.retainsSegment(sequence) {
			expiredCount = max(min(expiredCount, sequence), s.removedCount)
		}
	}
	s.expiryTimes, s.removedCount = s.expiryTimes[expiredCount-s.removedCount:], expiredCount
	for shard := range w.histories {
		if history := &w.histories[shard]; len(history.released) > 0 {
			history.forgetFragments(expiredCount)
		}
	}
}

// GetLowestPosition returns the lowest position of shard that the stream may hold, now or through a PUT that has
// begun, or zero for none. An index would not do: an abandoned entry of an earlier epoch can have a higher one.
func (w *Writer) GetLowestPosition(shard record.ShardID) record.Position {
	history, relocatedLogs := w.histories[shard], w.maintenance.relocatedLogs
	if !history.storedFloor.IsZero() && slices.ContainsFunc(relocatedLogs, relocatedLog.isRetainedSegment) {
		return record.Position{Index: 1}
	}
	for _, kept := range relocatedLogs {
		if kept.shard == shard {
			history.includePosition(record.Position{Epoch: kept.firstEpoch, Index: max(kept.firstIndex, 1)})
		}
	}
	return history.lowest
}

// HoldsEntries reports whether GetLowestPosition is not after limit.
func (w *Writer) HoldsEntries(shard record.ShardID, limit record.Position) bool {
	lowest := w.GetLowestPosition(shard)
	return !lowest.IsZero() && !lowest.IsAfter(limit)
}
