package logstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Stream is any process's stream in the bucket. Its methods are task code.
type Stream struct {
	Client bucket.Client
	ID     clustermap.Incarnation
	// OwnedShardCount, unless 0, is an upper estimate for the writer. It spares a large header a second GET.
	OwnedShardCount int
	// HasFlushed is the result of clustermap.Map.HasFlushed. A stream without segments and bound is then lost.
	HasFlushed bool
	// IsPlanned says that a Plan has written the stream, so each segment has entries of only one shard.
	IsPlanned bool
}

// headerReadBytes holds the header of a node that writes to headerShardCount shards in every segment.
const headerReadBytes, headerShardCount = 64 << 10, 300

func (s Stream) getHeaderReadBytes() int64 {
	return headerReadBytes * int64(max(s.OwnedShardCount, headerShardCount)) / headerShardCount
}

// errCollected reports that an object was deleted while it was being read. Every entry in it is then
// in a relocated log or a checkpoint, which is why a recovery reads the manifest after the streams.
var errCollected = errors.New("object is below the stream's lower bound")

// Beyond maxPassedSlotCount segments after a listing, a read lists the stream again. Their GETs are serial, and a
// writer that still runs can add segments as fast.
const maxPassedSlotCount = 4

var errListingOutdated = errors.New("the stream has many segments beyond its listing")

// layout is the prefix of a stream that was written without a gap: segments in [bound.sequence, end).
type layout struct {
	bound lowerBound
	end   Sequence
	// afterGap is the first listed segment beyond a free slot, or 0.
	afterGap Sequence
	// isSealed says that slot end holds a seal.
	isSealed, isClean bool
	// segmentBytes has the size of each segment, or 0 for one that was written but is not listed.
	segmentBytes []int64
	// extents and directories are those of the last segment.
	extents     []Extent
	directories []directory
}

func (l *layout) addSegment(sizeBytes int64) {
	l.end, l.segmentBytes = l.end+1, append(l.segmentBytes, sizeBytes)
}

// clone lets several reads extend one listing.
func (l *layout) clone() layout {
	clone := *l
	clone.segmentBytes, clone.bound = slices.Clone(l.segmentBytes), lowerBound{}
	clone.bound.merge(l.bound)
	return clone
}

func (l *layout) getSegmentBytes(sequence Sequence) int64 {
	return l.segmentBytes[sequence-l.bound.sequence]
}

// readSlot returns byteRange of a slot that is known to have been written.
func (s Stream) readSlot(ctx context.Context, sequence Sequence, byteRange bucket.Range) ([]byte, error) {
	key := getSlotKey(s.ID, sequence)
	object, err := s.Client.Get(ctx, key, byteRange)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, err
	}
	if err == nil && len(object.Data) > sealBytes {
		return object.Data, nil
	}
	bound, _, boundErr := s.readBound(ctx)
	switch {
	case boundErr != nil:
		return nil, boundErr
	case sequence < bound.sequence:
		// A seal here is void: it took the slot of a deleted segment.
		return nil, errCollected
	case err != nil && sequence == bound.sequence:
		return nil, record.NewCorruptionError(key,
			fmt.Errorf("%w: either it is lost, or it was collected and %s is missing or older", err, getBoundKey(s.ID)))
	case err != nil:
		return nil, record.NewCorruptionError(key, err)
	}
	return object.Data, nil
}

// readHeader returns a segment that is known to have been written, without its fragments.
func (s Stream) readHeader(ctx context.Context, sequence Sequence) (*Segment, error) {
	data, err := s.readSlot(ctx, sequence, bucket.Range{Length: s.getHeaderReadBytes()})
	headerBytes := getHeaderBytes(data)
	if int64(len(data)) == s.getHeaderReadBytes() && (headerBytes == 0 || headerBytes > len(data)) {
		data, err = s.readSlot(ctx, sequence, bucket.Range{Length: int64(headerBytes)})
	}
	if err != nil {
		return nil, err
	}
	segment, _, err := decodeHeader(data)
	return s.checkDecoded(sequence, segment, err)
}

func (s Stream) decodeSlot(sequence Sequence, data []byte) (*Segment, error) {
	segment, err := DecodeSegment(data)
	return s.checkDecoded(sequence, segment, err)
}

// checkDecoded returns a *record.Error if decoding has failed with err, or segment belongs to another slot.
func (s Stream) checkDecoded(sequence Sequence, segment *Segment, err error) (*Segment, error) {
	if err == nil && (segment.Stream != s.ID || segment.Sequence != sequence) {
		err = errors.New("it holds the segment " + getSlotKey(segment.Stream, segment.Sequence))
	}
	if err != nil {
		return nil, record.NewCorruptionError(getSlotKey(s.ID, sequence), err)
	}
	return segment, nil
}

// findLayout lists the stream. The prefix that it returns holds at least everything that the
// writer had counted as flushed before the call. Its seal may be void; see readSeal.
func (s Stream) findLayout(ctx context.Context) (layout, error) {
	objects, err := s.Client.List(ctx, getStreamPrefix(s.ID))
	if err != nil {
		return layout{}, err
	}
	// The bound is read second, so that every gap that collection made in the listing is below it.
	bound, _, err := s.readBound(ctx)
	if err != nil {
		return layout{}, err
	}
	// The listed relocated logs count too, so that the loss of the bound cannot hide them.
	bound.merge(lowerBound{relocatedLogs: listRelocatedLogs(objects)})
	found := newLayout(objects, bound, 0)
	if !found.isSealed {
		writtenCount, err := s.countProvenSlots(ctx, objects, found.end)
		if err != nil {
			return layout{}, err
		}
		found = newLayout(objects, bound, writtenCount)
		if !found.isSealed && found.end < writtenCount {
			// Sealing a lost slot would silently discard flushed entries.
			_, err := s.readSlot(ctx, found.end, bucket.Range{Length: headerReadBytes})
			return found, err
		}
	}
	if found.end == 0 && s.HasFlushed {
		return found, record.NewCorruptionError(getBoundKey(s.ID), fmt.Errorf(
			"either it or all segments of its stream are missing, because the %s shows a flush there", clustermap.Key))
	}
	if found.isSealed {
		return found, s.checkLastSeal(objects, found.end)
	}
	return found, nil
}

// newLayout passes the absent slots below writtenCount, so that only the shards with entries there are damaged.
// It never passes the first slot, whose absence may mean that the bound is lost, with the floors of any shard.
func newLayout(objects []bucket.ObjectInfo, bound lowerBound, writtenCount Sequence) layout {
	found := layout{bound: bound, end: bound.sequence}
	for _, object := range objects {
		_, sequence, isSlot := ParseSlotKey(object.Key)
		if !isSlot || sequence < bound.sequence {
			continue
		}
		if !found.isSealed && found.end > bound.sequence && sequence <= min(writtenCount, found.end+maxNamedGapCount) {
			for found.end < sequence {
				found.addSegment(0)
			}
		}
		switch {
		case IsSeal(int(object.SizeBytes)):
			found.isSealed = found.isSealed || sequence == found.end
		case sequence == found.end:
			found.addSegment(object.SizeBytes)
		default:
			found.afterGap = cmp.Or(found.afterGap, sequence)
		}
	}
	return found
}

// readSeal confirms that the seal at found.end is not void, and reads whether it is clean.
func (s Stream) readSeal(ctx context.Context, found *layout) error {
	data, err := s.readSlot(ctx, found.end, bucket.Range{})
	if err != nil {
		return err
	}
	found.isSealed = true
	found.isClean, err = s.decodeSeal(data)
	if err != nil {
		return record.NewCorruptionError(getSlotKey(s.ID, found.end), err)
	}
	return nil
}

// countProvenSlots returns the length of the prefix that the objects after the slot gap prove to have been written.
func (s Stream) countProvenSlots(ctx context.Context, objects []bucket.ObjectInfo, gap Sequence) (Sequence, error) {
	var segments []Sequence
	for _, object := range slices.Backward(objects) {
		switch _, sequence, isSlot := ParseSlotKey(object.Key); {
		case !isSlot || sequence <= gap:
		case IsSeal(int(object.SizeBytes)):
			// A seal takes the first free slot.
			return sequence, nil
		default:
			segments = append(segments, sequence)
		}
	}
	// The last intact header proves the most.
	for _, sequence := range segments {
		segment, err := s.readHeader(ctx, sequence)
		if err == nil {
			return segment.FlushedCount, nil
		}
		if !record.IsCorruption(err) {
			return 0, err
		}
	}
	return 0, nil
}

// seal ends the stream at its first free slot. A writer that is still alive fails its PUT there,
// so everything that it ever counts as flushed is before the seal.
func (s Stream) seal(ctx context.Context, found *layout) error {
	for attemptCount := 0; !found.isSealed; attemptCount++ {
		// A listing passes many segments at once. Its intervals double, so that single steps can catch up
		// with a running writer.
		if attemptCount > 1 && bits.OnesCount(uint(attemptCount)) == 1 {
			listed, err := s.findLayout(ctx)
			if err != nil {
				return err
			}
			if listed.end > found.end {
				*found = listed
			}
			if found.isSealed {
				return s.readSeal(ctx, found)
			}
		}
		err := s.Client.Create(ctx, getSlotKey(s.ID, found.end), s.encodeSeal(false))
		conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
		switch {
		case err != nil && !isConflict:
			return err
		case isConflict && !IsSeal(len(conflict.Current.Data)):
			found.addSegment(int64(len(conflict.Current.Data)))
		case isConflict:
			return s.readSeal(ctx, found)
		default:
			found.isSealed = true
			return s.checkUncollected(ctx, found.end)
		}
	}
	return nil
}

// findFreeSlot passes the segments that were stored after the listing, as seal would, and changes nothing. A collected
// slot looks free, so it also reads the bound. It need not do that last, since the seal notices a later collection.
func (s Stream) findFreeSlot(ctx context.Context, found *layout) error {
	var bound lowerBound
	err := s.Client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			return s.passStoredSlots(ctx, found)
		}
		bound, _, err = s.readBound(ctx)
		return err
	})
	if err == nil && found.end < bound.sequence {
		return errCollected
	}
	return err
}

func (s Stream) passStoredSlots(ctx context.Context, found *layout) error {
	for range maxPassedSlotCount {
		object, err := s.Client.Get(ctx, getSlotKey(s.ID, found.end), bucket.Range{})
		switch {
		case errors.Is(err, bucket.ErrNotFound):
			return nil
		case err != nil:
			return err
		case IsSeal(len(object.Data)):
			return s.readSeal(ctx, found)
		}
		found.addSegment(int64(len(object.Data)))
	}
	return errListingOutdated
}

// checkUncollected returns errCollected if the stored bound is above sequence.
func (s Stream) checkUncollected(ctx context.Context, sequence Sequence) error {
	bound, _, err := s.readBound(ctx)
	if err == nil && sequence < bound.sequence {
		return errCollected
	}
	return err
}

// open finds the stream's prefix, sealing it first if shouldSeal, and reads its extents.
func (s Stream) open(ctx context.Context, shouldSeal bool) (layout, error) {
	var findEnd func(context.Context, *layout) error
	if shouldSeal {
		findEnd = s.seal
	}
	for {
		found, err := s.findLayout(ctx)
		if err == nil {
			err = s.readEnd(ctx, &found, findEnd)
		}
		if !errors.Is(err, errCollected) {
			return found, err
		}
	}
}

// readEnd completes found with its seal and its last header. It requests both at once, because a
// failover waits for them and the end seldom moves. findEnd, unless nil, extends a stream without a seal.
func (s Stream) readEnd(ctx context.Context, found *layout, findEnd func(context.Context, *layout) error) error {
	last, listedEnd, hasSegment := &Segment{}, found.end, found.end > found.bound.sequence
	var sealErr, headerErr error
	err := s.Client.Runtime.RunParallel(ctx, 2, 2, func(ctx context.Context, index int) error {
		switch {
		case index == 0 && found.isSealed:
			sealErr = s.readSeal(ctx, found)
		case index == 0 && findEnd != nil:
			sealErr = findEnd(ctx, found)
		case index == 1 && hasSegment:
			last, headerErr = s.readHeader(ctx, listedEnd-1)
		}
		return nil
	})
	if sealErr == nil && found.end > listedEnd {
		last, headerErr = s.readHeader(ctx, found.end-1)
	}
	if cmp.Or(err, sealErr) == nil && record.IsCorruption(headerErr) {
		last, headerErr = s.rebuildLastHeader(ctx, found, headerErr)
	}
	if err := cmp.Or(err, sealErr, headerErr); err != nil {
		return err
	}
	if last.isPlannedFragment() {
		return record.NewCorruptionError(getSlotKey(s.ID, found.end),
			errors.New("it is missing from the stream that a restore wrote; restore the backup again"))
	}
	found.bound.merge(lowerBound{floors: last.Floors})
	found.extents, found.directories = last.Extents, last.directories
	// A shard that has only relocated logs gets an extent without segments, from the one with the highest end.
	for _, kept := range slices.Backward(found.bound.relocatedLogs) {
		if !slices.ContainsFunc(found.extents, func(extent Extent) bool { return extent.Shard == kept.shard }) {
			found.extents = append(found.extents, Extent{Shard: kept.shard, First: 1, End: kept.end})
		}
	}
	return nil
}

// HasSeal reports whether the stream is sealed, which proves that its process can flush no more.
func (s Stream) HasSeal(ctx context.Context) (bool, error) {
	found, err := s.findLayout(ctx)
	if err == nil && found.isSealed {
		err = s.readSeal(ctx, &found)
	}
	return err == nil && found.isSealed, err
}
