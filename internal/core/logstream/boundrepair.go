package logstream

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// No trim can raise a damaged bound, so it would keep its stream's deleted accounts for ever. It is replaced where
// its content is known or not needed. See journal/bugs/damaged-bound-stops-erasures.md.

func (s Stream) isBoundDamage(err error) bool {
	return record.IsCorruption(err) && record.ConvertError(err).ObjectKey == getBoundKey(s.ID)
}

// replaceDamagedBound changes no bound that is absent or can be decoded.
func (s Stream) replaceDamagedBound(ctx context.Context, replacement lowerBound) error {
	key := getBoundKey(s.ID)
	object, err := s.Client.Get(ctx, key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	if _, damage := s.decodeBound(object.Data); err == nil && damage != nil {
		_, err = s.Client.Swap(ctx, key, s.encodeBound(replacement), object.ETag)
	}
	return err
}

// getStoredBound returns the bound that the last trim stored.
func (w *Writer) getStoredBound() lowerBound {
	bound := lowerBound{sequence: w.maintenance.bound, relocatedLogs: w.maintenance.relocatedLogs}
	for shard := range w.histories {
		bound.floors.raise(record.ShardID(shard), w.histories[shard].storedFloor)
	}
	return bound
}

func (s Stream) isUnusedIn(m *clustermap.Map) bool {
	return m.GetState(s.ID) == clustermap.Dead && !m.IsReferenced(s.ID)
}

// maybeResetBound follows a trim or sweep that has failed with cause. If that is the bound's damage, and no recovery
// can read the stream again, the bound restarts after the last gap, so that the next trim or sweep succeeds.
func (s Stream) maybeResetBound(ctx context.Context, m *clustermap.Map, cause error) error {
	if !s.isBoundDamage(cause) || !s.isUnusedIn(m) {
		return nil
	}
	// The process may have joined after m.
	current, err := clustermap.LoadDescendant(ctx, s.Client, m)
	if err != nil || !s.isUnusedIn(current.Map) {
		return err
	}
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err != nil {
		return err
	}
	var bound lowerBound
	if member := current.FindMember(s.ID); member == nil || member.IsCollected {
		// No trim follows in a collected stream. Its bound was at its last seal, and its segments are from late PUTs.
		bound.sequence = findLastSeal(objects)
	} else if bound.sequence, err = s.findEndOfLastGap(ctx, objects); err != nil {
		return err
	}
	return s.replaceDamagedBound(ctx, bound)
}

// findLastSeal returns 0 if objects have no seal.
func findLastSeal(objects []bucket.ObjectInfo) Sequence {
	for _, object := range slices.Backward(objects) {
		if _, sequence, isSlot := ParseSlotKey(object.Key); isSlot && IsSeal(int(object.SizeBytes)) {
			return sequence
		}
	}
	return 0
}

// findEndOfLastGap returns the slot from which objects have every segment that is proven to be written. The first
// segment would not do as a bound: a late PUT can have stored it, and the trimmed slots after it would count as lost.
func (s Stream) findEndOfLastGap(ctx context.Context, objects []bucket.ObjectInfo) (Sequence, error) {
	start, err := s.countProvenSlots(ctx, objects, 0)
	for _, object := range slices.Backward(objects) {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if isSlot && sequence+1 == start && !IsSeal(int(object.SizeBytes)) {
			start = sequence
		}
	}
	return start, err
}
