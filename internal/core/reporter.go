package core

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// shardReportInterval batches the progress of many shards into one report. It grows by intervalPerShard with each
// shard in the last report, or reporting on thousands of recoveries would take their processor time. A change of
// reachability is reported without delay.
const (
	shardReportInterval = 20 * time.Millisecond
	intervalPerShard    = 100 * time.Microsecond
)

type reporter struct {
	needsReport, hasShardChanges bool
	lastSentAt                   time.Duration
	lastShardCount               int
	lastTarget                   clustermap.Incarnation
	latencies                    recentLatencies
}

func (c *Core) maybeReport() {
	r := &c.reporter
	r.hasShardChanges = c.host.TakeReportRequest() || r.hasShardChanges
	elapsed := c.config.Executor.Now() - r.lastSentAt
	areShardsDue := r.hasShardChanges && elapsed >= shardReportInterval+time.Duration(r.lastShardCount)*intervalPerShard
	if !r.needsReport && elapsed < c.controller.GetReportInterval() && !areShardsDue {
		return
	}
	r.needsReport, r.hasShardChanges, r.lastSentAt = false, false, c.config.Executor.Now()
	report := c.buildReport()
	report.Watermark = c.erasures.TakeWatermark(c.succession.target)
	r.lastShardCount = len(report.Shards)
	if c.succession.target == c.self {
		c.controller.HandleReport(c.self, report)
		return
	}
	c.controller.RecordRequestCounts(report.RequestCounts)
	if target := c.succession.target; target != r.lastTarget || target != c.current.Controller {
		report.Loads, r.lastTarget = c.controller.ListOwnedLoads(), target
	}
	payload, err := nodereport.Encode(report)
	if err != nil {
		c.config.Logger.Error("encoding a report failed", "error", err)
		return
	}
	c.peers.Get(c.succession.target).Send(wire.FrameReport, func(dst []byte) []byte { return append(dst, payload...) })
}

func (c *Core) buildReport() *nodereport.Report {
	report := &nodereport.Report{
		MapController: c.current.Controller, IsBucketStalled: c.peers.IsBucketStalled,
		IsStopping: c.shutdown.phase >= phaseDraining, IsStopped: c.shutdown.phase == phaseSealed,
		IsHandoffOverdue: c.isHandoffOverdue(), WarmShards: c.warmIncomingShards(),
		Shards: c.host.ListShardReports(), RequestCounts: c.host.TakeRequestCounts(),
	}
	c.addHealth(report)
	report.Standby = c.standby.puller.Describe()
	report.SettingFlags = c.getReportedFlags()
	report.StopFor, report.Handover = c.getReportedStop(), c.getReportedHandover()
	report.Reachable, report.Suspected = c.peers.ListWatched()
	report.Late, report.Undialable = c.peers.ListLate(), c.peers.ListUndialable()
	report.SlowFrom, report.SlowTo, report.BlockedFrom = c.peers.ListSlow(c.controller.GetReportInterval())
	report.SlowShardWriteRate = c.host.MeasureSlowShards(slices.Concat(report.SlowFrom, report.SlowTo))
	report.SlowFrom = c.peers.AppendSlowSenders(report.SlowFrom)
	report.IsBucketUnreachable = report.IsBucketStalled && c.isBucketUnreachable()
	report.DelayedFrom = c.peers.ListDelayed(c.controller.GetReportInterval())
	report.IsSaturated = c.config.IsSaturated != nil && c.config.IsSaturated()
	report.IsSaturatedInFailover = c.isSaturatedInFailover()
	report.Redirected = c.controller.ListRedirected()
	c.requests.AddTo(report)
	if !c.isAdmitted && c.sealCheckCount == 0 {
		report.Join = &c.config.Identity
	}
	if member := c.current.FindMember(c.self); c.current.ClusterVersion < clusterversion.V5 ||
		member != nil && member.Identity != c.config.Identity {
		report.Identity = &c.config.Identity
	}
	c.addPredecessors(report)
	return report
}

// addPredecessors adds the members whose node ID and endpoint this process has taken.
func (c *Core) addPredecessors(report *nodereport.Report) {
	kernelID := c.config.Identity.KernelID
	for index := range c.current.Members {
		switch member := &c.current.Members[index]; {
		case member.State == clustermap.Dead || !c.isPredecessor(member):
		// A map of version 4 has no KernelID, and its controller may know no other way to replace a process.
		case kernelID != "" && member.KernelID == kernelID, c.current.ClusterVersion < clusterversion.V5:
			report.Replaces = append(report.Replaces, member.Incarnation)
		default:
			report.Displaces = append(report.Displaces, member.Incarnation)
		}
	}
}
