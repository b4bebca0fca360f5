package reader

import (
	"context"
	"slices"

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
	if fetched, isFetched := s.findFetched(e); isFetched {
		// verify takes over the buffer, which may be recycled.
		stored := bucket.Allocate(ctx, len(fetched))
		copy(stored, fetched)
		return e.describeCorruption(verify(stored))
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
	if s.isClientRead {
		return s.waitForBucket(readAll)
	}
	return readAll()
}

// LoadMetadata returns all metadata of tables, with one round of GETs for what is not on disk.
func (s *Source) LoadMetadata(tables ...*table.Info) ([]*table.Metadata, error) {
	loaded, _, err := s.loadMetadata(tables, &row.Everything, 0)
	return loaded, err
}

// LoadMetadataForPass is LoadMetadata before FetchSpans, and the results serve only bounds. The GET of a small table's
// metadata takes its blocks too, which saves a request and a round trip.
func (s *Source) LoadMetadataForPass(bounds *row.Range, tables ...*table.Info) (loaded []*table.Metadata, err error) {
	loaded, s.fetched, err = s.loadMetadata(tables, bounds, maxSkippedBytes)
	return loaded, err
}

// loadMetadata also returns the bytes that it has read. A GET takes all of a table with at most maxDataBytes of blocks.
func (s *Source) loadMetadata(
	tables []*table.Info, bounds *row.Range, maxDataBytes int64,
) ([]*table.Metadata, []fetchedExtent, error) {
	results, fetched := make([]*table.Metadata, len(tables)), make([]fetchedExtent, len(tables))
	err := s.readInParallel(len(tables), func(ctx context.Context, index int) (err error) {
		info := tables[index]
		if hasExcessMetadata(info, bounds) {
			results[index], err = s.loadPartitions(ctx, info, bounds)
			return err
		}
		e := extent{info, info.GetMetadataLocation()}
		if info.DataBytes <= maxDataBytes && !s.cache.HasOnDisk(info, e.Location) {
			e.Location = e.Cover(table.Location{})
		}
		return s.readExtent(ctx, e, func(stored []byte) (err error) {
			fetched[index] = fetchedExtent{e, stored}
			results[index], err = table.ParseMetadata(info, e.Slice(stored, info.GetMetadataLocation()))
			return err
		})
	})
	if err != nil {
		return nil, nil, err
	}
	return results, slices.DeleteFunc(fetched, func(e fetchedExtent) bool { return e.info == nil }), nil
}

// hasExcessMetadata reports whether the metadata outside bounds is worth a second round trip. A pass holds that of a
// table in each run, which is usually 3% of its size, but can be nearly all with long names.
func hasExcessMetadata(info *table.Info, bounds *row.Range) bool {
	const maxMetadataDivisor = 8
	return !info.IsVersion1() && info.MetadataBytes > max(maxSkippedBytes, info.SizeBytes()/maxMetadataDivisor) &&
		(info.First.Compare(&bounds.Start) < 0 || info.Last.Compare(&bounds.End) >= 0)
}

func (s *Source) loadPartitions(ctx context.Context, info *table.Info, bounds *row.Range) (*table.Metadata, error) {
	var root table.Root
	if err := s.readExtent(ctx, extent{info, info.GetRootLocation()}, func(stored []byte) error {
		return root.Parse(info, stored)
	}); err != nil {
		return nil, err
	}
	var loaded *table.Metadata
	err := s.readExtent(ctx, extent{info, root.LocatePartitions(bounds)}, func(stored []byte) (err error) {
		loaded, err = root.ParsePartitions(info, bounds, stored)
		return err
	})
	return loaded, err
}

// Span is the consecutive blocks [Start, End) of a table, with their values. They cost one GET,
// or two if the cold ones are far from the hot ones.
type Span struct {
	Metadata   *table.Metadata
	Start, End int
	// isKeysOnly needs none of the values that are stored apart.
	isKeysOnly bool
}

// NewSpan returns the blocks that may hold keys within bounds.
func NewSpan(metadata *table.Metadata, bounds *row.Range) Span {
	start, end := metadata.FindBlocks(bounds)
	return Span{Metadata: metadata, Start: start, End: end}
}

// spanLocations covers the parts of a span that are cold, and those that are hot.
type spanLocations struct{ cold, hot table.Location }

func (l *spanLocations) addBlock(s Span, index int) {
	entry := s.Metadata.GetEntry(index)
	if s.isKeysOnly {
		entry.Values = table.Location{}
	}
	for _, part := range [...]table.Location{entry.Location, entry.Values} {
		covering := &l.cold
		if s.Metadata.Info.IsHot(part) {
			covering = &l.hot
		}
		if covering.StoredBytes == 0 {
			*covering = table.Location{Offset: part.Offset, StoredBytes: part.StoredBytes}
		} else if part.StoredBytes > 0 {
			*covering = covering.Cover(part)
		}
	}
}

func (l *spanLocations) sumStoredBytes() int64 { return int64(l.cold.StoredBytes + l.hot.StoredBytes) }

func (s Span) getLocations() (locations spanLocations) {
	for index := s.Start; index < s.End; index++ {
		locations.addBlock(s, index)
	}
	return locations
}

// listLocations returns the range of each GET.
func (s Span) listLocations() []table.Location {
	switch l := s.getLocations(); {
	case l.sumStoredBytes() == 0:
		return nil
	case l.cold.StoredBytes == 0:
		return []table.Location{l.hot}
	case l.hot.StoredBytes == 0:
		return []table.Location{l.cold}
	case l.hot.Offset-l.cold.End() <= maxSkippedBytes:
		return []table.Location{l.cold.Cover(l.hot)}
	default:
		return []table.Location{l.cold, l.hot}
	}
}

// StoredBytes returns the size of the span in its table, with the other blocks of its first and last stripes that
// lie between its own.
func (s Span) StoredBytes() int64 { return new(s.getLocations()).sumStoredBytes() }

// DecodedBytes returns the size of the span after decompression.
func (s Span) DecodedBytes() (decodedBytes int64) {
	for index := s.Start; index < s.End; index++ {
		entry := s.Metadata.GetEntry(index)
		decodedBytes += int64(entry.DecodedBytes + entry.Values.DecodedBytes)
	}
	return decodedBytes
}

// verify checks the blocks and values of the span that fetched has.
func (s Span) verify(fetched *fetchedExtent) (err error) {
	for index := s.Start; index < s.End && err == nil; index++ {
		entry := s.Metadata.GetEntry(index)
		if fetched.Contains(entry.Location) {
			err = table.VerifyBlock(fetched.info, entry.Location, fetched.Slice(fetched.stored, entry.Location))
		}
		if err == nil && !s.isKeysOnly && entry.Values.StoredBytes > 0 && fetched.Contains(entry.Values) {
			err = table.VerifyValues(entry.Values, fetched.Slice(fetched.stored, entry.Values))
		}
	}
	return err
}

// StoredSpan is a span with its stored bytes, for a single pass.
type StoredSpan struct {
	Span
	// fetched has the cold parts, and then the hot ones, or both in one.
	fetched []*fetchedExtent
}

func (s *StoredSpan) findFetched(part table.Location) *fetchedExtent {
	if s.fetched[0].Contains(part) {
		return s.fetched[0]
	}
	return s.fetched[len(s.fetched)-1]
}

// FetchSpans reads spans in parallel and verifies their checksums.
func (s *Source) FetchSpans(spans []Span) ([]StoredSpan, error) {
	results := make([]StoredSpan, len(spans))
	var fetched []*fetchedExtent
	var fetchedSpans []Span
	for index, span := range spans {
		start := len(fetched)
		for _, location := range span.listLocations() {
			fetched = append(fetched, &fetchedExtent{extent: extent{span.Metadata.Info, location}})
			fetchedSpans = append(fetchedSpans, span)
		}
		results[index] = StoredSpan{span, fetched[start:]}
	}
	return results, s.readInParallel(len(fetched), func(ctx context.Context, index int) error {
		return s.readExtent(bucket.WithAllocator(ctx, bufferpool.Get),
			fetched[index].extent, func(stored []byte) error {
				fetched[index].stored = stored
				return fetchedSpans[index].verify(fetched[index])
			})
	})
}

// Release recycles the stored bytes, which the span's rows alias.
func (s *StoredSpan) Release() {
	for _, fetched := range s.fetched {
		bufferpool.Put(fetched.stored)
		fetched.stored = nil
	}
}

// IterateRows returns the rows within bounds, which must be those that the span was made from. Account
// rows are not among them.
func (s *StoredSpan) IterateRows(bounds *row.Range) row.Iterator {
	return &spanIterator{span: s, bounds: bounds, nextBlockIndex: s.Start}
}

type spanIterator struct {
	span           *StoredSpan
	bounds         *row.Range
	nextBlockIndex int
	block          table.Block
	rows           row.Interval
	current        row.Row
	// valueBlock is the one that ends at valueEnd.
	valueBlock table.ValueBlock
	valueEnd   int64
	origin     row.ValueOrigin
}

func (i *spanIterator) Next() (*row.Row, error) {
	for i.rows.IsEmpty() {
		if i.nextBlockIndex == i.span.End {
			return nil, nil
		}
		entry := i.span.Metadata.GetEntry(i.nextBlockIndex)
		fetched := i.span.findFetched(entry.Location)
		if err := i.block.Decode(&entry, prefetchPart(fetched, entry.Location)); err != nil {
			return nil, fetched.describeCorruption(err)
		}
		i.nextBlockIndex, i.rows = i.nextBlockIndex+1, i.block.SearchRange(i.bounds)
	}
	index := i.rows.TakeNext(false)
	i.block.ReadRow(index, &i.current)
	pointer := i.block.LocateValue(index)
	i.current.Origin = nil
	if pointer.IsZero() || i.span.isKeysOnly {
		return &i.current, nil
	}
	if pointer.Block.End() != i.valueEnd {
		fetched := i.span.findFetched(pointer.Block)
		i.origin = row.ValueOrigin{
			Stored: prefetchPart(fetched, pointer.Block), BlockOffset: pointer.Block.Offset,
			DecodedBytes: pointer.Block.DecodedBytes,
		}
		if err := i.valueBlock.Decode(pointer.Block, i.origin.Stored); err != nil {
			return nil, fetched.describeCorruption(err)
		}
		i.valueEnd = pointer.Block.End()
	}
	i.origin.ValueOffset = pointer.GetEnd() - pointer.GetSize()
	i.current.Value, i.current.Origin = i.valueBlock.GetValue(&pointer), &i.origin
	return &i.current, nil
}

// prefetchPart returns the bytes at location. FetchSpans has verified them, but that was many megabytes ago.
func prefetchPart(fetched *fetchedExtent, location table.Location) []byte {
	stored := fetched.Slice(fetched.stored, location)
	prefetch.LoadBytes(stored, len(stored))
	return stored
}

// StreamRows returns all rows of a table but its account rows, reading about chunkBytes at a time.
func (s *Source) StreamRows(metadata *table.Metadata, chunkBytes int) row.Iterator {
	return s.streamSpan(Span{Metadata: metadata, End: metadata.BlockCount()}, &row.Everything, chunkBytes)
}

// StreamKeys is StreamRows within bounds. It reads no value block, so a row may lack its value.
func (s *Source) StreamKeys(metadata *table.Metadata, bounds *row.Range, chunkBytes int) row.Iterator {
	whole := NewSpan(metadata, bounds)
	whole.isKeysOnly = true
	return s.streamSpan(whole, bounds, chunkBytes)
}

func (s *Source) streamSpan(whole Span, bounds *row.Range, chunkBytes int) row.Iterator {
	var spans []Span
	var last spanLocations
	for index := whole.Start; index < whole.End; index++ {
		if len(spans) == 0 || last.sumStoredBytes() >= int64(chunkBytes) {
			spans, last = append(spans, Span{whole.Metadata, index, index, whole.isKeysOnly}), spanLocations{}
		}
		spans[len(spans)-1].End++
		last.addBlock(whole, index)
	}
	chunk := new(StoredSpan)
	// The last call only releases the last chunk.
	return row.Concatenate(len(spans)+1, func(index int) (row.Iterator, error) {
		chunk.Release()
		if index == len(spans) {
			return nil, nil
		}
		fetched, err := s.FetchSpans(spans[index : index+1])
		if err != nil {
			return nil, err
		}
		chunk = &fetched[0]
		return chunk.IterateRows(bounds), nil
	})
}
