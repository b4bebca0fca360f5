// Package storage holds the records of the shards that a node owns.
package storage

import (
	"context"
	"log/slog"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/task"
)

// Config configures an Engine. Zero values select the defaults.
type Config struct {
	MemtableLimitBytes    int64
	CheckpointAge         time.Duration
	ErasureDelay          time.Duration
	IdleDelay             time.Duration
	CollectionDelay       time.Duration
	BlockBytes            int
	TableBytes            int
	BackgroundParallelism int
	Cache                 *cache.Cache
	Logger                *slog.Logger
}

// Stats is a snapshot of an Engine's gauges and counters.
type Stats struct {
	MemtableBytes, TableCount, StoredBytes                             int64
	CheckpointCount, CompactionCount, CheckpointBytes, CompactionBytes int64
	CacheHits, CacheMisses                                             int64
}

// VerdictKind is the outcome of Evaluate.
type VerdictKind uint8

// The verdicts.
const (
	VerdictAccept VerdictKind = iota
	VerdictConditionFailed
	VerdictDuplicate
	VerdictRefused
	VerdictPending
)

// Verdict tells the core what to do with a write.
type Verdict struct {
	Kind           VerdictKind
	Position       record.Position
	IsRejection    bool
	OperationIndex int
	Failure        *record.Error
}

type (
	Engine      struct{}
	Shard       struct{}
	Lookup      struct{}
	PendingRead struct{}
)

func NewEngine(Config, task.Executor, bucket.Client) *Engine { panic("unimplemented") }
func (*Engine) Tick(horizonMs int64)                         {}
func (*Engine) FreeBytes() int64                             { return 0 }
func (*Engine) GetStats() Stats                              { return Stats{} }
func (*Engine) Open(shard record.ShardID, epoch record.Epoch, base record.Checkpoint, onCheckpoint func(record.Checkpoint)) *Shard {
	return nil
}
func (*Shard) SetEpoch(record.Epoch)                                           {}
func (*Shard) Close()                                                          {}
func (*Shard) Apply(entry record.Entry)                                        {}
func (*Shard) SetDurable(record.Position)                                      {}
func (*Shard) RequestCheckpoint(throughIndex uint64)                           {}
func (*Shard) Evaluate(write *record.Write, lookup *Lookup) Verdict            { return Verdict{} }
func (*Shard) Prefetch(write *record.Write, done func(*Lookup, *record.Error)) {}
func (*Shard) Read(query *record.Query, dst []byte) (page []byte, failure *record.Error, pending *PendingRead) {
	return nil, nil, nil
}
func (*PendingRead) Start(done func(page []byte, failure *record.Error)) {}
func ReadCheckpoint(ctx context.Context, client bucket.Client, shard record.ShardID) (record.Checkpoint, error) {
	return record.Checkpoint{}, nil
}
