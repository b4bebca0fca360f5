package logstream

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/format/record"
)

// part is what one GET reads: a relocated log, a range of a segment, or else a whole segment.
type part struct {
	relocatedLog *relocatedLog
	sequence     Sequence
	// ranged has the fragments to read in the range, which begins with the first of them.
	ranged    []locatedFragment
	sizeBytes int64
	// fragments is the result.
	fragments []ShardFragment
}

// locatedFragment is the range of a shard's fragment in its segment.
type locatedFragment struct {
	shard      record.ShardID
	start, end int64
	entryCount uint64
}

func (p *part) isWholeSegment() bool { return p.relocatedLog == nil && p.ranged == nil }

// readPart calls visit with each fragment of p, which is valid only during the call. A fragment that is damaged
// by itself has only its shard, and an error.
func (s Stream) readPart(ctx context.Context, p *part, visit func(ShardFragment, error)) error {
	ctx = bucket.WithAllocator(ctx, bufferpool.Get)
	if p.relocatedLog != nil {
		return s.readRelocatedLog(ctx, *p.relocatedLog, func(fragment ShardFragment) { visit(fragment, nil) })
	}
	var byteRange bucket.Range
	if p.ranged != nil {
		byteRange = bucket.Range{Offset: p.ranged[0].start, Length: p.sizeBytes}
	}
	data, err := s.readSlot(ctx, p.sequence, byteRange)
	if err != nil {
		return err
	}
	defer bufferpool.Put(data)
	if p.isWholeSegment() {
		segment, err := s.decodeSlot(p.sequence, data)
		if err != nil {
			return err
		}
		for _, fragment := range segment.Fragments {
			visit(fragment, nil)
		}
	}
	for _, located := range p.ranged {
		end := min(located.end-byteRange.Offset, int64(len(data)))
		fragment, err := decodeFragment(data[min(located.start-byteRange.Offset, end):end],
			s.ID, p.sequence, located.shard)
		if err != nil {
			err = record.NewCorruptionError(getSlotKey(s.ID, p.sequence), err)
		}
		visit(fragment, err)
	}
	return nil
}
