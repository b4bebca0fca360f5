package following

import (
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Describe returns the state of the node's shards, or nil unless the cluster is a standby.
func (p *Puller) Describe() *nodereport.Standby {
	m := p.config.GetMap()
	if !m.IsStandby() {
		return nil
	}
	// The same report calls a shard serving as soon as it is indexed, which may be since the last Tick.
	p.updateFollowers()
	report, now := &nodereport.Standby{ShardCount: len(p.followers), Handovers: p.listHandovers()},
		p.config.Executor.Now()
	report.HistoryGap = p.historyGap
	if len(m.Source.Endpoints) == 0 {
		report.Endpoints = p.config.Endpoints
	}
	if m.Source.Handover != record.HandoverNone {
		report.HandoverAge = now - p.handoverAt
	}
	nowMs := p.config.GetClusterTimeMs()
	var failed *follower
	for _, f := range p.followers {
		position, _ := f.GetSource()
		report.LossTimeMs = max(report.LossTimeMs, position.LossTimeMs)
		report.HorizonLead = max(report.HorizonLead, time.Duration(position.HorizonMs-nowMs)*time.Millisecond)
		if f.isCopying && f.IsComplete() {
			f.isCopying, p.historyStartUs = false, max(p.historyStartUs, f.GetHistoryStartUs())
		}
		switch {
		case !f.IsComplete():
			report.IncompleteCount++
		case !f.isSynced:
			report.UnsyncedCount++
		case !f.isFinal:
			report.Lag = max(report.Lag, now-f.syncedAt)
			report.BacklogAge = max(report.BacklogAge, now-max(f.syncedAt, f.caughtUpAt))
		}
		if f.failure == nil {
			continue
		}
		if isPermanent(f.failure) {
			report.StoppedCount++
		}
		if failed == nil || isPermanent(f.failure) && !isPermanent(failed.failure) ||
			isPermanent(f.failure) == isPermanent(failed.failure) && f.syncedAt < failed.syncedAt {
			failed = f
		}
	}
	if report.IncompleteCount > 0 && m.CreatedMs != 0 {
		report.Lag = max(report.Lag, time.Duration(nowMs-m.CreatedMs)*time.Millisecond)
	}
	report.HasEarlierGroup = p.hasEarlierGroup
	if p.historyStartUs != 0 {
		historyAge := time.UnixMilli(nowMs).Sub(time.UnixMicro(p.historyStartUs))
		report.RestartDelay = max(change.MaxGroupRestartAge-historyAge, 0)
	}
	if failed != nil {
		report.FailedShard = failed.GetID()
		report.FailureCode, report.Failure = failed.failure.Code, failed.failure.Message
	}
	return report
}

// noteEarlierGroup looks only at the entries that precede the standby, so later pulls cost one comparison.
func (p *Puller) noteEarlierGroup(entries []record.Entry) {
	m := p.config.GetMap()
	for _, entry := range entries {
		if p.hasEarlierGroup || p.config.StoresGroupCursor == nil ||
			entry.TimeUs() >= m.CreatedMs*1000 && entry.GetSource().Phase == record.SourceFollowing {
			return
		}
		if entry.Kind() == record.EntryWrite {
			p.hasEarlierGroup = p.config.StoresGroupCursor(new(entry.Write()), m.Source.ClusterID)
		}
	}
}
