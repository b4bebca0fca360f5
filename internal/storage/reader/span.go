package reader

import (
	"bytes"
	"context"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/bufferpool"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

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

func (s Span) getKey(blockIndex int) cache.Key {
	return cache.Key{Table: s.Metadata.Info.ID, Offset: s.Metadata.GetLocation(blockIndex).Offset}
}

// StoredBytes returns the size of the span in its table.
func (s Span) StoredBytes() int64 {
	if s.Start == s.End {
		return 0
	}
	return s.Metadata.GetLocation(s.End-1).End() - s.Metadata.GetLocation(s.Start).Offset
}

// DecodedBytes returns the size of the span after decompression.
func (s Span) DecodedBytes() (decodedBytes int64) {
	for index := s.Start; index < s.End; index++ {
		decodedBytes += int64(s.Metadata.GetLocation(index).DecodedBytes)
	}
	return decodedBytes
}

// countSpanBytes returns the memory that loading spans takes.
func countSpanBytes(spans []Span) (sizeBytes int64) {
	for _, span := range spans {
		sizeBytes += span.StoredBytes() + span.DecodedBytes()
	}
	return sizeBytes
}

// locateBlock returns a block's location and its part of stored, the bytes of the span. The part
// is short if the object is truncated.
func (s Span) locateBlock(stored []byte, blockIndex int) (table.BlockLocation, []byte) {
	location := s.Metadata.GetLocation(blockIndex)
	rest := stored[min(location.Offset-s.Metadata.GetLocation(s.Start).Offset, int64(len(stored))):]
	return location, rest[:min(location.StoredBytes, len(rest))]
}

// limitBytes returns the blocks at the start of s, or at its end if isReverse, that reach maxBytes.
func (s Span) limitBytes(maxBytes int, isReverse bool) Span {
	count := 0
	for ; count < s.End-s.Start && maxBytes > 0; count++ {
		maxBytes -= s.Metadata.GetLocation(s.getBlockIndex(count, isReverse)).DecodedBytes
	}
	return s.limitCount(count, isReverse)
}

func (s Span) limitCount(count int, isReverse bool) Span {
	if isReverse {
		return Span{s.Metadata, s.End - count, s.End}
	}
	return Span{s.Metadata, s.Start, s.Start + count}
}

// getBlockIndex returns the block at the given distance from the span's start, or end if isReverse.
func (s Span) getBlockIndex(distance int, isReverse bool) int {
	if isReverse {
		return s.End - 1 - distance
	}
	return s.Start + distance
}

// cacheBlocks decodes the stored bytes of span into the memory cache. With shouldCopy no block
// aliases stored, so that each is freed when it is evicted.
func cacheBlocks(c *cache.Cache, span Span, stored []byte, shouldCopy bool) ([]*table.Block, error) {
	blocks := make([]*table.Block, 0, span.End-span.Start)
	for index := span.Start; index < span.End; index++ {
		location, part := span.locateBlock(stored, index)
		if err := table.VerifyBlock(span.Metadata.Info.ID, location, part); err != nil {
			return nil, err
		}
		if shouldCopy {
			part = bytes.Clone(part)
		}
		block, err := table.DecodeBlock(location, part, new([]byte))
		if err != nil {
			return nil, err
		}
		c.Put(span.getKey(index), cache.ClassData, &block, int64(block.SizeBytes()))
		blocks = append(blocks, &block)
	}
	return blocks, nil
}

func (s *Source) findBlock(key cache.Key) *table.Block {
	if block := s.blocks[key]; block != nil {
		return block
	}
	block, _ := s.cache.Get(key).(*table.Block)
	return block
}

// trimCached removes the cached blocks from both ends of span.
func (s *Source) trimCached(span Span) Span {
	for span.Start < span.End && s.findBlock(span.getKey(span.Start)) != nil {
		span.Start++
	}
	for span.Start < span.End && s.findBlock(span.getKey(span.End-1)) != nil {
		span.End--
	}
	return span
}

// loadSpans retains the blocks of non-empty spans, with one round of GETs.
func (s *Source) loadSpans(spans ...Span) error {
	if s.retainedBytes > maxRetainedBytes {
		s.dropRetained()
	}
	results := make([][]*table.Block, len(spans))
	err := s.runParallel(len(spans), countSpanBytes(spans), func(ctx context.Context, index int) (err error) {
		results[index], err = s.fetchBlocks(ctx, spans[index])
		return err
	})
	if err != nil {
		return err
	}
	for index, span := range spans {
		for distance, block := range results[index] {
			s.blocks[span.getKey(span.Start+distance)] = block
			s.retainedBytes += int64(block.SizeBytes())
		}
	}
	return nil
}

func (s *Source) fetchBlocks(ctx context.Context, span Span) ([]*table.Block, error) {
	key, length := span.getKey(span.Start), span.StoredBytes()
	return cache.Share(s.cache, key, length, func() (blocks []*table.Block, err error) {
		fromBucket, err := s.fetch(ctx, key, length, func(stored []byte) (err error) {
			blocks, err = cacheBlocks(s.cache, span, stored, span.End-span.Start > 1)
			return err
		})
		s.cache.WriteDisk(key, cache.ClassData, fromBucket, nil)
		return blocks, err
	})
}

// loadBlock returns the first block of span, or the last if isReverse. If that takes a GET, it
// also loads the following blocks, up to readAheadBytes.
func (s *Source) loadBlock(span Span, isReverse bool, readAheadBytes int) (*table.Block, error) {
	key := span.getKey(span.getBlockIndex(0, isReverse))
	if block := s.findBlock(key); block != nil {
		return block, nil
	}
	if !s.canBlock() {
		return nil, ErrWouldBlock
	}
	err := s.loadSpans(span.limitBytes(max(1, readAheadBytes), isReverse))
	return s.blocks[key], err
}

// StoredSpan is a span with its stored bytes, for a single pass that bypasses the memory cache.
type StoredSpan struct {
	Span
	stored, scratch []byte
}

// FetchSpans reads spans in parallel and verifies their checksums.
func (s *Source) FetchSpans(spans []Span) ([]StoredSpan, error) {
	results := make([]StoredSpan, len(spans))
	return results, s.runParallel(len(spans), countSpanBytes(spans), func(ctx context.Context, index int) error {
		span := spans[index]
		if results[index].Span = span; span.Start == span.End {
			return nil
		}
		_, err := s.fetch(bucket.WithAllocator(ctx, bufferpool.Get), span.getKey(span.Start), span.StoredBytes(), func(stored []byte) (err error) {
			results[index].stored = stored
			for blockIndex := span.Start; blockIndex < span.End && err == nil; blockIndex++ {
				location, part := span.locateBlock(stored, blockIndex)
				err = table.VerifyBlock(span.Metadata.Info.ID, location, part)
			}
			return err
		})
		return err
	})
}

// Release recycles the stored bytes, which the span's rows alias.
func (s *StoredSpan) Release() {
	bufferpool.Put(s.stored)
	s.stored = nil
}

// IterateRows returns the rows within bounds, which must be those that the span was made from.
func (s *StoredSpan) IterateRows(bounds *row.Range) row.Iterator {
	return table.IterateRows(s.Start, s.End, bounds, false, s.decodeBlock)
}

// decodeBlock returns a block that is valid until the next call.
func (s *StoredSpan) decodeBlock(blockIndex int) (table.Block, error) {
	location, part := s.locateBlock(s.stored, blockIndex)
	// FetchSpans has verified the block, but that was many megabytes ago.
	prefetch.LoadBytes(part, len(part))
	block, err := table.DecodeBlock(location, part, &s.scratch)
	if err != nil {
		return block, record.NewCorruptionError(s.Metadata.Info.ID.ObjectKey(), err)
	}
	return block, nil
}

// StreamRows returns all rows of a table but its account rows, reading chunkBytes at a time.
func (s *Source) StreamRows(metadata *table.Metadata, chunkBytes int) row.Iterator {
	var chunk StoredSpan
	return table.IterateRows(0, metadata.BlockCount(), &row.Everything, false, func(blockIndex int) (table.Block, error) {
		if blockIndex >= chunk.End {
			fetched, err := s.FetchSpans([]Span{Span{metadata, blockIndex, metadata.BlockCount()}.limitBytes(chunkBytes, false)})
			if err != nil {
				return table.Block{}, err
			}
			chunk = fetched[0]
		}
		return chunk.decodeBlock(blockIndex)
	})
}
