package reader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxParallelGetCount bounds the GETs that one read has in flight.
	maxParallelGetCount = 32
	// maxRetainedBytes bounds what a Source keeps for reuse within its read, stored and decoded each.
	maxRetainedBytes = record.MaxPageBytes
)

// extent is a range of a table, which costs one GET.
type extent struct {
	info *table.Info
	table.Location
}

type fetchedExtent struct {
	extent
	stored []byte
}

func (e extent) describeCorruption(err error) error {
	if err == nil {
		return nil
	}
	return record.NewCorruptionError(e.info.ID.ObjectKey(), err)
}

func (s *Source) getExtent(ctx context.Context, e extent) ([]byte, error) {
	if slices.Contains(s.lostTables, e.info.ID) {
		return nil, &MissingTableError{e.info.ID}
	}
	object, err := s.client.Get(ctx, e.info.ID.ObjectKey(),
		bucket.Range{Offset: e.Offset, Length: int64(e.StoredBytes)})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, &MissingTableError{e.info.ID}
	}
	return object.Data, err
}

// getSharedExtent is getExtent, joined with an equal GET of another read.
func (s *Source) getSharedExtent(ctx context.Context, e extent) ([]byte, error) {
	for s.pool.gets != nil && ctx.Err() == nil {
		stored, err, isShared := s.pool.gets.Do(fmt.Sprint(e.info.ID, e.Offset, e.StoredBytes), func() (any, error) {
			stored, err := s.getExtent(ctx, e)
			if err != nil && ctx.Err() != nil {
				err = context.Canceled
			}
			return stored, err
		})
		// The GET ends with the read that started it, and the others then start another.
		if !isShared || !errors.Is(err, context.Canceled) {
			return stored.([]byte), err
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return s.getExtent(ctx, e)
}

// waitForBucket is wait for a read that makes GETs, and so counts as cold.
func (s *Source) waitForBucket(block func() error) error {
	if err := s.chargeColdRead(); err != nil {
		return err
	}
	s.hasUsedBucket = true
	s.roundCount++
	return s.wait(block)
}

// fetchExtents retains extents with one round of GETs, and passes each to store. Their bytes are
// verified when they are used.
func (s *Source) fetchExtents(extents []extent, store func(context.Context, fetchedExtent)) error {
	results := make([]fetchedExtent, len(extents))
	err := s.waitForBucket(func() error {
		return s.client.Runtime.RunParallel(s.ctx, len(extents),
			maxParallelGetCount, func(ctx context.Context, index int) error {
				stored, err := s.getSharedExtent(ctx, extents[index])
				results[index] = (fetchedExtent{extents[index], stored})
				if err == nil {
					store(ctx, results[index])
				}
				return err
			})
	})
	if err == nil {
		s.fetched = append(s.fetched, results...)
	}
	return err
}

// fetchToDisk retains extents, and keeps them in the disk cache. It reserves their memory first, so
// that no GET is wasted on a round that cannot finish.
func (s *Source) fetchToDisk(extents ...extent) error {
	s.limitFetched()
	var sizeBytes int64
	for index, e := range extents {
		extents[index].Location = s.cache.AlignFetch(e.info, e.Location)
		sizeBytes += int64(extents[index].StoredBytes)
	}
	if err := s.reserveFetched(sizeBytes); err != nil {
		return err
	}
	return s.fetchExtents(extents, func(ctx context.Context, e fetchedExtent) {
		if s.cache.HasDisk() && s.pool.diskAccesses.acquire(ctx) == nil {
			defer s.pool.diskAccesses.release()
			s.cache.WriteDisk(e.info, e.Location, e.stored)
		}
	})
}

func (s *Source) limitFetched() {
	if s.fetchedBytes > maxRetainedBytes {
		s.dropFetched()
	}
}

// findFetched returns the bytes of part if this read has fetched them.
func (s *Source) findFetched(part extent) (stored []byte, isFound bool) {
	for _, e := range s.fetched {
		if e.info.ID == part.info.ID && e.Contains(part.Location) {
			return e.Slice(e.stored, part.Location), true
		}
	}
	return nil, part.StoredBytes == 0
}
