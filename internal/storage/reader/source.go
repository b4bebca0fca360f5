// Package reader answers queries from memtables and tables.
//
// Every read is written once, against a Source. On the event loop the Source only consults the
// memory cache and fails with ErrWouldBlock; the caller then repeats the read in a task, with a
// Source that also uses the disk cache and the bucket.
package reader

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// maxParallelGetCount bounds the GETs of one round.
	maxParallelGetCount = 32
	// maxRetainedBytes bounds the blocks that a Source keeps for reuse within its read.
	maxRetainedBytes = 2 * record.MaxPageBytes
)

var (
	// ErrWouldBlock reports that a read needs I/O, or more time than the event loop can spare.
	ErrWouldBlock = errors.New("the read must run in a task")

	errBudgetExhausted = errors.New("reads from tables have reached their memory limit")
)

// MissingTableError reports a 404. The table was either replaced or lost, and only a manifest
// that is read afterwards tells which.
type MissingTableError struct{ ID table.ID }

func (e *MissingTableError) Error() string { return "object " + e.ID.ObjectKey() + " is missing" }

// Budget bounds the table bytes and pages that concurrent reads hold.
type Budget struct {
	LimitBytes int64
	usedBytes  atomic.Int64
}

// Source loads the parts of tables for one read. It is not safe for concurrent use.
type Source struct {
	cache *cache.Cache
	// ctx is nil on the event loop.
	ctx    context.Context // A Source lives within one task, and iterators call it.
	client bucket.Client
	budget *Budget

	reservedBytes int64
	// pageBytes is the part of reservedBytes that the result takes.
	pageBytes int64
	// metadata and blocks retain what this read has loaded, whatever the cache evicts.
	metadata      map[table.ID]*table.Metadata
	blocks        map[cache.Key]*table.Block
	retainedBytes int64
}

// NewCachedSource returns a Source for the event loop. It may serve any number of reads.
func NewCachedSource(c *cache.Cache) *Source { return &Source{cache: c} }

// NewSource returns a Source for a task. A nil budget is unlimited; otherwise the caller must Close.
func NewSource(ctx context.Context, client bucket.Client, c *cache.Cache, budget *Budget) *Source {
	return &Source{cache: c, ctx: ctx, client: client, budget: budget, metadata: map[table.ID]*table.Metadata{}, blocks: map[cache.Key]*table.Block{}}
}

// Close returns all memory to the budget, including that of a page that was read from the Source.
func (s *Source) Close() {
	s.pageBytes = 0
	s.dropRetained()
}

func (s *Source) dropRetained() {
	clear(s.metadata)
	clear(s.blocks)
	s.retainedBytes = 0
	if s.budget != nil {
		s.budget.usedBytes.Add(s.pageBytes - s.reservedBytes)
		s.reservedBytes = s.pageBytes
	}
}

func (s *Source) canBlock() bool { return s.ctx != nil }

// reserve charges the budget. A read that is alone always proceeds, so that none is too large to run.
func (s *Source) reserve(sizeBytes int64) error {
	if s.budget == nil {
		return nil
	}
	limitBytes := s.budget.LimitBytes
	if s.reservedBytes == 0 {
		// The last quarter lets the reads that have made GETs finish.
		limitBytes -= limitBytes / 4
	}
	if usedBytes := s.budget.usedBytes.Add(sizeBytes); s.reservedBytes+sizeBytes < usedBytes && usedBytes > limitBytes {
		s.budget.usedBytes.Add(-sizeBytes)
		return errBudgetExhausted
	}
	s.reservedBytes += sizeBytes
	return nil
}

func (s *Source) reservePage(sizeBytes int64) error {
	err := s.reserve(sizeBytes)
	if err == nil && s.budget != nil {
		s.pageBytes += sizeBytes
	}
	return err
}

// fetch passes a range of a table to decode: the copy on disk, or the bucket's if decode rejects that.
func (s *Source) fetch(ctx context.Context, key cache.Key, length int64, decode func(stored []byte) error) (fromBucket []byte, err error) {
	if stored := s.cache.ReadDisk(ctx, key, length); stored != nil && decode(stored) == nil {
		return nil, nil
	}
	object, err := s.client.Get(ctx, key.Table.ObjectKey(), bucket.Range{Offset: key.Offset, Length: length})
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, &MissingTableError{key.Table}
	}
	if err != nil {
		return nil, err
	}
	if err := decode(object.Data); err != nil {
		return nil, record.NewCorruptionError(key.Table.ObjectKey(), err)
	}
	return object.Data, nil
}

func getMetadataKey(info *table.Info) cache.Key {
	return cache.Key{Table: info.ID, Offset: info.DataBytes}
}

func (s *Source) findMetadata(info *table.Info) *table.Metadata {
	if metadata := s.metadata[info.ID]; metadata != nil {
		return metadata
	}
	metadata, _ := s.cache.Get(getMetadataKey(info)).(*table.Metadata)
	if metadata != nil && s.canBlock() {
		s.metadata[info.ID] = metadata
	}
	return metadata
}

func (s *Source) fetchMetadata(ctx context.Context, info *table.Info) (*table.Metadata, error) {
	key := getMetadataKey(info)
	return cache.Share(s.cache, key, info.MetadataBytes, func() (metadata *table.Metadata, err error) {
		fromBucket, err := s.fetch(ctx, key, info.MetadataBytes, func(stored []byte) (err error) {
			metadata, err = table.ParseMetadata(info, stored)
			return err
		})
		if err == nil {
			s.cache.Put(key, cache.ClassMetadata, metadata, info.MetadataBytes)
			s.cache.WriteDisk(key, cache.ClassMetadata, fromBucket, nil)
		}
		return metadata, err
	})
}

// LoadMetadata returns the metadata of tables, with one round of GETs for what is not cached.
func (s *Source) LoadMetadata(tables ...*table.Info) ([]*table.Metadata, error) {
	results := make([]*table.Metadata, len(tables))
	var missing []int
	var missingBytes int64
	for index, info := range tables {
		if results[index] = s.findMetadata(info); results[index] == nil {
			missing, missingBytes = append(missing, index), missingBytes+info.MetadataBytes
		}
	}
	err := s.runParallel(len(missing), missingBytes, func(ctx context.Context, index int) (err error) {
		results[missing[index]], err = s.fetchMetadata(ctx, tables[missing[index]])
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, index := range missing {
		s.metadata[tables[index].ID] = results[index]
	}
	return results, nil
}

// runParallel runs one round of GETs. It reserves sizeBytes first, so that no GET is wasted on a
// round that cannot finish.
func (s *Source) runParallel(count int, sizeBytes int64, work func(ctx context.Context, index int) error) error {
	switch {
	case count == 0:
		return nil
	case !s.canBlock():
		return ErrWouldBlock
	}
	if err := s.reserve(sizeBytes); err != nil {
		return err
	}
	if count == 1 {
		return work(s.ctx, 0)
	}
	return s.client.Runtime.RunParallel(s.ctx, count, maxParallelGetCount, work)
}

// CacheTable stores a table that was just written, its data blocks only if includeData. It calls
// release once it no longer reads object.
func CacheTable(c *cache.Cache, info *table.Info, object []byte, includeData bool, release func()) {
	if c == nil {
		release()
		return
	}
	key, stored := getMetadataKey(info), bytes.Clone(object[info.DataBytes:][:info.MetadataBytes])
	metadata, err := table.ParseMetadata(info, stored)
	if err == nil {
		c.Put(key, cache.ClassMetadata, metadata, info.MetadataBytes)
		c.WriteDisk(key, cache.ClassMetadata, stored, nil)
	}
	if !includeData {
		release()
		return
	}
	if err == nil && !c.HasDisk() {
		// A block that fails to decode is left to the read that needs it.
		_, _ = cacheBlocks(c, Span{metadata, 0, metadata.BlockCount()}, object[:info.DataBytes], true)
	}
	c.WriteDisk(cache.Key{Table: info.ID}, cache.ClassData, object[:info.DataBytes], release)
}
