package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// retainedLogs has the durable entries of the shards that this process lost while it was paused or cut
// off. When they return, backfill then fetches only what was written meanwhile. The entries count for
// nothing else, and are the first to be dropped for memory. See journal/restarts.md.
type retainedLogs struct {
	runs      map[record.ShardID]retainedRun
	sizeBytes int64
	// By expiresAt, checkpoints cover all runs.
	expiresAt time.Duration
}

type retainedRun struct {
	record.Run
	sizeBytes int64
}

// dropLog empties the log of s, and retains it if the target will give the shard back.
func (m *logMemory) dropLog(s *shard) {
	if s.durable.Index > s.log.Base().Index && m.isTargetReplica(s.id) {
		s.log.ShareEntries()
		run := s.log.GetRun(s.log.Base().Index, s.durable.Index)
		m.retained.addRun(s.id, retainedRun{run, s.log.CountBytes(0, s.durable.Index)})
		m.retained.expiresAt = m.Executor.Now() + m.Engine.GetCheckpointAge()
	}
	s.resetLog(record.Position{})
	s.checkpoint = record.Checkpoint{}
}

func (e *environment) isTargetReplica(id record.ShardID) bool {
	member, target := e.current.FindMember(e.Self), e.current.Target
	if member == nil || member.IsDraining || target.FindNode(member.ID) == clustermap.NoNode {
		return false
	}
	replicas := target.ListReplicas(id)
	return slices.Contains(replicas[:], target.FindNode(member.ID))
}

func (r *retainedLogs) addRun(id record.ShardID, run retainedRun) {
	r.dropRun(id)
	if r.runs == nil {
		r.runs = map[record.ShardID]retainedRun{}
	}
	// A copy of the slice does not keep the later entries alive.
	run.Entries = slices.Clone(run.Entries)
	r.runs[id], r.sizeBytes = run, r.sizeBytes+run.sizeBytes
}

func (r *retainedLogs) dropRun(id record.ShardID) {
	r.sizeBytes -= r.runs[id].sizeBytes
	delete(r.runs, id)
}

// dropUnneeded drops the run of s unless it can fill a part of the gap.
func (r *retainedLogs) dropUnneeded(s *shard) {
	if run, isFound := r.runs[s.id]; isFound && (!s.hasGap() || run.End().Index <= s.checkpoint.Position.Index) {
		r.dropRun(s.id)
	}
}

// maybeExtend moves the shard's run to chain once chain has reached it, and returns the run's size or 0.
func (r *retainedLogs) maybeExtend(id record.ShardID, chain *shardlog.Chain) (sizeBytes int64) {
	run := r.runs[id]
	if !chain.MaybePrepend(run.Run) {
		return 0
	}
	r.dropRun(id)
	return run.sizeBytes
}

// enforceLimit drops all runs once they have expired or exceed limitBytes.
func (r *retainedLogs) enforceLimit(now time.Duration, limitBytes int64) {
	if now >= r.expiresAt || r.sizeBytes > limitBytes {
		*r = retainedLogs{}
	}
}
