package storage

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/limiter"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/garbage"
	"github.com/wuhollow/qshard/internal/storage/pipeline"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/task"
)

// Stats is a snapshot of an Engine's gauges and cumulative counters.
type Stats struct {
	// MemtableBytes is what counts against MemtableLimitBytes. RequestBytes is part of it.
	MemtableBytes, RequestBytes int64
	// TableCount, RunCount and StoredBytes cover the open shards whose manifests are loaded.
	TableCount, RunCount, StoredBytes int64

	// The bytes are those of the tables written. Erasures count as compactions too.
	CheckpointCount, CheckpointBytes int64
	CompactionCount, CompactionBytes int64
	ErasureCount, ExpiredRecordCount int64
	// LeftTableCount counts the garbage that was left to a later owner or a repair.
	DeletedTableCount, LeftTableCount int64
	// FailureCount counts failed background tasks, and CorruptionCount damaged objects that any task met.
	FailureCount, CorruptionCount int64
	// InvalidManifestCount counts the manifests that validation has kept from the bucket. Each is a bug.
	InvalidManifestCount int64

	reads.Stats
	// CacheHits and CacheMisses count lookups in the memory cache.
	CacheHits, CacheMisses int64
	cache.DiskStats
	// FillCount and FillBytes count the GETs of the cache's fill.
	FillCount, FillBytes int64
}

// Engine is the storage of one node.
type Engine struct {
	// IsTimeUnconfirmed says that the time of Tick rests on one clock. No history expires by such a time.
	IsTimeUnconfirmed bool
	// BucketTimeUs is the Unix time on the bucket's clock, or 0. History must have expired by that time too.
	BucketTimeUs int64
	// IsExpiryPaused says that another cluster decides when records expire.
	IsExpiryPaused bool
	// IsStarved says that the event loop has recently lacked a processor.
	IsStarved bool
	// IsIsolated says that the node may count as down, so that erasures proceed without it.
	IsIsolated bool
	// SettlingTime is how long the bucket can apply a PUT of a table after the job or the ownership has ended.
	SettlingTime time.Duration

	config   Config
	executor task.Executor
	client   bucket.Client
	stats    Stats
	// settlings has the shards whose manifests this node has seen. See GetSettledIndex.
	settlings map[record.ShardID]*erasure.Settling
	// clockOffsetUs is the cluster's Unix time at the executor's time 0.
	clockOffsetUs int64
	commitClock   commitClock
	// clusterVersion is atomic because tasks read it.
	clusterVersion atomic.Uint32

	// shards are those that are open and not fenced, in the order of opening.
	shards     []*Shard
	shardsByID map[record.ShardID]*Shard
	sweepIndex int
	openCount  uint64
	// tableCount numbers the tables, so that none shares its key with one of an earlier Open.
	tableCount uint64

	requests      dedupe.Index
	lookups       evaluation.ProgressSet
	memtableBytes int64
	// corruptBytes of memtableBytes do not count against the limit. See getUsedBytes.
	corruptBytes int64
	// deletionBytes is the memory of the unerased account deletions. It falls only in Tick.
	deletionBytes int64
	pressure      pressure
	misses        missRate

	reads     *reads.Node
	changelog *changelog.Node
	warming   warmingState
	cacheLoan cacheLoan
	// historyBytes is the memory of the manifests' histories, and historyInputBytes the size of those being merged.
	historyBytes, historyInputBytes             int64
	runMerges, historyMerges, urgentCheckpoints jobQueue

	checkpointCount, compactionCount, erasureCount int
	listingCount, manifestLoadCount                int
	pacedCheckpointBytes                           int64
	pipelines                                      pipeline.Resources
	inspections                                    limiter.Queue
	garbage                                        garbage.Queue
	expirySweeps                                   expirySweeps
	// closed has the ended ownerships that may still store or delete a table.
	closed []*Shard
	// resumedAt is the end of the last pause. See detectPause.
	lastRunAt, resumedAt time.Duration
}

// NewEngine returns an engine with no open shard, at the newest cluster version.
func NewEngine(config Config, executor task.Executor, client bucket.Client) *Engine {
	config = config.withDefaults()
	limitBytes := config.MemtableLimitBytes
	e := &Engine{
		config: config, executor: executor, client: client, settlings: map[record.ShardID]*erasure.Settling{},
		pressure:    newPressure(executor.Now()),
		shardsByID:  map[record.ShardID]*Shard{},
		inspections: limiter.Queue{MaxCount: maxInspectionCount},
	}
	e.expirySweeps.memtables.MaxCount = maxMemtableSweepCount
	e.urgentCheckpoints.hasCapacity = func() bool { return e.checkpointCount < config.getMaxJobCount() }
	e.runMerges.hasCapacity = func() bool { return e.compactionCount < maxCompactionCount }
	e.historyMerges.hasCapacity = func() bool { return e.historyInputBytes < e.getHistoryBudget() }
	e.garbage = garbage.Queue{
		Executor: executor, Client: client, Logger: config.Logger, Delay: config.getCollectionDelay(),
	}
	e.reads = reads.NewNode(reads.Config{
		Executor: executor, Client: client.WithMaxAttempts(maxAttemptCount), Cache: config.Cache,
		Limits: reader.Limits{
			MemoryBytes: config.getReadLimit(), ColdCount: config.getMaxPendingCount(),
			ProcessorCount: int64(config.ReadParallelism),
		},
		SnapshotTimeout: config.SnapshotTimeout, MaxPinnedBytes: limitBytes / 4,
	})
	e.changelog = changelog.NewNode(changelog.Config{
		Executor: executor, NewSource: e.newBackgroundSource, GetTimeUs: e.getTimeUs,
		MaxIntervalBytes: limitBytes / 4, MaxTailBytes: limitBytes / 8, CountExcessBytes: e.CountExcessBufferBytes,
	})
	e.pipelines = pipeline.Resources{
		Executor: executor, Client: e.client, NewSource: e.newBackgroundSource,
		CheckpointWindow: pipeline.NewWindow(limitBytes/4, limitBytes/4),
		CompactionWindow: pipeline.NewWindow(config.getTransferLimit(), limitBytes/3),
		Processors:       limiter.Queue{MaxCount: config.BackgroundParallelism},
	}
	e.SetClusterVersion(clusterversion.Newest)
	return e
}

// SetClusterVersion selects the formats of the objects that the engine begins from now on.
func (e *Engine) SetClusterVersion(version clusterversion.Version) {
	e.clusterVersion.Store(uint32(version))
}

// GetClusterVersion may be called from a task. The version can rise at any time, so read it once for each object.
func (e *Engine) GetClusterVersion() clusterversion.Version {
	return clusterversion.Version(e.clusterVersion.Load())
}

// Tick starts the background work that is due. Call it about every 50 ms. Request IDs with a
// timestamp before horizonMs, which is record.RequestIDLifetime before the cluster's time, may be forgotten.
func (e *Engine) Tick(horizonMs int64) {
	now := e.executor.Now()
	e.clockOffsetUs = horizonMs*1000 + (record.RequestIDLifetime - now).Microseconds()
	e.updateCommitClock(now)
	e.detectPause()
	e.requests.Expire(horizonMs)
	e.maybeEvictRequests()
	e.pressure.observe(now)
	e.misses.observe(e.config.Cache.GetStats().MemoryMisses, now)
	e.reads.Tick(now)
	e.lookups.Tick(now, e.config.MemtableLimitBytes/8)
	for _, s := range e.shards {
		s.reads.Tick(now)
	}
	e.tickCache(now)
	e.changelog.Tick(now)
	e.corruptBytes = min(e.countCorruptBytes(), e.config.MemtableLimitBytes/4)
	e.deletionBytes = e.countDeletionBytes()
	e.historyBytes = e.countHistoryBytes()
	// Erasures have slack for a while, but a stall refuses writes.
	e.pipelines.CompactionWindow.FavorsOrdinary = e.erasureCount > 0 &&
		slices.ContainsFunc(e.shards, func(s *Shard) bool { return s.hasMergeBacklog(stallRunCount / 3) })
	e.urgentCheckpoints.scheduleWaiters(now)
	e.reclaimMemory(now)
	e.runMerges.scheduleWaiters(now)
	e.historyMerges.scheduleWaiters(now)
	// A shard's onCheckpoint may open or close shards.
	for count := min(len(e.shards), sweepShardCount); count > 0 && len(e.shards) > 0; count-- {
		e.sweepIndex = (e.sweepIndex + 1) % len(e.shards)
		e.shards[e.sweepIndex].schedule(now)
	}
	e.closed = slices.DeleteFunc(e.closed, func(s *Shard) bool {
		return len(s.commits.uncommitted) == 0 && s.garbage.Deleted == s.garbage.Queued
	})
	e.garbage.Tick(now)
}

// YieldRewrites lowers the rate of merges and erasures, while flushes or a failover need the links or the processors.
func (e *Engine) YieldRewrites() { e.pipelines.CompactionWindow.Yield(e.executor.Now()) }

// getUsedBytes leaves out up to a quarter of the limit for corrupt shards, so that the others
// have capacity even if one of them had filled the memory.
func (e *Engine) getUsedBytes() int64 {
	return e.memtableBytes - min(e.corruptBytes, e.memtableBytes) + e.requests.SizeBytes() +
		e.reads.GetPinnedBytes() + e.lookups.GetIdleBytes() + min(e.deletionBytes, e.getDeletionBudget())
}

// FreeBytes returns the unused part of MemtableLimitBytes. The caller must refuse writes as it
// nears 0, because Apply never does.
func (e *Engine) FreeBytes() int64 { return e.config.MemtableLimitBytes - e.getUsedBytes() }

// CanCheckpointsFreeMemory is false if only request IDs, reads, lookups and the entries of postponed checkpoints use
// MemtableLimitBytes.
func (e *Engine) CanCheckpointsFreeMemory() bool {
	return slices.ContainsFunc(e.shards, func(s *Shard) bool {
		return s.memtableBytes > 0 && (!s.isCheckpointPostponed() || s.checkpoints.scheduledBytes > 0)
	})
}

// GetStats returns the current statistics.
func (e *Engine) GetStats() Stats {
	stats, deletions, cached := e.stats, e.garbage.GetStats(), e.config.Cache.GetStats()
	stats.MemtableBytes, stats.RequestBytes = e.getUsedBytes(), e.requests.SizeBytes()
	stats.DeletedTableCount, stats.LeftTableCount = deletions.DeletedCount, deletions.LeftCount
	stats.FailureCount += deletions.FailureCount
	stats.Stats = e.reads.GetStats()
	stats.CacheHits, stats.CacheMisses, stats.DiskStats = cached.MemoryHits, cached.MemoryMisses, cached.DiskStats
	stats.FillCount, stats.FillBytes = e.warming.fillCount, e.warming.fillBytes
	if !e.config.Cache.HasDisk() {
		stats.Owned.TotalBytes = stats.StoredBytes
	}
	return stats
}

func (e *Engine) isIdle(now time.Duration) bool {
	return now-e.pressure.lastWriteAt >= e.config.IdleDelay
}

// FindShard returns the open ownership of a shard, or nil.
func (e *Engine) FindShard(id record.ShardID) *Shard { return e.shardsByID[id] }

// removeShard visits few other shards, since one map can end tens of thousands of ownerships.
func (e *Engine) removeShard(shard *Shard) {
	index, isPresent := slices.BinarySearchFunc(e.shards, shard, func(a, b *Shard) int {
		return cmp.Compare(a.openNumber, b.openNumber)
	})
	if isPresent {
		e.shards = slices.Delete(e.shards, index, index+1)
	}
	if e.shardsByID[shard.id] == shard {
		delete(e.shardsByID, shard.id)
	}
}
