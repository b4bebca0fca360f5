package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
)

const (
	// originMs is the wall time at which every simulation starts.
	originMs = 1_800_000_000_000
	// minTimerDelay lets time pass for a core that asks to be advanced at once.
	minTimerDelay = 20 * time.Microsecond
)

// Node is a node ID and its machine. Partitions and clocks belong to nodes.
type Node struct {
	ID, Rack, Feed string
	// IsInSync is the commit policy of the node's next process.
	IsInSync bool
	// SettingFlags, unless nil, replaces the flags that follow from IsInSync and the Settings.
	SettingFlags map[string]string
	// ClockOffset is added to the node's wall clock.
	ClockOffset time.Duration
	// Disk holds the cache, and outlives processes.
	Disk *cachetest.FileSystem
	// lastMap is the node's record of its map. A script sets it, because many start on an earlier bucket on purpose.
	lastMap clustermap.LastMap
	// savedStop is the record of the cluster's stop on the node's disk.
	savedStop record.Stop
	// stopSaveFailure, unless nil, is the result of each attempt to write that record.
	stopSaveFailure error
	// Process is the node's newest process, which may have ended.
	Process *Process

	cluster *Cluster
	bucket  *objectStore
	index   int
	// address is the endpoint of the node's next process, and moveCount counts its changes.
	address   string
	moveCount int
	// bootCount counts the reboots.
	bootCount int
	// blockCounts has, for each node, the number of partitions that block traffic to it.
	blockCounts []uint8
	// supportedVersion, unless 0, is the cluster version that the next process announces.
	supportedVersion clusterversion.Version
}

// Process is one incarnation of a node.
type Process struct {
	Node        *Node
	Incarnation clustermap.Incarnation
	// Core is nil until the process has read the map.
	Core *core.Core
	// ExitErr is the error with which the process ended by itself.
	ExitErr error

	cluster      *Cluster
	disk         *cachetest.FileSystem
	name         string
	address      string
	servingSince time.Duration

	isEnded, isExiting, isPaused bool
	// isSilent means that the machine answers no packet for the ended process.
	isSilent                          bool
	isStopRequested, isDrainRequested bool
	// isDeclared is set once an operator's declaration of death may apply to this process, and isFalselyStated if that
	// was forced while it ran.
	isDeclared, isFalselyStated bool
	// deferred holds the events that fell due during a pause.
	deferred  []func()
	resumedAt time.Duration
	// lastPollAt is the last read of the map at cluster version 4.
	lastPollAt time.Duration
	// disturbanceCount counts pauses and faulty bucket requests in progress, and lastDisturbedAt is
	// when the last one ended. They exempt the process from the flush deadline.
	disturbanceCount int
	lastDisturbedAt  time.Duration
	// downSince is when a map last marked the process down.
	downSince time.Duration

	// timerAt is when Advance is due. isBatching postpones it, so that events form batches.
	timerAt    time.Duration
	isBatching bool
	endBatch   func()

	sockets []*socket
	dirty   []*socket
	peers   map[*Process]*socketPair
	usage   usage
	history processHistory

	clients []*clientConnection
	// busyUntil is when the process has done the work of ClientTraffic so far. It was last idle at busySince.
	busySince, busyUntil time.Duration
	// sendingUntil is when the link to the clients is free again.
	sendingUntil time.Duration
}

// String returns the node ID and the number of the start, like "n3.2".
func (p *Process) String() string { return p.name }

// IsEnded reports whether the process has crashed or exited.
func (p *Process) IsEnded() bool { return p.isEnded }

func (p *Process) isTargeted() bool { return p.isStopRequested || p.isDrainRequested || p.isDeclared }

func (p *Process) usesCopiedBucket() bool { return p.Node.bucket != &p.cluster.bucket }

func (p *Process) isServing() bool { return p.Core != nil && !p.isEnded && !p.isPaused }

// Restart starts a process at the node's endpoint, which proves that earlier ones there are dead.
// It first crashes the process that holds the endpoint.
func (n *Node) Restart() *Process {
	if n.Process != nil {
		n.Process.Crash()
	}
	return n.startProcess()
}

// RestartAtNewAddress starts a process at a new endpoint, and leaves the previous one as it is.
func (n *Node) RestartAtNewAddress() *Process {
	// The new machine has a copy of the disk, as one from a snapshot would.
	n.Disk = n.Disk.Clone()
	n.moveCount++
	n.address = fmt.Sprintf("%s:%d", n.ID, n.moveCount)
	return n.startProcess()
}

func (n *Node) startProcess() *Process {
	c := n.cluster
	p := &Process{
		Node: n, Incarnation: clustermap.Incarnation(c.random.Uint64() | 1), cluster: c, disk: n.Disk,
		name:    fmt.Sprintf("%s.%d", n.ID, len(n.listProcesses())+1),
		address: n.address, peers: map[*Process]*socketPair{}, history: newProcessHistory(c.Settings.ShardCount),
	}
	p.endBatch = func() { p.isBatching = false }
	n.Process, c.byIncarnation[p.Incarnation] = p, p
	if !p.usesCopiedBucket() {
		c.processes = append(c.processes, p)
		p.recordDuplicates()
	}
	c.tracef("%v starts as %v at %s, in-sync %t", p, p.Incarnation, p.address, n.IsInSync)
	c.listen(p)
	config := p.getCoreConfig()
	executor{p}.Spawn(func(ctx context.Context) func() {
		client := bucket.Client{Store: config.Store, Runtime: config.Executor}
		initial, err := p.loadOrCreateMap(ctx, client, config.Identity)
		if err == nil {
			err = n.lastMap.CheckHistory(ctx, client.WithMaxAttempts(3), initial.Map)
		}
		if err == nil {
			config.Storage.Cache, err = p.openCache(initial.ClusterID)
		}
		return func() {
			if err != nil {
				config.OnExit(err)
				return
			}
			p.servingSince = c.now
			p.Core = core.New(config, initial)
		}
	})
	return p
}

func (n *Node) listProcesses() []*Process {
	return slices.DeleteFunc(slices.Clone(n.cluster.processes), func(p *Process) bool { return p.Node != n })
}

// getWeight returns 0 for the default. Any other changes with each boot.
func (n *Node) getWeight() int {
	if settings := &n.cluster.Settings; settings.hasUnequalWeights {
		return clustermap.TypicalWeight / 4 << ((settings.Seed + uint64(n.index) + uint64(n.bootCount)) % 4)
	}
	return 0
}

func (p *Process) getCoreConfig() core.Config {
	c, n, settings := p.cluster, p.Node, &p.cluster.Settings
	logger, storageConfig, trimInterval := c.newWatchedLogger(p), settings.Storage, settings.TrimInterval
	storageConfig.Logger = logger
	if settings.usesOwnClocks {
		storageConfig.GetWallTimeUs = func() int64 { return originMs*1000 + (c.now + n.ClockOffset).Microseconds() }
	}
	return core.Config{
		Identity: clustermap.Identity{
			Incarnation: p.Incarnation, ID: n.ID, Rack: n.Rack, Feed: n.Feed, Address: p.address, Endpoint: p.address,
			Version:  clusterversion.TagBuild("", cmp.Or(n.supportedVersion, clusterversion.Newest)),
			KernelID: n.getKernelID(), Capacity: clustermap.Capacity{Weight: n.getWeight()},
		},
		Limits: settings.Limits, Storage: storageConfig, SettingFlags: n.getSettingFlags(),
		GetLogTiming: func(time.Duration) (_, _ time.Duration) {
			return storageConfig.CheckpointAge, trimInterval
		},
		InitialNodeCount:  settings.InitialNodeCount,
		UploadIdleTimeout: uploadIdleTimeout,
		Executor:          executor{p}, Store: bucketStore{p}, Network: dialer{p}, Logger: logger,
		GetWallTimeMs: func() int64 {
			if n.ClockOffset != 0 {
				c.checker.observeClocks()
			}
			return originMs + (c.now + n.ClockOffset).Milliseconds()
		},
		// The bucket's dates have whole seconds.
		GetBucketTimeMs: func() int64 {
			return originMs + (c.now + c.bucketClockOffset).Truncate(time.Second).Milliseconds()
		},
		GetStoreViolation: func() error { return c.storeViolation },
		SavedStop:         n.savedStop, SaveStop: p.saveStop,
		IsSaturated: p.isSaturated,
		SourceLink:  sourceDialer{p},
		OnExit:      func(err error) { p.isExiting, p.ExitErr = true, err },
	}
}

// post runs action on the process after delay.
func (p *Process) post(delay time.Duration, action func()) {
	p.cluster.events.push(p.cluster.now+delay, p, action)
}

// handle runs one event, and then ends the iteration of the event loop unless a batch is forming.
func (p *Process) handle(action func()) {
	c := p.cluster
	switch {
	case p.isEnded:
		return
	case p.isPaused:
		p.deferred = append(p.deferred, action)
		return
	case c.Settings.measuresCPU:
		defer p.usage.addTimeSince(time.Now())
	}
	wasBatching := p.isBatching
	action()
	if !wasBatching && c.drawChance(c.Settings.BatchRatio) {
		p.isBatching = true
		p.post(c.drawDuration(0, c.Settings.NetworkDelay), p.endBatch)
	}
	if p.Core != nil && !p.isBatching && !p.isExiting {
		p.setTimer(p.servingSince + p.Core.Advance())
	}
	if !p.isBatching || p.isExiting {
		p.flushSockets()
	}
	if p.isExiting {
		p.exit()
	}
}

func (p *Process) setTimer(at time.Duration) {
	now := p.cluster.now
	at = max(at, now+minTimerDelay)
	if p.timerAt <= now || at < p.timerAt {
		p.timerAt = at
		p.post(at-now, func() {})
	}
}

func (p *Process) exit() {
	c := p.cluster
	c.tracef("%v exits: %v", p, p.ExitErr)
	if p.usesCopiedBucket() {
		p.end(false)
		return
	}
	isExpected := p.isStopRequested
	switch {
	case errors.Is(p.ExitErr, core.ErrDeclaredDead), errors.Is(p.ExitErr, logstream.ErrSealed):
		// The map's checker decides whether the death was legitimate.
		isExpected = c.GetMap().GetState(p.Incarnation) == clustermap.Dead
	case p.Core == nil && p.Node.lastMap.ClusterID != "":
		// Whoever has set the record decides whether the refusal was legitimate.
		isExpected = true
	case p.ExitErr != nil:
		// A process refuses to take the node ID of a live one, or of one that it has just received messages from.
		isExpected = errors.Is(p.ExitErr, core.ErrNodeIDInUse) && p.Node.moveCount > 0 || c.mayReportCorruption()
	}
	if !isExpected {
		c.failf("exit", "%v exited without a request, with the error %v", p, p.ExitErr)
	}
	p.end(false)
	if c.onExit != nil {
		c.onExit(p)
	}
}

// Crash kills the process. Its machine resets its connections and refuses new ones.
func (p *Process) Crash() { p.end(false) }

// CrashSilently cuts the machine's power. Nothing answers at its endpoint until a restart.
func (p *Process) CrashSilently() { p.end(true) }

func (p *Process) end(isSilent bool) {
	if p.isEnded {
		return
	}
	c := p.cluster
	c.tracef("%v ends, silently %t", p, isSilent)
	p.checkManifestValidations()
	p.isEnded, p.isSilent, p.isPaused, p.deferred = true, isSilent, false, nil
	c.tasks.stopTasksOf(p)
	for _, s := range p.sockets {
		s.loseSuffix()
	}
	if !isSilent {
		p.closeSockets()
	}
}

// Pause stops the process, as SIGSTOP does.
func (p *Process) Pause() {
	if !p.isEnded && !p.isPaused {
		p.cluster.tracef("%v pauses", p)
		p.isPaused = true
		p.disturbanceCount++
	}
}

// Resume continues a paused process. What fell due meanwhile runs in any order.
func (p *Process) Resume() {
	if !p.isPaused {
		return
	}
	c := p.cluster
	c.tracef("%v resumes", p)
	p.isPaused, p.resumedAt = false, c.now
	p.endDisturbance()
	for _, action := range p.deferred {
		p.post(c.drawDuration(0, c.Settings.NetworkDelay), action)
	}
	p.deferred = nil
	c.resumeSockets(c.Settings.NetworkDelay)
}

func (p *Process) endDisturbance() {
	p.disturbanceCount--
	p.lastDisturbedAt = p.cluster.now
}

// Stop begins a clean stop, as SIGTERM does.
func (p *Process) Stop() {
	p.cluster.tracef("%v is asked to stop", p)
	p.isStopRequested = true
	p.post(0, func() {
		if p.Core == nil {
			p.isExiting = true
		} else {
			p.Core.BeginStop()
		}
	})
}

// checkManifestValidations fails if the process built an invalid manifest, which it then did not store.
func (p *Process) checkManifestValidations() {
	if p.Core != nil && p.Core.GetSnapshot().Storage.InvalidManifestCount > 0 {
		p.cluster.failf("P4", "%v built a manifest that failed its validation", p)
	}
}
