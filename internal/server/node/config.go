// Package node runs one qshard process: it connects the deterministic core to sockets, clocks,
// the bucket and the HTTP API.
package node

import (
	"cmp"
	"log/slog"
	"os"
	"time"

	"github.com/wuhollow/qshard/internal/core"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/storage"
)

// Config configures a node. Zero limits and durations select the defaults.
type Config struct {
	ID, Rack, Feed string
	// BucketURL is s3://name/prefix. An empty BucketEndpoint selects AWS.
	BucketURL, BucketEndpoint string
	// ListenAddress serves peers and Go clients. AdvertiseAddress is how they reach it.
	ListenAddress, AdvertiseAddress string
	HTTPListenAddress               string
	PathHeaderPolicy                httpapi.PathHeaderPolicy
	// IgnoresLastMap starts the node even if its cache directory records a later map than the bucket has.
	IgnoresLastMap bool
	// CacheDirectory is disposable. Empty disables the disk cache.
	CacheDirectory                                      string
	MemoryLimitBytes, CacheLimitBytes, BufferLimitBytes int64
	// LogLimitBytes, unless 0, replaces the log limit. Twice the default about halves the PUTs of a node that reaches
	// it. It is off because a shard can then miss the failover deadline if all its replicas die within seconds. Set it
	// where the bill matters more than that. See journal/decisions/log-limit.md.
	LogLimitBytes int64
	// BrownoutLatency, unless 0, is the PUT latency above which acknowledgements wait for the flush. The maximum keeps
	// writes fast with PUTs of 2 to 3 s. It is off because followers then triple the upload, and a lost PUT refuses
	// writes. Set it if clients cannot wait seconds for a write. See journal/decisions/brownouts.md.
	BrownoutLatency time.Duration
	// ProcessorCount bounds the threads that run at once. 0 is the Go runtime's default.
	ProcessorCount int
	// Weight, unless 0, is the share of the shards relative to the median node's. By default it follows the resources.
	Weight float64
	// Preallocate touches the heap at the start, which removes the stalls of first touches under
	// load. It is off because the node then starts slowly and always uses most of its memory limit.
	// Turn it on for dedicated virtual machines and benchmarks. See journal/decisions/memory.md.
	Preallocate bool
	// BatchDelay, unless 0, replaces the delay that the event loop derives from its load. It is off because it
	// also delays an idle node. 1 ms saves a further third of the CPU when nodes compete for cores, and 1 µs gives
	// the lowest latency for twice the CPU or more. See journal/decisions/coalescing.md.
	BatchDelay time.Duration
	// LoopCPU, unless nil, reserves a CPU for the event loop, which halves the latency at the highest
	// rates. It is off because two nodes on one CPU would halve each other's throughput. Turn it on
	// when nothing else uses that CPU. See journal/decisions/transport.md.
	LoopCPU *int
	// ShardCount is fixed when the first node creates the cluster.
	ShardCount int
	// InitialNodeCount is how many nodes a new cluster waits for before it places its shards.
	// With 0 it waits until no node has joined for a moment.
	InitialNodeCount int
	Source           SourceConfig
	// SettingFlags give a new cluster its settings. Run refuses a value that an existing cluster has never had.
	SettingFlags settings.Assignments
	// BucketIdleTimeout is the longest that the bucket keeps a silent upload open. 0 follows the bucket's kind.
	BucketIdleTimeout time.Duration
	// See controller.Config.
	SilenceTimeout time.Duration
	// CheckpointAge is the longest that an entry stays outside the tables. The erasure delay can lower it.
	CheckpointAge time.Duration
	// CredentialsDirectory holds the certificates and tokens. Without it, listening off loopback
	// requires Insecure.
	CredentialsDirectory string
	Insecure             bool
	// Reloads makes the node read CredentialsDirectory again for each value received, as a change of its files does.
	Reloads <-chan os.Signal
	// ShutdownDelay is core.Config.ShutdownDelay.
	ShutdownDelay time.Duration
	// SlowRequestThreshold, unless 0, logs the reads and writes that take longer. It is off because it costs
	// an allocation for each request and puts account names in the log. Turn it on to explain a slow tail.
	SlowRequestThreshold time.Duration
	// Version is the build's version, shown in the cluster's status.
	Version string
	Logger  *slog.Logger
}

// selectLogTiming is core.Config.GetLogTiming.
func (c *Config) selectLogTiming(erasureDelay time.Duration) (checkpointAge, trimInterval time.Duration) {
	if erasureDelay < core.MinSafeErasureDelay {
		c.Logger.Warn("the erasure delay may be missed if a bucket request takes up to 500 ms",
			"erasure_delay", erasureDelay, "min_safe_delay", core.MinSafeErasureDelay)
	}
	checkpointAge, trimInterval = core.SelectLogTiming(c.CheckpointAge, erasureDelay)
	if checkpointAge < cmp.Or(c.CheckpointAge, storage.DefaultCheckpointAge) {
		c.Logger.Warn("the checkpoint age is lowered to fit the erasure delay, which costs more bucket requests",
			"checkpoint_age", checkpointAge)
	}
	return checkpointAge, trimInterval
}
