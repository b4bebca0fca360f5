// Package metrics exports a node's state in the Prometheus format.
//
// The event loop keeps plain counters and copies them into a Snapshot once a scrape, so that
// requests pay for no atomic operation. No metric has a label for a shard or an account.
package metrics

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/histogram"
)

// Histogram is a distribution of durations.
type Histogram = histogram.Histogram

// Snapshot is a node's state at one moment. Counts are cumulative since the node started. It must
// share no memory that the event loop changes later.
type Snapshot struct {
	StandbySentBytes, StandbyReceivedBytes uint64

	NodeID, Rack, Feed, Version string
	// CertificateExpiry is zero without credentials.
	CertificateExpiry time.Time
	NodeStats         status.NodeStats

	// WriteCounts and ReadCounts count the node's replies by their code.
	WriteCounts, ReadCounts [record.CodeCount]uint64
	// CommitLatency is from a write's arrival at its owner to its commit.
	CommitLatency Histogram
	// ReadLatencies are from a read's arrival at its owner to its reply.
	ReadLatencies [status.ReadSourceCount]Histogram
	// FlushLatency is the duration of a log segment's PUT.
	FlushLatency Histogram
	// ChangeDelay is changefeed.Feed.Delay.
	ChangeDelay Histogram
	// RecoveryDuration is from the node learning that it owns a shard to the shard serving.
	RecoveryDuration Histogram
	RecoveryPhases   [status.RecoveryPhaseCount]Histogram
	Stages           status.RequestStages
	Threads          status.ThreadUsage

	BufferLimitBytes, MemoryLimitBytes int64
	// FollowerFlushCount counts the flushes that the node made because an owner did not.
	FollowerFlushCount              uint64
	GapFillBytes, BucketAnswerCount uint64
	Failures                        []status.Failure

	// OwnedShards includes RecoveringShards and WaitingShards.
	OwnedShards, RecoveringShards, WaitingShards int
	SuspectedPeers                               int
	ConnectionCount                              int
	MapVersion                                   uint64

	// See controller.FailoverStats.
	FailoverCount  uint64
	StallDuration  Histogram
	SilenceTimeout time.Duration

	IsController bool
	// Cluster is set only on the node that collects the reports, so that each measurement has one source.
	Cluster *status.Cluster

	Bucket BucketCounts

	MemtableBytes                                        int64
	TableCount                                           int
	CheckpointCount, CompactionCount, ExpiredRecordCount uint64
	CacheHitCount, CacheMissCount                        uint64
	// See storage.Stats.
	ColdReadCount, IndexBytes, WorkingSetBytes, FillCount, FillBytes int64
}

// BucketCounts has the fields of s3store.Counts, which converts to it.
type BucketCounts struct {
	Put, Get, List, Delete    uint64
	Throttled, Failed, Hedged uint64
	// BytesIn are downloaded, and BytesOut uploaded.
	BytesIn, BytesOut uint64
}
