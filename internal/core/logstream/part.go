package logstream

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/format/record"
)

// part is what one GET reads: a remnant, a range of a segment, or else a whole segment.
type part struct {
	remnant  *remnant
	sequence Sequence
	// ranged has the runs to read in the range, which begins with the first of them.
	ranged    []locatedRun
	sizeBytes int64
	// runs is the result.
	runs []ShardRun
}

// locatedRun is the range of a shard's run in its segment.
type locatedRun struct {
	shard      record.ShardID
	start, end int64
	entryCount uint64
}

func (p *part) isWholeSegment() bool { return p.remnant == nil && p.ranged == nil }

// readPart calls visit with each run of p, which is valid only during the call. A run that is damaged
// by itself has only its shard, and an error.
func (s Stream) readPart(ctx context.Context, p *part, visit func(ShardRun, error)) error {
	ctx = bucket.WithAllocator(ctx, bufferpool.Get)
	if p.remnant != nil {
		return s.readRemnant(ctx, *p.remnant, func(run ShardRun) { visit(run, nil) })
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
		for _, run := range segment.Runs {
			visit(run, nil)
		}
	}
	for _, located := range p.ranged {
		end := min(located.end-byteRange.Offset, int64(len(data)))
		run, err := decodeRun(data[min(located.start-byteRange.Offset, end):end], s.ID, p.sequence, located.shard)
		if err != nil {
			err = record.NewCorruptionError(getSlotKey(s.ID, p.sequence), err)
		}
		visit(run, err)
	}
	return nil
}
