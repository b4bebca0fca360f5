package logstream

import (
	"cmp"
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// trim stores bound, and deletes the listed objects that it replaces or for which isUnused, unless nil,
// returns true. The result is bound with the stored floors and relocated logs.
func (s Stream) trim(
	ctx context.Context, objects []bucket.ObjectInfo, bound lowerBound, isUnused func(key string) bool,
) (lowerBound, error) {
	bound.merge(lowerBound{relocatedLogs: listRelocatedLogs(objects)})
	previous, stored, err := s.raiseBound(ctx, bound)
	if err != nil {
		return bound, err
	}
	// Another trim may have added relocated logs since the listing.
	for _, kept := range previous.relocatedLogs {
		if key := kept.getKey(s.ID); stored.covers(kept) &&
			!slices.ContainsFunc(objects, func(object bucket.ObjectInfo) bool { return object.Key == key }) {
			objects = append(objects, bucket.ObjectInfo{Key: key})
		}
	}
	stored.sequence = bound.sequence
	return stored, s.Client.Delete(ctx, stored.listGarbage(objects, isUnused))
}

// avoidLostSlot lowers b to the last segment before it if objects lack its own slot, which is below the stream's end.
// An absent first slot would look like a lost bound, and so damage all shards. b stays at or above storedSequence.
func (b *lowerBound) avoidLostSlot(objects []bucket.ObjectInfo, storedSequence, end Sequence) {
	for _, object := range slices.Backward(objects) {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if isSlot && storedSequence <= sequence && sequence <= b.sequence && b.sequence < end {
			b.sequence = sequence
			return
		}
	}
}

// listGarbage returns the keys of the objects that trim deletes. Seals stay.
func (b *lowerBound) listGarbage(objects []bucket.ObjectInfo, isUnused func(key string) bool) (keys []string) {
	for _, object := range objects {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if isSlot && IsSeal(int(object.SizeBytes)) {
			continue
		}
		kept, isRelocatedLog := parseRelocatedLogKey(object.Key)
		if isRelocatedLog && b.covers(kept) || isSlot && sequence < b.sequence && !b.retainsSegment(sequence) ||
			isUnused != nil && isUnused(object.Key) {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// Collect trims the stream of a process that cannot do so itself: as far as m shows checkpoints, and
// as far as its segments have expired. It reports whether no entry is left. It seals the stream if m says
// that the process is dead. Any version of the map is safe here, because what a version proves stays true.
func (s Stream) Collect(ctx context.Context, m *clustermap.Map, expiry Expiry) (isCollected bool, err error) {
	isDead := m.GetState(s.ID) == clustermap.Dead
	s.HasFlushed = m.HasFlushed(s.ID)
	found, err := s.open(ctx, isDead)
	if err != nil {
		return false, cmp.Or(s.maybeResetBound(ctx, m, err), err)
	}
	isCollected, isGapFilled, err := s.collectPrefix(ctx, &found, m, expiry, s.areAnswersUnusedIn(m))
	if isGapFilled {
		return s.Collect(ctx, m, expiry)
	}
	return isCollected, err
}

// collectPrefix trims found. isGapFilled says that the stream now continues after it.
func (s Stream) collectPrefix(
	ctx context.Context, found *layout, m *clustermap.Map, expiry Expiry, shouldDeleteAnswers bool,
) (isCollected, isGapFilled bool, _ error) {
	bound := found.selectBound(m)
	expiryErr := s.expireByTime(ctx, found, &bound, expiry)
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err == nil && found.isSealed {
		err = s.checkLastSeal(objects, found.end)
	}
	if err != nil {
		return false, false, err
	}
	bound.avoidLostSlot(objects, found.bound.sequence, found.end)
	bound, err = s.trim(ctx, objects, bound, func(key string) bool {
		return found.isBeyondSeal(key) || key == GetAnswersKey(s.ID) && shouldDeleteAnswers
	})
	if err != nil || bound.sequence < found.end {
		return false, false, cmp.Or(err, expiryErr)
	}
	if found.isSealed || found.afterGap == 0 {
		return len(bound.relocatedLogs) == 0, false, expiryErr
	}
	isGapFilled, err = s.maybeFillGap(ctx, found, m, expiry)
	return false, isGapFilled, cmp.Or(err, expiryErr)
}

func (l *layout) isBeyondSeal(key string) bool {
	_, sequence, isSlot := ParseSlotKey(key)
	return l.isSealed && isSlot && sequence > l.end
}

func (e *Extent) isCheckpointedIn(m *clustermap.Map) bool {
	return int(e.Shard) < len(m.Shards) && !e.End.IsAfter(m.Shards[e.Shard].GetCheckpointedPosition())
}

// selectBound returns the highest bound that the checkpoints in m permit.
func (l *layout) selectBound(m *clustermap.Map) lowerBound {
	bound := lowerBound{sequence: l.end}
	for _, extent := range l.extents {
		switch {
		case extent.isCheckpointedIn(m):
			bound.floors.raise(extent.Shard, extent.End)
		case max(extent.First, l.bound.sequence) <= extent.Last &&
			extent.End.IsAfter(l.bound.floors.Positions[extent.Shard]):
			bound.sequence = min(bound.sequence, extent.First)
		}
	}
	bound.merge(l.bound)
	return bound
}
