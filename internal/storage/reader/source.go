// Package reader answers queries from memtables and tables.
//
// Every read is written once, against a Source. On the event loop the Source reads only the memory
// cache and what the kernel has in memory of the disk cache, and otherwise fails with ErrWouldBlock. The
// caller then repeats the read in a task, with a Source that also waits for the disk and the bucket.
package reader

import (
	"context"
	"errors"
	"math"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// ErrWouldBlock reports that a read needs I/O, or more time than the event loop can spare.
var ErrWouldBlock = errors.New("the read must run in a task")

// MissingTableError reports a 404. The table was either replaced or lost, and only a manifest
// that is read afterwards tells which.
type MissingTableError struct{ ID table.ID }

func (e *MissingTableError) Error() string { return "object " + e.ID.ObjectKey() + " is missing" }

// Source loads the parts of tables for one read. It is not safe for concurrent use.
type Source struct {
	cache      *cache.Cache
	hitCounter *cache.HitCounter
	// Only the event loop has loop, and only a task has ctx.
	loop   *loopState
	ctx    context.Context // A Source lives within one task, and iterators call it.
	client bucket.Client
	pool   *Pool
	// lostTables are known to be lost, and cost no GET. Any other that the bucket lacks may merely have been replaced.
	lostTables []table.ID

	// Only the event loop has these.
	layers    *arena[layer]
	iterators *arena[layerIterator]

	// decoded and fetched retain what this read has loaded, whatever the cache evicts.
	decoded map[cache.Key]any
	fetched []fetchedExtent
	// lastDiskRead is the latest that took several parts. diskWorkBytes sums the parts from disk.
	lastDiskRead  fetchedExtent
	diskWorkBytes int

	// These fields are the read's share of the pool.
	decodedBytes, fetchedBytes, pageBytes, readAheadBytes int64
	isClientRead, hasProcessor                            bool
	cold                                                  coldCharge
	usage                                                 *readUsage

	// parallelCount is the count of the RunParallel that made the Source, or 0.
	parallelCount              int64
	hasUsedDisk, hasUsedBucket bool
	// roundCount is the number of successive waits for the bucket.
	roundCount int
	// firstExpiryMs is the earliest expiry of the records that the last page depends on, or 0.
	firstExpiryMs int64
}

// NewCachedSource returns a Source for the event loop. It may serve any number of reads; see Begin.
func NewCachedSource(c *cache.Cache) *Source {
	s := &Source{
		cache: c, hitCounter: c.SelectHitCounter(), loop: new(loopState),
		layers: new(arena[layer]), iterators: new(arena[layerIterator]),
	}
	return s.Begin()
}

// NewSource returns a Source for a task, whose reads end soon after ctx. A nil pool is unlimited;
// otherwise the caller must read within Run, and then Close.
func NewSource(ctx context.Context, client bucket.Client, c *cache.Cache, pool *Pool) *Source {
	if pool == nil {
		pool = NewPool(Limits{MemoryBytes: math.MaxInt64, ColdCount: math.MaxInt64})
	}
	return &Source{
		cache: c, hitCounter: c.SelectHitCounter(), ctx: ctx, client: client, pool: pool, usage: new(readUsage),
	}
}

// Run calls read with one of the pool's processors, which it gives up whenever it waits.
func (s *Source) Run(read func(*Source) error) error {
	s.isClientRead = true
	defer s.releaseProcessor()
	if err := s.acquireProcessor(); err != nil {
		return err
	}
	return read(s)
}

// RunParallel calls read for each index in [0, count) at once, each with a Source of its own.
func (s *Source) RunParallel(count int, read func(source *Source, index int) error) error {
	sources := make([]Source, count)
	err := s.wait(func() error {
		return s.client.Runtime.RunParallel(s.ctx, count, count, func(ctx context.Context, index int) error {
			sources[index] = Source{
				cache: s.cache, hitCounter: s.hitCounter, ctx: ctx, client: s.client, pool: s.pool, usage: s.usage,
				parallelCount: int64(count),
			}
			defer sources[index].Close()
			return sources[index].Run(func(source *Source) error { return read(source, index) })
		})
	})
	startCount := s.roundCount
	for index := range sources {
		s.roundCount = max(s.roundCount, startCount+sources[index].roundCount)
		s.hasUsedDisk = s.hasUsedDisk || sources[index].hasUsedDisk
		s.hasUsedBucket = s.hasUsedBucket || sources[index].hasUsedBucket
	}
	return err
}

// HasUsedDisk reports whether the Source has read the disk cache.
func (s *Source) HasUsedDisk() bool { return s.hasUsedDisk }

// HasUsedBucket reports whether the Source has waited for a GET.
func (s *Source) HasUsedBucket() bool { return s.hasUsedBucket }

// Close returns all memory to the pool, including that of a page that was read from the Source.
func (s *Source) Close() {
	s.dropDecoded()
	s.dropFetched()
	s.release(&s.pageBytes)
	s.pool.endColdRead(&s.cold)
}

func (s *Source) canBlock() bool { return s.ctx != nil }

func (s *Source) acquireProcessor() error {
	err := s.pool.processors.acquire(s.ctx)
	s.hasProcessor = err == nil
	return err
}

func (s *Source) releaseProcessor() {
	if s.hasProcessor {
		s.hasProcessor = false
		s.pool.processors.release()
	}
}

// wait calls block without a processor. It fails if the read's context has ended.
func (s *Source) wait(block func() error) error {
	s.releaseProcessor()
	if err := block(); err != nil {
		return err
	}
	return s.acquireProcessor()
}

// yield lets the reads that wait for a processor go first.
func (s *Source) yield() error { return s.wait(func() error { return nil }) }

func (s *Source) reservePage(sizeBytes int64) error {
	if !s.canBlock() {
		return nil
	}
	return s.reserve(&s.pageBytes, sizeBytes)
}

// limitParallelBytes lets the Sources of a RunParallel retain as much together as one may, if the pool is full.
// It belongs between two lookups, because one lookup needs all of its parts at once.
func (s *Source) limitParallelBytes() {
	if (s.decodedBytes+s.fetchedBytes)*s.parallelCount > 2*maxRetainedBytes &&
		s.pool.GetUsedBytes() > s.pool.getColdLimit() {
		s.dropDecoded()
		s.dropFetched()
	}
}

func (s *Source) dropDecoded() {
	clear(s.decoded)
	s.release(&s.decodedBytes)
}

func (s *Source) dropFetched() {
	s.release(&s.fetchedBytes)
	s.pool.readAheadBytes.Add(-s.readAheadBytes)
	s.fetched, s.readAheadBytes = nil, 0
}
