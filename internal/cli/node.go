package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/membership"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/server/logging"
	"github.com/wuhollow/qshard/internal/server/node"
)

// logFlushTimeout keeps a blocked log reader from delaying the exit.
const logFlushTimeout = time.Second

// maxBatchDelay keeps the delays of an owner and a follower well within the 20 ms that a write may take.
const maxBatchDelay = 2 * time.Millisecond

const (
	minWeight = 1.0 / clustermap.TypicalWeight
	maxWeight = clustermap.MaxWeight * minWeight
)

// NodeCommand runs one node.
type NodeCommand struct {
	ID   string `group:"Identity" required:"" help:"Name of the node, unique in the cluster and the same after a restart."`
	Rack string `group:"Identity" required:"" help:"Rack of the machine. A shard's replicas are on three racks."`
	Feed string `group:"Identity" required:"" help:"Power feed of the rack. Each acknowledged write is on two feeds."`

	Bucket         string `group:"Bucket" required:"" placeholder:"s3://NAME/PREFIX" help:"Bucket and prefix of the cluster. Credentials and region are the AWS SDK's standard ones."`
	BucketEndpoint string `group:"Bucket" placeholder:"URL" help:"S3 endpoint, if the bucket is not on AWS."`
	IgnoreLastMap  bool   `group:"Bucket" help:"Start even if the bucket lacks the cluster map that --cache-dir last recorded, as an earlier copy or a new prefix does. Give it once."`

	BucketIdleTimeout time.Duration `group:"Bucket" placeholder:"DURATION" help:"Longest time that the bucket, or a proxy before it, keeps a silent upload open. The confirmation of an erasure waits for it (default: 20s on S3 and the stand-in, otherwise 2m)."`

	Listen         string `group:"Network" default:"127.0.0.1:7528" help:"Address for peers and Go clients."`
	HTTPListen     string `group:"Network" name:"http-listen" default:"127.0.0.1:7401" help:"Address of the HTTP API, the metrics and the status page."`
	HTTPPathHeader string `group:"Network" name:"http-path-header" enum:"auto,required,optional" default:"auto" help:"Which HTTP requests must repeat their path in Qshard-Path, which exposes a proxy that changes paths: with auto, account deletions and those that show a proxy."`
	Advertise      string `group:"Network" placeholder:"HOST:PORT" help:"Address at which peers and Go clients reach --listen (default: --listen)."`
	CredentialsDir string `group:"Network" placeholder:"DIR" help:"The 'node' directory made by 'qshard credentials'. Turns on TLS and tokens."`
	Insecure       bool   `group:"Network" help:"Listen off loopback without credentials. Anyone who can connect can read, write and act as a peer."`

	ShutdownDelay time.Duration `group:"Network" default:"5s" help:"After SIGTERM, fail /readyz/node and keep serving for at least this long, so that a load balancer removes the node first."`

	CacheDir    string        `group:"Resources" placeholder:"DIR" help:"Directory of the disposable disk cache, or 'none' (default: a directory for this node under the user's cache directory)."`
	MemoryLimit ByteSize      `group:"Resources" placeholder:"SIZE" help:"Memory for the whole process, such as 4GiB (default: 3/4 of the machine's or cgroup's memory)."`
	CacheLimit  ByteSize      `group:"Resources" placeholder:"SIZE" help:"Disk space for --cache-dir (default: half of the free space)."`
	BufferLimit ByteSize      `group:"Resources" placeholder:"SIZE" help:"Unflushed data at which writes are refused (default: derived from --memory-limit)."`
	LogLimit    ByteSize      `group:"Resources" placeholder:"SIZE" help:"Data outside tables at which checkpoints start. More saves PUTs, but slows the recovery of a shard that loses all replicas (default: 64MiB for each processor)."`
	Processors  int           `group:"Resources" placeholder:"N" help:"Cores that the node plans to use. Lower it when nodes share a machine (default: the number of cores)."`
	Weight      *float64      `group:"Resources" placeholder:"RATIO" help:"Share of the shards, relative to the median node's, from 0.01 to 100 (default: that ratio of its scarcest of processors, memory and disk)."`
	Preallocate bool          `group:"Resources" help:"Touch most of --memory-limit at the start, so that no write waits for a first page fault."`
	BatchDelay  time.Duration `group:"Resources" placeholder:"DURATION" help:"Collect messages for this long, at most 2ms, at any load (default: only while the node is busy)."`
	LoopCPU     *int          `group:"Resources" name:"loop-cpu" placeholder:"CPU" help:"Run the event loop on this CPU, and the other threads elsewhere. Nothing else should use it."`

	Shards          int           `group:"Cluster" default:"4096" help:"Number of shards. It is fixed when the cluster is created, and every node must agree."`
	InitialNodes    int           `group:"Cluster" placeholder:"N" help:"Nodes that a new cluster waits for before it places shards (default: until joins pause)."`
	SilenceTimeout  time.Duration `group:"Cluster" placeholder:"DURATION" help:"Least time for which no peer must hear a node before its shards fail over, from 600ms to 1s (default: 600ms). Measured stalls raise it."`
	BrownoutLatency time.Duration `group:"Cluster" placeholder:"DURATION" help:"PUT latency above which a write is acknowledged only after its flush, from 2.25s to 3.4s (default: 2.25s). Below it, writes stay fast and followers can triple the upload."`
	CheckpointAge   time.Duration `group:"Cluster" placeholder:"DURATION" help:"Longest time that a write stays in the log before it is written to a table; at most a third of --erasure-delay (default: 10m)."`

	StandbyOf        []string `group:"Standby" placeholder:"URL" help:"Create the cluster as a standby of the one at these HTTP endpoints, separated by commas. --shards must be a multiple of its shards."`
	StandbyCAFile    string   `group:"Standby" name:"standby-ca-file" placeholder:"FILE" help:"CA certificate of the source. Turns on TLS for the link to it."`
	StandbyTokenFile string   `group:"Standby" placeholder:"FILE" help:"File that holds the standby's token for the source."`

	SettingFlags `group:"Settings of a new cluster (later, use 'qshard settings')"`

	LogLevel  slog.Level `group:"Logging" default:"info" help:"Lowest level to log: debug, info, warn or error."`
	LogFormat string     `group:"Logging" enum:"text,json" default:"text" help:"Format of the log on standard error: text or json."`

	SlowRequestThreshold time.Duration `group:"Logging" placeholder:"DURATION" help:"Log each read and write that takes this node longer, with its account (default: none)."`
}

// Validate is called by the parser.
func (c *NodeCommand) Validate() error {
	switch {
	case c.Shards < 1:
		return fmt.Errorf("--shards is %d, but must be at least 1", c.Shards)
	case c.BatchDelay < 0 || c.BatchDelay > maxBatchDelay:
		return fmt.Errorf("--batch-delay is %v, but must be from 0 to %v", c.BatchDelay, maxBatchDelay)
	case c.BrownoutLatency != 0 &&
		(c.BrownoutLatency < logstream.DefaultBrownoutLatency || c.BrownoutLatency > logstream.MaxBrownoutLatency):
		return fmt.Errorf("--brownout-latency is %v, but must be from %v to %v",
			c.BrownoutLatency, logstream.DefaultBrownoutLatency, logstream.MaxBrownoutLatency)
	case c.Processors < 0:
		return fmt.Errorf("--processors is %d, but must not be negative", c.Processors)
	case c.Weight != nil && !(*c.Weight >= minWeight && *c.Weight <= maxWeight):
		return fmt.Errorf("--weight is %v, but must be from %v to %v", *c.Weight, minWeight, maxWeight)
	case c.BucketIdleTimeout < 0:
		return fmt.Errorf("--bucket-idle-timeout is %v, but must not be negative", c.BucketIdleTimeout)
	case c.ShutdownDelay < 0:
		return fmt.Errorf("--shutdown-delay is %v, but must not be negative", c.ShutdownDelay)
	case c.SlowRequestThreshold < 0:
		return fmt.Errorf("--slow-request-threshold is %v, but must not be negative", c.SlowRequestThreshold)
	case c.SilenceTimeout != 0 &&
		(c.SilenceTimeout < membership.MinSilenceTimeout || c.SilenceTimeout > peer.SilenceTimeout):
		return fmt.Errorf("--silence-timeout is %v, but must be from %v to %v",
			c.SilenceTimeout, membership.MinSilenceTimeout, peer.SilenceTimeout)
	case c.StandbyTokenFile != "" && c.StandbyCAFile == "":
		return errors.New("--standby-token-file needs --standby-ca-file, since the token would be sent in plaintext")
	case c.InitialNodes < 0:
		return fmt.Errorf("--initial-nodes is %d, but must not be negative", c.InitialNodes)
	case c.CheckpointAge < 0:
		return fmt.Errorf("--checkpoint-age is %v, but must not be negative", c.CheckpointAge)
	}
	if err := c.getAssignments().Validate(); err != nil {
		return fmt.Errorf("--%w", err)
	}
	return nil
}

// Run implements the command. The end of ctx is the graceful stop.
func (c *NodeCommand) Run(ctx context.Context, streams *Streams) error {
	logger := logging.New(streams.Error, c.LogFormat, c.LogLevel)
	// By default, SIGHUP and a write to a closed standard error end the process without its last flush.
	config, reloads := c.buildConfig(logger), make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE)
	config.Reloads = reloads
	err := node.Run(ctx, config)
	flushContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), logFlushTimeout)
	defer cancel()
	_ = logging.Flush(flushContext, logger) // A failure of the log has nowhere to be reported.
	return err
}

// findCacheDirectory returns "" for no disk cache. The default has the port too, because clusters
// that share a machine can have the same node IDs.
func (c *NodeCommand) findCacheDirectory(logger *slog.Logger) string {
	if c.CacheDir == "none" {
		return ""
	}
	if c.CacheDir != "" {
		return c.CacheDir
	}
	parents := filepath.SplitList(os.Getenv("CACHE_DIRECTORY")) // Set by systemd's CacheDirectory=.
	if len(parents) == 0 {
		userDirectory, err := os.UserCacheDir()
		if err != nil {
			logger.Warn("there is no disk cache: set --cache-dir", "error", err)
			return ""
		}
		parents = []string{filepath.Join(userDirectory, "qshard")}
	}
	_, port, _ := net.SplitHostPort(c.Listen)
	return filepath.Join(parents[0], url.PathEscape(c.ID+"-"+port))
}

func (c *NodeCommand) buildConfig(logger *slog.Logger) node.Config {
	return node.Config{
		ID: c.ID, Rack: c.Rack, Feed: c.Feed,
		BucketURL: c.Bucket, BucketEndpoint: c.BucketEndpoint, IgnoresLastMap: c.IgnoreLastMap,
		ListenAddress: c.Listen, AdvertiseAddress: c.Advertise, HTTPListenAddress: c.HTTPListen,
		CredentialsDirectory: c.CredentialsDir, Insecure: c.Insecure,
		PathHeaderPolicy: httpapi.PathHeaderPolicy(c.HTTPPathHeader),
		CacheDirectory:   c.findCacheDirectory(logger),
		MemoryLimitBytes: int64(c.MemoryLimit), CacheLimitBytes: int64(c.CacheLimit),
		BufferLimitBytes: int64(c.BufferLimit), LogLimitBytes: int64(c.LogLimit), Weight: *cmp.Or(c.Weight, new(0.0)),
		ProcessorCount: c.Processors, Preallocate: c.Preallocate, BatchDelay: c.BatchDelay, LoopCPU: c.LoopCPU,
		ShardCount: c.Shards, InitialNodeCount: c.InitialNodes, SettingFlags: c.getAssignments(),
		SilenceTimeout: c.SilenceTimeout, CheckpointAge: c.CheckpointAge, BrownoutLatency: c.BrownoutLatency,
		BucketIdleTimeout: c.BucketIdleTimeout, ShutdownDelay: c.ShutdownDelay,
		Source: node.SourceConfig{
			Endpoints: c.StandbyOf, CAFile: c.StandbyCAFile, TokenFile: c.StandbyTokenFile,
		},
		SlowRequestThreshold: c.SlowRequestThreshold, Version: getVersion(), Logger: logger,
	}
}
