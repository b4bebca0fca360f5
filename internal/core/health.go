package core

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/controller"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/histogram"
	"github.com/wuhollow/qshard/internal/storage"
)

// recentLatencies has the commit latencies of the last whole second.
type recentLatencies struct {
	earlierLatencies         histogram.Histogram
	latenciesTakenAt         time.Duration
	commitP50Ms, commitP99Ms float64
}

func (c *Core) addHealth(report *controller.Report) { report.Figures = c.getFigures() }

func (c *Core) getFigures() status.Figures {
	r, stats := &c.reporter.latencies, &c.host.Stats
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
