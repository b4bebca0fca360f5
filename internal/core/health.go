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
	// Requests at most maxPollInterval apart keep the confirmation fresh, so only the first waits.
	maxPollInterval = 1500 * time.Millisecond
)

// monitor measures this process for status.
type monitor struct {
	bucket *health.BucketMonitor
	// observers wait for the bucket's confirmation.
	observers         []observer
	needsConfirmation bool
	// wasConfirmed says that at the last tick the collector requested a confirmation, and this node had one.
	wasConfirmed bool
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
	figures := c.getFigures()
	report.Figures = figures
	report.PutLatency, report.GetLatency = c.monitor.bucket.GetLatencies()
	report.IsBucketUnconfirmed = !c.monitor.bucket.IsConfirmed()
	report.IsFlushOverdue, report.IsFlushTooSlow =
		figures.UnflushedAgeMs > c.stream.GetMaxUnflushedAge().Milliseconds(), c.stream.IsTooSlow()
	attemptCount, coldCount := c.countReads()
	report.Recent = c.monitor.calls.GetRecent(nodereport.Calls{
		ReadAttemptCount: attemptCount, ColdReadCount: coldCount,
		WriteCount: figures.WriteCount, FailedWriteCount: figures.RefusedCount + figures.UnknownOutcomeCount,
		ReadCount: figures.ReadCount, FailedReadCount: figures.FailedReadCount,
		BufferFullCount: c.host.Stats.WriteResults[record.CodeBufferFull],
	}, c.config.Executor.Now())
	health.SetFailures(&report.Health, c.listFailures())
	report.AcknowledgedLosses = c.requests.ListAcknowledgedLosses()
}

func (c *Core) getFigures() status.Figures {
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
	figures := status.Figures{
		UnflushedBytes: unflushedBytes, UnflushedAgeMs: unflushedAge.Milliseconds(), FailedCalls: c.monitor.failedCalls,
		WriteCount:  stats.WriteResults[record.CodeOK],
		ReadCount:   stats.ReadResults[record.CodeOK] + stats.ReadResults[record.CodeNotFound],
		CommitP50Ms: m.commitP50Ms, CommitP99Ms: m.commitP99Ms, StoredBytes: c.engine.GetStats().StoredBytes,
		HedgeCount: stats.HedgeCount, HedgeBytes: stats.HedgeBytes, AppendBytes: stats.AppendBytes,
		ReadFigures: c.getReadFigures(),
	}
	if c.config.AddFigures != nil {
		c.config.AddFigures(&figures)
	}
	return figures
}

// CountFailedCalls adds counts to this node's figures.
func (c *Core) CountFailedCalls(counts status.FailedCalls) { c.monitor.failedCalls.Add(counts) }

// isCollector reports whether the other nodes should be sending their reports to this one.
func (c *Core) isCollector() bool { return c.succession.target == c.self }

// AwaitConfirmation calls observe once a view would know whether the bucket answers each node, or after
// timeout. The bucket is probed only while someone asks, so an unobserved idle node sends no probe.
func (c *Core) AwaitConfirmation(timeout time.Duration, observe func()) {
	if !c.isCollector() {
		observe()
		return
	}
	c.renewConfirmations()
	c.monitor.observers = append(c.monitor.observers, observer{observe, c.config.Executor.Now() + timeout})
	c.releaseObservers()
}

// renewConfirmations involves every node, because any of them may have to take over shards.
func (c *Core) renewConfirmations() {
	c.peers.RequestBucketProbes(maxPollInterval)
	c.monitor.bucket.RenewConfirmation(c.releaseObservers)
}

// recordStatusRequest returns how long the request may wait for a confirmation.
func (m *monitor) recordStatusRequest(now time.Duration) (timeout time.Duration) {
	if now >= m.pollingUntil {
		m.pollingSince = now
	}
	m.pollingUntil = now + maxPollInterval
	return m.pollingSince + health.ConfirmationTimeout - now
}

func (c *Core) tickMonitor() {
	c.monitor.bucket.Tick()
	if c.monitor.needsConfirmation {
		c.monitor.needsConfirmation = false
		c.renewConfirmations()
	}
	c.confirmForCollector()
	c.releaseObservers()
}

// confirmForCollector runs as soon as a request or a probe's answer arrives, because a status request waits for the
// slowest node, and health.ConfirmationTimeout leaves no time for ticks.
func (c *Core) confirmForCollector() {
	isRequested := !c.isCollector() && c.peers.Get(c.succession.target).RequestsBucketProbes()
	if isRequested {
		c.monitor.bucket.RenewConfirmation(c.confirmForCollector)
	}
	if isConfirmed := isRequested && c.monitor.bucket.IsConfirmed(); isConfirmed != c.monitor.wasConfirmed {
		c.monitor.wasConfirmed, c.reporter.needsReport = isConfirmed, true
	}
}

func (c *Core) releaseObservers() {
	waiting := c.monitor.observers
	c.monitor.observers = nil
	isConfirmed := len(waiting) > 0 && len(c.getView().ListUnconfirmedNodes()) == 0
	for _, o := range waiting {
		if isConfirmed || c.config.Executor.Now() >= o.deadline {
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
		Collector: c.succession.target, IsBucketConfirmed: c.monitor.bucket.IsConfirmed(),
	}
}

// Snapshot is a copy of the core's measurements.
type Snapshot struct {
	Figures      status.Figures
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

// GetSnapshot returns the current measurements. A caller that does not poll should use AwaitConfirmation.
func (c *Core) GetSnapshot() Snapshot {
	c.monitor.needsConfirmation = c.isCollector()
	_, suspected := c.peers.ListWatched()
	snapshot := Snapshot{
		Figures: c.getFigures(), Replication: c.host.Stats,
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
