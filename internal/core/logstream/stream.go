package logstream

import (
	"context"
	"errors"
	"fmt"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Stream is any process's stream in the bucket. Its methods are task code.
type Stream struct {
	Client bucket.Client
	ID     clustermap.Incarnation
}

// errCollected reports that a segment was deleted while it was being read. Every entry in it is
// then in a checkpoint, which is why a recovery reads the manifest after the streams.
var errCollected = errors.New("segment is below the stream's lower bound")

// layout is the gap-free prefix of a stream: segments in [bound, end).
type layout struct {
	bound, end Sequence
	// isSealed says that slot end holds a seal.
	isSealed, isClean bool
	// segmentBytes has the size of each segment.
	segmentBytes []int64
	floors       Floors
}

func (l *layout) addSegment(sizeBytes int64) {
	l.end, l.segmentBytes = l.end+1, append(l.segmentBytes, sizeBytes)
}

// readSlot returns a slot that is known to have been written.
func (s Stream) readSlot(ctx context.Context, sequence Sequence) ([]byte, error) {
	key := getSlotKey(s.ID, sequence)
	object, err := s.Client.Get(ctx, key, bucket.Range{})
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, err
	}
	if err == nil && !IsSeal(len(object.Data)) {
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
		return nil, record.NewCorruptionError(key, fmt.Errorf("%w: either it is lost, or it was collected and %s is missing or older", err, getBoundKey(s.ID)))
	case err != nil:
		return nil, record.NewCorruptionError(key, err)
	}
	return object.Data, nil
}

func (s Stream) readSegment(ctx context.Context, sequence Sequence) (*Segment, error) {
	data, err := s.readSlot(ctx, sequence)
	if err != nil {
		return nil, err
	}
	return s.decodeSlot(sequence, data)
}

func (s Stream) decodeSlot(sequence Sequence, data []byte) (*Segment, error) {
	segment, err := DecodeSegment(data)
	if err == nil && (segment.Stream != s.ID || segment.Sequence != sequence) {
		err = errors.New("it holds the segment " + getSlotKey(segment.Stream, segment.Sequence))
	}
	if err != nil {
		return nil, record.NewCorruptionError(getSlotKey(s.ID, sequence), err)
	}
	return segment, nil
}

// findLayout lists the stream. The prefix that it returns holds at least everything that the
// writer had counted as flushed before the call.
func (s Stream) findLayout(ctx context.Context) (layout, error) {
	objects, err := s.Client.List(ctx, getSlotPrefix(s.ID))
	if err != nil {
		return layout{}, err
	}
	// The bound is read second, so that every gap that collection made in the listing is below it.
	bound, _, err := s.readBound(ctx)
	if err != nil {
		return layout{}, err
	}
	found := layout{bound: bound.sequence, end: bound.sequence, floors: bound.floors}
	var lastListed, lastSeal Sequence
	for _, object := range objects {
		_, sequence, ok := ParseSlotKey(object.Key)
		switch {
		case !ok || sequence < found.bound:
		case IsSeal(int(object.SizeBytes)):
			found.isSealed, lastSeal = found.isSealed || sequence == found.end, sequence
		case sequence == found.end:
			found.addSegment(object.SizeBytes)
		default:
			lastListed = sequence
		}
	}
	if found.isSealed {
		return found, s.readSeal(ctx, &found)
	}
	if lastSeal > found.end {
		// A seal takes the first free slot, so the gap before it was written and must still exist.
		_, err := s.readSlot(ctx, found.end)
		return found, err
	}
	if lastListed > found.end {
		return found, s.checkGap(ctx, found.end, lastListed)
	}
	return found, nil
}

// readSeal confirms that the seal at found.end is not void, and reads whether it is clean.
func (s Stream) readSeal(ctx context.Context, found *layout) error {
	data, err := s.readSlot(ctx, found.end)
	if err != nil {
		return err
	}
	found.isSealed = true
	if found.isClean, err = s.decodeSeal(data); err != nil {
		return record.NewCorruptionError(getSlotKey(s.ID, found.end), err)
	}
	return nil
}

// checkGap fails if a later segment proves that the slot gap was written and is now lost.
// Sealing there would silently discard flushed entries.
func (s Stream) checkGap(ctx context.Context, gap, later Sequence) error {
	object, err := s.Client.Get(ctx, getSlotKey(s.ID, later), bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return errCollected
	}
	if err != nil {
		return err
	}
	if segment, decodeErr := DecodeSegment(object.Data); decodeErr == nil && segment.FlushedCount > gap {
		_, err = s.readSlot(ctx, gap)
	}
	return err
}

// seal ends the stream at its first free slot. A writer that is still alive fails its PUT there,
// so everything that it ever counts as flushed is before the seal.
func (s Stream) seal(ctx context.Context, found *layout) error {
	for !found.isSealed {
		err := s.Client.Create(ctx, getSlotKey(s.ID, found.end), s.encodeSeal(false))
		conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
		switch {
		case err != nil && !isConflict:
			return err
		case isConflict && !IsSeal(len(conflict.Current.Data)):
			found.addSegment(int64(len(conflict.Current.Data)))
		default:
			return s.readSeal(ctx, found)
		}
	}
	return nil
}

// open finds the stream's prefix, sealing it first if shouldSeal, and reads its extents.
func (s Stream) open(ctx context.Context, shouldSeal bool) (layout, []Extent, error) {
	for {
		found, err := s.findLayout(ctx)
		if err == nil && shouldSeal {
			err = s.seal(ctx, &found)
		}
		last := &Segment{}
		if err == nil && found.end > found.bound {
			last, err = s.readSegment(ctx, found.end-1)
		}
		switch {
		case err == nil:
			found.floors.merge(last.Floors)
			return found, last.Extents, nil
		case !errors.Is(err, errCollected):
			return layout{}, nil, err
		}
	}
}

// HasSeal reports whether the stream is sealed, which proves that its process can flush no more.
func (s Stream) HasSeal(ctx context.Context) (bool, error) {
	found, err := s.findLayout(ctx)
	return err == nil && found.isSealed, err
}
