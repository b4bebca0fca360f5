package storage

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/erasure"
)

// The defaults of Config.CheckpointAge and Config.ErasureDelay. Engine.Reconfigure changes both.
const (
	DefaultCheckpointAge = 10 * time.Minute
	DefaultErasureDelay  = settings.DefaultErasureDelay
)

// Config configures an Engine. Zero values select the defaults.
type Config struct {
	// ClusterID ties the stored objects to their cluster.
	ClusterID string
	// MemtableLimitBytes bounds the entries, indexes and request IDs of all shards; see
	// Engine.FreeBytes. The buffers of checkpoints, compactions and reads take at most about as
	// much again. The default is 256 MiB.
	MemtableLimitBytes int64
	// MaxReadBytes, unless 0, bounds the memory of reads from tables even below the size of a few pages.
	MaxReadBytes int64
	// CheckpointAge is the longest that an entry stays outside the tables.
	CheckpointAge time.Duration
	// MaxLogBytes is the size of all memtables above which checkpoints start although memory is free.
	// It bounds what a recovery from the node's log stream downloads. The default is MemtableLimitBytes.
	MaxLogBytes int64
	// ErasureDelay is the longest that a table holds bytes of a deleted account, provided that the
	// bucket is available.
	ErasureDelay time.Duration
	// HistoryRetention is how long a shard keeps its changes and its replaced records. With 0 it keeps none.
	HistoryRetention time.Duration
	// isRetentionUnconfirmed is set by SetRetentionUnconfirmed.
	isRetentionUnconfirmed bool
	// GetWallTimeUs, unless nil, returns the node's Unix time in microseconds. It makes commit times more precise.
	GetWallTimeUs func() int64
	// IdleDelay is the time without a write after which the node finishes all background work, and
	// then makes no request. The default is 30 seconds.
	IdleDelay time.Duration
	// InheritedLogDelay is how long after a takeover the inherited entries are checkpointed. The default is
	// 15 seconds, by when the other shards of a failover serve.
	InheritedLogDelay time.Duration
	// CollectionDelay is how long replaced tables wait for a shared DELETE. The default is 30 seconds.
	CollectionDelay time.Duration
	// SnapshotTimeout is the longest pause between two pages of an export. The default is 1 minute.
	SnapshotTimeout time.Duration
	// BlockBytes is the unit of compression and of a point read. The default is 32 KiB.
	BlockBytes int
	// TableBytes is the approximate limit of a table. The default follows MemtableLimitBytes.
	TableBytes int
	// MergeRangeBytes is about the most input between two commits of a merge. The default is 64 tables.
	MergeRangeBytes int64
	// MinListedTableCount tables of large runs move from the manifest to its table list. The default is 256.
	MinListedTableCount int
	// CompactionPolicy defaults to compaction.DefaultPolicy.
	CompactionPolicy compaction.Policy
	// BackgroundParallelism is the number of tables that are sorted or encoded at once. The default is 2.
	BackgroundParallelism int
	// ReadParallelism is the number of reads that compute in tasks at once. With 0 there is no limit, and
	// no task waits for another, as the simulator requires.
	ReadParallelism int
	// Cache may be nil. The engine then reads the bucket directly.
	Cache  *cache.Cache
	Logger *slog.Logger
}

func (c Config) withDefaults() Config {
	c.MemtableLimitBytes = cmp.Or(c.MemtableLimitBytes, 256<<20)
	c.CheckpointAge = cmp.Or(c.CheckpointAge, DefaultCheckpointAge)
	c.MaxLogBytes = cmp.Or(c.MaxLogBytes, c.MemtableLimitBytes)
	c.ErasureDelay = cmp.Or(c.ErasureDelay, DefaultErasureDelay)
	c.IdleDelay = cmp.Or(c.IdleDelay, 30*time.Second)
	c.InheritedLogDelay = cmp.Or(c.InheritedLogDelay, 15*time.Second)
	c.CollectionDelay = cmp.Or(c.CollectionDelay, 30*time.Second)
	c.SnapshotTimeout = cmp.Or(c.SnapshotTimeout, time.Minute)
	c.BlockBytes = cmp.Or(c.BlockBytes, 32<<10)
	c.TableBytes = cmp.Or(c.TableBytes, int(min(max(c.MemtableLimitBytes/12, 1<<20), 64<<20)))
	c.MergeRangeBytes = cmp.Or(c.MergeRangeBytes, 64*int64(c.TableBytes))
	c.MinListedTableCount = cmp.Or(c.MinListedTableCount, 256)
	c.CompactionPolicy = cmp.Or(c.CompactionPolicy, compaction.DefaultPolicy)
	c.BackgroundParallelism = cmp.Or(c.BackgroundParallelism, 2)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	return c
}

func (c Config) getCollectionDelay() time.Duration {
	return min(c.CollectionDelay, erasure.GetPhase(c.ErasureDelay)/2)
}

// Reconfigure replaces the fields of the engine's Config that follow the cluster's settings.
func (e *Engine) Reconfigure(values settings.Values, checkpointAge time.Duration) {
	isDelayLowered := values.ErasureDelay < e.config.ErasureDelay
	e.config.HistoryRetention, e.config.ErasureDelay = values.HistoryRetention, values.ErasureDelay
	e.config.CheckpointAge = cmp.Or(checkpointAge, DefaultCheckpointAge)
	e.garbage.Delay = e.config.getCollectionDelay()
	if !isDelayLowered {
		return
	}
	// The next deletion would otherwise share deadlines that the earlier delay has set.
	for _, s := range e.shards {
		s.erasures.schedule.EndWait()
		s.checkpoints.dueAt = min(s.checkpoints.dueAt, e.executor.Now()+s.selectCheckpointAge())
	}
}

// getMaxPendingCount bounds the reads and lookups that wait for tables.
func (c Config) getMaxPendingCount() int64 {
	return min(max(c.MemtableLimitBytes/pendingTaskBytes, minPendingCount), maxPendingCount)
}

// Limits of a node.
const (
	// maxAttemptCount bounds the attempts of a GET that a client waits for.
	maxAttemptCount = 4
	// failureDelay separates a failed background task from its next attempt, and corruptionDelay
	// does so when only an operator can help.
	failureDelay    = time.Second
	corruptionDelay = time.Minute
	// minPauseDuration without a Tick can suffice for a failover and an erasure.
	minPauseDuration = 5 * time.Second

	// pendingTaskBytes covers the stack and the bucket connection of a read that waits for tables.
	pendingTaskBytes                 = 128 << 10
	minPendingCount, maxPendingCount = 256, 4096
	// minReadBudgetBytes fits the largest page with its blocks on the smallest node.
	minReadBudgetBytes = 16 << 20

	// maxShardLogBytes of memtables trigger a shard's checkpoint. That bounds what its next owner
	// must fetch and index, whatever the node's memory.
	maxShardLogBytes = 48 << 20
	// maxPacedCheckpointCount and maxPacedCheckpointBytes bound the running checkpoints that are not
	// urgent. After many deaths every shard needs one, and all at once would crowd out replication.
	maxPacedCheckpointBytes = 16 << 20
	maxPacedCheckpointCount = 32
	// Running merges and erasures have separate limits, so that neither kind excludes the other.
	maxCompactionCount, maxErasureCount = 32, 64
	// baseTransferBytes of tables may be in flight without a backlog. They share the network with heartbeats and
	// replication, whatever the node's memory.
	baseTransferBytes = 64 << 20
	// takeoverDelayDivisor of CheckpointAge passes before a new owner merges, so that it first
	// serves the clients' backlog.
	takeoverDelayDivisor = 20
	// mergeCommitInterval after the start of a range, a merge starts no more steps and commits those that it has.
	mergeCommitInterval = 30 * time.Second
	// maxInspectionCount bounds the tasks that warm metadata, estimate garbage or list orphans.
	maxInspectionCount = 16
	// stallRunCount is the number of runs at which a shard's checkpoints wait for its compactions.
	stallRunCount = 96
	// sweepShardCount is the number of shards whose timers one Tick checks.
	sweepShardCount = 128
)

// getMaxJobCount bounds the running checkpoints, and the loads of manifests for which no request waits. Each holds
// a stack and its plan while it waits for the bucket, however small its shard is, and a node can own thousands of
// shards. See journal/bugs/second-failover-exceeds-memory.md.
func (c Config) getMaxJobCount() int {
	const memtableBytesPerJob, minJobCount = 128 << 10, 2 * maxPacedCheckpointCount
	return max(int(c.MemtableLimitBytes/memtableBytesPerJob), minJobCount)
}
