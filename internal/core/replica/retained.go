package replica

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// retainedLogs has the durable entries of the shards that this process lost while it was paused or cut
// off. When they return, a gap fill then fetches only what was written meanwhile. The entries count for
// nothing else, and are the first to be dropped for memory. See journal/decisions/restarts.md.
type retainedLogs struct {
	fragments map[record.ShardID]retainedFragment
	sizeBytes int64
	// By expiresAt, checkpoints cover all fragments.
	expiresAt time.Duration
}

type retainedFragment struct {
	record.Fragment
	sizeBytes int64
}

// dropLog empties the log of s, and retains it if the target will give the shard back.
func (m *logMemory) dropLog(s *shard) {
	if s.durable.Index > s.log.Base().Index && m.isTargetReplica(s.id) {
		s.log.ShareEntries()
		fragment := s.log.GetFragment(s.log.Base().Index, s.durable.Index)
		m.retained.addFragment(s.id, retainedFragment{fragment, s.log.CountBytes(0, s.durable.Index)})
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

func (r *retainedLogs) addFragment(id record.ShardID, fragment retainedFragment) {
	r.dropFragment(id)
	if r.fragments == nil {
		r.fragments = map[record.ShardID]retainedFragment{}
	}
	// A copy of the slice does not keep the later entries alive.
	fragment.Entries = slices.Clone(fragment.Entries)
	r.fragments[id], r.sizeBytes = fragment, r.sizeBytes+fragment.sizeBytes
}

func (r *retainedLogs) dropFragment(id record.ShardID) {
	r.sizeBytes -= r.fragments[id].sizeBytes
	delete(r.fragments, id)
}

// dropUnneeded drops the fragment of s unless it can fill a part of the gap.
func (r *retainedLogs) dropUnneeded(s *shard) {
	fragment, isFound := r.fragments[s.id]
	if isFound && (!s.hasGap() || fragment.End().Index <= s.checkpoint.Position.Index) {
		r.dropFragment(s.id)
	}
}

// maybeExtend moves the shard's fragment to chain once chain has reached it, and returns the fragment's size or 0.
func (r *retainedLogs) maybeExtend(id record.ShardID, chain *shardlog.Chain) (sizeBytes int64) {
	fragment := r.fragments[id]
	if !chain.MaybePrepend(fragment.Fragment) {
		return 0
	}
	r.dropFragment(id)
	return fragment.sizeBytes
}

// enforceLimit drops all fragments once they have expired or exceed limitBytes.
func (r *retainedLogs) enforceLimit(now time.Duration, limitBytes int64) {
	if now >= r.expiresAt || r.sizeBytes > limitBytes {
		*r = retainedLogs{}
	}
}
