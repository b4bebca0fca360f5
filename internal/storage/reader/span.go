package reader

import (
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// This file serves passes over much of a table, such as merges. They bypass the memory cache.

// readExtent passes an extent to verify: the copy on disk, or the bucket's if verify rejects that.
// Unlike the Source's other methods, it may run in parallel.
func (s *Source) readExtent(ctx context.Context, e extent, verify func(stored []byte) error) error {
	if stored := s.cache.ScanDisk(ctx, e.info, e.Location); stored != nil {
		if verify(stored) == nil {
			return nil
		}
		s.cache.Reject(e.info, e.Location)
	}
	stored, err := s.getExtent(ctx, e)
	if err != nil {
		return err
	}
	return e.describeCorruption(verify(stored))
}

// readInParallel calls read for each index in [0, count). A client's read gives up its processor meanwhile.
func (s *Source) readInParallel(count int, read func(ctx context.Context, index int) error) error {
	readAll := func() error { return s.client.Runtime.RunParallel(s.ctx, count, maxParallelGetCount, read) }
	if s.hasProcessor {
		return s.waitForBucket(readAll)
	}
	return readAll()
}

// LoadMetadata returns all metadata of tables, with one round of GETs for what is not on disk.
func (s *Source) LoadMetadata(tables ...*table.Info) ([]*table.Metadata, error) {
	results := make([]*table.Metadata, len(tables))
	err := s.readInParallel(len(tables), func(ctx context.Context, index int) error {
		info := tables[index]
		return s.readExtent(ctx, extent{info, info.GetMetadataLocation()}, func(stored []byte) (err error) {
			results[index], err = table.ParseMetadata(info, stored)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// Span is the consecutive blocks [Start, End) of a table, which cost one GET.
type Span struct {
	Metadata   *table.Metadata
	Start, End int
}

// NewSpan returns the blocks that may hold keys within bounds.
func NewSpan(metadata *table.Metadata, bounds *row.Range) Span {
	start, end := metadata.FindBlocks(bounds)
	return Span{metadata, start, end}
}

func (s Span) getExtent() extent {
	e := extent{info: s.Metadata.Info}
	if s.Start < s.End {
		e.Offset = s.Metadata.GetLocation(s.Start).Offset
		e.StoredBytes = int(s.Metadata.GetLocation(s.End-1).End() - e.Offset)
	}
	return e
}

// StoredBytes returns the size of the span in its table.
func (s Span) StoredBytes() int64 { return int64(s.getExtent().StoredBytes) }

// DecodedBytes returns the size of the span after decompression.
func (s Span) DecodedBytes() (decodedBytes int64) {
	for index := s.Start; index < s.End; index++ {
		decodedBytes += int64(s.Metadata.GetLocation(index).DecodedBytes)
	}
	return decodedBytes
}

// StoredSpan is a span with its stored bytes, for a single pass.
type StoredSpan struct {
	Span
	extent          extent
	stored, scratch []byte
}

// FetchSpans reads spans in parallel and verifies their checksums.
func (s *Source) FetchSpans(spans []Span) ([]StoredSpan, error) {
	results := make([]StoredSpan, len(spans))
	return results, s.readInParallel(len(spans), func(ctx context.Context, index int) error {
		span := &results[index]
		if span.Span, span.extent = spans[index], spans[index].getExtent(); span.Start == span.End {
			return nil
		}
		return s.readExtent(bucket.WithAllocator(ctx, bufferpool.Get), span.extent, func(stored []byte) (err error) {
			span.stored = stored
			for blockIndex := span.Start; blockIndex < span.End && err == nil; blockIndex++ {
				location := span.Metadata.GetLocation(blockIndex)
				err = table.VerifyBlock(span.Metadata.Info, location, span.extent.Slice(stored, location))
			}
			return err
		})
	})
}

// Release recycles the stored bytes, which the span's rows alias.
func (s *StoredSpan) Release() {
	bufferpool.Put(s.stored)
	s.stored = nil
}

// IterateRows returns the rows within bounds, which must be those that the span was made from.
func (s *StoredSpan) IterateRows(bounds *row.Range) row.Iterator {
	nextIndex := s.Start
	return table.IterateRows(bounds, false, func() (*table.Block, error) {
		if nextIndex++; nextIndex > s.End {
			return nil, nil
		}
		return s.decodeBlock(nextIndex - 1)
	})
}

// decodeBlock returns a block that is valid until the next call.
func (s *StoredSpan) decodeBlock(blockIndex int) (*table.Block, error) {
	location := s.Metadata.GetLocation(blockIndex)
	stored := s.extent.Slice(s.stored, location)
	// FetchSpans has verified the block, but that was many megabytes ago.
	prefetch.LoadBytes(stored, len(stored))
	block, err := table.DecodeBlock(location, stored, &s.scratch)
	return &block, s.extent.describeCorruption(err)
}

// StreamRows returns all rows of a table but its account rows, reading about chunkBytes at a time.
func (s *Source) StreamRows(metadata *table.Metadata, chunkBytes int) row.Iterator {
	chunk, nextIndex := StoredSpan{}, 0
	return table.IterateRows(&row.Everything, false, func() (*table.Block, error) {
		if nextIndex == chunk.End {
			if chunk.Release(); nextIndex == metadata.BlockCount() {
				return nil, nil
			}
			span := Span{metadata, nextIndex, nextIndex + 1}
			for span.End < metadata.BlockCount() && span.StoredBytes() < int64(chunkBytes) {
				span.End++
			}
			fetched, err := s.FetchSpans([]Span{span})
			if err != nil {
				return nil, err
			}
			chunk = fetched[0]
		}
		nextIndex++
		return chunk.decodeBlock(nextIndex - 1)
	})
}
