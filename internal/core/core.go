// Package core is a whole node as a deterministic state machine: it joins the peer table, the
// replication protocol, the storage engine and the controller. It performs no I/O. Package node
// drives it with sockets and goroutines, and package sim with a seeded scheduler.
//
// The driver calls the Handle methods and the completions of tasks from one goroutine, and calls
// Advance after each batch of them and at the time that Advance last returned.
package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/controller"
	"github.com/wuhollow/qshard/internal/control/health"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/bucketguard"
	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/core/erasure"
	"github.com/wuhollow/qshard/internal/core/following"
	"github.com/wuhollow/qshard/internal/core/lease"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/operator"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/task"
	"github.com/wuhollow/qshard/internal/worker"
)

const (
	tickInterval = 50 * time.Millisecond
	// A failover has time for failoverWindowCount rounds of GETs. See journal/decisions/segment-directories.md.
	failoverWindowCount = 16
	// After failures in quick succession, a node's logs are also in the streams of their earlier owners, between
	// entries that the next owner cannot skip. See journal/bugs/saturated-rolling-kills.md.
	failoverStreamCount = 4
	logWindowCount      = failoverWindowCount / failoverStreamCount
)

// ErrDeclaredDead ends a process that the cluster no longer counts as alive.
var ErrDeclaredDead = errors.New("the cluster has declared this process dead; restart the node")

// ErrNodeIDInUse ends a process that was started with the ID of a running member.
var ErrNodeIDInUse = errors.New("the node ID is in use by a live process")

// Config configures a Core.
type Config struct {
	Identity clustermap.Identity
	Limits   replica.Limits
	Storage  storage.Config
	// SettingFlags apply while the map has no settings. The settings replace Storage's fields of the same names.
	SettingFlags settings.Assignments
	// GetLogTiming returns Storage.CheckpointAge, and the least time between two deletions of this node's log
	// segments. See SelectLogTiming.
	GetLogTiming func(erasureDelay time.Duration) (checkpointAge, trimInterval time.Duration)
	// BrownoutLatency is logstream.WriterConfig.BrownoutLatency.
	BrownoutLatency time.Duration
	// UploadIdleTimeout is erasure.PermitsConfig.UploadIdleTimeout.
	UploadIdleTimeout time.Duration
	// ShutdownDelay is the least time for which a stopping node is unready and still serves, so that a load balancer
	// removes it first. The handoff runs meanwhile.
	ShutdownDelay time.Duration
	// See controller.Config.
	InitialNodeCount int
	SilenceTimeout   time.Duration

	Executor      task.Executor
	Store         bucket.Store
	Network       peer.Network
	GetWallTimeMs func() int64
	// GetBucketTimeMs is controller.Config.GetBucketTimeMs.
	GetBucketTimeMs func() int64
	// GetStoreViolation is that of bucketguard.Config.
	GetStoreViolation func() error
	// IsSaturated, unless nil, reports whether the driver lacks the processor time to keep up.
	IsSaturated func() bool
	// HasOwnProcessor, unless nil, reports whether the driver gets a processor whenever it needs one.
	HasOwnProcessor func() bool
	// GetRoundTrip, unless nil, returns that of the idle network.
	GetRoundTrip func() time.Duration
	// SavedStop is the argument of the last SaveStop by any process of this node.
	SavedStop record.Stop
	// See replica.Config.
	SaveStop      func(context.Context, record.Stop) error
	Workers       worker.Pool
	CheckPastTime func(context.Context, time.Time) error
	// OnClusterTime, unless nil, gets the cluster's Unix time at each tick.
	OnClusterTime func(timeMs int64)
	// SourceLink is used only while the map is a standby's.
	SourceLink following.Link
	// StoresGroupCursor is following.PullerConfig.StoresGroupCursor.
	StoresGroupCursor func(write *record.Write, clusterID string) bool
	// SourceEndpoints are those of SourceLink, for a map that has none.
	SourceEndpoints []string
	// AddStats, unless nil, adds the driver's measurements to a report.
	AddStats func(*status.Figures)
	// OnExit is called once, when the process must end. Its argument is nil after a clean stop.
	// The driver must then deliver no more events.
	OnExit func(error)
	Logger *slog.Logger
}

// Core is the state of one process.
type Core struct {
	config  Config
	self    clustermap.Incarnation
	bucket  bucket.Client
	current clustermap.Stored
	// settings are those in force under current.
	settings settings.Record

	guard      *bucketguard.Guard
	peers      *peer.Table
	stream     *logstream.Writer
	engine     *storage.Engine
	host       *replica.Host
	history    *changefeed.Feed
	permits    *erasure.Permits
	erasures   *erasure.Checker
	sessions   *sessions.Table
	controller *controller.Controller
	lease      *lease.Lease
	requests   *operator.Requests

	succession succession
	poller     mapPoller
	admin      adminCalls
	warming    warming
	reporter   reporter
	monitor    monitor
	stalls     stallDetector
	shutdown   shutdown
	standby    standbyLinks
	handovers  handoverRequests
	heartbeats heartbeatWriter

	nextTickAt     time.Duration
	saturatedUntil time.Duration
	// sealCheckCount counts the running checkOwnSeal tasks. The process asks to join only at 0.
	sealCheckCount int
	isAdmitted     bool
	hasExited      bool
}

// New returns the Core of a new process. initial is the result of clustermap.LoadOrCreate.
func New(config Config, initial clustermap.Stored) *Core {
	store := health.NewBucketMonitor(config.Store, config.Executor, config.Identity.Incarnation)
	c := &Core{config: config, monitor: monitor{bucket: store}, self: config.Identity.Incarnation}
	executor, logger, shardCount := config.Executor, config.Logger, len(initial.Shards)
	c.guard = bucketguard.New(bucketguard.Config{
		Self: c.self, Store: store, GetStoreViolation: config.GetStoreViolation, Executor: executor, Logger: logger,
	}, initial)
	c.permits = c.newPermits()
	c.bucket = bucket.Client{Store: c.guard.GetStore(), Runtime: executor, GetExpiry: c.permits.GetExpiry}
	c.peers = peer.NewTable(peer.Config{
		Network: guardedNetwork{config.Network, c}, GetWallTimeMs: config.GetWallTimeMs, Logger: logger,
		GetBucketTimeMs:    config.GetBucketTimeMs,
		GetRevalidationAge: func() time.Duration { return c.lease.GetRevalidationAge() },
	}, executor, initial)
	c.lease = lease.New(lease.Config{Self: c.self, ReadClocks: c.readClocks, Peers: c.peers})
	c.stream = logstream.NewWriter(logstream.WriterConfig{
		Stream: logstream.Stream{Client: c.bucket, ID: c.self}, ShardCount: shardCount,
		GetExpiry: c.getExpiry, GetMap: c.permits.GetMap, BrownoutLatency: config.BrownoutLatency,
		LacksPermit: c.permits.IsWaived,
		OnFatal:     c.exit, OnDamage: func() { c.engine.RequestCheckpoints() }, Logger: logger,
	}, executor)
	config.Storage.MaxLogBytes = cmp.Or(config.Storage.MaxLogBytes, logWindowCount*config.Limits.StreamReadBytes)
	config.Storage.ClusterID = initial.ClusterID
	c.engine = storage.NewEngine(config.Storage, executor, c.bucket)
	c.host = replica.NewHost(replica.Config{
		Self: c.self, Limits: config.Limits, Executor: executor, Bucket: c.bucket,
		Peers: c.peers, Stream: c.stream, Engine: c.engine, IsSaturated: config.IsSaturated, Logger: logger,
		NodeID: config.Identity.ID, CheckPastTime: config.CheckPastTime, Workers: config.Workers,
		SaveStop: config.SaveStop,
	}, shardCount)
	c.history, c.erasures = c.newHistory(), c.newErasureChecker()
	c.sessions, c.standby = c.newSessions(), c.newStandbyLinks()
	c.controller = controller.New(controller.Config{
		Self: c.self, InitialNodeCount: config.InitialNodeCount, DeclarationDelay: lease.DeclarationDelay,
		SilenceTimeout: config.SilenceTimeout, GetExpiry: c.getExpiry,
		Bucket: c.bucket, Peers: c.peers, OnMap: c.adoptMap, OnFatal: c.exit, Logger: logger,
		GetBucketTimeMs: config.GetBucketTimeMs, GetResumeTime: c.lease.GetResumeTime,
	}, executor, initial)
	c.requests = c.newOperatorRequests()
	c.adoptMap(initial)
	c.host.StopCluster(config.SavedStop)
	c.tick()
	return c
}

// GetMap returns the newest map that this process has adopted.
func (c *Core) GetMap() *clustermap.Map { return c.current.Map }

func (c *Core) exit(err error) {
	if !c.hasExited {
		c.hasExited = true
		c.host.Stop()
		c.config.OnExit(err)
	}
}

func (c *Core) adoptMap(next clustermap.Stored) {
	previous := c.current.Map
	// The guard reports a map that is foreign or was rolled back.
	if previous != nil && (next.Version <= previous.Version || clustermap.CheckLineage(previous, next.Map) != nil) {
		return
	}
	c.current = next
	c.lease.SetMap(next.Map)
	c.isAdmitted = c.isAdmitted || next.FindMember(c.self) != nil
	if !c.isAdmitted && previous != nil && next.Version > previous.Version+1 {
		c.checkOwnSeal()
	}
	c.engine.SetClusterVersion(next.ClusterVersion)
	c.applySettings()
	c.peers.SetMap(next)
	c.guard.SetMap(next)
	if c.isAdmitted && next.GetState(c.self) == clustermap.Dead {
		c.exitAsDead()
		return
	}
	c.sessions.SetRoutes(buildRoutes(next.Map), previous == nil || haveRoutesChanged(previous, next.Map))
	c.controller.SetMap(next)
	c.updateSuccession()
	c.requests.SetMap(next.Map) // The controller replies first, since only its impact rests on all reports.
	c.updateWarming()
	c.host.AdoptMap(next.Map)
	c.updateErasure()
}

// HandleConnected installs the connection on which frames to a peer are sent from now on.
func (c *Core) HandleConnected(from clustermap.Incarnation, sender wire.Sender) {
	c.guard.RecordConnection(from)
	c.repeatCacheHints(from)
	link := c.peers.HandleConnected(from, sender)
	c.permits.AddPeer(from)
	c.host.HandleConnected(link)
}

// HandleDisconnected reports that no connection to a peer is left.
func (c *Core) HandleDisconnected(from clustermap.Incarnation) {
	c.peers.HandleDisconnected(from)
	c.permits.RemovePeer(from)
}

// HandleDialAccepted reports that the address of a peer.Network.Dial has accepted the connection.
func (c *Core) HandleDialAccepted(to clustermap.Incarnation) { c.peers.HandleDialAccepted(to) }

// HandleDialResult ends a peer.Network.Dial. See peer.Table.HandleDialResult.
func (c *Core) HandleDialResult(to clustermap.Incarnation, isRefused bool, replacement clustermap.Incarnation) {
	if replacement != 0 && replacement != c.peers.Get(to).Replacement {
		c.host.HandleRestart(to)
	}
	c.peers.HandleDialResult(to, isRefused, replacement)
}

// HandleProbeResult ends a peer.Network.Probe.
func (c *Core) HandleProbeResult(to clustermap.Incarnation, isReached bool) {
	c.peers.HandleProbeResult(to, isReached)
}

// HandlePeerInput reports that a part of a frame has arrived from a peer. A link that is busy with a large frame is
// slow, and not silent.
func (c *Core) HandlePeerInput(from clustermap.Incarnation) {
	c.peers.RecordPartialFrame(c.peers.Get(from))
}

// HandlePeerFrame processes a frame from a peer. After an error the driver closes the connection.
// payload is valid only during the call.
func (c *Core) HandlePeerFrame(from clustermap.Incarnation, frameType wire.FrameType, payload []byte) error {
	link := c.peers.Get(from)
	c.peers.RecordFrame(link)
	switch frameType {
	case wire.FrameHeartbeat:
		err := c.peers.HandleHeartbeat(link, payload)
		if link.RequestsBucketProbes() {
			c.probeForCollector()
		}
		return err
	case wire.FrameMap:
		newer, err := c.peers.HandleMap(link, payload)
		if newer.Map != nil {
			c.adoptMap(newer)
		}
		return err
	case wire.FrameCacheHint:
		return c.engine.HandleCacheHint(payload)
	case wire.FrameReport:
		report, err := nodereport.Decode(payload)
		if err != nil {
			return err
		}
		c.controller.HandleReport(from, report)
		return c.erasures.RecordWatermark(from, report.Watermark)
	case wire.FramePermit:
		return c.permits.HandleFrame(payload)
	case wire.FrameWatermarkQuery:
		return c.erasures.HandleWatermarkQuery(from, payload)
	case wire.FrameWatermarkReply:
		return c.erasures.HandleWatermarkReply(payload)
	case wire.FrameAppendReply, wire.FrameHedgeReply, wire.FrameConfirmReply:
		// Every result waits for one of these that follows its request. An owner asks again for those that it lacks.
		if c.lease.Check() != nil {
			return nil
		}
	default:
	}
	return c.host.HandleFrame(link, frameType, payload)
}

// HandleClientFrame processes a request that the driver has authorized. After an error the driver
// closes the connection. payload is valid only during the call.
func (c *Core) HandleClientFrame(client wire.Sender, frameType wire.FrameType, payload []byte) error {
	d := codec.NewDecoder(payload)
	call, body := replica.Call{Client: client, ID: d.ReadUint64(), IsWrite: frameType == wire.FrameWrite}, d.ReadRest()
	if err := d.Finish(); err != nil {
		return err
	}
	switch frameType {
	case wire.FrameWrite, wire.FrameQuery:
		if erasure.IsQuery(frameType, body) {
			c.handleErasureQuery(call, body)
		} else if failure := c.lease.CheckArrival(c.config.Executor.Now()); failure != nil && c.succession.isOwner {
			client.Commit(wire.AppendErrorReply(client.Buffer(), call.ID, failure))
		} else {
			c.host.HandleRequest(call, body)
		}
	case wire.FrameChanges:
		c.handleChangesRequest(call, body)
	case wire.FramePull:
		c.standby.server.HandleRequest(call.Client, call.ID, body)
	case wire.FrameCancel:
		c.sessions.HandleCancel(client, call.ID)
		c.history.Cancel(client, call.ID)
		c.host.CancelWait(client, call.ID)
		c.engine.CancelRead(reads.Caller{Connection: client, CallID: call.ID})
	case wire.FrameRoutes, wire.FrameSubscribe:
		c.handleRoutes(call, frameType, body)
	case wire.FramePing:
		client.Commit(wire.AppendReply(client.Buffer(), call.ID, nil))
	case wire.FrameAdmin:
		c.handleAdmin(call, body)
	default:
		return fmt.Errorf("frame type %d is not a request", frameType)
	}
	return nil
}

// HandleClientClose ends the reads of a connection that has closed.
func (c *Core) HandleClientClose(client wire.Sender) {
	c.engine.CancelReads(client)
	c.host.CancelWaits(client)
	c.history.CancelClient(client)
	c.sessions.Close(client)
}

// Advance runs timers and sends what the preceding events produced. It returns the time by which
// it must be called again.
func (c *Core) Advance() time.Duration {
	if c.config.Executor.Now() >= c.nextTickAt {
		c.tick()
	}
	if c.peers.TakeChange() {
		c.chooseTarget()
		c.reporter.needsReport = true
	}
	deadline := c.host.Advance(c.history.Advance(c.nextTickAt))
	c.sessions.Advance()
	c.maybeReport()
	c.controller.Advance(c.succession.target == c.self)
	return deadline
}

func (c *Core) tick() {
	// Ticks fall on multiples of the interval, so that longer intervals built on them do not drift.
	c.nextTickAt = c.config.Executor.Now().Truncate(tickInterval) + tickInterval
	c.permits.DropExpiredPermit()
	c.tickGuard()
	c.tickMonitor()
	c.tickStallDetector()
	c.peers.Tick(c.lease.GetTimeSinceTick())
	if wasPaused := c.lease.Tick(); wasPaused {
		c.controller.RecordPollGap()
	}
	c.peers.ProbeAddresses(c.isProbed)
	clusterTimeMs := c.peers.GetClusterTimeMs()
	if c.config.OnClusterTime != nil {
		c.config.OnClusterTime(clusterTimeMs)
	}
	c.host.Tick(clusterTimeMs)
	c.tickWarming()
	c.engine.IsTimeUnconfirmed, c.engine.BucketTimeUs = !c.peers.HasConfirmedTime(), c.config.GetBucketTimeMs()*1000
	c.engine.IsIsolated = c.lease.Check() != nil
	c.paceRewrites()
	c.engine.Tick(clusterTimeMs - record.RequestIDLifetime.Milliseconds())
	c.tickStandby()
	c.stream.Tick()
	c.permits.Tick()
	c.erasures.Tick()
	if c.peers.HasConfirmedTime() {
		c.history.Tick()
	}
	c.controller.Tick()
	c.maybeStoreHeartbeat()
	c.requests.Update()
	c.maybePollMap()
	c.tickShutdown()
}
