package core

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/controller"
	"github.com/wuhollow/qshard/internal/control/health"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/histogram"
	"github.com/wuhollow/qshard/internal/storage"
)

const (
	// Requests at most maxPollInterval apart keep the probes fresh, so only the first waits.
	maxPollInterval = 1500 * time.Millisecond
)

// monitor measures this process for status.
type monitor struct {
	bucket *health.BucketMonitor
	hold   health.BucketProblemHold
	// observers wait for the bucket probes.
	observers         []observer
	needsBucketProbes bool
	// wasReachable says that at the last tick the collector requested bucket probes, and the bucket was reachable.
	wasReachable bool
	// Status has been polled since pollingSince, and counts as polled until pollingUntil.
	pollingSince, pollingUntil time.Duration

	failedCalls status.FailedCalls
	reads       recentReads
	calls       health.CallWindow
}

// recentLatencies has the commit latencies of the last whole second.
type recentLatencies struct {
	earlierLatencies         histogram.Histogram
	latenciesTakenAt         time.Duration
	commitP50Ms, commitP99Ms float64
}

type observer struct {
	observe  func()
	deadline time.Duration
}

func (c *Core) listFailures() []status.Failure {
	return slices.Concat(c.guard.ListFailures(), c.monitor.bucket.ListFailures(),
		c.engine.ListFailures(), c.stream.ListFailures(), c.host.ListFailures(),
		c.controller.ListFailures())
}

func (c *Core) addHealth(report *nodereport.Report) {
	nodeStats := c.getStats()
	report.Stats = nodeStats
	report.PutLatency, report.GetLatency = c.monitor.bucket.GetLatencies()
	report.IsBucketUnconfirmed = !c.monitor.bucket.IsReachable()
	report.IsFlushOverdue, report.IsFlushTooSlow =
		nodeStats.UnflushedAgeMs > c.stream.GetMaxUnflushedAge().Milliseconds(), c.stream.IsTooSlow()
	attemptCount, coldCount := c.countReads()
	report.Recent = c.monitor.calls.GetRecent(nodereport.Calls{
		ReadAttemptCount: attemptCount, ColdReadCount: coldCount,
		WriteCount: nodeStats.WriteCount, FailedWriteCount: nodeStats.RefusedCount + nodeStats.UnknownOutcomeCount,
		ReadCount: nodeStats.ReadCount, FailedReadCount: nodeStats.FailedReadCount,
		BufferFullCount: c.host.Stats.WriteResults[record.CodeBufferFull],
	}, c.config.Executor.Now())
	health.SetFailures(&report.Health, c.listFailures())
	report.AcknowledgedLosses = c.requests.ListAcknowledgedLosses()
}

func (c *Core) getStats() status.NodeStats {
	m, stats := &c.reporter.latencies, &c.host.Stats
	if now := c.config.Executor.Now(); now-m.latenciesTakenAt >= time.Second {
		m.latenciesTakenAt, m.commitP50Ms, m.commitP99Ms = now, 0, 0
		if stats.CommitLatency.Count() > m.earlierLatencies.Count() {
			recent := stats.CommitLatency.Subtract(&m.earlierLatencies)
			m.commitP50Ms, m.commitP99Ms = recent.GetQuantile(0.5).Seconds()*1000,
				recent.GetQuantile(0.99).Seconds()*1000
			m.earlierLatencies = stats.CommitLatency
		}
	}
	unflushedBytes, unflushedAge := c.host.GetUnflushed()
	nodeStats := status.NodeStats{
		UnflushedBytes: unflushedBytes, UnflushedAgeMs: unflushedAge.Milliseconds(), FailedCalls: c.monitor.failedCalls,
		WriteCount:  stats.WriteResults[record.CodeOK],
		ReadCount:   stats.ReadResults[record.CodeOK] + stats.ReadResults[record.CodeNotFound],
		CommitP50Ms: m.commitP50Ms, CommitP99Ms: m.commitP99Ms, StoredBytes: c.engine.GetStats().StoredBytes,
		HedgeCount: stats.HedgeCount, HedgeBytes: stats.HedgeBytes, AppendBytes: stats.AppendBytes,
		ReadFigures: c.getReadStats(),
	}
	if c.config.AddStats != nil {
		c.config.AddStats(&nodeStats)
	}
	return nodeStats
}

// CountFailedCalls adds counts to this node's measurements.
func (c *Core) CountFailedCalls(counts status.FailedCalls) { c.monitor.failedCalls.Add(counts) }

// isCollector reports whether the other nodes should be sending their reports to this one.
func (c *Core) isCollector() bool { return c.succession.target == c.self }

// AwaitBucketProbes calls observe once a view would know whether the bucket answers each node, or after
// timeout. The bucket is probed only while someone asks, so an unobserved idle node sends no probe.
func (c *Core) AwaitBucketProbes(timeout time.Duration, observe func()) {
	if !c.isCollector() {
		observe()
		return
	}
	c.refreshReachability()
	c.monitor.observers = append(c.monitor.observers, observer{observe, c.config.Executor.Now() + timeout})
	c.releaseObservers()
}

// refreshReachability involves every node, because any of them may have to take over shards.
func (c *Core) refreshReachability() {
	c.peers.RequestBucketProbes(maxPollInterval)
	c.monitor.bucket.RefreshReachability(c.releaseObservers)
}

// recordStatusRequest returns how long the request may wait for bucket probes.
func (m *monitor) recordStatusRequest(now time.Duration) (timeout time.Duration) {
	if now >= m.pollingUntil {
		m.pollingSince = now
	}
	m.pollingUntil = now + maxPollInterval
	return m.pollingSince + health.StatusProbeTimeout - now
}

func (c *Core) tickMonitor() {
	c.monitor.bucket.Tick()
	if c.monitor.needsBucketProbes {
		c.monitor.needsBucketProbes = false
		c.refreshReachability()
	} else if c.isCollector() && c.config.Executor.Now() < c.monitor.pollingUntil {
		// Like the other nodes' probes, this one must not wait for the next poll, or its confirmation would lapse.
		c.monitor.bucket.RefreshReachability(c.releaseObservers)
	}
	c.probeForCollector()
	c.releaseObservers()
}

// probeForCollector runs as soon as a request or a probe's answer arrives, because a status request waits for the
// slowest node, and health.StatusProbeTimeout leaves no time for ticks.
func (c *Core) probeForCollector() {
	isRequested := !c.isCollector() && c.peers.Get(c.succession.target).RequestsBucketProbes()
	if isRequested {
		c.monitor.bucket.RefreshReachability(c.probeForCollector)
	}
	if isReachable := isRequested && c.monitor.bucket.IsReachable(); isReachable != c.monitor.wasReachable {
		c.monitor.wasReachable, c.reporter.needsReport = isReachable, true
	}
}

func (c *Core) releaseObservers() {
	waiting := c.monitor.observers
	c.monitor.observers = nil
	isReachable := len(waiting) > 0 && len(c.getView().ListNodesAwaitingProbe()) == 0
	for _, o := range waiting {
		if isReachable || c.config.Executor.Now() >= o.deadline {
			o.observe()
		} else {
			c.monitor.observers = append(c.monitor.observers, o)
		}
	}
}

func (c *Core) getView() health.View {
	reports := c.controller.ListReports()
	if index, isFound := reports.Search(c.self); !isFound {
		own := nodereport.Received{Report: new(nodereport.Report), Sender: c.self}
		c.addHealth(own.Report)
		reports = slices.Insert(slices.Clip(reports), index, own)
	}
	return health.View{
		Map: c.current.Map, Reports: reports, Self: c.config.Identity,
		Collector: c.succession.target, IsBucketReachable: c.monitor.bucket.IsReachable(),
		Hold: &c.monitor.hold, Now: c.config.Executor.Now(),
	}
}

// Snapshot is a copy of the core's measurements.
type Snapshot struct {
	NodeStats    status.NodeStats
	Replication  replica.Stats
	Storage      storage.Stats
	FlushLatency histogram.Histogram
	ChangeDelay  histogram.Histogram
	View         health.View
	Failures     []status.Failure
	Failovers    controller.FailoverStats

	StandbySentBytes, StandbyReceivedBytes uint64

	OwnedShards, RecoveringShards, WaitingShards, SuspectedPeers int
	MapVersion                                                   uint64
	IsController                                                 bool
}

// GetSnapshot returns the current measurements. A caller that does not poll should use AwaitBucketProbes.
func (c *Core) GetSnapshot() Snapshot {
	c.monitor.needsBucketProbes = c.isCollector()
	_, suspected := c.peers.ListWatched()
	snapshot := Snapshot{
		NodeStats: c.getStats(), Replication: c.host.Stats,
		Storage: c.engine.GetStats(), FlushLatency: c.stream.PutLatency,
		View: c.getView(), Failures: c.listFailures(), SuspectedPeers: len(suspected),
		MapVersion: c.current.Version, IsController: c.controller.IsActing(),
		Failovers:        c.controller.GetFailoverStats(),
		StandbySentBytes: c.standby.server.SentBytes, StandbyReceivedBytes: c.standby.puller.ReceivedBytes,
	}
	snapshot.ChangeDelay = c.history.Delay
	snapshot.OwnedShards, snapshot.RecoveringShards, snapshot.WaitingShards = c.host.CountShards()
	return snapshot
}
