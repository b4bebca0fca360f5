package core

import (
	"encoding/json"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/controller"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/histogram"
	"github.com/wuhollow/qshard/internal/storage"
)

// shardReportInterval batches the progress of many shards into one report. A change of
// reachability is reported without delay.
const shardReportInterval = 20 * time.Millisecond

type reporter struct {
	needsReport, hasShardChanges bool
	lastSentAt                   time.Duration
	lastTarget                   clustermap.Incarnation
	suspectedCount               int
	requests                     []operatorRequest

	// The commit latencies are those of the last whole second.
	earlierLatencies         histogram.Histogram
	latenciesTakenAt         time.Duration
	commitP50Ms, commitP99Ms float64
}

func (c *Core) maybeReport() {
	r := &c.reporter
	r.hasShardChanges = c.host.TakeReportRequest() || r.hasShardChanges
	elapsed := c.config.Executor.Now() - r.lastSentAt
	if !r.needsReport && elapsed < c.controller.GetReportInterval() && (!r.hasShardChanges || elapsed < shardReportInterval) {
		return
	}
	r.needsReport, r.hasShardChanges, r.lastSentAt = false, false, c.config.Executor.Now()
	report := c.buildReport()
	if c.succession.target == c.self {
		c.controller.HandleReport(c.self, report)
		return
	}
	c.controller.RecordRequestCounts(report.RequestCounts)
	if target := c.succession.target; target != r.lastTarget || target != c.current.Controller {
		report.Loads, r.lastTarget = c.controller.ListOwnedLoads(), target
	}
	payload, err := json.Marshal(report)
	if err != nil {
		c.config.Logger.Error("encoding a report failed", "error", err)
		return
	}
	c.peers.Get(c.succession.target).Send(wire.FrameReport, func(dst []byte) []byte { return append(dst, payload...) })
}

func (c *Core) buildReport() *controller.Report {
	report := &controller.Report{
		MapController: c.current.Controller, IsBucketStalled: c.peers.IsBucketStalled,
		IsStopping: c.shutdown.phase >= phaseDraining, IsStopped: c.shutdown.phase == phaseSealed,
		Shards: c.host.ListShardReports(), RequestCounts: c.host.TakeRequestCounts(), Figures: c.getFigures(),
	}
	report.Reachable, report.Suspected = c.peers.ListWatched()
	report.SlowFrom, report.SlowTo = c.peers.ListSlow(c.controller.GetReportInterval())
	c.reporter.suspectedCount, report.Redirected = len(report.Suspected), c.controller.ListRedirected()
	report.Drain, report.DeclareDead = c.listOperatorRequests()
	if !c.isAdmitted && c.sealCheckCount == 0 {
		report.Join = &c.config.Identity
	}
	for index := range c.current.Members {
		if member := &c.current.Members[index]; member.State != clustermap.Dead && c.isPredecessor(member) {
			report.Replaces = append(report.Replaces, member.Incarnation)
		}
	}
	return report
}

func (c *Core) getFigures() status.Figures {
	r, stats := &c.reporter, &c.host.Stats
	if now := c.config.Executor.Now(); now-r.latenciesTakenAt >= time.Second {
		r.latenciesTakenAt, r.commitP50Ms, r.commitP99Ms = now, 0, 0
		if stats.CommitLatency.Count() > r.earlierLatencies.Count() {
			recent := stats.CommitLatency.Subtract(&r.earlierLatencies)
			r.commitP50Ms, r.commitP99Ms = recent.GetQuantile(0.5).Seconds()*1000, recent.GetQuantile(0.99).Seconds()*1000
			r.earlierLatencies = stats.CommitLatency
		}
	}
	unflushedBytes, unflushedAge := c.host.GetUnflushed()
	figures := status.Figures{
		UnflushedBytes: unflushedBytes, UnflushedAgeMs: unflushedAge.Milliseconds(),
		WriteCount:   stats.WriteResults[record.CodeOK],
		ReadCount:    stats.ReadResults[record.CodeOK] + stats.ReadResults[record.CodeNotFound],
		RefusedCount: stats.WriteResults[record.CodeBufferFull] + stats.WriteResults[record.CodeUnavailable],
		CommitP50Ms:  r.commitP50Ms, CommitP99Ms: r.commitP99Ms, StoredBytes: c.engine.GetStats().StoredBytes,
		MarkCount: stats.MarkCount, MarkedFollowerMs: stats.MarkedTime.Milliseconds(),
	}
	if c.config.AddFigures != nil {
		c.config.AddFigures(&figures)
	}
	return figures
}

// Snapshot is a copy of the core's measurements.
type Snapshot struct {
	Figures      status.Figures
	Replication  replica.Stats
	Storage      storage.Stats
	FlushLatency histogram.Histogram
	View         controller.View

	OwnedShards, RecoveringShards, WaitingShards, SuspectedPeers int
	MapVersion                                                   uint64
	IsController                                                 bool
}

// GetSnapshot returns the current measurements.
func (c *Core) GetSnapshot() Snapshot {
	snapshot := Snapshot{
		Figures: c.getFigures(), Replication: c.host.Stats, Storage: c.engine.GetStats(), FlushLatency: c.stream.PutLatency,
		View: c.controller.GetView(), SuspectedPeers: c.reporter.suspectedCount,
		MapVersion: c.current.Version, IsController: c.controller.IsActing(),
	}
	snapshot.OwnedShards, snapshot.RecoveringShards, snapshot.WaitingShards = c.host.CountShards()
	return snapshot
}
