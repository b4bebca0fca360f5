package storage

import (
	"time"

	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// ReadStats is the part of Stats that concerns reads and caches.
type ReadStats struct {
	PendingReadCount, SnapshotCount int64
	// ColdReadCount counts the attempts of reads and lookups that made a GET.
	ColdReadCount int64
	// CacheHits and CacheMisses count lookups in the memory cache.
	CacheHits, CacheMisses int64
	cache.DiskStats
	// FillCount and FillBytes count the GETs of the cache's fill.
	FillCount, FillBytes int64
}

// readState is the part of an Engine that serves reads.
type readState struct {
	// cachedSource, view and viewScratch serve the reads that finish on the loop.
	cachedSource *reader.Source
	view         reader.View
	viewScratch  []memtable.Account

	readPool      *reader.Pool
	pending       map[*pendingTask]struct{}
	callers       map[Caller]*pendingTask
	coldReadCount int64
	snapshots     snapshotSet
	warming       warmingState
}

// shardReadState is the part of a Shard that serves reads.
type shardReadState struct {
	emptyRanges        map[string]*accountEmptyRanges
	emptyRangeUseCount uint64
	lookups            []*Lookup
	hints              hintState
	// readFailureEndsAt is 0 unless a failed read is being reported.
	readFailureEndsAt time.Duration
}

func newReadState(config *Config) readState {
	return readState{
		cachedSource: reader.NewCachedSource(config.Cache),
		readPool: reader.NewPool(reader.Limits{
			MemoryBytes: config.getReadLimit(), ColdCount: config.getMaxPendingCount(),
			ProcessorCount: int64(config.ReadParallelism),
		}),
		pending: map[*pendingTask]struct{}{}, callers: map[Caller]*pendingTask{},
	}
}

func (e *Engine) tickReads(now time.Duration) {
	e.expireSnapshots(now)
	e.cancelPending(func(p *pendingTask) bool { return now >= p.deadline })
	for _, s := range e.shards {
		if now >= s.readFailureEndsAt {
			s.clearReadFailure()
		}
	}
	e.tickCache(now)
}

// stopReads ends the reads of a shard whose failure was just set.
func (s *Shard) stopReads() {
	e := s.engine
	e.releaseSnapshots(func(held *snapshot) bool { return held.shard == s })
	e.cancelPending(func(p *pendingTask) bool { return p.shard == s })
	e.noteChangedShard(s.id)
}

func (e *Engine) getReadStats() ReadStats {
	cached := e.config.Cache.GetStats()
	if !e.config.Cache.HasDisk() {
		cached.Owned.TotalBytes = e.stats.StoredBytes
	}
	return ReadStats{
		PendingReadCount: int64(len(e.pending)),
		SnapshotCount:    int64(len(e.snapshots.all)), ColdReadCount: e.coldReadCount,
		CacheHits: cached.MemoryHits, CacheMisses: cached.MemoryMisses,
		DiskStats: cached.DiskStats, FillCount: e.warming.fillCount, FillBytes: e.warming.fillBytes,
	}
}
